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
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.migration.ManualLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The log here makes up records of any size, as lengths with no bytes behind them. */
class InputBudgetTest {
    private static final int PARTITIONS = 2000;
    private static final int RECORDS = 5000;
    private static final int LARGE = 19 << 20;
    private static final long BUDGET = Settings.DEFAULTS.inputBytes();
    private static final JobTopology LAYOUT = new JobTopology(
            "test",
            List.of(
                    new JobTopology.Input("in", "in", PARTITIONS, false),
                    new JobTopology.Input("next", "next", 1, false)),
            List.of());

    private final ManualLoop loop = new ManualLoop();
    private final List<InputQueue> queues = new ArrayList<>();
    private IntUnaryOperator valueBytes = _ -> 1000;
    private long askedBytes;
    private long mostBytes;
    private boolean damaged;

    private final Log log = new MemoryLog(loop, PARTITIONS, _ -> false) {
        @Override
        public void readOn(Partition partition, long offset, int epoch, int maxBytes, Consumer<Result<Records>> then) {
            askedBytes += maxBytes;
            mostBytes = Math.max(
                    mostBytes,
                    askedBytes
                            + queues.stream().mapToLong(InputQueue::queuedBytes).sum());
            loop.schedule(Duration.ofMillis(1), () -> {
                askedBytes -= maxBytes;
                then.accept(
                        damaged
                                ? Result.failed(Result.Fault.DAMAGED, "the checksum is wrong")
                                : Result.ok(recordsOf(valueBytes.applyAsInt(partition.index()), offset, maxBytes)));
            });
        }
    };

    private final InputFetcher inputs = new InputFetcher(
            new Ports(loop, log, null, null, null, null, new Random(1)),
            Settings.DEFAULTS,
            new Topics("test"),
            LAYOUT,
            _ -> PartitionCheck.Stake.NOTHING,
            _ -> false,
            () -> 0,
            () -> 0,
            () -> {});

    @Test
    void aBacklogOnManyPartitionsIsWorkedOffWithinOneBudget() {
        open(0, 320);

        run(3, List.of());
        run(30, queues);

        assertThat(mostBytes).isLessThanOrEqualTo(BUDGET);
        assertThat(queues).allMatch(queue -> queue.position() == RECORDS);
    }

    @Test
    void rangesThatStandStillWithFullQueuesLeaveRoomForThoseThatComeLater() {
        for (int ranges = 64; ranges <= 1024; ranges *= 2) {
            open(queues.size(), ranges);
            run(3, List.of());
        }
        open(1024, 1025);

        run(2, List.of(queues.getLast()));

        assertThat(queues.getLast().position()).isPositive();
        assertThat(mostBytes).isLessThanOrEqualTo(BUDGET);
    }

    @Test
    void backlogsOfLargeRecordsBorrowNoMoreThanTwoLongReadsTogether() {
        valueBytes = _ -> 60_000;
        open(0, 10);

        run(20, queues);

        assertThat(mostBytes).isBetween(12L << 20, (10L + 8) << 20);
        assertThat(queues).allMatch(queue -> queue.position() >= 20 * 17);
    }

    @Test
    void rangesThatStandStillWithLongReadsHoldUpNeitherABacklogNorALargeRecord() {
        valueBytes = partition -> partition < 11 ? 60_000 : LARGE;
        open(0, 10);
        run(5, List.of());
        open(10, 13);

        run(20, List.of(queues.get(10), queues.get(12)));

        assertThat(queues.get(10).position()).isGreaterThanOrEqualTo(20 * 17);
        assertThat(queues.get(12).position()).isGreaterThan(10);
    }

    @Test
    void largeRecordsOnEveryPartitionAreReadInTurn() {
        valueBytes = _ -> LARGE;
        open(0, 320);

        run(200, queues);

        assertThat(mostBytes).isLessThanOrEqualTo(BUDGET + Log.MAX_RECORD_BYTES);
        assertThat(queues)
                .allMatch(queue -> queue.position() >= 2 && queue.problem().isEmpty());
    }

