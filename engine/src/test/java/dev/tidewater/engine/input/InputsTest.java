package dev.tidewater.engine.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.checkpoint.Checkpoint;
import dev.tidewater.engine.checkpoint.Lead;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.memory.MemoryLog;
import dev.tidewater.engine.migration.ManualLoop;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.Layout;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Topics;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class InputsTest {
    private static final Layout LAYOUT = new Layout("test", List.of(new Layout.Input("in", "in", 1, false)), List.of());

    private final ManualLoop loop = new ManualLoop();
    private final MemoryLog log = new MemoryLog(loop, 1, _ -> false);
    private final Ports ports = new Ports(loop, log, null, null, null, null, new Random(1));
    private final Inputs inputs = new Inputs(
            ports,
            Settings.DEFAULTS,
            new Topics("test"),
            LAYOUT,
            _ -> PartitionCheck.Stake.NOTHING,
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
        List<Lead> leads = List.of(new Lead(new Slice(0, 1), 3, Long.MIN_VALUE));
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

        queue.offer(InputBatch.of(1, 0, loop, 7, marker));

        assertThat(queue.lag()).isEqualTo(3);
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
