package dev.tidewater.verify.sim.twins;

import dev.tidewater.verify.sim.twins.Gaps.Gap;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Which rows the manual lets a lookup or a plain join see. A call sees a prefix of its row's changes, and each rule names the changes that
 * must be in that prefix and those that may be. The rules know when each record was truly sent, which no job does.
 */
final class RowRules {
    /** How closely a job that watches its inputs knows an arrival. */
    private static final long WINDOW_MILLIS = 400;

    /** How far a lookup in a gap may be off if all clocks are sound. */
    private static final long SOUND_GAP_MILLIS = 1_000;

    /** A call may see the row after any number of these changes from {@code least} to {@code most}. */
    record Permitted(List<Sent> changes, int least, int most) {
        Optional<String> rowAfter(int count) {
            return count == 0
                    ? Optional.empty()
                    : Optional.ofNullable(changes.get(count - 1).value());
        }

        List<Optional<String>> rows() {
            return IntStream.rangeClosed(least, most).mapToObj(this::rowAfter).toList();
        }
    }

    private final Recipe recipe;
    private final Script script;
    private final History history;
    private final Gaps gaps;

    RowRules(Recipe recipe, Script script, History history) {
        this.recipe = recipe;
        this.script = script;
        this.history = history;
        this.gaps = history.gaps();
    }

    /**
     * @param isDirect whether the call is an event's, and no {@code keyBy} has merged partitions before it
     * @param isByAnInputsTimer whether a watermark has caused it, with no {@code keyBy} before it
     */
    Permitted forLookup(List<Sent> changes, Cause cause, boolean isDirect, boolean isByAnInputsTimer) {
        Sent earliest = cause.earliest();
        Optional<Gap> unwatched = gaps.around(earliest);
        boolean isKnownSlow = (isDirect || isByAnInputsTimer) && isKnownSlowInAGap(earliest);
        long latestMillis = latestForLookup(cause.latest(), isDirect);
        return permit(
                changes,
                change -> change.arrivalMillis() < earliest.sentMillis()
                        && (unwatched.isEmpty()
                                || isSureIn(unwatched.get(), change, earliest)
                                || (isKnownSlow && change.stampMillis() == change.sentMillis())),
                change -> change.sentMillis() <= latestMillis);
    }

    /**
     * Whether a use in a gap is from a slow clock that has not newly gone wrong: its key had shown the same plain error to a job that watched.
     * After an outage or an election, such a use may be taken for one that was held.
     */
    boolean isKnownSlowInAGap(Sent use) {
        long errorMillis = use.sentMillis() - use.stampMillis();
        return errorMillis > 3 * WINDOW_MILLIS
                && gaps.around(use).isPresent()
                && Collections.disjoint(
                        history.disturbances(), List.of(Disturbance.BACKLOG_OF_ONE_TOPIC, Disturbance.ELECTION))
                && script.in(Script.USES)
                        .anyMatch(earlier -> earlier.key().equals(use.key())
                                && earlier.sentMillis() < use.sentMillis()
                                && earlier.sentMillis() - earlier.stampMillis() == errorMillis
                                && gaps.around(earlier).isEmpty());
    }

    /** @param joinedMillis the event had been joined by then */
    Permitted forJoin(List<Sent> changes, Sent event, long joinedMillis) {
        Traffic.Senders senders = recipe.traffic().senders();
        if (senders == Traffic.Senders.SOUND || senders == Traffic.Senders.HELD_USES) {
            Predicate<Sent> isStampedFirst = change -> change.stampMillis() <= event.stampMillis();
            return permit(changes, isStampedFirst, isStampedFirst);
        }
        Gap doubt = gaps.around(event)
                .orElse(new Gap(event.arrivalMillis() - 2 * WINDOW_MILLIS, event.arrivalMillis() + 2 * WINDOW_MILLIS));
        // Two nodes' times prove no order across a leap of the job's clock, so the timestamps then decide.
        boolean mayHaveLeapt = history.mayHaveLeapt(doubt.fromMillis(), joinedMillis);
        long latestMillis = Math.max(doubt.untilMillis(), event.arrivalMillis() + 2 * WINDOW_MILLIS);
        return permit(
                changes,
                change -> change.arrivalMillis() < event.arrivalMillis() && isSureIn(doubt, change, event),
                change -> change.arrivalMillis() <= latestMillis
                        || recipe.raisesLevel()
                        || (mayHaveLeapt && change.stampMillis() <= event.stampMillis()));
    }

    private long latestForLookup(Sent cause, boolean isDirect) {
        // A worker whose clock is slow cannot put the partitions of a gap in order, which is the open bug WC1.
        boolean isSound =
                recipe.traffic().hasSoundSenders() && (isDirect || recipe.troubles() != Troubles.Kind.WRONG_CLOCKS);
        // Below the latest level these may see any later table, and their keys then keep it.
        if (recipe.raisesLevel()
                && cause.arrivalMillis() < history.raisedAndCaughtUpMillis()
                && !(isSound && isDirect && !recipe.traffic().growsUses())) {
            return Long.MAX_VALUE;
        }

        return gaps.around(cause)
                .map(gap -> isSound && !awaitsAnUnseenGrowth(cause, gap)
                        ? cause.arrivalMillis() + SOUND_GAP_MILLIS
                        : gap.untilMillis() + WINDOW_MILLIS)
                .orElse(cause.arrivalMillis() + WINDOW_MILLIS);
    }

    /** Nobody knows when a topic grew in a gap, so the gap's earlier timers wait for the new partitions' first records. */
    private boolean awaitsAnUnseenGrowth(Sent cause, Gap gap) {
        Long grownMillis = history.growthsOf(Script.USES).ceilingKey(cause.arrivalMillis());
        return Trait.LOOKUP_BY_A_TIMER.isIn(recipe) && grownMillis != null && grownMillis <= gap.untilMillis();
    }

    /** Whether a job can tell that a change came before an event, although it does not know their arrivals in this time. */
    private static boolean isSureIn(Gap gap, Sent change, Sent event) {
        return change.arrivalMillis() < gap.fromMillis() || change.stampMillis() <= event.stampMillis();
    }

    private static Permitted permit(List<Sent> changes, Predicate<Sent> mustSee, Predicate<Sent> maySee) {
        return new Permitted(changes, countThroughLast(changes, mustSee), countThroughLast(changes, maySee));
    }

    static int countThroughLast(List<Sent> changes, Predicate<Sent> test) {
        int count = changes.size();
        while (count > 0 && !test.test(changes.get(count - 1))) {
            count--;
        }
        return count;
    }
}
