package dev.tidewater.engine.migration;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.run.Layer;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * One node's budget for background transfer, sent and received together. The rate rises while events are served as
 * quickly as usual, and falls when commits slow or input queues up, since a queue on the link, the disk or the processor
 * shows there first. It never falls below the rate that would end the move by its deadline.
 *
 * <p>A rate that is too high builds a queue for as long as it takes to notice. So a node also limits what it has asked for
 * and not received, and the queue that it can cause is never longer than that.
 *
 * <p>"Usual" changes with the load, and a new worker has never seen any. So when backing off has not helped for a while,
 * the pacer pauses, and what it sees then is not of its making.
 */
public final class Pacer {
    /** Ranks: the lowest goes first. */
    static final int LOST_WORKING_SET = -1;

    static final int WORKING_SET = 0;

    static final int SPANS = 1;
    static final int RUNS = 2;

    private static final double LEAST_BYTES_PER_SECOND = 4 << 20;
    private static final double FIRST_BYTES_PER_SECOND = 12 << 20;
    private static final double RISE = 1.12;
    private static final double FALL = 0.8;
    private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();
    private static final long BURST_NANOS = Duration.ofMillis(2).toNanos();
    private static final long TOLERATED_DELAY_NANOS = Duration.ofMillis(8).toNanos();
    private static final int DELAYED_WINDOWS_BEFORE_PAUSE = 6;
    private static final int WINDOWS_PER_PAUSE = 3;
    private static final double SECONDS_IN_FLIGHT = 0.02;
    private static final int LEAST_PIECES_IN_FLIGHT = 2;
    private static final long FAR_BEHIND_NANOS = Duration.ofMillis(200).toNanos();

    /** The part of a move's deadline for which it may stand aside. */
    private static final int DEADLINES_PER_ALLOWANCE = 20;

    private static final long UNKNOWN = Long.MAX_VALUE;

    private record Turn(int rank, long serial, int bytes, Runnable action) {
        static final Comparator<Turn> ORDER =
                Comparator.comparingInt(Turn::rank).thenComparingLong(Turn::serial);
    }

    /** Asks a peer for a piece, and runs {@code ended} once, when no answer is on its way any more. */
    interface Ask {
        void send(Runnable ended);
    }

    private final Loop loop;
    private final Settings settings;
    /** Apart from the asks, or two nodes that asked each other for all that they may would never answer. */
    private final PriorityQueue<Turn> answers = new PriorityQueue<>(Turn.ORDER);

    private final PriorityQueue<Turn> asks = new PriorityQueue<>(Turn.ORDER);
    private long bytesInFlight;
    private long nextSerial;
    private boolean scheduled;
    private long freeAtNanos;
    private long hurryUntilNanos;
    private long asideUntilNanos;
    private long stoodAsideNanos;
    private double bytesPerSecond = FIRST_BYTES_PER_SECOND;
    private long moveBytes;

    private long windowStartNanos;
    private long windowBytes;
    private long recentBytesPerSecond;
    private long quickestCommitNanos = UNKNOWN;
    private long longestQueueingNanos;
    private long usualCommitNanos = UNKNOWN;
    private int delayedWindows;
    private int pausedWindowsLeft;

    Pacer(Loop loop, Settings settings) {
        this.loop = loop;
        this.settings = settings;
        this.windowStartNanos = loop.nanos();
        this.freeAtNanos = loop.nanos();
        this.hurryUntilNanos = loop.nanos();
        this.asideUntilNanos = loop.nanos();
    }

    /** Smaller runs are newer and hotter. */
    static int rankOf(Layer layer) {
        return RUNS + Long.SIZE - Long.numberOfLeadingZeros(layer.bytes());
    }

    /** Only a window's quickest commit counts: chance slows some, a standing queue slows all. */
    public void onCommit(long latencyNanos) {
        quickestCommitNanos = Math.min(quickestCommitNanos, latencyNanos);
    }

    /**
     * Hears how long a range's next event has waited.
     *
     * @param couldRun whether it was waiting for the loop or a quick miss, rather than for the transfer itself
     */
    public void onQueueing(long nanos, boolean couldRun) {
        if (couldRun) {
            longestQueueingNanos = Math.max(longestQueueingNanos, nanos);
        }
        if (nanos > FAR_BEHIND_NANOS
                && moveBytes > 0
                && stoodAsideNanos < settings.moveDeadline().toNanos() / DEADLINES_PER_ALLOWANCE) {
            long untilNanos = loop.nanos() + 2 * settings.tickInterval().toNanos();
            stoodAsideNanos += untilNanos - Math.max(asideUntilNanos, loop.nanos());
            asideUntilNanos = untilNanos;
        }
    }

    /** Whether events are so far behind that, for now, even the deadline's rate would only keep them from catching up. */
    boolean isStandingAside() {
        return loop.nanos() < asideUntilNanos;
    }

