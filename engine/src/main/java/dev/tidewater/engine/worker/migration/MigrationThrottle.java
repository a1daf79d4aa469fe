package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.sst.SstView;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntSupplier;

/**
 * One node's budget for background transfer, sent and received together. Pieces take turns by rank, at the
 * {@link TransferRate}. {@link #treatmentOf} and {@link #giveOverdueAnswers} are the only exceptions.
 *
 * <p>A rate that is too high builds a queue for as long as it takes to notice. So a node also limits what it has asked for
 * and not received, and the queue that it can cause is never longer than that.
 */
public final class MigrationThrottle {
    /** Ranks: the lowest goes first. */
    static final int LOST_WORKING_SET = -1;

    static final int WORKING_SET = 0;

    static final int SPANS = 1;
    static final int RUNS = 2;

    private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();
    private static final long BURST_NANOS = Duration.ofMillis(2).toNanos();
    private static final double SECONDS_IN_FLIGHT = 0.02;
    private static final int LEAST_PIECES_IN_FLIGHT = 2;
    private static final long FAR_BEHIND_NANOS = Duration.ofMillis(100).toNanos();

    /** The part of a move's deadline for which it may stand aside. */
    private static final int DEADLINES_PER_ALLOWANCE = 5;

    private enum Treatment {
        AT_ONCE,
        IN_TURN,
        NOT_NOW
    }

    /** @param rank as it was when it joined the queue */
    private record Turn(int rank, IntSupplier rankNow, long serial, long sinceNanos, int bytes, Runnable action) {
        static final Comparator<Turn> ORDER =
                Comparator.comparingInt(Turn::rank).thenComparingLong(Turn::serial);
    }

    /** Asks a peer for a piece, and runs {@code ended} once, when no answer is on its way any more. */
    interface Ask {
        void send(Runnable ended);
    }

    private final Loop loop;
    private final Settings settings;
    private final TransferRate rate;
    /** Apart from the asks, or two nodes that asked each other for all that they may would never answer. */
    private final PriorityQueue<Turn> answers = new PriorityQueue<>(Turn.ORDER);

    private final PriorityQueue<Turn> asks = new PriorityQueue<>(Turn.ORDER);
    private long bytesInFlight;
    private int workingSetAsks;
    private long nextSerial;
    private boolean scheduled;
    private long freeAtNanos;
    private long hurryUntilNanos;
    private long asideUntilNanos;
    private long stoodAsideNanos;
    private long moveBytes;
    private long moveStartNanos;

    private long windowStartNanos;
    private long idleAtWindowStartNanos;
    private long windowBytes;
    private boolean windowHadCommit;
    private boolean windowHadWorkingSet;
    private long recentBytesPerSecond;

    MigrationThrottle(Loop loop, Settings settings) {
        this.loop = loop;
        this.settings = settings;
        this.rate = new TransferRate(settings);
        this.windowStartNanos = loop.nanos();
        this.idleAtWindowStartNanos = loop.idleNanos();
        this.freeAtNanos = loop.nanos();
        this.hurryUntilNanos = loop.nanos();
        this.asideUntilNanos = loop.nanos();
    }

    /** Smaller runs are newer and hotter. */
    static int rankOf(SstView layer) {
        return RUNS + Long.SIZE - Long.numberOfLeadingZeros(layer.bytes());
    }

    public void onCommit(long latencyNanos) {
        windowHadCommit = true;
        rate.onCommit(latencyNanos);
    }

