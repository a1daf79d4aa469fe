package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.storage.checkpoint.Turn;
import dev.tidewater.engine.storage.checkpoint.TurnStep;
import dev.tidewater.engine.time.ticks.Tick;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * For each watermark, the turn that it needs: the latest of all the {@link TurnStep}s below it. Both rise from one step to the next.
 *
 * <p>When there are too many, those that are due within one cell of a fixed grid are joined into one, with the lowest watermark and the latest turn. A
 * timer may then see a table that is later by up to a cell, but never an earlier one. Joining them again adds nothing to that.
 */
public final class TurnSteps {
    public static final int MAX_STEPS = 4096;

    /** A range that is behind tells no finer times apart. The grid is twice as wide for each time that this one leaves too many steps. */
    private static final long GRID_MILLIS = Tick.INTERVAL.toMillis();

    /** What a joining frees at least, so that the next is not due at once. */
    private static final int SLACK = MAX_STEPS / 16;

    private final List<TurnStep> steps = new ArrayList<>();

    /** Later stages may have been told of the steps below this watermark, so those stay as they are, and a new one counts from here. */
    private long toldWatermark = Long.MIN_VALUE;

    public void add(TurnStep step) {
        long watermark = Math.max(step.watermark(), toldWatermark);
        int place = countBelow(watermark);
        Turn turn = step.turn();
        if (isKnown(step, place)) {
            return;
        }
        if (place < steps.size() && steps.get(place).watermark() == watermark) {
            turn = steps.remove(place).turn().followedBy(turn);
        }
        steps.add(place, new TurnStep(watermark, turn));
        tidyFrom(place);
        if (steps.size() > MAX_STEPS) {
            List<TurnStep> untold = steps.subList(Math.min(countBelow(toldWatermark), MAX_STEPS / 2), steps.size());
            List<TurnStep> fewer = joined(untold, untold.size() - SLACK);
            untold.clear();
            steps.addAll(fewer);
        }
    }

    /** The steps with watermarks from one time until just before another. */
    public List<TurnStep> between(long fromWatermark, long untilWatermark) {
        int from = countBelow(fromWatermark);
        return List.copyOf(steps.subList(from, Math.max(from, countBelow(untilWatermark))));
    }

    /** All of them, with one for each cell of the finest grid. */
    public List<TurnStep> onGrid() {
        return onGrid(steps, GRID_MILLIS);
    }

    /** The turn that a watermark needs to reach a time, unless no step lies below that. */
    Optional<Turn> turnFor(long millis) {
        int below = countBelow(millis);
        return below == 0 ? Optional.empty() : Optional.of(steps.get(below - 1).turn());
    }

    /** Whether the watermark waits for a turn before it rises further. */
    boolean awaitsAbove(long watermark, Turn turn) {
        return turnAbove(watermark)
                .filter(present -> present.dueMillis() >= turn.dueMillis())
                .isPresent();
    }

    /**
     * Has it do so. The step takes the turn's cut along with its time. With an earlier cut it would be joined to the step before it, whose
     * timers would then wait for this time too, and be overtaken by records with later cuts.
     */
    void awaitAbove(long watermark, Turn turn) {
        if (!awaitsAbove(watermark, turn)) {
            Turn present = turnAbove(watermark).orElse(Turn.NONE.raisedTo(turn));
            add(new TurnStep(watermark, present.seeingAtLeast(turn.cut()).dueAt(turn.dueMillis())));
        }
    }

    private Optional<Turn> turnAbove(long watermark) {
        return turnFor(Math.min(Math.max(watermark, toldWatermark), Long.MAX_VALUE - 1) + 1);
    }

    /** The highest watermark that needs no turn which is due at a time or later. */
    long watermarkBefore(long dueMillis) {
        int earlier = countDueBefore(dueMillis);
        return earlier == steps.size() ? Long.MAX_VALUE : steps.get(earlier).watermark();
    }