    /**
     * @param bytesToMove what this node has yet to send or receive
     * @param commitInFlightNanos the age of the commit in flight: in the worst queues none finishes within a window
     */
    public void tick(long bytesToMove, long commitInFlightNanos) {
        moveBytes = bytesToMove == 0 ? 0 : Math.max(moveBytes, bytesToMove);
        stoodAsideNanos = bytesToMove == 0 ? 0 : stoodAsideNanos;
        long elapsedNanos = loop.nanos() - windowStartNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            if (quickestCommitNanos == UNKNOWN && commitInFlightNanos >= elapsedNanos) {
                quickestCommitNanos = commitInFlightNanos;
            }
            recentBytesPerSecond = (long) (windowBytes * 1e9 / elapsedNanos);
            endWindow((double) recentBytesPerSecond);
            windowStartNanos += elapsedNanos;
            windowBytes = 0;
            quickestCommitNanos = UNKNOWN;
            longestQueueingNanos = 0;
        }
    }

    public long recentBytesPerSecond() {
        return recentBytesPerSecond;
    }

    /** The size to assume for a piece whose own is not known beforehand. */
    int usualBytes() {
        return settings.transferChunkBytes();
    }

    /** Says that events are waiting for what a lost owner had, so that for a moment that is not paced. */
    void hurry() {
        hurryUntilNanos = loop.nanos() + 2 * settings.tickInterval().toNanos();
        while (!asks.isEmpty() && isHurried(asks.element().rank())) {
            asks.remove().action().run();
        }
    }

    boolean isHurried(int rank) {
        return rank == LOST_WORKING_SET && loop.nanos() < hurryUntilNanos;
    }

    void answer(int rank, int bytes, Runnable action) {
        answers.add(new Turn(rank, nextSerial++, bytes, action));
        scheduleTurn();
    }

    void ask(int rank, int bytes, Ask ask) {
        Runnable send = () -> {
            bytesInFlight += bytes;
            ask.send(() -> {
                bytesInFlight -= bytes;
                scheduleTurn();
            });
        };
        if (isHurried(rank)) {
            loop.schedule(0, send);
        } else {
            asks.add(new Turn(rank, nextSerial++, bytes, send));
            scheduleTurn();
        }
    }

    private void endWindow(double usedBytesPerSecond) {
        if (settings.transferBytesPerSecond() > 0) {
            bytesPerSecond = (double) settings.transferBytesPerSecond();
        } else if (moveBytes == 0 && usedBytesPerSecond == 0 && answers.isEmpty() && asks.isEmpty()) {
            bytesPerSecond = FIRST_BYTES_PER_SECOND;
            pausedWindowsLeft = 0;
            learnUsual(8);
        } else if (pausedWindowsLeft > 0) {
            // The first window of a pause lets the queue drain.
            if (pausedWindowsLeft-- < WINDOWS_PER_PAUSE) {
                learnUsual(2);
            }
        } else {
            steer(usedBytesPerSecond);
        }
        scheduleTurn();
    }

    private void learnUsual(int inertia) {
        if (quickestCommitNanos != UNKNOWN) {
            usualCommitNanos = usualCommitNanos == UNKNOWN
                    ? quickestCommitNanos
                    : usualCommitNanos + (quickestCommitNanos - usualCommitNanos) / inertia;
        }
    }

    private void steer(double usedBytesPerSecond) {
        if (usualCommitNanos == UNKNOWN || quickestCommitNanos < usualCommitNanos) {
            learnUsual(16);
        }
        boolean commitsAreSlow = quickestCommitNanos != UNKNOWN
                && quickestCommitNanos > usualCommitNanos + usualCommitNanos / 3 + TOLERATED_DELAY_NANOS;
        delayedWindows = commitsAreSlow ? delayedWindows + 1 : Math.max(0, delayedWindows - 1);
        if (commitsAreSlow || longestQueueingNanos > 3 * TOLERATED_DELAY_NANOS) {
            // What has been asked for may be well above what the link has been carrying.
            bytesPerSecond = FALL * Math.min(bytesPerSecond, Math.max(usedBytesPerSecond, bytesPerSecond / 2));
        } else if (usedBytesPerSecond > (asks.isEmpty() ? 0.6 : 0.25) * bytesPerSecond) {
            // Where answers take long, it is the bytes in flight that hold asks back, and they follow the rate.
            bytesPerSecond *= RISE;
        }
        // A third is added for the pauses.
        double floor = moveBytes * 1.33e9 / settings.moveDeadline().toNanos();
        bytesPerSecond = Math.max(bytesPerSecond, Math.max(floor, LEAST_BYTES_PER_SECOND));
        if (delayedWindows == DELAYED_WINDOWS_BEFORE_PAUSE) {
            delayedWindows = 0;
            pausedWindowsLeft = WINDOWS_PER_PAUSE;
        }
    }

    private void scheduleTurn() {
        if (!scheduled && pausedWindowsLeft == 0 && !nextQueue().isEmpty()) {
            scheduled = true;
            loop.schedule(Math.max(0, freeAtNanos - loop.nanos()), this::takeTurn);
        }
    }

    private PriorityQueue<Turn> nextQueue() {
        boolean mayAsk = !asks.isEmpty()
                && !(isStandingAside() && asks.element().rank() >= RUNS)
                && bytesInFlight < Math.max(LEAST_PIECES_IN_FLIGHT * usualBytes(), bytesPerSecond * SECONDS_IN_FLIGHT);
        return mayAsk && (answers.isEmpty() || Turn.ORDER.compare(asks.element(), answers.element()) < 0)
                ? asks
                : answers;
    }

    private void takeTurn() {
        Turn turn = nextQueue().poll();
        if (turn != null) {
            freeAtNanos =
                    Math.max(freeAtNanos, loop.nanos() - BURST_NANOS) + (long) (turn.bytes() * 1e9 / bytesPerSecond);
            windowBytes += turn.bytes();
            turn.action().run();
        }
        scheduled = false;
        scheduleTurn();
    }
}
