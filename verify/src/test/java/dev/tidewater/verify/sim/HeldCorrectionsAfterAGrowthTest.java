package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.WindowUpdate;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.verify.sim.cluster.Machine;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An input grows while a window holds corrections. An event is its own time. A result is a window's sum, negated if it is a correction. */
class HeldCorrectionsAfterAGrowthTest {
    private static final long FILLERS = 900;

    @Test
    void aWindowAtItsSourceNeedsNeitherAMergeNorACodecToGiveEachCorrection() {
        Grown job = new Grown(Flow::byKey, sum(Codecs.LONG, false));
        job.grow();
        job.sendAll(job.keyIn(0, 2), 10, FILLERS, 20, 30);
        job.restart(job.cluster.workers());

        job.closeWith(10L, -30L, -60L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMovedKeysRecordThatIsOnTimeTakesItsHeldOnesIntoTheClosingResult(boolean merges) {
        Grown job = new Grown(HeldCorrectionsAfterAGrowthTest::merged, sum(Codecs.LONG, merges));
        job.growUnseen(() -> job.sendAll(job.keyIn(1, 2), 10, FILLERS, 20, 30), () -> job.sendAll(job.keyIn(1, 2), 40));

        job.closeWith(100L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneThatIsLateItselfLeavesThemCorrections(boolean merges) {
        Grown job = new Grown(HeldCorrectionsAfterAGrowthTest::merged, sum(Codecs.LONG, merges));
        job.grow();
        String moved = IntStream.range(0, 99)
                .mapToObj(number -> "k" + number)
                .filter(key -> job.scenario.partitionOf(key, 4) == 2)
                .findFirst()
                .orElseThrow();
        job.sendAll(moved, 10, FILLERS, 20);
        job.cluster.kafka().grow(StagedCounts.INPUT, 4);
        job.pass(30);
        job.sendAll(moved, FILLERS, 30);

        job.closeWith(10L, -30L, -60L);
    }

    @Test
    void theSnapshotsOfAMovedKeyKeepItsOrderThoughItsNextRecordMeetsALowerWatermark() {
        Grown job = new Grown(HeldCorrectionsAfterAGrowthTest::chained, sum(Codecs.LONG, false), true);
        job.growUnseen(
                () -> job.sendAll(job.keyIn(1, 2), 10, 2_000, 20), () -> job.sendAll(job.keyIn(1, 2), FILLERS, 30, 40));

        job.closeWith(10L, -30L, -60L, -100L);
    }

    @Test
    void thoseOfOtherKeysGoByTheirWatermarksWhateverTheirGenerations() {
        Grown job = new Grown(HeldCorrectionsAfterAGrowthTest::chained, sum(Codecs.LONG, false), true);
        job.growUnseen(
                () -> job.sendAll(job.keyIn(0, 2), 10, 2_000, 20), () -> job.sendAll(job.keyIn(1, 2), FILLERS, 30));

        job.closeWith(10L, -40L, -60L);
    }

    @Test
    void aMovedKeysRecordsDoNotEachReadAllThatItHasWaiting() {
        AtomicInteger reads = new AtomicInteger();
        Codec<Long> counted = new Codec<>() {
            @Override
            public byte[] encode(Long sum) {
                return Codecs.LONG.encode(sum);
            }

            @Override
            public Long decode(byte[] bytes, int offset, int length) {
                reads.incrementAndGet();
                return Codecs.LONG.decode(bytes, offset, length);
            }
        };
        Grown job = new Grown(HeldCorrectionsAfterAGrowthTest::merged, sum(counted, true));
        String moved = job.keyIn(1, 2);
        job.growUnseen(
                () -> {
                    job.sendAll(moved, FILLERS);
                    IntStream.range(0, 200).forEach(_ -> job.write(StagedCounts.INPUT, moved, 10, job.nowMillis()));
                },
                () -> IntStream.range(0, 200).forEach(_ -> job.write(StagedCounts.INPUT, moved, 150, job.nowMillis())));
        job.close();

        assertThat(job.counts()).hasSize(201).contains(-2_000L, 30_000L);
        assertThat(reads).hasValueLessThan(400 * 20);
    }

    private static KeyedFlow<String, Long> merged(Flow<String, Long> events) {
        return events.keyBy(_ -> "all", Codecs.STRING, Codecs.LONG);
    }

    /** The records have no codec. */
    private static KeyedFlow<String, Long> chained(Flow<String, Long> events) {
        return merged(events)
                .reduce("echo", (_, millis) -> millis)
                .map(Math::abs)
                .chained();
    }

    private static Aggregate<Long, Long> sum(Codec<Long> codec, boolean merges) {
        Aggregate<Long, Long> sum = Aggregate.of(codec, () -> 0L, Long::sum);
        return merges ? sum.merging(Long::sum) : sum;
    }

    private static final class Grown extends StagedRows {
        Grown(Function<Flow<String, Long>, KeyedFlow<String, Long>> group, Aggregate<Long, Long> sum) {
            this(group, sum, false);
        }

        /** @param feedsAWindow if so, a correction waits for the watermark that its record met */
        Grown(
                Function<Flow<String, Long>, KeyedFlow<String, Long>> group,
                Aggregate<Long, Long> sum,
                boolean feedsAWindow) {
            super(summing(group, sum, feedsAWindow));
            startOneWorker();
        }

        private static Job summing(
                Function<Flow<String, Long>, KeyedFlow<String, Long>> group,
                Aggregate<Long, Long> sum,
                boolean feedsAWindow) {
            EventTime<String> time = EventTime.<String>of(Long::parseLong, Duration.ZERO)
                    .allowingLateness(Duration.ofHours(1))
                    .lateTo("late");
            Pipeline pipeline = new Pipeline();
            Flow<String, Long> results = group.apply(pipeline.from(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                                    .eventTime(time))
                            .map(Long::parseLong)
                            .filter(millis -> millis < FILLERS))
                    .window(Windows.tumbling(Duration.ofMillis(100)))
                    .withUpdates()
                    .aggregate("sum", sum)
                    .map(update -> update.kind() == WindowUpdate.Kind.CORRECTION ? -update.value() : update.value());
            results.to(COUNTS);
            if (feedsAWindow) {
                results.byKey(Codecs.LONG)
                        .window(Windows.tumbling(Duration.ofMillis(200)))
                        .withUpdates()
                        .aggregate("second", Aggregate.count());
            }
            return pipeline.job();
        }

        void grow() {
            cluster.kafka().grow(INPUT, 2);
            pass(30);
        }

        /** No node runs, so the new partition begins with no watermark. */
        void growUnseen(Runnable before, Runnable after) {
            cluster.machines().forEach(Machine::kill);
            before.run();
            grow();
            after.run();
            cluster.machines().forEach(cluster::boot);
            pass(60);
        }

        void sendAll(String key, long... times) {
            for (long millis : times) {
                write(INPUT, key, (int) millis, nowMillis());
                pass(1);
            }
        }

        void close() {
            IntStream.range(0, 40).forEach(key -> write(INPUT, "last" + key, 5_000, nowMillis()));
            pass(60);
        }

        void closeWith(Long... results) {
            close();
            assertHealthyWith(results);
        }
    }
}
