package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimKafka;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broadcast table has one row, a number that rises. A result is the number that its event or timer saw, or 0. */
class BroadcastFaultsTest extends StagedCounts {
    private static final BroadcastTable<String, Long> VERSIONS =
            new BroadcastTable<>("versions", Codecs.STRING, Codecs.LONG);
    private static final ValueSpec<Long> SEEN = new ValueSpec<>("seen", Codecs.LONG);

    BroadcastFaultsTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .readingBroadcast(VERSIONS)
                .keeping(SEEN)
                .writing(COUNTS)
                .onTimer((key, _, context) -> context.emit(
                        COUNTS, key, context.rows(VERSIONS).get("row").orElse(0L)))
                .process((key, value, context) -> {
                    if (value.equals("later")) {
                        context.timers()
                                .set(Timer.inProcessingTime(context.timers().nowMillis() + 5_000));
                        return;
                    }
                    long version = context.rows(VERSIONS).get("row").orElse(0L);
                    // After a move this read waits, and later events are run meanwhile.
                    boolean isRight = version >= Long.parseLong(value)
                            && version >= context.state(SEEN).orElse(0L);
                    context.state(SEEN).set(version);
                    context.emit(COUNTS, key, isRight ? version : -1);
                }));
    }

    @BeforeEach
    void start() {
        startOneWorker();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void throughMovesKillsAndSickBrokersEachEventSeesWhatWasWrittenBeforeItAndNoKeyGoesBack(int seed) {
        Random random = new Random(seed);
        cluster.ensureWorkers(3);
        int events = 1_500;
        Runnable mend = () -> {};
        for (int version = 1; version <= events; version++) {
            write(0, version);
            send("k" + random.nextInt(40), "" + version);
            if (version % 100 == 0) {
                mend.run();
                cluster.ensureWorkers(3);
                mend = strike(random);
            }
            world.timeline().runFor(random.nextInt(40) * MILLIS);
        }
        mend.run();
        pass(30);
        cluster.ensureWorkers(3);
        pass(30);

        assertThat(counts()).hasSize(events).doesNotContain(-1L);
        assertThat(problems()).isEmpty();
    }

    /** A new owner's calls wait for state, so it starts later events ahead, up to those that the table is not yet confirmed for. */
    @Test
    void eventsThatAreStartedAheadOfTheirTurnAreNeitherLostNorShownAnOldTable() {
        cluster.ensureWorkers(2);
        int keys = 3_000;
        IntStream.range(0, keys).forEach(key -> send("k" + key, "0"));
        pass(10);
        restart(cluster.workers());
        Runnable mend = () -> {};
        for (int version = 1; version <= keys; version++) {
            if (version % 20 == 10) {
                mend = cluster.kafka().takeOffline(VERSIONS.topic());
            } else if (version % 20 == 0) {
                mend.run();
            }
            write(0, version);
            send("k" + version % keys, "" + version);
            if (version % 300 == 0) {
                cluster.ensureWorkers(2);
                operator.client().command(new Command.Rescale(1 + version / 300 % 2), _ -> {});
            }
            world.timeline().runFor(3 * MILLIS);
        }
        pass(30);

        assertThat(counts().size()).isEqualTo(2 * keys);
        assertThat(counts()).doesNotContain(-1L);
    }

    @Test
    void eventsAndTimersWaitForATableThatCannotBeReadAndTheStatusNamesIt() {
        send("timer", "later");
        pass(1);
        Runnable mend = cluster.kafka().takeOffline(VERSIONS.topic());
        write(0, 7);
        pass(15);
        assertThat(counts()).isEmpty();
        send("key", "7");
        pass(15);
        assertThat(counts()).isEmpty();
        assertThat(problems()).anyMatch(problem -> problem.contains("broadcast table versions"));

        mend.run();
        pass(10);

        assertThat(counts()).containsExactly(7L, 7L);
        assertThat(problems()).isEmpty();
    }

    @Test
    void aTableWhoseFirstRecordsAreGoneHoldsItsStageUntilTheTopicIsReplaced() {
        write(0, 1);
        pass(1);
        only(VERSIONS.topic()).trim(1);
        send("key", "0");
        pass(15);
        assertThat(counts()).isEmpty();
        assertThat(problems()).anyMatch(problem -> problem.contains("has deleted its first records"));

        cluster.kafka().recreate(VERSIONS.topic(), 1);
        write(0, 2);
        pass(20);

        assertThat(counts()).containsExactly(2L);
        assertThat(problems()).isEmpty();
    }

    @Test
    void afterTheTopicHasGrownAKeysLatestRecordCountsWhicheverPartitionItIsIn() {
        write(0, 1);
        cluster.kafka().grow(VERSIONS.topic(), 2);
        pass(10);
        for (int version = 2; version <= 4; version++) {
            write((version + 1) % 2, version);
            send("key", "" + version);
            pass(1);
        }

        assertThat(counts()).containsExactly(2L, 3L, 4L);
    }

    private Runnable strike(Random random) {
        List<Machine> workers =
                cluster.workers().stream().filter(Machine::alive).toList();
        Machine victim = workers.get(random.nextInt(workers.size()));
        var broker = cluster.kafka().broker(SimKafka.brokerOf(new Partition(VERSIONS.topic(), 0)));
        operator.client().command(new Command.Rescale(1 + random.nextInt(3)), _ -> {});
        return switch (random.nextInt(5)) {
            case 0 -> broker.depose();
            case 1 -> broker.pause();
            case 2 -> cluster.kafka().takeOffline(VERSIONS.topic());
            case 3 -> {
                victim.kill();
                yield () -> cluster.boot(victim);
            }
            default -> () -> {};
        };
    }

    private void write(int partition, long version) {
        Entry row = new Entry(Codecs.STRING.encode("row"), Codecs.LONG.encode(version), List.of());
        cluster.kafka()
                .partitions(VERSIONS.topic())
                .get(partition)
                .produce(List.of(row), world.timeline().wallMillis(), 0);
    }
}