    @Test
    void rangesThatStandStillAtLargeRecordsHoldUpOnlyOthersLargeRecordsInTheirStageAndStatusSaysSo() {
        valueBytes = partition -> partition < 10 ? LARGE : 1000;
        open(0, 11);
        open(PARTITIONS, PARTITIONS + 1);
        InputQueue waiting = queues.get(9);
        List<InputQueue> others = queues.subList(10, 12);

        run(120, others);

        assertThat(others).allMatch(queue -> queue.position() > 10);
        assertThat(waiting.problem())
                .map(Problem::text)
                .hasValueSatisfying(text -> assertThat(text).contains("room for large records"));

        queues.subList(0, 9).forEach(inputs::close);
        run(3, List.of(waiting));

        assertThat(waiting.position()).isPositive();
        assertThat(waiting.problem()).isEmpty();
    }

    @Test
    void rangesThatAreHeldBeforeLargeRecordsKeepNoLoansAndGoOnAfterwards() {
        valueBytes = _ -> LARGE;
        long[] heldAt = {1};
        WatermarkRule holds = (records, index) -> records.offsets()[index] == heldAt[0] ? WatermarkRule.HOLD : 0;
        for (int partition = 0; partition < 10; partition++) {
            Range range = Range.whole(partition);
            queues.add(inputs.open(range, 0));
            queues.getLast().start(Checkpoint.empty(new Epoch(1), range, 0), Optional.of(holds));
        }
        List<InputQueue> held = List.copyOf(queues);
        open(10, 11);

        run(100, queues);

        assertThat(held).allMatch(queue -> queue.position() == 1);
        assertThat(queues.getLast().position()).isGreaterThan(10);

        heldAt[0] = -1;
        run(50, queues);

        assertThat(held).allMatch(queue -> queue.position() > 2);
    }

    @Test
    void aDamagedBatchCanBePassedByResettingTheInput() {
        damaged = true;
        open(0, 1);

        run(1, queues);

        assertThat(queues.getFirst().reading()).isEqualTo(RangeStatus.Reading.TRIMMED);
        assertThat(queues.getFirst().problem().orElseThrow().text())
                .contains("checksum", "reset-input --stage in --to 0=OFFSET");
    }

    @Test
    void anOversizedRecordIsQueuedForItsRejectionAndMovesNoWatermark() {
        InputQueue queue = inputs.open(Range.whole(0), 0);
        queue.start(
                Checkpoint.empty(new Epoch(1), Range.whole(0), 0),
                Optional.of((records, index) -> records.timestamps()[index]));
        int[] zeros = new int[2];
        List<Records.Oversized> second = List.of(new Records.Oversized(1, 0, 70 << 20));

        queue.offer(InputBatch.of(
                0,
                1,
                0,
                loop,
                0,
                new Records(
                        2,
                        new byte[0],
                        new long[] {0, 1},
                        new long[] {10, 9999},
                        zeros,
                        zeros,
                        zeros,
                        zeros,
                        2,
                        2,
                        Records.NO_EPOCH,
                        second,
                        0)));
        queue.removeHead();

        assertThat(queue.position()).isEqualTo(1);
        assertThat(queue.readWatermark()).isEqualTo(10);
    }

    private void open(int from, int until) {
        IntStream.range(from, until).mapToObj(Range::whole).forEach(range -> {
            InputQueue queue = inputs.open(range, 0);
            queue.start(Checkpoint.empty(new Epoch(1), range, 0), Optional.empty());
            queues.add(queue);
        });
    }

    private void run(int rounds, List<InputQueue> processed) {
        for (int round = 0; round < rounds; round++) {
            inputs.refill();
            loop.runFor(Duration.ofMillis(100).toNanos());
            for (InputQueue queue : processed) {
                while (!queue.isEmpty()) {
                    queue.removeHead();
                }
            }
        }
    }

    private static Records recordsOf(int valueBytes, long offset, int maxBytes) {
        int each = Records.BYTES_PER_RECORD + valueBytes;
        int count = (int) Math.min(maxBytes / each, RECORDS - offset);
        long[] offsets = LongStream.range(offset, offset + count).toArray();
        int[] zeros = new int[count];
        int[] lengths = new int[count];
        Arrays.fill(lengths, valueBytes);
        long next = offset + count;
        return new Records(
                count,
                new byte[0],
                offsets,
                offsets,
                zeros,
                zeros,
                zeros,
                lengths,
                next,
                RECORDS,
                Records.NO_EPOCH,
                List.of(),
                next < RECORDS ? each : 0);
    }
}
