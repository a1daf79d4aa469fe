package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Timer;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.time.ticks.Tick;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The input has grown to two partitions. In each round the price rises, and both get an event whose time is the round's number. A function passes
 * an event on, and again by a timer that the next round fires. A result is its event's time, and the price that it has seen.
 */
class LookupsAfterAGrowthTest {
    private static final int ROUNDS = 30;
    private static final long PER_ROUND = 1_000;

    /** The time of an event that is far behind its partition's watermark. */
    private static final String LATE = "0";

    private record Reminder() implements ProcessFunction<String, String, String> {
        @Override
        public void process(String key, String millis, Context context, Consumer<String> out) {
            if (context.timestampMillis() > 0) {
                context.timers().set(Timer.inEventTime(context.timestampMillis()));
            }
            out.accept(millis);
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            out.accept("-" + timer.atMillis());
        }
    }

    private static final class Staged extends StagedPrices {
        Staged(boolean isBehindAKeyBy) {
            this(isBehindAKeyBy, 2);
        }

        Staged(boolean isBehindAKeyBy, int partitions) {
            Pipeline pipeline = new Pipeline();
            Flow<String, String> events = pipeline.from(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                    .eventTime(EventTime.<String>of(Long::parseLong, Duration.ZERO)));
            (isBehindAKeyBy ? events.keyBy(_ -> "all", Codecs.STRING, Codecs.STRING) : events.byKey(Codecs.STRING))
                    .process("reminder", new Reminder())
                    .join(PRICES, _ -> "key", (millis, row) -> Long.parseLong(millis) * PER_ROUND + priceOf(row))
                    .to(COUNTS);
            this(pipeline.job(), partitions);
        }

        Staged(Job job, int partitions) {
            super(job);
            startOneWorker();
            pass(10);
            cluster.kafka().grow(INPUT, partitions);
            pass(30);
        }

        String keyIn(int partition) {
            int partitions = cluster.kafka().partitions(INPUT).size();
            return IntStream.range(0, 99)
                    .mapToObj(number -> "k" + number)
                    .filter(key -> scenario.partitionOf(key, partitions) == partition)
                    .findFirst()
                    .orElseThrow();
        }

        List<Long> resultsOf(Outage outage) {
            during(outage, () -> sendRounds(2, ROUNDS));
            return results();
        }

        void sendRounds(int first, int last) {
            for (int round = first; round <= last; round++) {
                price("key", "" + round);
                sendEventsOf(round);
                pass(1);
            }
        }

        void sendEventsOf(int round) {
            send(keyIn(0), "" + round);
            send(keyIn(0), LATE);
            for (int added = 1; added < cluster.kafka().partitions(INPUT).size(); added++) {
                send(keyIn(added), "" + round);
            }
        }

        /** As a sender does that has yet to learn of the growth. */
        void sendHome(String key, String value) {
            Entry stale = new Entry(Codecs.STRING.encode(key), Codecs.STRING.encode(value), List.of());
            cluster.kafka()
                    .partitions(INPUT)
                    .getFirst()
                    .produce(List.of(stale), world.timeline().wallMillis(), 0);
        }

        Staged withLargeRecordsIn(int... partitions) {
            List<String> keys = IntStream.of(partitions).mapToObj(this::keyIn).toList();
            cluster.kafka()
                    .countAsLarge(
                            INPUT, entry -> keys.contains(Codecs.STRING.decode(entry.key(), 0, entry.key().length)));
            return this;
        }

        List<Long> results() {
            assertThat(problems()).isEmpty();
            return counts();
        }
    }

    @Test
    void aKeysEventsAndTimersSeeTheirOwnRowsInABacklog() {
        assertBacklogsAreLikeCalm(outage -> new Staged(false).resultsOf(outage));
    }

    @Test
    void soTheyDoBehindAKeyBy() {
        assertBacklogsAreLikeCalm(outage -> new Staged(true).resultsOf(outage));
    }

    /**
     * A change and a late event follow each round by just over a tick. That gives the late event a cut of its own, but no proof that the added
     * partition's event came first. So in a backlog it goes ahead of that one, while the range's watermark is still a round behind.
     */
    @Test
    void aLateEventThatIsTakenEarlyHoldsUpNoTimerBehindAKeyBy() {
        assertBacklogsAreLikeCalm(List.of(5 * PER_ROUND + 10, -5 * PER_ROUND + 12), outage -> {
            Staged job = new Staged(true);
            job.during(outage, () -> {
                for (int round = 2; round <= ROUNDS; round++) {
                    job.price("key", "" + 2 * round);
                    job.sendEventsOf(round);
                    job.world.timeline().runFor(120 * Timeline.MILLIS);
                    job.produce(StagedJoin.ROWS, 2 * round + 1, 0);
                    job.send(job.keyIn(0), LATE);
                    job.pass(1);
                }
            });
            return job.results();
        });
    }

