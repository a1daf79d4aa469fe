package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.protocol.Settings;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Divides one term's memory for input among its ranges, whatever their number.
 *
 * <p>Each range has an equal share, half for its queue and half for its read in flight. So a range that stands still takes
 * nothing from the others. A record that is too large for a share is read by itself, with a {@link Loan} from a pool. A part
 * of that pool is also lent for longer reads of a backlog of large records. No range waits for such a loan.
 */
final class InputBudget {
    /** Room for one read of large records, until the range has passed them. */
    static final class Loan {
        private final InputQueue queue;
        private final int stage;
        private final int bytes;
        private final long sinceNanos;
        private long untilOffset = Long.MAX_VALUE;

        private Loan(InputQueue queue, int stage, int bytes, long sinceNanos) {
            this.sinceNanos = sinceNanos;
            this.queue = queue;
            this.stage = stage;
            this.bytes = bytes;
        }

        int bytes() {
            return bytes;
        }

        boolean isFor(InputQueue other) {
            return queue == other;
        }

        /** Its read has been answered, and the queue has taken what it will. */
        void onAnswered() {
            untilOffset = queue.readOffset();
        }
    }

    private static final int MIN_READ_BYTES = 4 << 10;

    /** A loan for a backlog is not the one loan that its stage can always have. */
    private static final int NO_STAGE = -1;

    /** A share holds so few records of this size that a range is done with them long before the next read is answered. */
    private static final int LARGE_RECORD_BYTES = 8 << 10;

    private static final int BACKLOG_READ_BYTES = 4 << 20;

    /** One read is processed while the next is in flight. */
    private static final int BACKLOG_POOL_BYTES = 2 * BACKLOG_READ_BYTES;

    private final int backlogReadBytes;
    private final long sharedBytes;
    private final long poolBytes;
    private final List<Loan> loans = new ArrayList<>();
    private long halfShareBytes;

    InputBudget(Settings settings) {
        long bytes = settings.inputBytes();
        // No single range that stands still at a large record can use up the pool, whatever backlogs have borrowed.
        poolBytes = Math.max(bytes / 4, BACKLOG_POOL_BYTES + Log.MAX_RECORD_BYTES + (1 << 20));
        backlogReadBytes = (int) Math.min(BACKLOG_READ_BYTES, 2L * settings.commitBytes());
        sharedBytes = bytes - bytes / 4;
        halfShareBytes = sharedBytes / 2;
    }

    /** Takes back the loans that are done with. */
    void collectLoans() {
        loans.removeIf(loan -> loan.queue.position() >= loan.untilOffset);
    }

    /** What queues took while shares were larger is at the others' expense, until it has been processed. */
    void divide(Collection<List<InputQueue>> queues) {
        int count = 0;
        for (List<InputQueue> open : queues) {
            count += open.size();
        }
        long equalShare = sharedBytes / Math.max(1, count);
        long excess = 0;
        for (List<InputQueue> open : queues) {
            for (InputQueue queue : open) {
                if (queue.heldBytes() > equalShare && !hasLoan(queue)) {
                    excess += queue.heldBytes() - equalShare;
                }
            }
        }
        halfShareBytes = Math.max(MIN_READ_BYTES, (sharedBytes - excess) / Math.max(1, count) / 2);
    }

    /** The most that a read without a loan may return. */
    long readBytes() {
        return halfShareBytes;
    }

    boolean hasRoomIn(InputQueue queue) {
        return queue.heldBytes() < halfShareBytes;
    }

    /** A stage can always have one loan, since the stages that hold the others may be paused until it has caught up. */
    boolean canLend(int stage) {
        return lentBytes() < poolBytes || loans.stream().noneMatch(loan -> loan.stage == stage);
    }

    boolean hasLentSince(int stage, long nanos) {
        return loans.stream().anyMatch(loan -> loan.stage == stage && loan.sinceNanos > nanos);
    }

    Loan lend(InputQueue queue, int stage, long nowNanos) {
        loans.add(new Loan(queue, stage, queue.nextRecordBytes(), nowNanos));
        return loans.getLast();
    }

    /** Whether a range has run dry in a backlog of large records, and there is room for a longer read than its usual one. */
    boolean canLendForBacklog(InputQueue queue, int usualBytes) {
        return queue.awaitedRecordBytes >= LARGE_RECORD_BYTES
                && queue.hasStarted()
                && queue.unreadOffsets() > usualBytes / queue.awaitedRecordBytes
                && queue.nextRecordBytes() <= usualBytes
                && usualBytes < backlogReadBytes
                && lentBytes() + backlogReadBytes <= BACKLOG_POOL_BYTES;
    }

    /** The range must run dry again to get another. */
    Loan lendForBacklog(InputQueue queue, long nowNanos) {
        queue.awaitedRecordBytes = 0;
        loans.add(new Loan(queue, NO_STAGE, backlogReadBytes, nowNanos));
        return loans.getLast();
    }

    private long lentBytes() {
        return loans.stream().mapToLong(Loan::bytes).sum();
    }

    void onClosed(InputQueue queue) {
        loans.removeIf(loan -> loan.isFor(queue));
    }

    private boolean hasLoan(InputQueue queue) {
        return loans.stream().anyMatch(loan -> loan.isFor(queue));
    }
}
