package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.journal.output.OutputBacklog.Batch;
import dev.tidewater.engine.port.Log.Compression;
import java.time.Duration;
import java.util.function.ToIntFunction;

/**
 * Decides how many of one partition's records go in its next batch. Usually they must fit the topic's limit as they are. But
 * a partition takes one batch at a time, so while answers are slow that limit caps the partition's rate. A batch is then filled
 * by its size under {@link Compression#TIGHT}, which is the size that the broker judges.
 */
final class BatchSizer {
    /** Larger batches gain nothing, and this is just under Kafka's default limit. */
    private static final int MAX_BYTES = 1_000_000;

    /** Sizes are measured on the engine's thread, which spends a few milliseconds on this much. */
    private static final int MAX_TIGHT_BYTES = 128 << 10;

    private static final long SLOW_ANSWER_NANOS = Duration.ofMillis(500).toNanos();
    private static final int MAX_MEASUREMENTS = 5;

    /** A guess aims below the limit, since it is no use if it is over. */
    private static final double AIMED_SHARE = 0.99;

    /** @param limit the topic's, when the batch was cut */
    record Sized(Batch batch, Compression compression, int limit) {}

    private final OutputBacklog backlog;
    private final ToIntFunction<Batch> tightBytes;

    /** Shrinks when a batch is refused, which finds the topic's limit or the record that it will not take. */
    private long mostBytes = MAX_BYTES;

    /** A topic with a {@code compression.type} of its own judges a batch by another size, so it is not tried again. */
    private int limitThatRefusedTight = -1;

    private boolean slow;

    BatchSizer(OutputBacklog backlog, ToIntFunction<Batch> tightBytes) {
        this.backlog = backlog;
        this.tightBytes = tightBytes;
    }

    Sized next(int limit) {
        Batch plain = backlog.cut(Math.min(mostBytes, limit));
        long ceiling = Math.min(mostBytes, MAX_TIGHT_BYTES);
        boolean leavesRecords = backlog.nextSequence() + plain.count() < backlog.endSequence();
        Batch best = slow && leavesRecords && limit < ceiling && limit != limitThatRefusedTight
                ? fillTightly(plain, limit, ceiling)
                : plain;
        return new Sized(best, best.count() > plain.count() ? Compression.TIGHT : Compression.QUICK, limit);
    }

    void onAcknowledged(long tookNanos) {
        slow = tookNanos > SLOW_ANSWER_NANOS;
        mostBytes = Math.min(MAX_BYTES, mostBytes + mostBytes / 8 + 1);
    }

    void onRefused(Sized refused) {
        if (refused.compression() == Compression.TIGHT) {
            limitThatRefusedTight = refused.limit();
        } else {
            mostBytes = refused.batch().bytes() / 2;
        }
    }

    /** Each guess assumes that the records shrink by as much as those of the last one did. */
    private Batch fillTightly(Batch plain, int limit, long ceiling) {
        Batch best = plain;
        Batch guess = plain;
        for (int left = MAX_MEASUREMENTS; left > 0; left--) {
            int bytes = tightBytes.applyAsInt(guess);
            if (bytes <= limit) {
                best = guess;
            }
            guess = backlog.cut(Math.min(ceiling, (long) (AIMED_SHARE * limit * guess.bytes() / bytes)));
            if (guess.count() <= best.count()) {
                break;
            }
        }
        return best;
    }
}
