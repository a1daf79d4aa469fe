package dev.tidewater.engine.worker.ticks;

import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.time.RecordWindow;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.time.ticks.AnswerTimes;
import dev.tidewater.engine.time.ticks.Tick;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The windows of one partition's records, for one range. Records that arrived between the same two ends share a window, which is found once. */
final class SourceWindows {
    private static final long NO_POLL = 0;
    private static final long PROMPT_NANOS =
            Duration.ofMillis(SourceTime.PROMPT_MILLIS).toNanos();

    private record Span(long fromOffset, long untilOffset, RecordWindow window) {}

    /** What the range has seen itself, when it had the cut, how long it had waited for Kafka by then, and the poll that began after the record. */
    private record OwnFinding(RecordWindow window, long cutMillis, long waitedMillis, long poll) {}

    private final InputOrder order;
    private final Partition partition;
    private final boolean needsCuts;
    private final LongSupplier position;
    private final LongSupplier inheritedMillis;

    /** For an offset, the time before which a reset has made ticks void. */
    private final LongUnaryOperator ticksCountFrom;

    private final SeenEnds ends = new SeenEnds();
    private final TableReturns returns;

    /** They are as many as the records that the range has read and not processed, at most. */
    private final TreeMap<Long, Span> spans = new TreeMap<>();

    private @Nullable Span lastUsed;
    private long keptFrom = Long.MAX_VALUE;
    private long forgottenBefore = Long.MIN_VALUE;
    private long lastPage = TickSearch.FROM_THE_END;
    private boolean isSearching;

    /** How long Kafka took over the last confirmation, and over the one before. */
    private long confirmMillis;

    private long earlierConfirmMillis;

    /** The last question to {@link #ticksAfter}, and its answer. */
    private long followedOffset = Long.MIN_VALUE;

    private @Nullable List<Tick> followers = List.of();

    /** @param inheritedMillis the records from the position on had not been acknowledged by this time, as others have confirmed */
    SourceWindows(
            InputOrder order,
            Partition partition,
            boolean needsCuts,
            LongSupplier position,
            LongSupplier inheritedMillis,
            LongUnaryOperator ticksCountFrom) {
        this.ticksCountFrom = ticksCountFrom;
        this.order = order;
        this.returns = new TableReturns(order.ticks(), partition);
        this.partition = partition;
        this.needsCuts = needsCuts;
        this.position = position;
        this.inheritedMillis = inheritedMillis;
    }

    /** @param waitedMillis see {@link AnswerTimes.Stopwatch#waitedMillis} */
    void onConfirmed(Position end, Reading asked, long waitedMillis) {
        earlierConfirmMillis = confirmMillis;
        confirmMillis = waitedMillis;
        forget();
        if (end.offset() <= forgottenBefore) {
            ends.onNothingNew(asked);
        } else {
            see(end.offset(), end.leaderEpoch(), asked);
        }
    }

    Optional<Problem> problem() {
        return isSearching || followers == null ? order.ticks().problem() : Optional.empty();
    }

    void keepFrom(long offset) {
        keptFrom = offset;
    }

    /** @param readUntil the range has read up to here, all in this leader epoch */
    @Nullable
    RecordWindow find(long offset, int leaderEpoch, long readUntil) {
        Span span = spanOf(offset);
        if (span == null) {
            if (ends.firstWith(readUntil - 1, leaderEpoch).isEmpty()) {
                see(readUntil, leaderEpoch, null);
            }
            if (!isSearching) {
                resolve(offset, leaderEpoch, readUntil);
                span = spanOf(offset);
            }
        }
        return span == null ? null : span.window();
    }

    /** Where the records end that share the window of one that has been found. */
    long endOfWindowAt(long offset) {
        Span span = spanOf(offset);
        return span == null ? offset : span.untilOffset();
    }

    /** When this range first had a record whose window it has found. */
    Reading firstSeen(long offset, int leaderEpoch) {
        return ends.firstWith(offset, leaderEpoch).map(SeenEnds.End::answered).orElseGet(order::answered);
    }

