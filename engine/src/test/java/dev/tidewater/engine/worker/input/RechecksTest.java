package dev.tidewater.engine.worker.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.memory.MemoryLog;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.LeaderEpochEnd;
import dev.tidewater.engine.worker.migration.ManualLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The broker keeps its leader epoch through a restart, as one of Kafka 3.9 can. */
class RechecksTest {
    private static final JobTopology LAYOUT =
            new JobTopology("test", List.of(new JobTopology.Input("in", "in", 1, false)), List.of());
    private static final Checkpoint EMPTY = Checkpoint.empty(new Epoch(1), Range.whole(0), 0);

    private final ManualLoop loop = new ManualLoop();
    private final OldBroker broker = new OldBroker();
    private final InputFetcher inputs = new InputFetcher(
            new Ports(loop, broker, null, null, null, null, new Random(1)),
            Settings.DEFAULTS,
            new Topics("test"),
            LAYOUT,
            _ -> PartitionCheck.Stake.NOTHING,
            _ -> false,
            () -> 0,
            () -> 0,
            () -> {});

    @Test
    void aRangeTakesNothingFromALogThatHasGrownOverItsLostTail() {
        InputQueue queue = start(EMPTY);
        broker.write(5);
        run();

        broker.restartWith(2);
        broker.write(6);
        run();

        assertThat(queue.reading()).isEqualTo(RangeStatus.Reading.TRUNCATED);
        assertThat(queue.readOffset()).isEqualTo(5);
    }

    @Test
    void norDoesItsNextOwnerEvenFromWhatItReadBeforeItStarted() {
        InputQueue first = start(EMPTY);
        broker.write(5);
        run();
        List<LeaderEpochEnd> committed = first.readEnds();
        inputs.close(first);
        broker.restartWith(2);
        broker.write(6);

        InputQueue next = inputs.open(Range.whole(0), 5);
        run();
        next.start(
                Checkpoint.empty(new Epoch(2), Range.whole(0), 5).withReadEnds(committed.stream()), Optional.empty());
        run();

        assertThat(next.reading()).isEqualTo(RangeStatus.Reading.TRUNCATED);
        assertThat(next.readOffset()).isEqualTo(5);
    }

    @Test
    void aRestartThatLosesNothingCostsOneCheck() {
        InputQueue queue = start(EMPTY);
        broker.write(5);
        run();

        broker.restartWith(5);
        broker.write(3);
        run();
        broker.write(3);
        run();

        assertThat(queue.readOffset()).isEqualTo(11);
        assertThat(broker.rechecks).isEqualTo(1);
    }

    @Test
    void aCheckThatGetsNoAnswerIsMadeAgain() {
        InputQueue queue = start(EMPTY);
        broker.write(5);
        run();

        broker.restartWith(5);
        broker.write(3);
        broker.answersChecks = false;
        run();
        assertThat(queue.readOffset()).isEqualTo(5);

        broker.answersChecks = true;
        run();
        assertThat(queue.readOffset()).isEqualTo(8);
    }

    private InputQueue start(Checkpoint checkpoint) {
        InputQueue queue = inputs.open(Range.whole(0), checkpoint.offset());
        queue.start(checkpoint, Optional.empty());
        return queue;
    }

    private void run() {
        for (int tick = 0; tick < 10; tick++) {
            inputs.refill();
            loop.runFor(Duration.ofMillis(100).toNanos());
        }
    }

    /** Each record is a batch. */
    private final class OldBroker extends MemoryLog {
        private final List<Long> fingerprints = new ArrayList<>();
        private long written;
        private long visit = 1;
        private int rechecks;
        private boolean answersChecks = true;

        OldBroker() {
            super(loop, 1, _ -> false);
        }

        void write(int records) {
            LongStream.range(0, records).forEach(_ -> fingerprints.add(++written));
        }

        void restartWith(int records) {
            fingerprints.subList(records, fingerprints.size()).clear();
            visit++;
        }

        @Override
        public void readOn(Partition partition, long offset, int epoch, int maxBytes, Consumer<Result<Records>> then) {
            long end = fingerprints.size();
            long[] offsets = LongStream.range(offset, end).toArray();
            int[] zeros = new int[offsets.length];
            boolean any = offsets.length > 0;
            Records records = new Records(
                            offsets.length,
                            new byte[0],
                            offsets,
                            offsets,
                            zeros,
                            zeros,
                            zeros,
                            zeros,
                            end,
                            end,
                            any ? 0 : Records.NO_EPOCH)
                    .withSeal(new Records.Seal(visit, any ? fingerprints.getLast() : 0));
            loop.schedule(1, () -> then.accept(Result.ok(records)));
        }

        @Override
        public void recheck(Partition partition, long offset, long lastBatch, Consumer<Result<Result.Done>> then) {
            rechecks++;
            Result<Result.Done> found = fingerprints.get((int) offset - 1) == lastBatch
                    ? Result.ok(Result.Done.DONE)
                    : Result.failed(Result.Fault.TRUNCATED, "cut back");
            loop.schedule(
                    1, () -> then.accept(answersChecks ? found : Result.failed(Result.Fault.UNAVAILABLE, "away")));
        }
    }
}
