package dev.tidewater.engine.worker.ticks;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.time.RecordWindow;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.time.ticks.Tick;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** What some ticks say of the arrival of one record, and of those behind it that came with it. */
final class TickWindow {
    private static final long NEVER = Long.MAX_VALUE;

    private final Partition partition;
    private final List<Tick> lacking;
    private final List<Tick> having;
    private final Optional<Tick> lastLacking;
    private final Optional<Tick> firstHaving;

    TickWindow(List<Tick> ticks, Partition partition, long offset, int leaderEpoch) {
        this.partition = partition;
        this.lacking = ticks.stream()
                .filter(tick -> tick.lacks(partition, offset, leaderEpoch))
                .toList();
        this.having = ticks.stream()
                .filter(tick -> tick.has(partition, offset, leaderEpoch))
                .toList();
        this.firstHaving = having.stream().min(Comparator.comparingLong(Tick::answeredMillis));
        long byMillis = firstHaving.map(Tick::answeredMillis).orElse(NEVER);
        // One that seems to be from after the record's arrival had another clock.
        this.lastLacking = lacking.stream()
                .filter(tick -> tick.askedMillis() <= byMillis)
                .max(Comparator.comparingLong(Tick::askedMillis));
    }

    static boolean isPrompt(long afterMillis, long millis) {
        return millis <= afterMillis + SourceTime.PROMPT_MILLIS;
    }

    /** The records from here on arrived later. */
    long untilOffset() {
        return having.stream().mapToLong(tick -> tick.endOf(partition)).min().orElse(Long.MAX_VALUE);
    }

    /**
     * Narrows what a range has seen itself. Cuts are offsets, and hold whatever the clocks say. The ticks' times count only if they overlap the
     * range's own. They are widened by as much as the progress clock may have leapt since, or may have forgotten of a leap.
     *
     * @param ownCutMillis when the range's own cut was answered
     * @param clockAheadMillis see {@link Tick#clockAheadMillis}; as it is now
     */
    RecordWindow narrow(RecordWindow own, long ownCutMillis, long clockAheadMillis, boolean needsCuts) {
        long ticksAfter = lastLacking
                .map(tick -> tick.askedMillis() + Math.min(0, clockAheadMillis - tick.clockAheadMillis()))
                .orElse(WatermarkRule.NONE);
        long ticksBy = firstHaving
                .map(tick -> tick.answeredMillis() + Math.max(0, clockAheadMillis - tick.clockAheadMillis()))
                .orElse(NEVER);
        boolean doClocksAgree = ticksAfter <= own.byMillis() && own.afterMillis() <= ticksBy;
        long after = doClocksAgree ? Math.max(own.afterMillis(), ticksAfter) : own.afterMillis();
        long by = doClocksAgree ? Math.min(own.byMillis(), ticksBy) : own.byMillis();
        boolean isOwnPrompt = isPrompt(after, ownCutMillis);
        boolean areTicksPrompt =
                firstHaving.filter(this::isPrompt).isPresent() || (doClocksAgree && isPrompt(after, ticksBy));
        TableCut cut = own.cut();
        if (needsCuts && (areTicksPrompt || !isOwnPrompt)) {
            cut = areTicksPrompt == isOwnPrompt ? cut().earlierOf(own.cut()) : cut();
        }
        return new RecordWindow(
                after,
                by,
                !isOwnPrompt && !areTicksPrompt,
                needsCuts ? own.cutBefore().laterOf(cutBefore()) : own.cutBefore(),
                cut,
                doClocksAgree ? troubleMillis(by) : WatermarkRule.NONE);
    }

    private boolean isPrompt(Tick withRecord) {
        return lastLacking
                .filter(tick -> isPrompt(tick.askedMillis(), withRecord.answeredMillis()))
                .isPresent();
    }

    /** A table that the first tick left out may come from another, unless that would make its version too late. */
    private TableCut cut() {
        boolean isGap = firstHaving.filter(this::isPrompt).isEmpty();
        TableCut cut = TableCut.NONE;
        for (Tick tick : having) {
            cut = isGap || isPrompt(tick) ? cut.earlierOf(tick.cut()) : cut;
        }
        return cut;
    }

    /** The last tick that lacks the record may still have found its tables after the record had come. */
    private TableCut cutBefore() {
        long afterMillis = lastLacking.map(Tick::askedMillis).orElse(WatermarkRule.NONE);
        TableCut cut = TableCut.NONE;
        for (Tick tick : lacking) {
            cut = tick.answeredMillis() <= afterMillis ? tick.cut().laterOf(cut) : cut;
        }
        return cut;
    }

    /** It is enough that one controller has watched Kafka take records. The time keeps its distance from the window's end. */
    private long troubleMillis(long byMillis) {
        if (firstHaving.isEmpty()) {
            return lastLacking.isEmpty() ? WatermarkRule.NONE : byMillis - calmMillisOf(lastLacking.get());
        }
        return byMillis
                - having.stream()
                        .filter(tick -> isPrompt(firstHaving.get().askedMillis(), tick.answeredMillis()))
                        .mapToLong(TickWindow::calmMillisOf)
                        .max()
                        .orElse(0);
    }

    private static long calmMillisOf(Tick tick) {
        return tick.answeredMillis() - tick.troubleMillis();
    }
}
