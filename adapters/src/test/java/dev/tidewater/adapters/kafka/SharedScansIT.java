package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.engine.port.AllOf;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.ProducerTrace;
import dev.tidewater.engine.port.Result;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A new broker numbers its producers from 0. Three write one after another, and it forgets them all. */
@Timeout(180)
class SharedScansIT {
    private static final int SEARCHES = 30;
    private static final List<Integer> RECORDS_BY_PRODUCER = List.of(30, 40, 50);
    private static final String VALUE = "x".repeat(200_000);

    @Test
    void searchesThatComeTogetherReadAPartitionOnceAndEachFindsItsOwnProducer(@TempDir Path directory)
            throws Exception {
        List<Integer> ports = BrokerProcess.freePorts(3);
        try (SlowLink link = new SlowLink(ports.get(2), ports.get(0));
                KafkaFixture kafka = new KafkaFixture(List.of(BrokerProcess.startAlone(
                        directory,
                        ports.get(0),
                        ports.get(1),
                        "advertised.listeners=PLAINTEXT://127.0.0.1:" + ports.get(2),
                        "producer.id.expiration.ms=5000",
                        "producer.id.expiration.check.interval.ms=100")))) {
            Partition output = new Partition(kafka.createTopic(1), 0);
            fillAndAwaitOblivion(kafka, new TopicPartition(output.topic(), 0));
            Position end = search(kafka, output, _ -> Position.END).getFirst().end();
            long before = link.returnedBytes();

            // The second producer's records lie before its floor, and the third's floor is among its records.
            List<ProducerTrace> traces = search(
                    kafka, output, id -> new Position(end.topicId(), id == 1 || id == 2 ? 90 : id, end.leaderEpoch()));

            assertThat(traces)
                    .map(trace -> trace.lastSequence().orElse(-1))
                    .startsWith(29, -1, 49)
                    .containsOnlyOnce(29, 49)
                    .containsOnly(29, -1, 49);
            assertThat(traces).allMatch(trace -> !trace.remembered() && trace.deletedOffsets() == 0);
            assertThat(link.returnedBytes() - before).isLessThan(2 * end.offset() * VALUE.length());
        }
    }

    private static void fillAndAwaitOblivion(KafkaFixture kafka, TopicPartition name) throws Exception {
        for (int records : RECORDS_BY_PRODUCER) {
            try (KafkaProducer<String, String> producer = kafka.producer(Map.of())) {
                for (int i = 0; i < records; i++) {
                    producer.send(new ProducerRecord<>(name.topic(), "key", VALUE))
                            .get();
                }
            }
        }
        await().atMost(Duration.ofSeconds(60))
                .until(() -> kafka.admin
                        .describeProducers(List.of(name))
                        .partitionResult(name)
                        .get()
                        .activeProducers()
                        .isEmpty());
    }

    private static List<ProducerTrace> search(KafkaFixture kafka, Partition output, IntFunction<Position> floors) {
        Result<List<ProducerTrace>> found = kafka.call(then -> {
            AllOf<ProducerTrace> all = new AllOf<>(SEARCHES, then);
            for (int id = 0; id < SEARCHES; id++) {
                kafka.log.traceProducer(output, id, floors.apply(id), all.part(id));
            }
        });
        assertThat(found).isInstanceOf(Result.Ok.class);
        return ((Result.Ok<List<ProducerTrace>>) found).value();
    }
}
