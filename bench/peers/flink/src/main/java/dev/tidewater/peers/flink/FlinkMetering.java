package dev.tidewater.peers.flink;

import dev.tidewater.examples.metering.MeteringAccounts;
import java.util.List;
import dev.tidewater.peers.job.MeteringJob;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.TypeHint;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.lineage.DefaultKafkaDatasetFacet;
import org.apache.flink.connector.kafka.lineage.DefaultKafkaDatasetIdentifier;
import org.apache.flink.connector.kafka.lineage.KafkaDatasetFacet;
import org.apache.flink.connector.kafka.lineage.KafkaDatasetFacetProvider;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.sink.TransactionNamingStrategy;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Source, shuffle by meter, then the keyed function chained to one sink for all three topics, so that a worker has one
 * transaction a checkpoint. Runs in the JobManager, with the arguments {@code BOOTSTRAP PARTITIONS ACCOUNTS}. With accounts, a second shuffle leads to a second sink.
 */
public final class FlinkMetering {
    private FlinkMetering() {}

    public static void main(String[] args) throws Exception {
        String bootstrap = args[0];
        int partitions = Integer.parseInt(args[1]);
boolean hasAccounts = Boolean.parseBoolean(args[2]);
WatermarkStrategy<Input> watermarks = hasAccounts ? WatermarkStrategy.<Input>forBoundedOutOfOrderness(MeteringAccounts.LATENESS).withTimestampAssigner((input, _) -> input.millis()) : WatermarkStrategy.noWatermarks();
        StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
        Map<String, String> settings = flink.getConfiguration().toMap();

        KeyedStream<Input, String> byMeter = flink.fromSource(
                        source(bootstrap, under("kafka.source.", settings)),
                        watermarks, "readings")
                .keyBy(Input::meter, Types.STRING);
        boolean async = "forst".equals(settings.get("state.backend.type"));
        if (async) {
            byMeter = byMeter.enableAsyncState();
        }
        // Outputs are handed down the chain as objects, and never meet the generic serializer that this type gets.
        var outputs = TypeInformation.of(new TypeHint<ProducerRecord<byte[], byte[]>>() {});
        var meters = byMeter.process(async ? new AsyncMeters(partitions) : new Meters(partitions, hasAccounts), outputs).name("meters");
meters.transform("latest results", outputs, new LatestResults(MeteringJob.UPSERT_TOPIC))
.sinkTo(sink(bootstrap, "metering", MeteringJob.OUTPUT_TOPICS, under("kafka.sink.", settings)));
if (hasAccounts) {
meters.getSideOutput(Meters.CHARGES).keyBy(Input::meter, Types.STRING).process(new Accounts(), outputs).name("accounts")
.transform("latest totals", outputs, new LatestResults(MeteringAccounts.ACCOUNTS.topic()))
.sinkTo(sink(bootstrap, "accounts", MeteringJob.ACCOUNT_TOPICS, under("kafka.sink.", settings)));
}
        flink.execute("metering");
    }

    private static KafkaSource<Input> source(String bootstrap, Properties settings) {
        return KafkaSource.<Input>builder()
                .setBootstrapServers(bootstrap)
                .setTopics(MeteringJob.INPUT_TOPIC)
                .setDeserializer(new Unparsed())
                .setProperties(settings)
                .build();
    }

    private static KafkaSink<ProducerRecord<byte[], byte[]>> sink(String bootstrap, String name, List<String> topics, Properties settings) {
        return KafkaSink.<ProducerRecord<byte[], byte[]>>builder()
                .setBootstrapServers(bootstrap)
                .setRecordSerializer(new AsIs(List.copyOf(topics)))
                .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
                .setTransactionalIdPrefix(name)
                .setTransactionNamingStrategy(TransactionNamingStrategy.POOLING)
                .setKafkaProducerConfig(settings)
                .build();
    }

    private static Properties under(String prefix, Map<String, String> settings) {
        Properties found = new Properties();
        settings.forEach((name, value) -> {
            if (name.startsWith(prefix)) {
                found.setProperty(name.substring(prefix.length()), value);
            }
        });
        return found;
    }

    /** JSON is parsed after the shuffle, where a bad record can go to the same sink as everything else. */
    private static final class Unparsed implements KafkaRecordDeserializationSchema<Input> {
        @Override
        public void deserialize(ConsumerRecord<byte[], byte[]> record, Collector<Input> out) {
            out.collect(Input.of(record));
        }

        @Override
        public TypeInformation<Input> getProducedType() {
            return Types.VALUE(Input.class);
        }
    }

    /** It names its topics, because the sink finds the transactions to abort after a restart by asking about those. */
    private record AsIs(List<String> topics)
            implements KafkaRecordSerializationSchema<ProducerRecord<byte[], byte[]>>, KafkaDatasetFacetProvider {
        @Override
        public ProducerRecord<byte[], byte[]> serialize(
                ProducerRecord<byte[], byte[]> record, KafkaSinkContext context, Long timestamp) {
            return record;
        }

        @Override
        public Optional<KafkaDatasetFacet> getKafkaDatasetFacet() {
            return Optional.of(
                    new DefaultKafkaDatasetFacet(DefaultKafkaDatasetIdentifier.ofTopics(topics)));
        }
    }
}
