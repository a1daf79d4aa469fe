package dev.tidewater.engine.worker.ticks;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.time.RecordWindow;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.time.ticks.Tick;
import java.util.List;

/**
 * What some ticks say of the arrival of one record, and of those behind it that came with it.
 *
 * <p>Two readings of the progress clock can be compared only if it was equally far ahead of the time of day at both. Otherwise it may have leapt
 * in between, or one of them may have missed a leap, or a time of day may be wrong. Each comparison therefore allows for the difference.
 */
final class TickWindow {
    private static final long NEVER = Long.MAX_VALUE;

    private final Partition partition;
    private final long clockAheadMillis;
    private final List<Tick> lacking;
    private final List<Tick> having;

    /** Those that have it, and followed one that lacked it with no break in the watch. */
    private final List<Tick> prompt;

    /** @param clockAheadMillis see {@link Tick#clockAheadMillis}; as it is for the reader now */
    TickWindow(List<Tick> ticks, Partition partition, long offset, int leaderEpoch, long clockAheadMillis) {
        this.partition = partition;
        this.clockAheadMillis = clockAheadMillis;
        this.lacking = ticks.stream()
                .filter(tick -> tick.lacks(partition, offset, leaderEpoch))
                .toList()
                .reversed();
        this.having = ticks.stream()
                .filter(tick -> tick.has(partition, offset, leaderEpoch))
                .toList();
        this.prompt =
                having.stream().filter(tick -> watchedWidthOf(tick) != NEVER).toList();
    }

    static boolean isWatched(long afterMillis, long millis, long waitedMillis) {
        return afterMillis != WatermarkRule.NONE && RecordWindow.isWatched(millis - afterMillis, waitedMillis);
    }

    /** Whether a controller may still be on its way with the first tick that has a record, which arrived so long ago. That takes two rounds and an append. */
    static boolean mayStillCome(long ageMillis, List<Tick> nearby) {
        return RecordWindow.isWatched(
                ageMillis, 3 * nearby.stream().mapToLong(Tick::waitedMillis).reduce(0, Math::max));
    }

    boolean mayStillCome(long ageMillis) {
        return having.isEmpty() && mayStillCome(ageMillis, lacking);
    }

    boolean hasTheRecord() {
        return !having.isEmpty();
    }

    /** The records from here on arrived later. */
    long untilOffset() {
        return having.stream().mapToLong(tick -> tick.endOf(partition)).min().orElse(Long.MAX_VALUE);
    }

    /**
     * Narrows what a range has seen itself. Cuts are offsets, and hold whatever the clocks say. The ticks' times count only if they overlap the
     * range's own.
     *
     * @param ownCutMillis when the range's own cut was answered
     * @param ownWaitedMillis how long Kafka's answers had kept it waiting by then
     * @param ownLater the first that the range's worker has found of each table since it had the record
     */
    RecordWindow narrow(
            RecordWindow own, long ownCutMillis, long ownWaitedMillis, TableCut ownLater, boolean needsCuts) {
        long ticksAfter = lacking.stream().mapToLong(this::afterMillisOf).max().orElse(WatermarkRule.NONE);
        long ticksBy = having.stream().mapToLong(this::byMillisOf).min().orElse(NEVER);
        boolean doClocksAgree = Math.max(ticksAfter, own.afterMillis()) <= Math.min(ticksBy, own.byMillis());
        long after = doClocksAgree ? Math.max(own.afterMillis(), ticksAfter) : own.afterMillis();
        long by = doClocksAgree ? Math.min(own.byMillis(), ticksBy) : own.byMillis();
        boolean isOwnPrompt = isWatched(after, ownCutMillis, ownWaitedMillis);
        boolean areTicksPrompt = !prompt.isEmpty() || (doClocksAgree && isWatched(after, ticksBy, 0));
        TableCut cut = own.cut();
        if (needsCuts && (areTicksPrompt || !isOwnPrompt)) {
            cut = areTicksPrompt == isOwnPrompt ? cut().earlierOf(own.cut()) : cut();
        }
        boolean isGap = !isOwnPrompt && !areTicksPrompt;
        long widthMillis = prompt.stream().mapToLong(this::watchedWidthOf).reduce(NEVER, Math::min);
        if (!isGap && after != WatermarkRule.NONE) {
            widthMillis = Math.min(widthMillis, Math.min(ownCutMillis, doClocksAgree ? ticksBy : NEVER) - after);
        }
        RecordWindow window = new RecordWindow(
                after,
                by,
                isGap,
                needsCuts ? own.cutBefore().laterOf(cutBefore()) : own.cutBefore(),
                cut,
                doClocksAgree ? troubleMillis(by) : WatermarkRule.NONE,
                !isGap && widthMillis > RecordWindow.WIDE_MILLIS);
        return needsCuts ? window.endingBy(firstCut().earlierOf(ownLater)) : window;
    }

    /** Each table as the first tick found it that has both it and the record. */
    TableCut firstCut() {
        return earliestOf(having);
    }

    private long afterMillisOf(Tick tick) {
        return tick.askedMillis() + Math.min(0, clockAheadMillis - tick.clockAheadMillis());
    }

    private long byMillisOf(Tick tick) {
        return tick.answeredMillis() + Math.max(0, clockAheadMillis - tick.clockAheadMillis());
    }

    private static long doubtBetween(Tick one, Tick other) {
        return Math.abs(one.clockAheadMillis() - other.clockAheadMillis());
    }

    /**
     * The narrowest window that ends with a tick and was watched throughout, or {@link #NEVER}. It goes by the time of day, which no leap has a
     * part in.
     */
    private long watchedWidthOf(Tick tick) {
        long narrowest = NEVER;
        for (Tick earlier : lacking) {
            long widthMillis = (tick.answeredMillis() - tick.clockAheadMillis())
                    - (earlier.askedMillis() - earlier.clockAheadMillis());
            if (widthMillis >= 0 && RecordWindow.isWatched(widthMillis, earlier.waitedMillis() + tick.waitedMillis())) {
                narrowest = Math.min(narrowest, widthMillis);
            }
        }
        return narrowest;
    }

    /** A table that the first tick left out may come from another, unless that would make its version too late. */
    private TableCut cut() {
        return earliestOf(prompt.isEmpty() ? having : prompt);
    }

    private static TableCut earliestOf(List<Tick> ticks) {
        return ticks.stream().map(Tick::cut).reduce(TableCut.NONE, TableCut::earlierOf);
    }

    /** The last tick that lacks the record may still have found its tables after the record had come. One that had ended before it began has not. */
    private TableCut cutBefore() {
        return lacking.reversed().stream()
                .filter(tick -> lacking.stream()
                        .anyMatch(later -> tick.answeredMillis() + doubtBetween(tick, later) <= later.askedMillis()))
                .map(Tick::cut)
                .reduce(TableCut.NONE, (earlier, later) -> later.laterOf(earlier));
    }

    /** It keeps its distance from the window's end, whatever the ticks' clocks. */
    private long troubleMillis(long byMillis) {
        List<Tick> nearest = prompt.isEmpty()
                ? (having.isEmpty() ? lacking : having).stream().limit(1).toList()
                : prompt;
        return nearest.stream()
                .filter(tick -> tick.troubleMillis() != 0)
                .mapToLong(tick -> byMillis - (tick.answeredMillis() - tick.troubleMillis()))
                .max()
                .orElse(WatermarkRule.NONE);
    }
}