    /** Whether this range has itself found that Kafka lacked all from an offset on, by a question that it asked after some instant. */
    boolean wasLackingAfter(long offset, Reading instant) {
        return ends.lastWithout(offset, Records.NO_EPOCH)
                .filter(asked -> asked.moment().nanos() > instant.moment().nanos())
                .isPresent();
    }

    /** The same by a tick. */
    boolean isLackingIn(long offset, Tick tick) {
        return tick.askedMillis() >= ticksCountFrom.applyAsLong(offset)
                && tick.lacks(partition, offset, Records.NO_EPOCH);
    }

    /** Some ticks that were surely begun after Kafka had a record. It is null while they are being read. */
    @Nullable
    List<Tick> ticksAfter(long offset, int leaderEpoch) {
        if (followedOffset != offset && followers != null) {
            followedOffset = offset;
            followers = null;
            long fromMillis = ticksCountFrom.applyAsLong(offset);
            TickSearch.findFollowers(order.ticks(), partition, offset, leaderEpoch, fromMillis, lastPage, found -> {
                followers = found;
                order.wake().run();
            });
        }
        return followedOffset == offset ? followers : null;
    }

    private @Nullable Span spanOf(long offset) {
        if (lastUsed == null || offset < lastUsed.fromOffset() || offset >= lastUsed.untilOffset()) {
            Map.Entry<Long, Span> entry = spans.floorEntry(offset);
            lastUsed = entry != null && offset < entry.getValue().untilOffset() ? entry.getValue() : null;
        }
        return lastUsed;
    }

    private void see(long endOffset, int leaderEpoch, @Nullable Reading asked) {
        long poll = needsCuts ? order.cuts().askSoon() : NO_POLL;
        ends.add(new SeenEnds.End(
                endOffset, leaderEpoch, asked, order.answered(), poll, Math.max(confirmMillis, earlierConfirmMillis)));
    }

    private void resolve(long offset, int leaderEpoch, long readUntil) {
        SeenEnds.End end = ends.firstWith(offset, leaderEpoch).orElseThrow();
        TableCuts.Found found = needsCuts ? order.cuts().foundBy(end.poll()) : null;
        if (needsCuts && found == null) {
            return;
        }
        Reading last = found == null
                        || found.answered().progressMillis() < end.answered().progressMillis()
                ? end.answered()
                : found.answered();
        Optional<Reading> lacked = offset >= forgottenBefore ? ends.lastWithout(offset, leaderEpoch) : Optional.empty();
        // It spans the confirmation that lacked the record, at most one more, and the polls of the tables.
        long waitedMillis = 2 * end.confirmMillis() + (found == null ? 0 : found.waitedMillis());
        TableCut cut = found == null ? TableCut.NONE : found.cut();
        RecordWindow own = ownWindow(offset, lacked, end.answered(), last, waitedMillis, cut);
        long untilOffset = Math.min(readUntil, end.offset());
        boolean isRecent =
                TickWindow.isWatched(last.progressMillis(), order.clock().nowMillis(), 0);
        if (!own.isGap() && !own.isWide() && (isRecent || missingFrom(own.cut()).isEmpty())) {
            add(offset, untilOffset, own);
            return;
        }
        isSearching = true;
        OwnFinding finding = new OwnFinding(own, last.progressMillis(), waitedMillis, end.poll());
        Runnable search = () -> search(offset, leaderEpoch, untilOffset, finding);
        if (own.isGap()
                && lacked.filter(it -> last.moment().nanos() - it.moment().nanos() <= PROMPT_NANOS)
                        .isPresent()) {
            // Either the machine's time of day was set, or it was suspended. Ticks show which, and the one with this
            // record may be yet to come.
            order.loop().schedule(PROMPT_NANOS, search);
        } else {
            search.run();
        }
    }

