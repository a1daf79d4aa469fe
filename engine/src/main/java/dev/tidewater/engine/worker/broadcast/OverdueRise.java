package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.storage.checkpoint.TurnStep;
import dev.tidewater.engine.time.RecordWindow;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.time.ticks.Tick;
import dev.tidewater.engine.worker.ticks.CutChanges;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the steps of a rise by idleness that a job which kept up would have made bit by bit. The ticks say when the tables changed. In a gap,
 * their timestamps do.
 */
final class OverdueRise {
    /** A gap of any length makes no more steps. */
    private static final int STEPS_IN_A_GAP = TurnSteps.MAX_STEPS / 2;

    private final WindowCuts cuts;
    private final IdleSchedule schedule;
    private final CutChanges changes;
    private final long fromMillis;

    /** When it was made, and the cut of a poll that began afterwards. */
    private final RecordWindow present;

    private final long beganNanos;
    private TableCut known;

    /** The one that it has yet to make steps of. */
    private @Nullable RecordWindow change;

    /** @param known the cut that the watermark before it needs */
    OverdueRise(WindowCuts cuts, IdleSchedule schedule, long fromMillis, TableCut known, RecordWindow present) {
        this.cuts = cuts;
        this.schedule = schedule;
        this.changes = cuts.changesFrom(fromMillis, known);
        this.fromMillis = fromMillis;
        this.known = known;
        this.present = present;
        this.beganNanos = cuts.nanos();
    }

    /** Gives the next steps in order. Returns false if it has to wait for ticks or for a table before it has given the last. */
    boolean advance(Consumer<TurnStep> then) {
        while (true) {
            change = change == null ? changes.next() : change;
            if (change == null && !changes.hasEnded()) {
                return false;
            }
            long afterMillis = change == null ? changes.unchangedMillis() : change.afterMillis();
            RecordWindow end = change == null || change.byMillis() >= present.byMillis() ? null : change;
            if (!give(afterMillis, end == null ? present : end, then)) {
                return false;
            }
            if (end == null) {
                return true;
            }
            change = null;
        }
    }

    /** @param unchangedMillis the tables came to the window's cut after this time */
    private boolean give(long unchangedMillis, RecordWindow end, Consumer<TurnStep> then) {
        long afterMillis = Math.max(unchangedMillis, fromMillis);
        if (end.byMillis() - afterMillis > SourceTime.PROMPT_MILLIS && !known.includes(end.cut())) {
            RecordWindow gap = new RecordWindow(afterMillis, end.byMillis(), true, known, end.cut());
            if (!cuts.isReadyFor(gap, beganNanos)) {
                return false;
            }
            long stride = Math.max(Tick.INTERVAL.toMillis(), (gap.byMillis() - afterMillis) / STEPS_IN_A_GAP);
            for (; afterMillis + stride < gap.byMillis(); afterMillis += stride) {
                then.accept(new TurnStep(watermarkAt(afterMillis), cuts.turnAt(afterMillis + stride, gap, beganNanos)));
            }
        }
        then.accept(new TurnStep(watermarkAt(afterMillis), cuts.exactTurnOf(end)));
        known = end.cut();
        return true;
    }

    /** The watermark leaps when its partition goes idle, so all of that leap has the first cut. */
    private long watermarkAt(long millis) {
        return millis == fromMillis ? WatermarkRule.NONE : schedule.watermarkAt(millis);
    }
}
