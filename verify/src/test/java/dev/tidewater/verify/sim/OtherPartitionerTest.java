package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.protocol.problem.InputProblem;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Producers choose partitions by another hash than Kafka's Java client does. */
class OtherPartitionerTest extends StagedCounts {
    private static final int PARTITIONS = 12;
    private static final ValueSpec<Long> TOTAL = new ValueSpec<>("total", Codecs.LONG);

    private record ByNumber(String name) implements Partitioner {
        @Override
        public int hash(byte[] bytes, int offset, int length) {
            return Integer.parseInt(new String(bytes, offset + 1, length - 1, StandardCharsets.UTF_8));
        }
    }

    private final Topics topics = new Topics(this);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void refusesAnInputThatAnotherHashFitsAndNamesThat(int index) {
        Partitioner other = Partitioner.known().get(index);
        topics.send(100, by(other));
        List<String> answers = new ArrayList<>();
        cluster.overhearControllers((_, message) -> answers.add(message.toString()));
        startOneWorker();

        assertThat(operator.status()).isEmpty();
        assertThat(answers)
                .anyMatch(text -> text.contains(Client.REFUSES)
                        && text.contains("partitionedBy(Partitioner." + other.name() + ")"));
        assertThat(topics.sizeOf(REJECTS)).isZero();
    }

    @Test
    void rejectsStraysAndIsHealthy() {
        topics.send(1000, by(Partitioner.MURMUR2));
        topics.send(100, OtherPartitionerTest::astray);
        startOneWorker();

        assertThat(topics.sizeOf(COUNTS.topic())).isEqualTo(1000);
        assertThat(topics.sizeOf(REJECTS)).isEqualTo(100);
        assertThat(problems()).isEmpty();
    }

    @Test
    void namesTheHashOfOneProducerAmongManyUntilThatHasStoppedForAWhile() {
        topics.send(1000, by(Partitioner.MURMUR2));
        topics.send(20, by(Partitioner.FNV1A));
        startOneWorker();
        pass(400);
        assertThat(operator.status().orElseThrow().has(InputProblem.INPUT_MISPLACED))
                .isTrue();
        assertThat(problems()).singleElement().asString().contains("topic in", "by FNV1A,", "expects MURMUR2");

        topics.send(1, OtherPartitionerTest::astray);
        pass(220);

        assertThat(problems()).isEmpty();
    }

    @Test
    void isUnhealthyIfASlowProducerIgnoresKeys() {
        startOneWorker();
        for (int i = 0; i < 30; i++) {
            int partition = i % PARTITIONS;
            topics.send(1, _ -> partition);
            pass(10);
        }

        assertThat(problems()).singleElement().asString().contains("over a third", "wrong partition");
    }

    @Nested
    class AJobWithAHashOfItsOwn extends StagedCounts {
        private final Topics topics = new Topics(this);

        AJobWithAHashOfItsOwn() {
            super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                    .partitionedBy(new ByNumber("by_number"))
                    .keeping(TOTAL)
                    .writing(COUNTS)
                    .deadLetters(REJECTS)
                    .process((key, _, context) -> {
                        long total = context.state(TOTAL).orElse(0L) + 1;
                        context.state(TOTAL).set(total);
                        context.emit(COUNTS, key, total);
                    }));
        }

        @Test
        void takesItsKeysAndRejectsOneThatTheHashThrowsOn() {
            topics.send(100, by(new ByNumber("")));
            startOneWorker();
            topics.sendTo(3, "no number");
            restart(cluster.machines());
            topics.send(100, by(new ByNumber("")));
            pass(60);

            assertThat(counts()).hasSize(200).filteredOn(total -> total == 2).hasSize(100);
            assertThat(topics.sizeOf(REJECTS)).isOne();
            assertThat(problems()).isEmpty();
        }
    }

    private record Topics(StagedCounts job) {
        Topics {
            job.cluster.kafka().grow(StagedCounts.INPUT, PARTITIONS);
        }

        void send(int keys, ToIntFunction<String> partitioner) {
            for (int i = 0; i < keys; i++) {
                sendTo(partitioner.applyAsInt("k" + i), "k" + i);
            }
        }

        void sendTo(int partition, String key) {
            Entry record = new Entry(Codecs.STRING.encode(key), Codecs.STRING.encode("count"), List.of());
            job.cluster
                    .kafka()
                    .partitions(StagedCounts.INPUT)
                    .get(partition)
                    .produce(List.of(record), job.world.timeline().wallMillis(), 0);
        }

        long sizeOf(String topic) {
            return job.cluster.kafka().partitions(topic).stream()
                    .mapToLong(partition -> partition.extent().end())
                    .sum();
        }
    }

    private static ToIntFunction<String> by(Partitioner partitioner) {
        return key -> Keys.partition(partitioner, Codecs.STRING.encode(key), 0, key.length(), PARTITIONS);
    }

    private static int astray(String key) {
        return (by(Partitioner.MURMUR2).applyAsInt(key) + 1) % PARTITIONS;
    }
}