    @Test
    void soTheyDoIfTheAddedPartitionHasLargeRecords() {
        assertBacklogsAreLikeCalm(
                outage -> new Staged(false).withLargeRecordsIn(1).resultsOf(outage));
    }

    @Test
    void soTheyDoIfTheHomePartitionHasLargeRecords() {
        assertBacklogsAreLikeCalm(
                outage -> new Staged(false).withLargeRecordsIn(0).resultsOf(outage));
    }

    /** The worker has loans for four of them at a time. */
    @Test
    void soTheyDoIfMorePartitionsHaveLargeRecordsThanThereAreLoans() {
        assertBacklogsAreLikeCalm(outage ->
                new Staged(false, 6).withLargeRecordsIn(0, 1, 2, 3, 4, 5).resultsOf(outage));
    }

    /** Only a job with a backlog sees that the events after the leap go back, and asks. */
    @Test
    void soTheyDoIfTheAddedPartitionStopsBeforeALeap() {
        assertBacklogsAreLikeCalm(outage -> {
            Staged job = new Staged(false);
            job.during(outage, () -> {
                job.sendRounds(2, 8);
                job.send(job.keyIn(1), "70000");
                job.pass(1);
                job.sendRounds(9, ROUNDS);
            });
            if (outage != StagedPrices.Outage.NONE) {
                assertThat(job.problems()).anyMatch(text -> text.contains("believe-time"));
                job.order(new Remedy.BelieveTime(
                        CallSite.ofRecord("in", new Partition(StagedCounts.INPUT, 1), 7), false));
                job.pass(30);
            }
            return job.results();
        });
    }

    /** The added partition has a record before the cut of the growth, and then pauses for its floor. */
    @Test
    void soTheyDoIfTheInputGrowsInTheBacklog() {
        assertBacklogsAreLikeCalm(outage -> {
            Staged job = new Staged(false, 1);
            job.during(outage, () -> {
                job.sendRounds(2, 8);
                job.price("key", "9");
                job.cluster.kafka().grow(StagedCounts.INPUT, 2);
                job.send(job.keyIn(1), "9");
                job.pass(1);
                job.sendRounds(10, ROUNDS);
            });
            return job.results();
        });
    }

    /** The job has neither timers nor event time. */
    @ParameterizedTest
    @EnumSource(names = {"NONE", "PAUSE", "FAILOVER"})
    void aSenderThatHasYetToLearnOfTheGrowthGivesNoOtherEventALaterRow(StagedPrices.Outage outage) {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading(StagedCounts.INPUT, Codecs.STRING, Codecs.STRING))
                .byKey(Codecs.STRING)
                .reduce("last", (_, round) -> round)
                .join(
                        StagedPrices.PRICES,
                        _ -> "key",
                        (round, row) -> Long.parseLong(round) * PER_ROUND + StagedPrices.priceOf(row))
                .to(StagedCounts.COUNTS);
        Staged job = new Staged(pipeline.job(), 2);
        job.during(outage, () -> {
            for (int round = 2; round <= ROUNDS; round++) {
                job.price("key", "" + round);
                if (round % 2 == 0) {
                    job.sendHome(job.keyIn(1), "" + round);
                } else {
                    job.send(job.keyIn(1), "" + round);
                }
                job.pass(1);
            }
        });

