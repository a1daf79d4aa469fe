package dev.tidewater.engine.migration;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.run.Layer;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * One node's budget for background transfer, sent and received together. The rate rises while commits are as quick as
 * usual and falls when they slow, since a queue on the link, the disk or the processor shows there first. It never falls
 * below the rate that would end the move by its deadline.
 */
public final class Pacer {
    /** Ranks: the lowest goes first. */
    static final int SPANS = 0;

    static final int WORKING_SET = 1;
    static final int RUNS = 2;

    private static final double LEAST_BYTES_PER_SECOND = 4 << 20;
    private static final double FIRST_BYTES_PER_SECOND = 16 << 20;
    private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();
    private static final long BURST_NANOS = Duration.ofMillis(2).toNanos();
    private static final long TOLERATED_DELAY_NANOS = Duration.ofMillis(4).toNanos();

    private record Turn(int rank, long serial, int bytes, Runnable action) {}

    private final Loop loop;
    private final Settings settings;
    private final PriorityQueue<Turn> turns =
            new PriorityQueue<>(Comparator.comparingInt(Turn::rank).thenComparingLong(Turn::serial));
    private long nextSerial;
    private boolean scheduled;
    private long freeAtNanos;
    private double bytesPerSecond = FIRST_BYTES_PER_SECOND;
    private long moveBytes;

    private long windowStartNanos;
    private long windowBytes;
    private long windowLatencyNanos;
    private int windowCommits;
    private double usualLatencyNanos = Double.NaN;

    Pacer(Loop loop, Settings settings) {
        this.loop = loop;
        this.settings = settings;
        this.windowStartNanos = loop.nanos();
        this.freeAtNanos = loop.nanos();
    }

    /** Smaller runs are newer and hotter. */
    static int rankOf(Layer layer) {
        return RUNS + Long.SIZE - Long.numberOfLeadingZeros(layer.bytes());
    }

    public void onCommit(long latencyNanos) {
        windowLatencyNanos += latencyNanos;
        windowCommits++;
    }

    /** @param bytesToMove what this node has yet to send or receive */
    public void tick(long bytesToMove) {
        moveBytes = bytesToMove == 0 ? 0 : Math.max(moveBytes, bytesToMove);
        long elapsedNanos = loop.nanos() - windowStartNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            steer(windowBytes * 1e9 / elapsedNanos, isDelayed());
            windowStartNanos += elapsedNanos;
            windowBytes = 0;
            windowLatencyNanos = 0;
            windowCommits = 0;
        }
    }

    /** For a piece whose size is not known beforehand. */
    void whenAllowed(int rank, Runnable action) {
        whenAllowed(rank, settings.transferChunkBytes(), action);
    }

    void whenAllowed(int rank, int bytes, Runnable action) {
        turns.add(new Turn(rank, nextSerial++, bytes, action));
        scheduleTurn();
    }

    private boolean isDelayed() {
        if (windowCommits == 0) {
            return false;
        }
        double latency = (double) windowLatencyNanos / windowCommits;
        // What is usual is learnt between moves. During one it may only fall, or the pacer would get used to its own
        // queue.
        if (Double.isNaN(usualLatencyNanos)) {
            usualLatencyNanos = latency;
        } else if (moveBytes == 0 || latency < usualLatencyNanos) {
            usualLatencyNanos += (latency - usualLatencyNanos) / 8;
        }
        return latency > 1.25 * usualLatencyNanos + TOLERATED_DELAY_NANOS;
    }

    private void steer(double usedBytesPerSecond, boolean delayed) {
        if (moveBytes == 0 && usedBytesPerSecond == 0) {
            bytesPerSecond = FIRST_BYTES_PER_SECOND;
        } else if (delayed) {
            bytesPerSecond *= 0.75;
        } else if (usedBytesPerSecond > 0.7 * bytesPerSecond) {
            bytesPerSecond *= 1.1;
        }
        double floor = moveBytes * 1e9 / settings.moveDeadline().toNanos();
        bytesPerSecond = Math.max(bytesPerSecond, Math.max(floor, LEAST_BYTES_PER_SECOND));
    }

    private void scheduleTurn() {
        if (!scheduled && !turns.isEmpty()) {
            scheduled = true;
            loop.schedule(Math.max(0, freeAtNanos - loop.nanos()), this::takeTurn);
        }
    }

    private void takeTurn() {
        Turn turn = turns.remove();
        freeAtNanos = Math.max(freeAtNanos, loop.nanos() - BURST_NANOS) + (long) (turn.bytes() * 1e9 / bytesPerSecond);
        windowBytes += turn.bytes();
        scheduled = false;
        scheduleTurn();
        turn.action().run();
    }
}
