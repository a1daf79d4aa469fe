package dev.tidewater.adapters.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Log.Compression;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.ProducerTrace;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.savepoint.SavedPositions;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** When real brokers keep and lose their producer state, which the simulator's partitions imitate. */
@Timeout(120)
class ProducerStateIT {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private static KafkaFixture kafka;

    @BeforeAll
    static void startKafka(@TempDir Path directory) throws IOException {
        kafka = new KafkaFixture(
                directory,
                3,
                "log.cleaner.backoff.ms=100",
                "transaction.abort.timed.out.transaction.cleanup.interval.ms=200");
    }

    @AfterAll
    static void stopKafka() {
        kafka.close();
    }

    @Test
    void anEmptiedPartitionForgetsItsProducersWhenItMovesButOneWithRecordsDoesNot() throws Exception {
        Partition partition = create("moved", List.of(1), Map.of());
        long purged = eventually(kafka.log::newProducerId);
        long kept = eventually(kafka.log::newProducerId);
        publish(partition, purged, 0);
        Position end = publish(partition, kept, 0);
        ProducerStateIT.<Result.Done>eventually(then -> kafka.log.trim(partition, 1, then));
        assertThat(trace(partition, purged)).isEqualTo(ProducerTrace.remembered(end, 0));

        move(partition, 2);

        ProducerTrace forgotten = trace(partition, purged);
        Position sameEnd =
                new Position(end.topicId(), end.offset(), forgotten.end().leaderEpoch());
        assertThat(forgotten).isEqualTo(new ProducerTrace(sameEnd, OptionalInt.empty(), false, 1));
        assertThat(trace(partition, kept)).isEqualTo(ProducerTrace.remembered(sameEnd, 0));
    }

    @Test
    void compactionKeepsEnoughOfAProducersLastBatchForANewReplicaToKnowIt() throws Exception {
        Partition partition = create(
                "compacted",
                List.of(1),
                Map.of("cleanup.policy", "compact", "segment.ms", "100", "min.cleanable.dirty.ratio", "0"));
        long producerId = eventually(kafka.log::newProducerId);
        publish(partition, producerId, 0);
        publish(partition, producerId, 1);
        try (KafkaProducer<String, String> other = kafka.producer(Map.of())) {
            Awaitility.await().atMost(PATIENCE).until(() -> {
                other.send(new ProducerRecord<>(partition.topic(), "key", "newer"))
                        .get();
                return firstOffsetIn(partition) > 1;
            });
        }

        assertThat(trace(partition, producerId).lastSequence()).hasValue(1);
        move(partition, 2);
        assertThat(trace(partition, producerId).lastSequence()).hasValue(1);
    }

    @Test
    void aCopyOfUnreadInputSaysWhatCompactionHasRemoved() throws Exception {
        Partition source = create(
                "unread",
                List.of(1),
                Map.of("cleanup.policy", "compact", "segment.ms", "100", "min.cleanable.dirty.ratio", "0"));
        Partition target = create("copy", List.of(1), Map.of("retention.ms", "-1"));
        try (KafkaProducer<String, String> sender = kafka.producer(Map.of())) {
            Awaitility.await().atMost(PATIENCE).until(() -> {
                sender.send(new ProducerRecord<>(source.topic(), "key", "event"))
                        .get();
                return firstOffsetIn(source) > 1;
            });
        }
        Savepoint.Input input = new Savepoint.Input("stage", source.topic(), false, 1);
        List<Checkpoint> parts = List.of(Checkpoint.empty(new Epoch(1), Range.whole(0), 1));
        Savepoint savepoint = new Savepoint(new SavepointId("id"), "job", "", 0, List.of(input), List.of(), parts);
        UnreadCopy.Progress unrecorded = new UnreadCopy.Progress() {
            @Override
            public void onBegun(TopicId topic) {}

            @Override
            public void onFinished(TopicId topic) {}
        };

        assertThatThrownBy(() -> UnreadCopy.run(
                        kafka.config,
                        input,
                        new SavedPositions(savepoint, 0),
                        Partitioner.NONE,
                        false,
                        target.topic(),
                        new KeyOrder(KeyOrder.By.AGREEMENT, List.of()),
                        losses -> {
                            throw new IllegalStateException(losses.toString());
                        },
                        unrecorded))
                .hasMessageContainingAll("unread-0: compaction has removed", "from 1 on");
    }

