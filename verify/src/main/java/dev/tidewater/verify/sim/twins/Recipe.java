package dev.tidewater.verify.sim.twins;

import dev.tidewater.verify.sim.world.Dice;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A chain of operators over the uses, drawn from those that have one right answer. */
public record Recipe(Lateness lateness, boolean acceptsCompaction, List<Step> steps) {
    /** What becomes of the uses that are behind their partition's watermark. */
    public enum Lateness {
        NONE_IS_LATE,
        SET_ASIDE,
        ALLOWED
    }

    public static Recipe draw(Dice dice) {
        Recipe recipe = new Recipe(dice.pick(List.of(Lateness.values())), dice.chance(0.85), List.of());
        for (int left = dice.between(1, 4); left > 0 && !recipe.endsWithUpdates(); left--) {
            List<Step> possible = Stream.concat(
                            Stream.of(Step.values()), Stream.of(Step.JOIN, Step.JOIN, Step.JOIN_AS_OF))
                    .filter(recipe::canGoOnWith)
                    .toList();
            List<Step> longer = new ArrayList<>(recipe.steps);
            longer.add(dice.pick(possible));
            recipe = new Recipe(recipe.lateness, recipe.acceptsCompaction, longer);
        }
        return recipe;
    }

    public boolean hasLateUses() {
        return lateness != Lateness.NONE_IS_LATE;
    }

    boolean allowsLateness() {
        return lateness == Lateness.ALLOWED;
    }

    boolean endsWithUpdates() {
        return !steps.isEmpty() && steps.getLast().givesUpdates();
    }

    /** Whether a key's results have one right order. Records from several senders have none until something sorts them. */
    boolean isOrdered() {
        boolean isOrdered = true;
        for (Step step : steps) {
            isOrdered = switch (step) {
                case REKEY, INTERVAL_JOIN -> false;
                case JOIN, JOIN_AS_OF, REDUCE -> isOrdered;
                default -> true;
            };
        }
        return isOrdered;
    }

    private boolean canGoOnWith(Step step) {
        return switch (step) {
            case REKEY -> !steps.contains(Step.REKEY);
            case JOIN_AS_OF, UPDATING_WINDOW, ERASED_WINDOW -> true;
            // What a timer emits counts as sent when it fires.
            case BROADCAST_LOOKUP -> canGoOnWith(Step.JOIN) && isOrdered();
            case JOIN -> steps.stream().noneMatch(Step::waitsForTheWatermark);
            case REDUCE -> isOrdered();
            case ERASED_REDUCE -> !allowsLateness() || !steps.contains(Step.REKEY);
            case INTERVAL_JOIN, REDUCE_IN_TIME_ORDER, TUMBLING_WINDOW, SLIDING_WINDOW, SESSION -> !allowsLateness();
        };
    }
}
