package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.cell.PackedKey;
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
 * One node's budget for background transfer, sent and received together. Pieces take turns by {@link CopyRank}, at the
 * {@link TransferRate}. {@link #hurryLostWorkingSets} and {@link #giveOverdueAnswers} are the only exceptions.
 *
 * <p>A rate that is too high builds a queue for as long as it takes to notice. So a node also limits what it has asked for
 * and not received.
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

    /** One window in which events are short of time is a pause or a burst. */
    private static final int SHORT_WINDOWS_WHEN_BUSY = 3;

    /** @param rank as of the last tick */
    private record Turn(
            CopyRank rank, Supplier<CopyRank> rankNow, long serial, long sinceNanos, int bytes, Runnable action) {
        static final Comparator<Turn> ORDER = Comparator.comparing(Turn::rank).thenComparingLong(Turn::serial);

        Turn rankedAgain() {
            return new Turn(rankNow.get(), rankNow, serial, sinceNanos, bytes, action);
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
    private final TransferRate rate;
    private final SourceRelief relief;

    /** Apart from the asks, or two nodes that asked each other for all that they may would never answer. */
    private final PriorityQueue<Turn> answers = new PriorityQueue<>(Turn.ORDER);

    private final PriorityQueue<Turn> asks = new PriorityQueue<>(Turn.ORDER);
    private final Map<Long, Flight> flights = new HashMap<>();
    private LoadWindow window;
    private long nextSerial;
    private long bytesLeft;
    private long storeReads;
    private long prefetchTurns;
    private int shortWindows;
    private boolean scheduled;
    private long freeAtNanos;
    private long hurryUntilNanos;
    private long recentBytesPerSecond;
    private Optional<Long> leavesAtNanos = Optional.empty();

    MigrationThrottle(Loop loop, Settings settings) {
        this.loop = loop;
        this.settings = settings;
        this.pace = new MovePace(settings);
        this.rate = new TransferRate(settings, pace, commits);
        this.window = new LoadWindow(loop);
        this.freeAtNanos = loop.nanos();
        this.hurryUntilNanos = loop.nanos();
        this.relief = new SourceRelief(freeAtNanos);
    }

    public void onCommit(long latencyNanos) {
        commits.onCommit(latencyNanos);
    }

    /** Hears how long ago a range's next event was read. */
    public void onEventWaiting(long ageNanos) {
        window.onEventWaiting(ageNanos);
    }

    /** Hears how many reads have gone to the store so far. */
    public void onStoreReads(long total) {
        window.onStoreReads(total - storeReads);
        storeReads = total;
    }

    /** Hears of an answer to this node's misses, and whether they had stood in a queue that the copy shares. */
    void onFetched(Response.Pages answer, boolean wasQueued) {
        onMissesAnswered(answer);
        window.onFetchEnded(wasQueued);
    }

    SourceRelief relief() {
        return relief;
    }

    /** In a move's first seconds files are in no hurry, and a new owner has no time for a store's client. A fixed rate is meant to be kept to. */
    boolean maySpareSources() {
        return settings.transferBytesPerSecond() == 0 && pace.wanted() > 0;
    }

    boolean isBehindItsPace() {
        return pace.isBehind();
    }

    /** Whether this node's own events have been short of time for more than a moment. */
    boolean isBusy() {
        return shortWindows >= SHORT_WINDOWS_WHEN_BUSY;
    }

    /** Hears of an answer to misses, whether this node gives it or gets it. */
    void onMissesAnswered(Response.Pages answer) {
        window.onMisses(PackedKey.bytesOf(answer.packedKeys())
                + (long) TransferRate.BYTES_PER_MISS * answer.packedKeys().size());
    }

    /** Says that this node exits after so long, whatever it has yet to send. */
    public void leaveWithin(Duration patience) {
        leavesAtNanos = Optional.of(loop.nanos() + patience.toNanos());
    }

    /** Whether the loop has lately been idle for at least half of the time. */
    public boolean hasTimeToSpare() {
        return rate.hasTimeToSpare();
    }

    /** Whether a move's first seconds leave no time for work that can wait, such as merges. */
    public boolean isPressed() {
        return pace.isInGrace(loop.nanos()) && !rate.hasTimeToSpare();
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
        if (window.isOver()) {
            if (!commits.windowHasCommit() && commitInFlightNanos >= window.nanos()) {
                commits.onCommit(commitInFlightNanos);
            }
            recentBytesPerSecond = (long) window.bytesPerSecond();
            shortWindows = window.areEventsShortOfTime() ? shortWindows + 1 : 0;
            rate.endWindow(window, !asks.isEmpty() || !answers.isEmpty());
            window = new LoadWindow(loop);
        }
        flights.values().removeIf(flight -> loop.nanos() - flight.sinceNanos() > MAX_FLIGHT_NANOS);
        prefetchTurns = Math.ceilDiv(
                rate.prefetchesPerSecond() * settings.tickInterval().toNanos(), 1_000_000_000);
        rankAgain();
        giveOverdueAnswers();
        scheduleTurn();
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
        return window.isLateForState(ageNanos);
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
        return settings.transferBytesPerSecond() == 0
                && bytesLeft > 0
                && bytesLeft <= 2 * TransferRate.BYTES_PER_STORE_READ * misses;
    }

    boolean isUnpaced(CopyRank rank) {
        return rank.kind() == CopyRank.Kind.LOST_WORKING_SET && loop.nanos() < hurryUntilNanos;
    }

    void answer(CopyRank rank, int bytes, Runnable action) {
        answers.add(new Turn(rank, () -> rank, nextSerial++, loop.nanos(), bytes, action));
        scheduleTurn();
    }

    /** @param rank can change while the piece waits, as when its source is lost or events begin to wait for it */
    void ask(Supplier<CopyRank> rank, int bytes, Ask ask) {
        long serial = nextSerial++;
        enqueue(new Turn(rank.get(), rank, serial, loop.nanos(), bytes, () -> {
            flights.put(serial, new Flight(rank.get(), loop.nanos(), bytes == UNKNOWN_BYTES ? usualBytes() : bytes));
            ask.send(() -> {
                flights.remove(serial);
                scheduleTurn();
            });
        }));
        scheduleTurn();
    }

    void chargeFor(CopyRank rank, Response piece) {
        charge(
                rank,
                switch (piece) {
                    case Response.Sections span ->
                        span.sections().stream()
                                .mapToInt(section -> section.length)
                                .sum();
                    // Each piece but the last has cost a chunk's work, even if its search found few keys.
                    case Response.WorkingSet keys when keys.nextPosition() >= 0 -> usualBytes();
                    case Response.WorkingSet keys ->
                        keys.packedKeys().stream()
                                .mapToInt(key -> key.key().length + key.pages().length)
                                .sum();
                    default -> 0;
                });
    }

    private void enqueue(Turn ask) {
        if (isUnpaced(ask.rank())) {
            loop.schedule(0, ask.action());
        } else {
            asks.add(ask);
        }
    }

    private void rankAgain() {
        List<Turn> waiting = asks.stream().sorted(Turn.ORDER).toList();
        asks.clear();
        waiting.forEach(turn -> enqueue(turn.rankedAgain()));
    }

    private void scheduleTurn() {
        if (!scheduled && !nextQueue().isEmpty()) {
            scheduled = true;
            loop.schedule(Math.max(0, freeAtNanos - loop.nanos()), this::takeTurn);
        }
    }

    private PriorityQueue<Turn> nextQueue() {
        boolean mayAsk = !asks.isEmpty() && mayJoinFlights(asks.element().rank());
        return mayAsk && (answers.isEmpty() || Turn.ORDER.compare(asks.element(), answers.element()) < 0)
                ? asks
                : answers;
    }

    private boolean mayJoinFlights(CopyRank rank) {
        // A range asks for its briefs one piece after another. A lesser piece that slipped in between would hold up the
        // next.
        if (rank.compareTo(CopyRank.WORKING_SET) > 0
                && flights.values().stream().anyMatch(flight -> flight.rank().equals(CopyRank.WORKING_SET))) {
            return false;
        }
        double dueBytesPerSecond = rank.equals(CopyRank.WORKING_SET)
                ? rate.bytesPerSecondOf(rank)
                : Math.min(rate.bytesPerSecond(), pace.wanted());
        long bytes = flights.values().stream().mapToLong(Flight::bytes).sum();
        return bytes < (long) MIN_PIECES_IN_FLIGHT * usualBytes()
                || bytes < SECONDS_IN_FLIGHT * rate.bytesPerSecond()
                || bytes < SECONDS_IN_FLIGHT_AT_PACE * dueBytesPerSecond;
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
        charge(turn.rank(), turn.bytes());
        if (turn.rank().kind() == CopyRank.Kind.AWAITED_FILES) {
            window.onCopyAwaited();
        }
        turn.action().run();
    }

    private void charge(CopyRank rank, int bytes) {
        freeAtNanos =
                Math.max(freeAtNanos, loop.nanos() - BURST_NANOS) + (long) (bytes * 1e9 / rate.bytesPerSecondOf(rank));
        window.onTransferred(bytes);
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