    /** The highest watermark that needs no change beyond a cut. */
    long watermarkWithin(TableCut cut) {
        int within = PartitionChanges.countWhile(
                steps, step -> cut.includes(step.turn().latestCut()));
        return within == steps.size() ? Long.MAX_VALUE : steps.get(within).watermark();
    }

    /** The last time at which a turn may be due that the same watermark comes before. */
    long lastDueLike(long dueMillis) {
        int earlier = countDueBefore(dueMillis);
        return earlier == steps.size()
                ? Long.MAX_VALUE
                : steps.get(earlier).turn().dueMillis();
    }

    Optional<Turn> first() {
        return steps.stream().findFirst().map(TurnStep::turn);
    }

    Turn last() {
        return steps.isEmpty() ? Turn.NONE : steps.getLast().turn();
    }

    void onTold(long watermark) {
        toldWatermark = Math.max(toldWatermark, watermark);
    }

    /** Forgets the steps below a watermark. The last of them stays, and stands for the others. */
    void forget(long watermark) {
        int passed = countBelow(watermark);
        if (passed > 1) {
            steps.subList(0, passed - 1).clear();
        }
    }

    /** No more than so many that say at least as much. */
    List<TurnStep> atMost(int count) {
        return joined(steps, count);
    }

    private static List<TurnStep> joined(List<TurnStep> steps, int count) {
        List<TurnStep> fewer = steps;
        for (long gridMillis = GRID_MILLIS; fewer.size() > count; gridMillis *= 2) {
            fewer = onGrid(fewer, gridMillis);
        }
        return List.copyOf(fewer);
    }

    /** Steps that are due at the very same time may have been put off until then, however far apart they are. The finest grid leaves those alone. */
    private static List<TurnStep> onGrid(List<TurnStep> steps, long gridMillis) {
        List<TurnStep> fewer = new ArrayList<>();
        for (TurnStep step : steps) {
            long dueMillis = step.turn().dueMillis();
            long lastMillis = fewer.isEmpty() ? 0 : fewer.getLast().turn().dueMillis();
            boolean joins = !fewer.isEmpty()
                    && Math.floorDiv(dueMillis, gridMillis) == Math.floorDiv(lastMillis, gridMillis)
                    && (dueMillis > lastMillis || gridMillis > GRID_MILLIS);
            fewer.add(joins ? new TurnStep(fewer.removeLast().watermark(), step.turn()) : step);
        }
        return fewer;
    }

    /** Raises a new step and those after it to their predecessors, and joins neighbours with one cut. */
    private void tidyFrom(int place) {
        for (int i = Math.max(place, 1); i < steps.size(); ) {
            TurnStep before = steps.get(i - 1);
            TurnStep step = steps.get(i);
            Turn raised = before.turn().followedBy(step.turn());
            if (raised.equals(before.turn())) {
                steps.remove(i);
            } else if (raised.seesTheSameAs(before.turn()) && before.watermark() >= toldWatermark) {
                steps.set(i - 1, new TurnStep(before.watermark(), raised));
                steps.remove(i);
            } else if (i > place && raised.equals(step.turn())) {
                return;
            } else {
                steps.set(i++, new TurnStep(step.watermark(), raised));
            }
        }
    }

    /** Most steps come more than once, from several senders and in several rounds. */
    private boolean isKnown(TurnStep step, int place) {
        Turn before = place == 0 ? Turn.NONE : steps.get(place - 1).turn();
        return (step.turn().dueMillis() < before.dueMillis() && !step.turn().seesMoreThan(before))
                || (place < steps.size() && steps.get(place).equals(step));
    }

    private int countBelow(long watermark) {
        return PartitionChanges.countWhile(steps, step -> step.watermark() < watermark);
    }

    private int countDueBefore(long millis) {
        return PartitionChanges.countWhile(steps, step -> step.turn().dueMillis() < millis);
    }
}