    @Test
    void aBatchIsReportedOnlyOnceItIsReplicated() throws Exception {
        Partition partition = create("lagging", List.of(1, 2), Map.of());
        long producerId = eventually(kafka.log::newProducerId);
        // The replicas are always a moment behind, and still answer that the leader is the leader.
        for (int sequence = 0; sequence < 300; sequence++) {
            CompletableFuture<Result<ProducerTrace>> trace = new CompletableFuture<>();
            CompletableFuture<Result<Log.Extent>> extent = new CompletableFuture<>();
            kafka.log.traceProducer(partition, producerId, Position.BEGINNING, result -> {
                trace.complete(result);
                kafka.log.estimateExtent(partition, extent::complete);
            });
            publish(partition, producerId, sequence);

            if (KafkaFixture.await(trace) instanceof Result.Ok<ProducerTrace>(ProducerTrace found)
                    && KafkaFixture.await(extent) instanceof Result.Ok<Log.Extent>(Log.Extent replicated)) {
                assertThat((long) found.lastSequence().orElse(-1)).isBetween(sequence - 1L, replicated.end() - 1);
                assertThat(found.end().offset())
                        .isLessThanOrEqualTo(found.lastSequence().orElse(-1) + 1);
            }
        }
    }

    /** What Kafka's transactions would do for the open bugs L11 and K23, whose pages in the journal draw the conclusion. */
    @Nested
    class PublishingInTransactions {
        private static final Duration LONGEST_TIMEOUT = Duration.ofMinutes(15);
        private static final String PLAIN = "read_uncommitted";
        private static final String COMMITTED = "read_committed";

        private String term;
        private String output;
        private String markers;

        @BeforeEach
        void createTopics(TestInfo test) throws Exception {
            assumeFalse(BrokerProcess.isKafka39(), "the prototype speaks the transaction protocol of Kafka 4");
            term = test.getTestMethod().orElseThrow().getName();
            output = create(term + "-output", List.of(1), Map.of()).topic();
            markers = create(term + "-markers", List.of(3), Map.of()).topic();
        }

        @Test
        void theMarkerOutlivesItsBatchAndALateCopyIsRefusedByAWipedPartition() throws Exception {
            TransactionalPublisher worker = begin(LONGEST_TIMEOUT);
            publishWhole(begin(LONGEST_TIMEOUT));
            assertThat(read(output, COMMITTED, 2)).containsExactly("result");

            wipe(2);

            assertThat(read(markers, COMMITTED, 2)).containsExactly("published");
            assertThat(worker.send(output, "result")).isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
        }

        @Test
        void aFinisherThatAbortsAndSendsAgainShowsAPlainReaderTheResultTwice() {
            assertThat(begin(LONGEST_TIMEOUT).send(output, "result")).isEqualTo(Errors.NONE);

            publishWhole(begin(LONGEST_TIMEOUT));

            assertThat(read(output, COMMITTED, 4)).containsExactly("result");
            assertThat(read(output, PLAIN, 4)).containsExactly("result", "result");
        }

        @Test
        void aFinisherThatTakesTheTransactionOverIsExactButOtherWorkersResultsWaitForIt() throws Exception {
            TransactionalPublisher dead = begin(LONGEST_TIMEOUT);
            assertThat(dead.send(output, "result")).isEqualTo(Errors.NONE);
            publish(new Partition(output, 0), eventually(kafka.log::newProducerId), 0);
            assertThat(read(output, PLAIN, 2)).containsExactly("result", "value");
            try (KafkaConsumer<String, String> reader = reader(COMMITTED)) {
                assertThat(reader.endOffsets(List.of(new TopicPartition(output, 0)))
                                .values())
                        .containsExactly(0L);
            }

            publishWhole(dead);

            assertThat(read(output, COMMITTED, 3)).containsExactly("result", "value");
            assertThat(read(output, PLAIN, 3)).containsExactly("result", "value");
            wipe(3);
            assertThat(dead.send(output, "result")).isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
        }

        @Test
        void afterAnOutageThatOutlastsTheTimeoutNoChoiceIsRightForBothKindsOfReader() {
            TransactionalPublisher dead = begin(Duration.ofSeconds(10));
            assertThat(dead.send(output, "result")).isEqualTo(Errors.NONE);

            assertThat(read(output, COMMITTED, 2)).isEmpty();
            assertThat(read(output, PLAIN, 2)).containsExactly("result");
            assertThat(dead.commit()).isNotEqualTo(Errors.NONE);

            publishWhole(begin(LONGEST_TIMEOUT));
            assertThat(read(output, COMMITTED, 4)).containsExactly("result");
            assertThat(read(output, PLAIN, 4)).containsExactly("result", "result");
        }