    private void search(long offset, int leaderEpoch, long untilOffset, OwnFinding own) {
        readTicks(offset, leaderEpoch, ticks -> {
            TableCut ownLater = needsCuts ? order.cuts().firstFrom(own.poll()) : TableCut.NONE;
            RecordWindow window = ticks.narrow(own.window(), own.cutMillis(), own.waitedMillis(), ownLater, needsCuts);
            if (window.isGap()
                    && !order.ticks().isMissing()
                    && ticks.mayStillCome(
                            order.clock().nowMillis() - own.window().byMillis())) {
                // Quiet ends are not written again, so the last tick that lacks the record comes only with the first
                // that has it.
                order.loop().schedule(Tick.INTERVAL, () -> search(offset, leaderEpoch, untilOffset, own));
                return;
            }
            isSearching = false;
            order.coverage().saw(window.isGap() ? CoverageMark.RECORD_IN_A_GAP : CoverageMark.WINDOW_READ_FROM_TICKS);
            order.gaps().note(partition.topic(), window);
            add(offset, Math.min(untilOffset, ticks.untilOffset()), window);
            order.wake().run();
        });
    }

    /** Finds those around a record's arrival, and for a table that did not answer then, the next that have it. */
    private void readTicks(long offset, int leaderEpoch, Consumer<TickWindow> then) {
        long fromMillis = ticksCountFrom.applyAsLong(offset);
        Function<TickSearch.Found, TickWindow> windowOf =
                found -> new TickWindow(found.ticks(), partition, offset, leaderEpoch, order.clockAheadMillis());
        TickSearch.run(order.ticks(), partition, offset, leaderEpoch, fromMillis, lastPage, near -> {
            lastPage = near.page();
            TickWindow ticks = windowOf.apply(near);
            List<String> missing = ticks.hasTheRecord() ? missingFrom(ticks.firstCut()) : List.of();
            if (missing.isEmpty()) {
                then.accept(ticks);
            } else {
                returns.addTo(near, offset, leaderEpoch, missing, fromMillis, all -> then.accept(windowOf.apply(all)));
            }
        });
    }

    private List<String> missingFrom(TableCut cut) {
        return needsCuts ? order.cuts().missingFrom(cut) : List.of();
    }

    /** @param last when it had both the record and the cut */
    private RecordWindow ownWindow(
            long offset, Optional<Reading> lacked, Reading had, Reading last, long waitedMillis, TableCut cut) {
        long afterMillis = lacked.map(Reading::progressMillis).orElse(WatermarkRule.NONE);
        if (afterMillis == WatermarkRule.NONE && offset >= position.getAsLong()) {
            afterMillis = inheritedMillis.getAsLong();
        }
        TableCut cutBefore = needsCuts ? order.cuts().lastBefore(afterMillis) : TableCut.NONE;
        Map.Entry<Long, Span> earlier = spans.lowerEntry(offset);
        if (earlier != null) {
            // A partition that was silent for long has no tick nearby that lacked the record.
            afterMillis = Math.max(afterMillis, earlier.getValue().window().afterMillis());
            cutBefore = cutBefore.laterOf(earlier.getValue().window().cutBefore());
        }
        boolean isPrompt = lacked.filter(it -> !last.moment().mayBeLaterThan(it.moment(), PROMPT_NANOS))
                .isPresent();
        boolean isWatched = isPrompt || TickWindow.isWatched(afterMillis, last.progressMillis(), waitedMillis);
        boolean isWide = isWatched && !isPrompt && last.progressMillis() - afterMillis > RecordWindow.WIDE_MILLIS;
        return new RecordWindow(
                afterMillis, had.progressMillis(), !isWatched, cutBefore, cut, WatermarkRule.NONE, isWide);
    }

    private void add(long offset, long untilOffset, RecordWindow window) {
        Long next = spans.higherKey(offset);
        spans.put(offset, new Span(offset, next == null ? untilOffset : Math.min(untilOffset, next), window));
    }

    /** It keeps the last window that the range has passed, for what that says of later records. */
    private void forget() {
        forgottenBefore = Math.max(forgottenBefore, Math.min(keptFrom, position.getAsLong()));
        ends.forgetBefore(forgottenBefore);
        Long last = spans.floorKey(forgottenBefore);
        if (last != null) {
            spans.headMap(last).clear();
        }
    }
}
