package dev.tidewater.engine.worker.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.memory.MemoryLog;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.migration.ManualLoop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What a range makes of a read that finds nothing, or that steps over offsets. */
class UntrustedReadsTest {
    private static final long IDLE_WATERMARK = 1_000;
    private static final JobTopology LAYOUT = new JobTopology(
            "job",
            List.of(
                    new JobTopology.Input("in", "in", 1, false),
                    new JobTopology.Input("sums", "tidewater.job.to.sums", 1, false)),
            List.of());

    private final ManualLoop loop = new ManualLoop();
    private Result<Log.Extent> extent = Result.ok(new Log.Extent(0, 0));
    private long compactedBefore;
    private final MemoryLog log = new MemoryLog(loop, 1, _ -> false) {
        @Override
        public void extent(Partition partition, Consumer<Result<Extent>> then) {
            loop.schedule(0, () -> then.accept(extent));
        }

        @Override
        public void read(Partition partition, long offset, int maxBytes, Consumer<Result<Records>> then) {
            super.read(partition, Math.max(offset, compactedBefore), maxBytes, then);
        }
    };
    private final Ports ports = new Ports(loop, log, null, null, null, null, new Random(1));
    private final InputFetcher inputs = new InputFetcher(
            ports,
            Settings.DEFAULTS,
            new Topics("job"),
            LAYOUT,
            _ -> PartitionCheck.Stake.NOTHING,
            _ -> false,
            () -> 0,
            () -> 0,
            () -> {});

    @Test
    void anIdleWatermarkWaitsUntilTheEndIsConfirmedAndSaysWhy() {
        InputQueue queue = open(0);

        extent = Result.failed(Result.Fault.UNAVAILABLE, "a replica does not answer");
        readForAWhile();
        assertThat(queue.watermark()).isEqualTo(WatermarkRule.NONE);
        assertThat(queue.problem()).get().asString().contains("event time waits", "a replica does not answer");

        extent = Result.ok(new Log.Extent(0, 1));
        readForAWhile();
        assertThat(queue.watermark()).as("with a record that no read has shown").isEqualTo(WatermarkRule.NONE);

        extent = Result.ok(new Log.Extent(0, 0));
        readForAWhile();
        assertThat(queue.watermark()).isEqualTo(IDLE_WATERMARK);
        assertThat(queue.problem()).isEmpty();
    }

    @Test
    void aGapBlocksATopicBetweenStagesButNotAUsersInput() {
        for (int i = 0; i < 10; i++) {
            log.add(LAYOUT.locate(i % 2), new byte[1], new byte[1]);
        }
        compactedBefore = 3;
        InputQueue input = open(0);
        InputQueue betweenStages = open(1);

        readForAWhile();

        assertThat(input.position()).isEqualTo(3);
        assertThat(input.problem()).isEmpty();
        assertThat(betweenStages.position()).isZero();
        assertThat(betweenStages.problem())
                .get()
                .asString()
                .contains("removed offsets 0 to 2", "cleanup.policy=delete", "reset-input --stage sums");
        assertThat(betweenStages.reading.isTrimmed())
                .as("so that reset-input takes it on")
                .isTrue();
    }

    private InputQueue open(int partition) {
        InputQueue queue = inputs.open(Range.whole(partition), 0);
        queue.start(Checkpoint.empty(new Epoch(1), Range.whole(partition), 0), Optional.of(new WatermarkRule() {
            @Override
            public long after(Records records, int index) {
                return NONE;
            }

            @Override
            public long atEnd(long askedMillis, long answeredNanos) {
                return IDLE_WATERMARK;
            }
        }));
        return queue;
    }

    private void readForAWhile() {
        for (int tick = 0; tick < 30; tick++) {
            inputs.refill();
            loop.runFor(Duration.ofMillis(100).toNanos());
        }
    }
}