        /** So a transaction that never times out would not help either. */
        @Test
        void aWipedPartitionTakesTheBatchOfAnOpenTransactionAgain() throws Exception {
            TransactionalPublisher dead = begin(LONGEST_TIMEOUT);
            assertThat(dead.send(output, "result")).isEqualTo(Errors.NONE);
            assertThat(read(output, PLAIN, 1)).containsExactly("result");
            wipe(1);

            publishWhole(dead);

            assertThat(read(output, PLAIN, 3)).containsExactly("result");
        }

        private TransactionalPublisher begin(Duration timeout) {
            return TransactionalPublisher.begin(kafka, term, timeout);
        }

        private void publishWhole(TransactionalPublisher publisher) {
            assertThat(publisher.send(output, "result")).isEqualTo(Errors.NONE);
            assertThat(publisher.send(markers, "published")).isEqualTo(Errors.NONE);
            assertThat(publisher.commit()).isEqualTo(Errors.NONE);
        }

        /** Leaves the partition as retention and a long stop do: with no records, and no memory of their producers. */
        private void wipe(long end) throws Exception {
            Partition partition = new Partition(output, 0);
            ProducerStateIT.<Result.Done>eventually(then -> kafka.log.trim(partition, end, then));
            move(partition, 2);
        }

        /** @param end a commit and an abort take an offset each */
        private List<String> read(String topic, String isolation, long end) {
            TopicPartition partition = new TopicPartition(topic, 0);
            List<String> values = new ArrayList<>();
            try (KafkaConsumer<String, String> reader = reader(isolation)) {
                reader.assign(List.of(partition));
                Awaitility.await()
                        .atMost(PATIENCE)
                        .pollDelay(Duration.ZERO)
                        .pollInSameThread()
                        .until(() -> {
                            reader.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
                            return reader.position(partition) >= end;
                        });
            }
            return values;
        }

        private KafkaConsumer<String, String> reader(String isolation) {
            Map<String, Object> config = new HashMap<>(kafka.config);
            config.putAll(
                    Map.of("isolation.level", isolation, "auto.offset.reset", "earliest", "fetch.max.wait.ms", 10));
            return new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
        }
    }

    private static Partition create(String topic, List<Integer> replicas, Map<String, String> settings)
            throws Exception {
        Map<String, String> all = new HashMap<>(settings);
        all.put("min.insync.replicas", "1");
        kafka.admin
                .createTopics(List.of(new NewTopic(topic, Map.of(0, replicas)).configs(all)))
                .all()
                .get();
        return new Partition(topic, 0);
    }

    private static void move(Partition partition, int broker) throws Exception {
        TopicPartition name = new TopicPartition(partition.topic(), 0);
        kafka.admin
                .alterPartitionReassignments(Map.of(name, Optional.of(new NewPartitionReassignment(List.of(broker)))))
                .all()
                .get();
        Awaitility.await()
                .atMost(PATIENCE)
                .until(() -> kafka.admin
                                .describeTopics(List.of(name.topic()))
                                .allTopicNames()
                                .get()
                                .get(name.topic())
                                .partitions()
                                .getFirst()
                                .leader()
                                .id()
                        == broker);
    }

    private static Position publish(Partition partition, long producerId, int sequence) {
        return eventually(then -> kafka.log.publish(
                partition, producerId, sequence, 1, oneRecord(), Compression.QUICK, kafka.log.nowMillis(), then));
    }

    private static ProducerTrace trace(Partition partition, long producerId) {
        return eventually(then -> kafka.log.traceProducer(partition, producerId, Position.BEGINNING, then));
    }

    private static long firstOffsetIn(Partition partition) {
        Records records = eventually(then -> kafka.log.read(partition, 0, 1 << 20, then));
        return records.count() == 0 ? -1 : records.offsets()[0];
    }

    private static byte[] oneRecord() {
        ByteWriter out = new ByteWriter(32);
        OutputRecords.write(out, "key".getBytes(UTF_8), "value".getBytes(UTF_8));
        return out.toArray();
    }

    private static <T> T eventually(Consumer<Consumer<Result<T>>> call) {
        Result<T> result = Awaitility.await()
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(5))
                .atMost(PATIENCE)
                .until(() -> kafka.call(call), it -> it instanceof Result.Ok);
        return ((Result.Ok<T>) result).value();
    }
}
