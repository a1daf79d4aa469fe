package dev.tidewater.engine.worker.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Growth;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Source;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.memory.MemoryLog;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.LeaderEpochEnd;
import dev.tidewater.engine.storage.checkpoint.SlicePosition;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.migration.ManualLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class InputFetcherTest {
    private static final JobTopology LAYOUT =
            new JobTopology("test", List.of(new JobTopology.Input("in", "in", 1, false)), List.of());

    private final ManualLoop loop = new ManualLoop();
    private final MemoryLog log = new MemoryLog(loop, 1, _ -> false);
    private final Ports ports = new Ports(loop, log, null, null, null, null, new Random(1));
    private final InputFetcher inputs = new InputFetcher(
            ports,
            Settings.DEFAULTS,
            new Topics("test"),
            LAYOUT,
            _ -> PartitionCheck.Stake.NOTHING,
            _ -> false,
            () -> 0,
            () -> 0,
            () -> {});

    @Test
    void theLagOfAHeldRangeGoesOnGrowingOnceItsQueueIsFull() {
        InputQueue queue = inputs.open(Range.whole(0), 0);
        queue.start(Checkpoint.empty(new Epoch(1), Range.whole(0), 0), Optional.empty());
        arrive(10);
        arrive(90);

        assertThat(queue.lag()).as("by its last read").isEqualTo(10);
        assertThat(queue.reportedLag(queue.position())).isEqualTo(100);
    }

    @Test
    void theLagOfARangeThatHasHeardNothingFromKafkaIsUnknown() {
        InputQueue queue = inputs.open(Range.whole(0), 0);
        queue.start(Checkpoint.empty(new Epoch(1), Range.whole(0), 0), Optional.empty());

        assertThat(queue.reportedLag(0)).isEqualTo(RangeStatus.UNKNOWN);
    }

    @Test
    void aJoinedRangeNoticesThatItsPartitionEndsBeforeWhereSomeOfItsKeysHadCome() {
        List<SlicePosition> leads = List.of(new SlicePosition(new Slice(0, 1), 3, Long.MIN_VALUE));
        InputQueue queue = inputs.open(Range.whole(0), 0);
        queue.start(
                new Checkpoint(new Epoch(1), Range.whole(0), 0, Long.MIN_VALUE, leads, List.of(), List.of()),
                Optional.empty());

        arrive(1);

        assertThat(queue.reading()).isEqualTo(RangeStatus.Reading.TRUNCATED);
    }

    @Test
    void aRangeThatHasNotStartedMayReadNothingButATransactionsMarker() {
        InputQueue queue = inputs.open(Range.whole(0), 7);
        int[] none = {};
        Records marker = new Records(0, new byte[0], new long[0], new long[0], none, none, none, none, 8, 10);

        queue.offer(InputBatch.of(0, 1, 0, loop, 7, marker));

        assertThat(queue.lag()).isEqualTo(3);
    }

    @Test
    void aJoinedRangePassesOverNoRecordOfALaterEpochForTheKeysThatAreAhead() {
        Checkpoint behind = partAt(new Slice(0, 1), 2, 5);
        Checkpoint ahead = partAt(new Slice(1, Keys.HASH_LIMIT), 6, 5);
        InputQueue queue = inputs.open(Range.whole(0), 2);
        queue.start(Checkpoint.inherit(new Epoch(3), Range.whole(0), List.of(behind, ahead)), Optional.empty());

        queue.offer(batchOf(2, 4, 5), 5);
        InputBatch afterTheCut = batchOf(4, 8, 6);
        queue.offer(afterTheCut, 5);

        assertThat(queue.readOffset()).isEqualTo(4);
        assertThat(queue.contradictedBy(afterTheCut)).contains(new LeaderEpochEnd(6, 5));
    }

    @Test
    void aBatchWhoseTimesAreSlowToReadIsTakenAPartAtATime() {
        InputQueue queue = inputs.open(Range.whole(0), 0);
        List<Long> seen = new ArrayList<>();
        queue.start(partAt(Slice.ALL, 0, 5), Optional.of((records, index) -> {
            loop.runFor(Duration.ofMillis(60).toNanos());
            seen.add(records.offsets()[index]);
            return records.offsets()[index];
        }));

        queue.offer(batchOf(0, 5, 5), 5);
        assertThat(seen).containsExactly(0L, 1L);

        queue.offer(batchOf(queue.readOffset(), 5, 5), 5);
        queue.offer(batchOf(queue.readOffset(), 5, 5), 5);
        for (long offset = 0; offset < 5; offset++) {
            assertThat(queue.position()).isEqualTo(offset);
            assertThat(queue.watermark()).isEqualTo(offset == 0 ? Long.MIN_VALUE : offset - 1);
            queue.removeHead();
        }
        assertThat(seen).hasSize(5);
    }

    @Test
    void aRangeTakesAnothersReadOfALaterEpochOnlyIfTheBrokerHasCheckedItsOwn() {
        InputQueue queue = inputs.open(Range.whole(0), 4);
        queue.start(partAt(Slice.ALL, 4, 5), Optional.empty());

        queue.offer(batchOf(4, 8, 6), Records.NO_EPOCH);
        assertThat(queue.readOffset()).isEqualTo(4);

        queue.offer(batchOf(4, 8, 6), 5);
        assertThat(queue.readEnds()).containsExactly(new LeaderEpochEnd(8, 6));
    }

    @Test
    void aLaterGenerationWaitsAgainWhenItsRangeRereadsAnEarlierOne() {
        Growth growth = Growth.proposed(2, new Epoch(1)).startingAt(List.of(new Growth.Start(0, 0, 0)));
        log.growTopic("in", 2, _ -> {});
        inputs.update(LAYOUT.with(0, LAYOUT.inputs().getFirst().state().withGrowths(List.of(growth))));
        Checkpoint start = Checkpoint.empty(new Epoch(1), Range.whole(0), 0)
                .grownBy(inputs.layout().inputs().getFirst().history(), 0);
        InputQueue home = inputs.open(Range.whole(0), 0);
        MergedInput merged = inputs.merge(home, start, Partitioner.NONE);
        start.sources(0).forEach(source -> {
            merged.queueOf(source).start(start.in(source), Optional.empty());
            log.add(new Partition("in", source.partition()), new byte[1], new byte[1]);
        });
        arrive(0);
        merged.beginTurn();
        arrive(0);
        merged.beginTurn();

        merged.forgetTurns();
        home.start(start.in(Source.atHome(0)), Optional.of((_, _) -> WatermarkRule.HOLD));
        merged.beginTurn();
        assertThat(merged.isEmpty()).as("while the earlier record is held").isTrue();

        home.start(start.in(Source.atHome(0)), Optional.empty());
        arrive(0);
        merged.beginTurn();
        assertThat(merged.headBatch().partition()).isZero();
        merged.removeHead();
        assertThat(merged.isEmpty()).isFalse();
    }

    private static Checkpoint partAt(Slice slice, long offset, int leaderEpoch) {
        return Checkpoint.empty(new Epoch(1), new Range(0, slice), offset)
                .withReadEnds(Stream.of(new LeaderEpochEnd(offset, leaderEpoch)));
    }

    private InputBatch batchOf(long from, long until, int leaderEpoch) {
        long[] offsets = LongStream.range(from, until).toArray();
        int[] zeros = new int[offsets.length];
        return InputBatch.of(
                0,
                1,
                0,
                loop,
                from,
                new Records(
                        offsets.length,
                        new byte[0],
                        offsets,
                        offsets,
                        zeros,
                        zeros,
                        zeros,
                        zeros,
                        until,
                        until,
                        leaderEpoch));
    }

    /** Ten are more than a queue holds. */
    private void arrive(int records) {
        byte[] value = new byte[Settings.DEFAULTS.commitBytes() / 4];
        for (int i = 0; i < records; i++) {
            log.add(LAYOUT.locate(0), new byte[1], value);
        }
        for (int tick = 0; tick < 30; tick++) {
            inputs.watchEnds();
            inputs.refill();
            loop.runFor(Duration.ofMillis(100).toNanos());
        }
    }
}
