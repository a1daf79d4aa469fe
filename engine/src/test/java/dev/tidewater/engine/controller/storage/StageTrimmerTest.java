package dev.tidewater.engine.controller.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.SharedLogs;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.port.memory.MemoryLog;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.worker.migration.ManualLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StageTrimmerTest {
    private static final String BETWEEN_STAGES = "tidewater.job.to.sums";
    private static final JobTopology LAYOUT = new JobTopology(
            "job",
            List.of(
                    new JobTopology.Input("first", "in", 1, false),
                    new JobTopology.Input("sums", BETWEEN_STAGES, 1, false)),
            List.of());
    private static final Slice LOWER = new Slice(Slice.ALL.from(), 1 << 20);
    private static final Slice UPPER = new Slice(1 << 20, Slice.ALL.until());

    private final ManualLoop loop = new ManualLoop();
    private final List<String> trims = new ArrayList<>();
    private Result<Long> stampLimit = Result.ok(Duration.ofMinutes(5).toMillis());

    /** One record was written each day for the last 100 days. */
    private final MemoryLog log = new MemoryLog(loop, 1, _ -> false) {
        @Override
        public void findFirstSince(Partition partition, long millis, Consumer<Result<Long>> then) {
            then.accept(Result.ok(100 - Duration.ofMillis(nowMillis() - millis).toDays()));
        }

        @Override
        public void findStampLimit(String topic, Consumer<Result<Long>> then) {
            then.accept(stampLimit);
        }

        @Override
        public void trim(Partition partition, long offset, Consumer<Result<Result.Done>> then) {
            trims.add(partition.topic() + " to " + offset);
        }
    };

    private final StageTrimmer trimmer = new StageTrimmer(
            new Ports(loop, log, null, null, null, null, new Random(1)), new Topics("job"), Runnable::run);

    @Test
    void whatTheSlowestRangeHasNotReadStaysHoweverOldItIs() {
        trimmer.trimIfDue(LAYOUT, List.of(at(1, LOWER, 100), at(1, UPPER, 20)), List.of(), _ -> 0);
        assertThat(trims).containsExactly(BETWEEN_STAGES + " to 20");
    }

    @Test
    void whatAPublisherMaySearchStaysForAWeekAndAnInputIsNeverTrimmed() {
        trimmer.trimIfDue(LAYOUT, List.of(at(0, Slice.ALL, 100), at(1, Slice.ALL, 100)), List.of(), _ -> 0);
        assertThat(trims).containsExactly(BETWEEN_STAGES + " to 93");
    }

    @ParameterizedTest
    @CsvSource({"100, 100, 100, 100", "97, 100, 100, 97", "100, 96, 100, 96", "100, 100, 95, 95", "100, 100, 50, 93"})
    void whatNoReaderFallbackOrPublisherNeedsGoesSooner(long read, long fallback, long floor, long expected) {
        trimmer.trimIfDue(LAYOUT, List.of(at(1, Slice.ALL, read)), List.of(at(1, UPPER, fallback)), _ -> floor);
        assertThat(trims.stream()
                        .mapToLong(trim -> Long.parseLong(trim.substring(trim.lastIndexOf(' ') + 1)))
                        .max())
                .hasValue(expected);
    }

    @Test
    void recordsStayForTwiceTheLimitOnStampsOrForAWeekIfThatIsUnknown() {
        stampLimit = Result.ok(Duration.ofDays(1).toMillis());
        trimmer.trimIfDue(LAYOUT, List.of(at(1, Slice.ALL, 100)), List.of(), _ -> 100);
        loop.runFor(StageTrimmer.INTERVAL.toNanos());
        stampLimit = Result.failed(Result.Fault.REFUSED, "no right");
        trimmer.trimIfDue(LAYOUT, List.of(at(1, Slice.ALL, 100)), List.of(), _ -> 100);
        assertThat(trims).containsExactly(BETWEEN_STAGES + " to 98", BETWEEN_STAGES + " to 93");
    }

    @Test
    void nothingGoesWhileSomeKeysHaveNoCheckpoint() {
        trimmer.trimIfDue(LAYOUT, List.of(at(1, UPPER, 100)), List.of(), _ -> 0);
        assertThat(trims).isEmpty();
    }

    @Test
    void aSharedLogIsTrimmedBehindAllItsPartitionsAndTheirFallbacks() {
        JobTopology layout = LAYOUT.withHomes(1, 4).with(1, new SharedLogs(4, 2));
        List<Checkpoint> roots = List.of(at(1, Slice.ALL, 100), at(2, Slice.ALL, 98), at(3, Slice.ALL, 100));
        trimmer.trimIfDue(layout, roots, List.of(at(2, UPPER, 96)), _ -> 100);

        // The second log has a partition with no checkpoint.
        assertThat(trims).containsExactly(BETWEEN_STAGES + " to 93", BETWEEN_STAGES + " to 96");
    }

    @Test
    void nothingGoesByAnOffsetFromBeforeAReset() {
        InputState.Reset reset = new InputState.Reset(0, new Epoch(2), 0, Long.MAX_VALUE, 0, 0);
        JobTopology layout = LAYOUT.with(1, new InputState(TopicId.UNKNOWN, List.of(), List.of(), List.of(reset)));
        trimmer.trimIfDue(layout, List.of(at(1, Slice.ALL, 100)), List.of(), _ -> 0);
        assertThat(trims).isEmpty();
    }

    @Test
    void itTrimsOnceInEachInterval() {
        trimmer.trimIfDue(LAYOUT, List.of(at(1, Slice.ALL, 1)), List.of(), _ -> 0);
        trimmer.trimIfDue(LAYOUT, List.of(at(1, Slice.ALL, 2)), List.of(), _ -> 0);
        loop.runFor(StageTrimmer.INTERVAL.toNanos());
        trimmer.trimIfDue(LAYOUT, List.of(at(1, Slice.ALL, 3)), List.of(), _ -> 0);
        assertThat(trims).containsExactly(BETWEEN_STAGES + " to 1", BETWEEN_STAGES + " to 3");
    }

    @Test
    void aLeaderThatWakesFromALongPauseDoesNotTrimWhateverHasTheNameByThen() {
        List<Runnable> confirmed = new ArrayList<>();
        new StageTrimmer(new Ports(loop, log, null, null, null, null, new Random(1)), new Topics("job"), confirmed::add)
                .trimIfDue(LAYOUT, List.of(at(1, Slice.ALL, 20)), List.of(), _ -> 0);
        loop.runFor(Duration.ofMinutes(1).toNanos());
        confirmed.getFirst().run();
        assertThat(trims).isEmpty();
    }

    private static Checkpoint at(int partition, Slice slice, long offset) {
        return Checkpoint.empty(new Epoch(1), new Range(partition, slice), offset);
    }
}