        assertThat(job.results())
                .containsExactlyElementsOf(IntStream.rangeClosed(2, ROUNDS)
                        .mapToObj(round -> round * PER_ROUND + round)
                        .toList());
    }

    /** The ends have been quiet, so the last tick is old. The range reads the new partition's first record before the next one is written. */
    @ParameterizedTest
    @ValueSource(ints = {0, 25, 50, 75, 76})
    void aSlowSendersFirstEventAfterAGrowthMissesNoChange(int phaseMillis) {
        assertThat(firstEventsOfASlowSender(new Staged(false), phaseMillis))
                .hasSize(4)
                .containsOnly(7 * PER_ROUND + 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 25, 50, 75})
    void norDoesItIfTheLastQuietTickIsSlowOnItsWay(int phaseMillis) {
        Staged job = new Staged(false);
        Partition old = new Partition(StagedCounts.INPUT, 0);
        job.cluster.kafka().stalls().holdAppends((partition, record) -> {
            boolean isQuietTick = partition.topic().equals(Cluster.TOPICS.ticks())
                    && Tick.FORMAT.decode(record).lacks(old, 0, 0);
            return isQuietTick ? 150 * Timeline.MILLIS : 0;
        });

        assertThat(firstEventsOfASlowSender(job, phaseMillis)).hasSize(4).containsOnly(7 * PER_ROUND + 2);
    }

    private static List<Long> firstEventsOfASlowSender(Staged job, int phaseMillis) {
        job.world.timeline().runFor(phaseMillis * Timeline.MILLIS);
        job.cluster.kafka().grow(StagedCounts.INPUT, 4);
        job.produce(StagedJoin.ROWS, 2, 0);
        job.world.timeline().runFor(5 * Timeline.MILLIS);
        for (int partition = 0; partition < 4; partition++) {
            Entry event = new Entry(Codecs.STRING.encode(job.keyIn(partition)), Codecs.STRING.encode("7"), List.of());
            job.cluster
                    .kafka()
                    .partitions(StagedCounts.INPUT)
                    .get(partition)
                    .produce(List.of(event), job.world.timeline().wallMillis() - 300, 0);
        }
        job.pass(10);
        return job.results();
    }

    /** Its first event has a sender that has yet to learn of the growth, and lies behind more than one read takes. */
    @Test
    void aMovedKeysEventsKeepTheirOrder() {
        Staged job = new Staged(false);
        job.send(job.keyIn(0), LATE);
        job.during(StagedPrices.Outage.PAUSE, () -> {
            IntStream.range(0, 400).forEach(_ -> job.send(job.keyIn(0), LATE.repeat(100_000)));
            job.sendHome(job.keyIn(1), "7");
            job.send(job.keyIn(1), "8");
        });

        assertThat(job.counts().stream().filter(result -> result > PER_ROUND))
                .containsExactly(7 * PER_ROUND + 1, 8 * PER_ROUND + 1);
    }

    /**
     * Two ranges share the partitions, so one key's event fires timers in a range that only passes over it. Both workers die a moment later, each
     * round at another point on the way to their commits, and the price rises before they are back.
     */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aTimerThatAnotherRangesEventFiresSeesItsRowAfterACrash(int partitions) {
        Staged job = new Staged(false, partitions);
        job.cluster.ensureWorkers(2);
        job.pass(5);
        job.operator.client().command(new Command.Rescale(2), _ -> {});
        job.pass(30);
        int keys = 8;
        for (int round = 1; round <= ROUNDS; round++) {
            for (int key = 0; key < keys; key++) {
                job.send("k" + key, "" + 2 * round);
            }
            job.pass(1);
            job.price("key", "" + 2 * round);
            for (int partition = 0; partition < partitions; partition++) {
                job.send(job.keyIn(partition), "" + (2 * round + 1));
            }
            job.world.timeline().runFor(round * Timeline.MILLIS / 2);
            List<Machine> workers = List.copyOf(job.cluster.workers());
            workers.forEach(Machine::kill);
            job.pass(1);
            job.price("key", "" + (2 * round + 1));
            workers.forEach(job.cluster::boot);
            job.pass(15);
        }

        assertThat(job.results().stream().filter(result -> result < 0 && Math.floorDiv(result, PER_ROUND) % 2 == 0))
                .containsExactlyElementsOf(IntStream.range(keys, keys * (ROUNDS + 1))
                        .mapToObj(timer -> -2 * (timer / keys) * (PER_ROUND - 1))
                        .toList());
    }

    /** One key has all of a long backlog, so the other range reads many batches with no record of its own while the table is slow to answer. */
    @Test
    void aTimerThatAnotherRangesEventFiresSeesItsRowAfterManyBatchesOfThatRange() {
        Staged job = new Staged(false, 1);
        job.cluster.ensureWorkers(2);
        job.pass(5);
        job.operator.client().command(new Command.Rescale(2), _ -> {});
        job.pass(30);
        int keys = 8;
        IntStream.range(0, keys).forEach(key -> job.send("k" + key, "2"));
        job.pass(5);

        List<Runnable> wakes = job.cluster.workers().stream()
                .map(worker -> worker.loop().pause())
                .toList();
        // A read that was under way brings the first of these.
        job.price("key", "2");
        job.price("key", "2");
        IntStream.range(0, 800).forEach(_ -> job.send("k0", LATE.repeat(100_000)));
        job.pass(1);
        job.price("key", "3");
        job.send("k0", "3");
        job.pass(1);
        job.price("key", "4");
        Runnable mend = job.cluster.kafka().stalls().fail(new Partition(StagedPrices.ROWS, 0));
        wakes.forEach(Runnable::run);
        job.pass(10);
        mend.run();
        job.pass(40);

        assertThat(job.results().stream().filter(result -> result < 0))
                .hasSize(keys)
                .containsOnly(-2 * PER_ROUND + 3);
    }

    private static void assertBacklogsAreLikeCalm(Function<StagedPrices.Outage, List<Long>> results) {
        assertBacklogsAreLikeCalm(List.of(5 * PER_ROUND + 5, -5 * PER_ROUND + 6), results);
    }

    private static void assertBacklogsAreLikeCalm(
            List<Long> someOfCalm, Function<StagedPrices.Outage, List<Long>> results) {
        List<Long> calm = results.apply(StagedPrices.Outage.NONE);

        assertThat(calm).containsAll(someOfCalm);
        for (StagedPrices.Outage outage : List.of(StagedPrices.Outage.PAUSE, StagedPrices.Outage.FAILOVER)) {
            assertThat(results.apply(outage)).as("after a %s", outage).containsExactlyInAnyOrderElementsOf(calm);
        }
    }
}
