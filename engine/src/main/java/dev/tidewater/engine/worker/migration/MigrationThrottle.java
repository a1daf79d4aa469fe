package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.Settings;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The one scheduler of a node's background transfer, sent and received together. Pieces take turns by {@link CopyRank}, and a turn needs three things:
 *
 * <ul>
 *   <li>time that events have left, which the {@link CopyBudget} counts;
 *   <li>room on the link, at the {@link LinkRate};
 *   <li>for a request, room among the bytes that have been asked for and not received, since a rate that is too high builds a queue before it is noticed.
 * </ul>
 *
 * <p>{@link #hurryLostWorkingSets} and {@link #finishOverdueWork} are the only exceptions. A fixed {@code transfer-bytes-per-second} replaces the first two.
 */
public final class MigrationThrottle {
    /**
     * The size of a piece that is {@linkplain #chargeFor charged} once it exists. A chain of orders leaves hundreds of tiny spans, and
     * a range may be stopped until it has them, so they must not count as a chunk each.
     */
    static final int UNKNOWN_BYTES = 0;

    /** A busy loop comes to its timers late, and the copy may make up for that much. */
    private static final long BURST_NANOS = Duration.ofMillis(10).toNanos();

    private static final double SECONDS_IN_FLIGHT = 0.02;

    /** The move's pace, and that of the briefs, must be within reach though sources are busy, and so slow to answer. */
    private static final double SECONDS_IN_FLIGHT_AT_PACE = 0.06;

    private static final int MIN_PIECES_IN_FLIGHT = 2;

    /** A piece that takes longer is waiting at a source that yields, and must not keep other sources from being asked. */
    private static final long MAX_FLIGHT_NANOS = Duration.ofMillis(100).toNanos();

    private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();

    /** What a byte takes on other threads, whose time the loop cannot measure. This is the figure of two-core cloud machines. */
    private static final double NANOS_PER_BYTE = 6;

    /** The price where haste harms nobody, or the bytes are {@linkplain CopyRank#isPressing pressing}. */
    private static final double MIN_NANOS_PER_BYTE = 1.5;

    /** A loop that is less busy than this has so few events that the price falls in proportion. */
    private static final double BUSY_SHARE_AT_FULL_PRICE = 0.25;

    /** However large a move is, the price is low enough for a loop that is this idle to keep its pace. */
    private static final double IDLE_SHARE_AT_PACE = 0.25;

    /**
     * A miss at the store takes as much processor time as the download of this much, and only the copy ends such misses. So each earns the copy
     * these bytes. See journal/decisions/reading-the-store.md.
     */
    private static final long BYTES_PER_STORE_READ = 512 << 10;

    /** A move's first seconds delay commits though the link is free. Briefs that it would hold back cross it anyway, in answers to misses. */
    private static final double MIN_BRIEF_BYTES_PER_SECOND = 14 << 20;

    private static final long LATE_FOR_STATE_NANOS = Duration.ofMillis(100).toNanos();

    /** A loop that is idle for less of its time is as good as full. */
    private static final double RESERVED_IDLE_SHARE = 0.2;

    private static final double AMPLE_IDLE_SHARE = 0.5;

    /** Each takes some 40 µs of a core. */
    private static final int MAX_PREFETCHES_PER_SECOND = 8_000;

    /** Work for the loop that is done a little at a time. */
    interface Slices {
        /** Takes under a millisecond, and returns whether more is left. */
        boolean doNext();
    }

    /** @param rank as of the last tick */
    private record Turn(
            CopyRank rank, Supplier<CopyRank> rankNow, long serial, long sinceNanos, int bytes, Slices work) {
        static final Comparator<Turn> ORDER = Comparator.comparing(Turn::rank).thenComparingLong(Turn::serial);

        Turn rankedAgain() {
            return new Turn(rankNow.get(), rankNow, serial, sinceNanos, bytes, work);
        }
    }

    private record Flight(CopyRank rank, long sinceNanos, int bytes) {}

    /** Asks a peer for a piece, and runs {@code ended} once, when no answer is on its way any more. */
    interface Ask {
        void send(Runnable ended);
    }

    private final Loop loop;
    private final Settings settings;
    private final MovePace pace;
    private final CommitDelay commits = new CommitDelay();
    private final LinkRate link = new LinkRate(commits);
    private final CopyBudget budget;
    private final SourceRelief relief;
    private final WireCost wire;

    /** Apart from the asks, or two nodes that asked each other for all that they may would never answer. */
    private final PriorityQueue<Turn> answers = new PriorityQueue<>(Turn.ORDER);

    private final PriorityQueue<Turn> asks = new PriorityQueue<>(Turn.ORDER);

    /** Work that has begun, or whose bytes have come. It needs no link, and goes first. */
    private final PriorityQueue<Turn> begun = new PriorityQueue<>(Turn.ORDER);

    private final Map<Long, Flight> flights = new HashMap<>();
    private long nextSerial;
    private long bytesLeft;
    private long storeReads;
    private long prefetchTurns;
    private long earnedBytes;
    private boolean scheduled;
    private long latestTimer;
    private long freeAtNanos;
    private long hurryUntilNanos;
    private long recentBytesPerSecond;
    private double idleShare = 1;
    private long windowStartNanos;
    private long idleAtWindowStartNanos;
    private long windowBytes;
    private long windowStoreReads;
    private boolean wasAwaitedInWindow;
    private Optional<Long> leavesAtNanos = Optional.empty();

    MigrationThrottle(Loop loop, Settings settings) {
        this.loop = loop;
        this.settings = settings;
        this.pace = new MovePace(settings);
        this.budget = new CopyBudget(loop);
        this.windowStartNanos = loop.nanos();
        this.idleAtWindowStartNanos = loop.idleNanos();
        this.freeAtNanos = loop.nanos();
        this.hurryUntilNanos = loop.nanos();
        this.relief = new SourceRelief(freeAtNanos);
        this.wire = new WireCost(loop, freeAtNanos);
    }

    public void onCommit(long latencyNanos) {
        commits.onCommit(latencyNanos);
    }

    /** Hears in each tick how many reads have gone to the store so far. */
    public void onStoreReads(long total) {
        windowStoreReads += total - storeReads;
        earnedBytes = (total - storeReads) * BYTES_PER_STORE_READ;
        storeReads = total;
    }

    SourceRelief relief() {
        return relief;
    }

    /** In a move's first seconds files are in no hurry, and a new owner has no time for a store's client. A fixed rate is meant to be kept to. */
    boolean maySpareSources() {
        return !hasFixedRate() && pace.wanted() > 0;
    }

    boolean isBehindItsPace() {
        return pace.isBehind();
    }

    /** Only where the link is narrow or dear. A fixed rate counts them as they lie, and is often set to spare a link. */
    public boolean compressesFiles() {
        return hasFixedRate() || link.isNarrow() || wire.isDear();
    }

    /** Says that this node exits after so long, whatever it has yet to send. */
    public void leaveWithin(Duration patience) {
        leavesAtNanos = Optional.of(loop.nanos() + patience.toNanos());
    }

    /** The part of the time for which the loop has lately been idle. */
    double idleShare() {
        return idleShare;
    }

    /** Whether the loop has lately been idle for at least half of the time. */
    public boolean hasTimeToSpare() {
        return idleShare >= AMPLE_IDLE_SHARE;
    }

    /** Whether a move's first seconds leave no time for work that can wait, such as merges. */
    public boolean isPressed() {
        return pace.isInGrace(loop.nanos()) && !hasTimeToSpare();
    }

    /**
     * @param bytesToMove what this node has yet to send or receive
     * @param commitInFlightNanos the age of the commit in flight: in the worst queues none finishes within a window
     */
    public void tick(long bytesToMove, long commitInFlightNanos) {
        leavesAtNanos.ifPresent(pace::onSourceLeaving);
        bytesLeft = bytesToMove;
        long nowNanos = loop.nanos();
        pace.update(bytesToMove, nowNanos);
        relief.tick(nowNanos);
        wire.tick(nowNanos);
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            endWindow(nowNanos, commitInFlightNanos);
        }
        flights.values().removeIf(flight -> loop.nanos() - flight.sinceNanos() > MAX_FLIGHT_NANOS);
        double spareShare = Math.max(0, idleShare - RESERVED_IDLE_SHARE) / (1 - RESERVED_IDLE_SHARE);
        prefetchTurns = Math.round(
                spareShare * MAX_PREFETCHES_PER_SECOND * settings.tickInterval().toNanos() / 1e9);
        rankAgain();
        finishOverdueWork();
        scheduleTurn(0);
    }

    private void endWindow(long nowNanos, long commitInFlightNanos) {
        long nanos = nowNanos - windowStartNanos;
        if (!commits.windowHasCommit() && commitInFlightNanos >= nanos) {
            commits.onCommit(commitInFlightNanos);
        }
        long idleNanos = loop.idleNanos();
        idleShare = (idleShare + Math.min(1, (double) (idleNanos - idleAtWindowStartNanos) / nanos)) / 2;
        recentBytesPerSecond = (long) (windowBytes * 1e9 / nanos);
        if (!pace.isMoving() && asks.isEmpty() && answers.isEmpty() && windowBytes == 0) {
            link.rest();
        } else {
            double earned = 1e9 * windowStoreReads * BYTES_PER_STORE_READ / nanos;
            link.adjust((double) recentBytesPerSecond, Math.max(pace.wanted(), earned), wasAwaitedInWindow);
        }
        windowStartNanos = nowNanos;
        idleAtWindowStartNanos = idleNanos;
        windowBytes = 0;
        windowStoreReads = 0;
        wasAwaitedInWindow = false;
    }

    public long recentBytesPerSecond() {
        return recentBytesPerSecond;
    }

    boolean takePrefetchTurn() {
        return prefetchTurns-- > 0;
    }

    private int usualBytes() {
        return settings.transferChunkBytes();
    }

    /** Whether an event of this age that waits for a miss is late for that reason, and not because the loop is full. */
    boolean isLateForState(long ageNanos) {
        return ageNanos >= LATE_FOR_STATE_NANOS && idleShare >= RESERVED_IDLE_SHARE;
    }

    Optional<Long> leavesInMillis() {
        return leavesAtNanos.map(at -> TimeUnit.NANOSECONDS.toMillis(at - loop.nanos()));
    }

    void onSourceLeaving(long inMillis) {
        pace.onSourceLeaving(loop.nanos() + TimeUnit.MILLISECONDS.toNanos(inMillis));
    }

    /** Says that events are waiting for what a lost owner had, so that for a moment that is not paced. */
    void hurryLostWorkingSets() {
        hurryUntilNanos = loop.nanos() + 2 * settings.tickInterval().toNanos();
    }

    /** Whether all that is left would cost less than these misses at the store, of which each takes two reads or more. */
    boolean isCheaperToCopy(int misses) {
        return !hasFixedRate() && bytesLeft > 0 && bytesLeft <= 2 * BYTES_PER_STORE_READ * misses;
    }

    boolean isUnpaced(CopyRank rank) {
        return rank.kind() == CopyRank.Kind.LOST_WORKING_SET && loop.nanos() < hurryUntilNanos;
    }

    void answer(CopyRank rank, int bytes, Slices work) {
        answers.add(new Turn(rank, () -> rank, nextSerial++, loop.nanos(), bytes, work));
        scheduleTurn(0);
    }

    /** Takes in a piece that has come. */
    void absorb(CopyRank rank, Slices work) {
        begun.add(new Turn(rank, () -> rank, nextSerial++, loop.nanos(), 0, work));
        // The turn that is scheduled may be waiting for the link.
        scheduled = false;
        scheduleTurn(0);
    }

    /** @param rank can change while the piece waits, as when its source is lost or events begin to wait for it */
    void ask(Supplier<CopyRank> rank, int bytes, Ask ask) {
        long serial = nextSerial++;
        enqueue(new Turn(rank.get(), rank, serial, loop.nanos(), bytes, () -> {
            flights.put(serial, new Flight(rank.get(), loop.nanos(), bytes == UNKNOWN_BYTES ? usualBytes() : bytes));
            ask.send(() -> {
                flights.remove(serial);
                scheduleTurn(0);
            });
            return false;
        }));
        scheduleTurn(0);
    }

    void chargeFor(CopyRank rank, Response piece) {
        charge(
                rank,
                switch (piece) {
                    case Response.Sections span ->
                        span.sections().stream()
                                .mapToInt(section -> section.length)
                                .sum();
                    case Response.WorkingSet keys ->
                        keys.packedKeys().stream()
                                .mapToInt(key -> key.key().length + key.pages().length)
                                .sum();
                    default -> 0;
                });
    }

    private void enqueue(Turn ask) {
        if (isUnpaced(ask.rank())) {
            loop.schedule(0, () -> finish(ask));
        } else {
            asks.add(ask);
        }
    }

    private void rankAgain() {
        List<Turn> waiting = asks.stream().sorted(Turn.ORDER).toList();
        asks.clear();
        waiting.forEach(turn -> enqueue(turn.rankedAgain()));
    }

    private boolean hasFixedRate() {
        return settings.transferBytesPerSecond() > 0;
    }

    private double bytesPerSecond() {
        return hasFixedRate() ? (double) settings.transferBytesPerSecond() : link.bytesPerSecond();
    }

    private double bytesPerSecondOf(CopyRank rank) {
        boolean isBrief = rank.equals(CopyRank.WORKING_SET) && !hasFixedRate();
        return isBrief ? Math.max(bytesPerSecond(), MIN_BRIEF_BYTES_PER_SECOND) : bytesPerSecond();
    }

    private void scheduleTurn(long delayNanos) {
        if (!scheduled && !nextQueue().isEmpty()) {
            scheduled = true;
            long timer = ++latestTimer;
            loop.schedule(delayNanos, () -> {
                if (timer == latestTimer) {
                    takeTurns();
                }
            });
        }
    }

    private PriorityQueue<Turn> nextQueue() {
        if (!begun.isEmpty()) {
            return begun;
        }
        boolean mayAsk = !asks.isEmpty() && mayJoinFlights(asks.element().rank());
        return mayAsk && (answers.isEmpty() || Turn.ORDER.compare(asks.element(), answers.element()) < 0)
                ? asks
                : answers;
    }

    private boolean mayJoinFlights(CopyRank rank) {
        long bytes = 0;
        for (Flight flight : flights.values()) {
            // A range asks for its briefs one piece after another. A lesser piece that slipped in between would hold up
            // the next.
            if (flight.rank().equals(CopyRank.WORKING_SET) && rank.compareTo(CopyRank.WORKING_SET) > 0) {
                return false;
            }
            bytes += flight.bytes();
        }
        double dueBytesPerSecond =
                rank.equals(CopyRank.WORKING_SET) ? bytesPerSecondOf(rank) : Math.min(bytesPerSecond(), pace.wanted());
        return bytes < (long) MIN_PIECES_IN_FLIGHT * usualBytes()
                || bytes < SECONDS_IN_FLIGHT * bytesPerSecond()
                || bytes < SECONDS_IN_FLIGHT_AT_PACE * dueBytesPerSecond;
    }

    /** A full loop comes here only once in a step of its events, so this takes as many slices as the budget has time for. */
    private void takeTurns() {
        long endNanos = loop.nanos() + CopyBudget.MAX_BALANCE_NANOS;
        long waitNanos = 0;
        while (!nextQueue().isEmpty()) {
            waitNanos = nanosToWait(nextQueue().element().rank());
            if (waitNanos > 0) {
                break;
            }
            take(nextQueue().remove());
            if (loop.nanos() >= endNanos) {
                break;
            }
        }
        scheduled = false;
        scheduleTurn(waitNanos);
    }

    private void take(Turn turn) {
        long cpuBeforeNanos = loop.cpuNanos();
        if (turn.bytes() > 0) {
            charge(turn.rank(), turn.bytes());
        }
        if (turn.work().doNext()) {
            begun.add(new Turn(turn.rank(), turn.rankNow(), turn.serial(), turn.sinceNanos(), 0, turn.work()));
        }
        budget.spend(loop.cpuNanos() - cpuBeforeNanos);
    }

    /** What is left of a move with no files has no pace to fall behind, and must end all the same. */
    private long nanosToWait(CopyRank rank) {
        long forLinkNanos = begun.isEmpty() ? freeAtNanos - loop.nanos() : 0;
        long forTimeNanos = budget.nanosToWait(rank.isPressing() || pace.isBehind() || !pace.isMoving());
        return Math.max(forLinkNanos, hasFixedRate() || earnedBytes > 0 ? 0 : forTimeNanos);
    }

    private void charge(CopyRank rank, int bytes) {
        freeAtNanos = Math.max(freeAtNanos, loop.nanos() - BURST_NANOS) + (long) (bytes * 1e9 / bytesPerSecondOf(rank));
        windowBytes += bytes;
        wire.onCopied(bytes, compressesFiles());
        wasAwaitedInWindow |=
                rank.kind() == CopyRank.Kind.AWAITED_FILES || rank.kind() == CopyRank.Kind.LOST_WORKING_SET;
        if (earnedBytes > 0) {
            earnedBytes -= bytes;
        } else if (!hasFixedRate()) {
            budget.spend((long) (bytes * (rank.isPressing() ? MIN_NANOS_PER_BYTE : nanosPerByte())));
        }
    }

    private double nanosPerByte() {
        double usual = NANOS_PER_BYTE * Math.min(1, (1 - idleShare) / BUSY_SHARE_AT_FULL_PRICE);
        return Math.max(MIN_NANOS_PER_BYTE, Math.min(usual, IDLE_SHARE_AT_PACE * 1e9 / pace.wanted()));
    }

    /** An asker that waited any longer would take this node for dead, and send even its misses to the store. */
    private void finishOverdueWork() {
        long askedByNanos = loop.nanos() - PreviousOwners.bulkTimeout(settings).toNanos() / 2;
        for (PriorityQueue<Turn> queue : List.of(begun, answers)) {
            List<Turn> overdue = queue.stream()
                    .filter(turn -> turn.sinceNanos() <= askedByNanos)
                    .toList();
            queue.removeAll(overdue);
            overdue.forEach(turn -> {
                charge(turn.rank(), turn.bytes());
                finish(turn);
            });
        }
    }

    private static void finish(Turn turn) {
        boolean isMoreLeft = true;
        while (isMoreLeft) {
            isMoreLeft = turn.work().doNext();
        }
    }
}