    /**
     * Hears how long a range's next event has waited.
     *
     * @param couldRun whether it was waiting for the loop or a quick miss, rather than for the transfer itself
     */
    public void onQueueing(long nanos, boolean couldRun) {
        if (couldRun) {
            rate.onQueueing(nanos);
        }
        // A small move is better got over with, since misses are quicker once it has landed.
        if (nanos > FAR_BEHIND_NANOS
                && moveBytes > settings.snapshotJournalBytes()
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

    /** Whether a move's first seconds leave no time for work that can wait, such as merges and prefetches. */
    public boolean isPressed() {
        return moveBytes > 0
                && loop.nanos() - moveStartNanos < TransferRate.graceNanos(settings)
                && !rate.hasTimeToSpare();
    }

    /**
     * @param bytesToMove what this node has yet to send or receive
     * @param commitInFlightNanos the age of the commit in flight: in the worst queues none finishes within a window
     */
    public void tick(long bytesToMove, long commitInFlightNanos) {
        moveStartNanos = moveBytes == 0 ? loop.nanos() : moveStartNanos;
        moveBytes = bytesToMove == 0 ? 0 : Math.max(moveBytes, bytesToMove);
        stoodAsideNanos = bytesToMove == 0 ? 0 : stoodAsideNanos;
        long elapsedNanos = loop.nanos() - windowStartNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            if (!windowHadCommit && commitInFlightNanos >= elapsedNanos) {
                rate.onCommit(commitInFlightNanos);
            }
            recentBytesPerSecond = (long) (windowBytes * 1e9 / elapsedNanos);
            rate.onIdle((double) (loop.idleNanos() - idleAtWindowStartNanos) / elapsedNanos);
            rate.setSparesMisses(workingSetAsks > 0 || windowHadWorkingSet);
            idleAtWindowStartNanos = loop.idleNanos();
            rate.endWindow((double) recentBytesPerSecond, demand(), bytesToMove, loop.nanos() - moveStartNanos);
            windowStartNanos += elapsedNanos;
            windowBytes = 0;
            windowHadCommit = false;
            windowHadWorkingSet = false;
            giveOverdueAnswers();
            scheduleTurn();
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
        List<Turn> awaited = asks.stream()
                .filter(turn -> isHurried(turn.rankNow().getAsInt()))
                .sorted(Turn.ORDER)
                .toList();
        asks.removeAll(awaited);
        awaited.forEach(turn -> turn.action().run());
    }

    boolean isHurried(int rank) {
        return treatmentOf(rank) == Treatment.AT_ONCE;
    }

    void answer(int rank, int bytes, Runnable action) {
        windowHadWorkingSet |= rank == WORKING_SET;
        answers.add(new Turn(rank, () -> rank, nextSerial++, loop.nanos(), bytes, action));
        scheduleTurn();
    }

    void ask(int rank, int bytes, Ask ask) {
        ask(() -> rank, bytes, ask);
    }

    /** For a piece whose rank can change while it waits, as when its source is lost and events begin to wait for it. */
    void ask(IntSupplier rankNow, int bytes, Ask ask) {
        int rank = rankNow.getAsInt();
        workingSetAsks += rank == WORKING_SET ? 1 : 0;
        Runnable send = () -> {
            bytesInFlight += bytes;
            ask.send(() -> {
                bytesInFlight -= bytes;
                workingSetAsks -= rank == WORKING_SET ? 1 : 0;
                scheduleTurn();
            });
        };
        if (isHurried(rank)) {
            loop.schedule(0, send);
        } else {
            asks.add(new Turn(rank, rankNow, nextSerial++, loop.nanos(), bytes, send));
            scheduleTurn();
        }
    }

    /** Events come first: what they are waiting for is asked for at once, and what would delay them is not asked for. */
    private Treatment treatmentOf(int rank) {
        if (rank == LOST_WORKING_SET && loop.nanos() < hurryUntilNanos) {
            return Treatment.AT_ONCE;
        }
        return rank >= RUNS && isStandingAside() ? Treatment.NOT_NOW : Treatment.IN_TURN;
    }

    private TransferRate.Demand demand() {
        if (!asks.isEmpty()) {
            return TransferRate.Demand.WAITING_TO_ASK;
        }
        return moveBytes == 0 && windowBytes == 0 && answers.isEmpty()
                ? TransferRate.Demand.NONE
                : TransferRate.Demand.SOME;
    }

    private void scheduleTurn() {
        if (!scheduled && !rate.isPaused() && !nextQueue().isEmpty()) {
            scheduled = true;
            loop.schedule(Math.max(0, freeAtNanos - loop.nanos()), this::takeTurn);
        }
    }

    private PriorityQueue<Turn> nextQueue() {
        double mostInFlight =
                Math.max(LEAST_PIECES_IN_FLIGHT * usualBytes(), rate.bytesPerSecond() * SECONDS_IN_FLIGHT);
        boolean mayAsk = !asks.isEmpty()
                && treatmentOf(asks.element().rank()) != Treatment.NOT_NOW
                && bytesInFlight < mostInFlight;
        return mayAsk && (answers.isEmpty() || Turn.ORDER.compare(asks.element(), answers.element()) < 0)
                ? asks
                : answers;
    }

    private void takeTurn() {
        Turn turn = nextQueue().poll();
        if (turn != null) {
            take(turn);
        }
        scheduled = false;
        scheduleTurn();
    }

    private void take(Turn turn) {
        freeAtNanos =
                Math.max(freeAtNanos, loop.nanos() - BURST_NANOS) + (long) (turn.bytes() * 1e9 / rate.bytesPerSecond());
        windowBytes += turn.bytes();
        turn.action().run();
    }

    /** An asker that waited any longer would take this node for dead, and send even its misses to the store. */
    private void giveOverdueAnswers() {
        long askedByNanos = loop.nanos() - PreviousOwners.bulkTimeout(settings).toNanos() / 2;
        List<Turn> overdue = answers.stream()
                .filter(turn -> turn.sinceNanos() <= askedByNanos)
                .toList();
        answers.removeAll(overdue);
        overdue.forEach(this::take);
    }
}
