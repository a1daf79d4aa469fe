package dev.tidewater.verify.sim.twins;

import dev.tidewater.verify.sim.world.Dice;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A chain of operators over the uses, and the kind of traffic that it gets. It is drawn from those whose answers the manual fixes. */
public record Recipe(
        Traffic traffic,
        boolean acceptsCompaction,
        boolean raisesLevel,
        boolean hasLateWorkers,
        Troubles.Kind troubles,
        List<Step> steps) {
    /** How many seeds it takes to give one to each trait and each step, and a few to chance alone. */
    public static final int ROUND = 48;

    public static Recipe ofSeed(long seed) {
        int place = Math.floorMod(seed, ROUND);
        Trait[] traits = Trait.values();
        if (place < traits.length && !traits[place].isExempt()) {
            return ofSeed(seed, traits[place]);
        }
        // The watchdog has a trait of its own, and with it an exemption.
        Optional<Step> wanted = Stream.of(Step.values())
                .filter(step -> step.ordinal() == place - traits.length && step != Step.WATCHDOG)
                .findAny();
        return firstOf(
                seed,
                Optional.empty(),
                List.of(),
                recipe ->
                        wanted.stream().allMatch(recipe::has) && recipe.traits().noneMatch(Trait::isExempt));
    }

    /** It has this trait, and no other that is exempt. */
    public static Recipe ofSeed(long seed, Trait focus) {
        return firstOf(
                seed,
                focus.aimedTroubles(),
                focus.firstSteps(),
                recipe -> focus.isIn(recipe) && recipe.traits().allMatch(it -> it == focus || !it.isExempt()));
    }

    /** It has timers in processing time. For every other seed they are in the first stage, where their place among the records is strictest. */
    public static Recipe withAWatchdog(long seed) {
        return firstOf(
                seed,
                Optional.empty(),
                seed % 2 == 0 ? List.of(Step.WATCHDOG) : List.of(),
                recipe -> recipe.has(Step.WATCHDOG) && recipe.traits().noneMatch(Trait::isExempt));
    }

    private static Recipe firstOf(
            long seed, Optional<Troubles.Kind> aimed, List<Step> first, Predicate<Recipe> isWanted) {
        Dice dice = new Dice(~seed);
        Dice ofTroubles = new Dice(seed);
        return Stream.generate(() -> drawAny(dice, aimed.orElseGet(() -> Troubles.Kind.draw(ofTroubles)), first))
                .filter(Recipe::isCoherent)
                .filter(isWanted)
                .findFirst()
                .orElseThrow();
    }

    private static Recipe drawAny(Dice dice, Troubles.Kind troubles, List<Step> first) {
        Recipe recipe = new Recipe(
                Traffic.draw(dice), dice.chance(0.85), dice.chance(0.15), dice.chance(0.45), troubles, first);
        for (int left = dice.between(1, 4); left > 0 && !recipe.endsWithUpdates(); left--) {
            List<Step> possible = Stream.concat(
                            Stream.of(Step.values()),
                            Stream.of(Step.REKEY, Step.BROADCAST_LOOKUP, Step.JOIN, Step.JOIN, Step.JOIN_AS_OF))
                    .filter(recipe::canGoOnWith)
                    .toList();
            List<Step> longer = new ArrayList<>(recipe.steps);
            longer.add(dice.pick(possible));
            recipe = recipe.with(longer);
        }
        return recipe;
    }

    public Stream<Trait> traits() {
        return Stream.of(Trait.values()).filter(trait -> trait.isIn(this));
    }

    /** One partition has no other to merge with, or to move keys to. */
    public int leastPartitions() {
        return traffic.growth() == Traffic.Growth.USES_GAIN_ONE
                        || troubles == Troubles.Kind.GROWTH_IN_TWO_STEPS
                        || Trait.LOOKUP_BEHIND_A_KEY_BY.isIn(this)
                        || Trait.LATE_USES_IN_A_CHAINED_WINDOW.isIn(this)
                ? 2
                : 1;
    }

    boolean has(Step step) {
        return steps.contains(step);
    }

    /** Whether it has such a step, with earlier ones that pass a test. */
    boolean has(Predicate<Step> step, Predicate<Recipe> earlier) {
        return IntStream.range(0, steps.size())
                .anyMatch(index -> step.test(steps.get(index)) && earlier.test(before(index)));
    }

    Recipe before(int index) {
        return with(steps.subList(0, index));
    }

    /** Whether a step is a watchdog whose timers also send alarms on, since those can reach a lookup and leave no trace in any state. */
    boolean raisesAlarms(int index) {
        return steps.get(index) == Step.WATCHDOG
                && steps.stream()
                        .skip(index + 1)
                        .dropWhile(step -> step == Step.REKEY || step == Step.PASS)
                        .limit(1)
                        .anyMatch(Step.BROADCAST_LOOKUP::equals);
    }

    /** Whether some step depends on the order in which two topics got their records. */
    boolean goesByArrival() {
        return has(Step.JOIN) || has(Step.BROADCAST_LOOKUP);
    }

    boolean waitsForTheWatermark() {
        return steps.stream().anyMatch(Step::waitsForTheWatermark);
    }

    /** Whether all its steps run in the stage that reads the uses. */
    boolean staysAtTheSource() {
        return !has(Step.REKEY)
                && steps.stream().allMatch(step -> step.otherInput().isEmpty())
                && steps.stream().filter(step -> step != Step.BROADCAST_LOOKUP).count() <= 1;
    }

    boolean endsWithUpdates() {
        return !steps.isEmpty() && steps.getLast().givesUpdates();
    }

    /** Whether a key's results have one right order. Records from several senders have none until something sorts them. */
    boolean isOrdered() {
        boolean isOrdered = true;
        for (Step step : steps) {
            isOrdered = switch (step) {
                case REKEY, INTERVAL_JOIN, REMINDER -> false;
                case JOIN_AS_OF -> isOrdered;
                default -> isOrdered || step.waitsForTheWatermark();
            };
        }
        return isOrdered;
    }

    private Recipe with(List<Step> otherSteps) {
        return new Recipe(traffic, acceptsCompaction, raisesLevel, hasLateWorkers, troubles, otherSteps);
    }

    boolean endsWith(Step step) {
        return !steps.isEmpty() && steps.getLast() == step;
    }

    /** Its traffic must have no oddity that its steps cannot feel, and it must need no later feature level than it begins with. */
    private boolean isCoherent() {
        return (goesByArrival() || (traffic.hasSoundSenders() && troubles != Troubles.Kind.LOST_TICKS))
                && (!traffic.hasBusyTariffs() || has(Step.BROADCAST_LOOKUP))
                && (traffic.hasEventTime() || !(waitsForTheWatermark() || has(Step.EXPIRING_STATE)))
                && (!traffic.hasLateRates() || has(Step.JOIN_AS_OF))
                && !(traffic.allowsLateness() && has(Step.REMINDER))
                && !(troubles == Troubles.Kind.WRONG_CLOCKS && has(Step.WATCHDOG))
                && !(troubles.aimsAtTheGrowth() && (hasLateWorkers || traffic.growth() != Traffic.Growth.USES_DOUBLE))
                && !(raisesLevel && traits().anyMatch(Trait::needsTheLatestLevel));
    }

    private boolean canGoOnWith(Step step) {
        boolean allowsLateness = traffic.allowsLateness();
        return switch (step) {
            case REMINDER -> false;
            case REKEY -> !has(Step.REKEY);
            case JOIN_AS_OF, UPDATING_WINDOW, ERASED_WINDOW, UNMERGED_WINDOW -> true;
            // A re-key has no stage of its own. An answer to order-join would also hold for a lookup in its stage.
            case BROADCAST_LOOKUP ->
                !endsWith(Step.REKEY)
                        && !(endsWith(Step.JOIN) && traffic.joinOrder().isPresent());
            // What a timer emits counts as sent when it fires.
            case JOIN, WATCHDOG -> !waitsForTheWatermark();
            case PASS -> endsWith(Step.REKEY);
            case LATENESS_FLAG -> steps.isEmpty() && allowsLateness;
            case REDUCE, EXPIRING_STATE -> isOrdered();
            case ERASED_REDUCE -> !allowsLateness || !has(Step.REKEY);
            case INTERVAL_JOIN,
                    REDUCE_IN_TIME_ORDER,
                    TUMBLING_WINDOW,
                    SLIDING_WINDOW,
                    SESSION,
                    WINDOW_BY_TIMERS,
                    SESSION_BY_TIMERS -> !allowsLateness;
        };
    }
}
