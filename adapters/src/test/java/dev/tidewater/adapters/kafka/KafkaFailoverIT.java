package dev.tidewater.adapters.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Log.Compression;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.wire.ByteWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartitionInfo;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three brokers are paused, killed and emptied in turn while every partition is published to, questioned and read. */
class KafkaFailoverIT {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final int PARTITIONS = 6;

    private final List<String> violations = new CopyOnWriteArrayList<>();
    private final List<Load> loads = new ArrayList<>();
    private KafkaFixture kafka;

    @Test
    void aLostLeaderCostsTimeButNoRecordAndNoWrongAnswer(@TempDir Path directory) throws Exception {
        try (KafkaFixture cluster = new KafkaFixture(directory, 3)) {
            kafka = cluster;
            String topic = kafka.createTopic(PARTITIONS);
            long producerId = ((Result.Ok<Long>) kafka.call(kafka.log::newProducerId)).value();
            IntStream.range(0, PARTITIONS)
                    .forEach(index -> loads.add(new Load(new Partition(topic, index), producerId)));
            loads.forEach(load -> kafka.loop.execute(load::start));
            awaitProgress("start");

            for (int round = 0; round < 2; round++) {
                BrokerProcess paused = leaderOnceAllAreInSync(topic);
                paused.signal("STOP");
                awaitProgress("a pause");
                paused.signal("CONT");

                BrokerProcess killed = leaderOnceAllAreInSync(topic);
                killed.kill();
                awaitProgress("a kill");
                killed.restart();
            }
            awaitProgress("a restart");

            BrokerProcess emptied = leaderOnceAllAreInSync(topic);
            emptied.kill();
            emptied.loseDisk();
            emptied.restart();
            awaitProgress("a lost disk");

            // With another broker gone, nothing is acknowledged unless the emptied one has it too.
            leaderOnceAllAreInSync(topic);
            kafka.brokers.get(kafka.brokers.getFirst() == emptied ? 1 : 0).kill();
            awaitProgress("a kill that follows a lost disk");
        }
    }

    private BrokerProcess leaderOnceAllAreInSync(String topic) {
        List<TopicPartitionInfo> partitions = Awaitility.await()
                .atMost(PATIENCE)
                .ignoreExceptions()
                .until(
                        () -> kafka.admin
                                .describeTopics(List.of(topic))
                                .allTopicNames()
                                .get()
                                .get(topic)
                                .partitions(),
                        all -> all.stream()
                                .allMatch(partition -> partition.isr().size() == 3));
        return kafka.brokers.get(partitions.getFirst().leader().id() - 1);
    }

    private void awaitProgress(String after) {
        List<Integer> goals = loads.stream().map(load -> load.acknowledged + 20).toList();
        Awaitility.await()
                .atMost(PATIENCE)
                .until(() -> !violations.isEmpty()
                        || IntStream.range(0, PARTITIONS).allMatch(index -> loads.get(index).read >= goals.get(index)));
        assertThat(violations).as("after %s", after).isEmpty();
    }

    /** Publishes 0, 1, 2 and so on as the engine would, so a record's value, sequence and offset are all the same. */
    private final class Load {
        private final Partition partition;
        private final long producerId;
        private volatile int acknowledged;
        private volatile int read;

        Load(Partition partition, long producerId) {
            this.partition = partition;
            this.producerId = producerId;
        }

        void start() {
            publish();
            read();
            question();
        }

        private void publish() {
            ByteWriter out = new ByteWriter(32);
            OutputRecords.write(out, new byte[0], Integer.toString(acknowledged).getBytes(UTF_8));
            kafka.log.publish(
                    partition,
                    producerId,
                    acknowledged,
                    1,
                    out.toArray(),
                    Compression.QUICK,
                    kafka.log.nowMillis(),
                    repeating(
                            EnumSet.of(Result.Fault.UNAVAILABLE, Result.Fault.UNREPLICATED, Result.Fault.NOT_SENT),
                            this::publish,
                            done -> acknowledged++));
        }

        private void read() {
            kafka.log.read(partition, read, 1 << 20, repeating(this::read, records -> {
                for (int index = 0; index < records.count(); index++) {
                    String value = new String(
                            records.data(), records.valueStarts()[index], records.valueLengths()[index], UTF_8);
                    check(value.equals(Integer.toString(read)), "read " + value + " at " + read);
                    read++;
                }
            }));
        }

        private void question() {
            int known = acknowledged;
            kafka.log.extent(
                    partition,
                    repeating(
                            () -> {},
                            extent -> check(extent.end() >= known, extent + " with " + known + " acknowledged")));
            kafka.log.traceProducer(
                    partition,
                    producerId,
                    Position.BEGINNING,
                    repeating(
                            EnumSet.of(Result.Fault.UNAVAILABLE, Result.Fault.UNREPLICATED),
                            this::question,
                            last -> check(
                                    last.lastSequence().orElse(-1) >= known - 1,
                                    last + " with " + known + " acknowledged")));
        }

        private <T> Consumer<Result<T>> repeating(Runnable again, Consumer<T> onValue) {
            return repeating(EnumSet.of(Result.Fault.UNAVAILABLE), again, onValue);
        }

        private <T> Consumer<Result<T>> repeating(EnumSet<Result.Fault> allowed, Runnable again, Consumer<T> onValue) {
            return result -> {
                switch (result) {
                    case Result.Ok<T> ok -> onValue.accept(ok.value());
                    case Result.Failed<T> failed -> check(allowed.contains(failed.fault()), failed.toString());
                }
                kafka.loop.schedule(Duration.ofMillis(5), again);
            };
        }

        private void check(boolean holds, String otherwise) {
            if (!holds) {
                violations.add(partition + ": " + otherwise);
            }
        }
    }
}
