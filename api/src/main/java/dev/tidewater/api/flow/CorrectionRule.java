package dev.tidewater.api.flow;

import dev.tidewater.api.Context;
import dev.tidewater.api.spi.SourceMark;
import dev.tidewater.api.spi.StoredFormats;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Says when a window with updates takes a record that was late for it, and which turn its result has at later operators. */
final class CorrectionRule {
    private final boolean isBehindErasure;
    private final boolean merges;
    private final Arrival arrival;
    private final int depth;
    /** What its results lead to is known only once the job is whole. */
    private @Nullable StagePlan<?, ?> stage;

    /**
     * @param isBehindErasure which gives it each record in its turn already
     * @param merges whether its aggregate can
     * @param depth see {@link Chain}
     */
    CorrectionRule(boolean isBehindErasure, boolean merges, Arrival arrival, int depth) {
        this.isBehindErasure = isBehindErasure;
        this.merges = merges;
        this.arrival = arrival;
        this.depth = depth;
    }

    void placeIn(StagePlan<?, ?> home) {
        stage = home;
    }

    boolean canHold(Context context) {
        return !isBehindErasure && (!needsTotal() || StoredFormats.holdsEveryCorrection(context));
    }

    /** See {@link ArrivalTotals}. */
    boolean needsTotal() {
        return !merges || keepsSequence();
    }

    /** Whether its records build on each other, so that its last result must have them in the order of their arrival. */
    boolean keepsSequence() {
        return arrival == Arrival.SEQUENCED;
    }

    /**
     * The watermark that a record must wait for, if any. The window's close is enough to make it a correction. Only a later erasure or window needs it
     * to wait for the one that it met.
     */
    OptionalLong awaitedBy(SourceMark mark, long closeMillis, Context context) {
        long dueMillis = goesByMarks(context) ? mark.metMillis() : closeMillis;
        return closeMillis <= mark.metMillis() && !context.timers().isLate(dueMillis)
                ? OptionalLong.of(dueMillis)
                : OptionalLong.empty();
    }

    /**
     * The turn of a late result of the call's record. A key's turns never go back, so its revisions keep their order.
     *
     * @param awaited what the record was held for, if it was. The watermark may since have leapt past its allowed lateness
     */
    Optional<Long> turnOf(OptionalLong awaited, Context context) {
        if (awaited.isPresent()) {
            return Optional.of(awaited.getAsLong());
        }
        return SourceMark.of(context)
                .filter(SourceMark::isLate)
                .map(mark -> goesByMarks(context) && context.timers().isLate(mark.metMillis())
                        ? mark.metMillis()
                        : context.timers().watermarkMillis());
    }

    private boolean goesByMarks(Context context) {
        return isBehindErasure
                || (canHold(context) && Objects.requireNonNull(stage).leadsToTurnsFrom(depth));
    }
}
