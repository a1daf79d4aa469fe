package dev.tidewater.verify.sim.twins;

import dev.tidewater.verify.sim.twins.Traffic.Growth;
import dev.tidewater.verify.sim.twins.Traffic.Senders;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A meeting of operators with traffic or faults that chance seldom brings about, so each has its share of the seeds.
 * {@code simulate --job TWINS --trait NAME} gives one of them all the seeds, even if it is exempt.
 */
public enum Trait {
    LOOKUP_WITH_WRONG_CLOCKS,
    LOOKUP_WITH_HELD_RECORDS,
    LOOKUP_BEHIND_A_KEY_BY,
    LOOKUP_BY_A_TIMER,
    LOOKUP_IN_A_NEW_PARTITION,
    LOOKUP_BEHIND_A_JOIN_THAT_STARTS_LATE,
    LOOKUP_OF_A_BUSY_TABLE,
    JOIN_WITH_WRONG_CLOCKS,
    JOIN_WITH_HELD_USES,
    JOIN_WITH_HELD_CHANGES,
    LATE_USES_IN_A_NEW_PARTITION,
    LATE_USES_OF_MOVED_KEYS,
    LATENESS_FLAG_AFTER_A_GROWTH,
    LATE_RATES,
    LATE_RATES_AFTER_A_GROWTH,
    LATE_USES_IN_A_WINDOW_THAT_CANNOT_MERGE,
    LATE_USES_IN_A_WINDOW_BEHIND_A_FUNCTION,
    LATE_USES_WITH_A_TIME_TO_LIVE,
    TIMERS_IN_PROCESSING_TIME,
    LEVEL_RAISED_MIDWAY,
    NODES_THAT_STALL,
    NODES_WITH_WRONG_CLOCKS,
    LOST_TICKS,
    PAUSED_LEADER_AT_THE_GROWTH,
    GROWTH_IN_TWO_STEPS,
    TURNS_AFTER_A_RAISE,
    LATE_USES_IN_A_CHAINED_WINDOW,
    EVENTS_AND_TIMERS_AFTER_A_GROWTH,
    ALARMS_BEFORE_A_LOOKUP;

    /** By trait, the id of a page in {@code journal/bugs}. */
    private static final Map<Trait, String> OPEN_BUGS = Map.of();

    /**
     * The known issue that keeps it out of ordinary seeds. {@code TwinsSimulationTest} expects it to fail for as long as it has one, so the fix of a
     * bug deletes its entry.
     */
    public Optional<String> openBug() {
        return Optional.ofNullable(OPEN_BUGS.get(this));
    }

    public boolean isExempt() {
        return openBug().isPresent();
    }

    /** Below that level, timing decides what it gives, so a job that begins there has no one right answer. */
    boolean needsTheLatestLevel() {
        return switch (this) {
            case LATE_USES_IN_A_NEW_PARTITION,
                    LATE_USES_OF_MOVED_KEYS,
                    LATENESS_FLAG_AFTER_A_GROWTH,
                    LATE_RATES_AFTER_A_GROWTH,
                    LATE_USES_IN_A_WINDOW_THAT_CANNOT_MERGE,
                    LATE_USES_IN_A_WINDOW_BEHIND_A_FUNCTION,
                    LATE_USES_IN_A_CHAINED_WINDOW,
                    TIMERS_IN_PROCESSING_TIME -> true;
            default -> false;
        };
    }

    /** The troubles that a recipe gets only if it is drawn for this trait. */
    Optional<Troubles.Kind> aimedTroubles() {
        return switch (this) {
            case PAUSED_LEADER_AT_THE_GROWTH -> Optional.of(Troubles.Kind.PAUSED_LEADER_AT_THE_GROWTH);
            case GROWTH_IN_TWO_STEPS -> Optional.of(Troubles.Kind.GROWTH_IN_TWO_STEPS);
            default -> Optional.empty();
        };
    }

    /** The same for the steps with which it begins. */
    List<Step> firstSteps() {
        return this == EVENTS_AND_TIMERS_AFTER_A_GROWTH ? List.of(Step.REMINDER) : List.of();
    }

    boolean isIn(Recipe recipe) {
        Traffic traffic = recipe.traffic();
        Senders senders = traffic.senders();
        boolean looksUp = recipe.has(Step.BROADCAST_LOOKUP);
        boolean joins = recipe.has(Step.JOIN);
        boolean isOnlyLate = traffic.hasLateUses() && !recipe.has(Step.LATENESS_FLAG);
        return switch (this) {
            case LOOKUP_WITH_WRONG_CLOCKS -> looksUp && senders == Senders.WRONG_CLOCKS;
            case LOOKUP_WITH_HELD_RECORDS ->
                looksUp && (senders == Senders.HELD_USES || senders == Senders.HELD_CHANGES);
            case LOOKUP_BEHIND_A_KEY_BY ->
                recipe.has(
                        Step.BROADCAST_LOOKUP::equals,
                        earlier -> earlier.has(Step.REKEY) && !earlier.waitsForTheWatermark());
            case LOOKUP_BY_A_TIMER -> recipe.has(Step.BROADCAST_LOOKUP::equals, Recipe::waitsForTheWatermark);
            case LOOKUP_IN_A_NEW_PARTITION ->
                traffic.hasBusyTariffs() && traffic.growsUses() && !traffic.hasEventTime();
            case LOOKUP_BEHIND_A_JOIN_THAT_STARTS_LATE ->
                recipe.hasLateWorkers()
                        && recipe.has(Step.BROADCAST_LOOKUP::equals, earlier -> earlier.endsWith(Step.JOIN));
            case LOOKUP_OF_A_BUSY_TABLE -> traffic.hasBusyTariffs();
            case JOIN_WITH_WRONG_CLOCKS -> joins && senders == Senders.WRONG_CLOCKS;
            case JOIN_WITH_HELD_USES -> joins && senders == Senders.HELD_USES;
            case JOIN_WITH_HELD_CHANGES -> joins && senders == Senders.HELD_CHANGES;
            case LATE_USES_IN_A_NEW_PARTITION -> isOnlyLate && traffic.growth() == Growth.USES_DOUBLE;
            case LATE_USES_OF_MOVED_KEYS -> isOnlyLate && traffic.growth() == Growth.USES_GAIN_ONE;
            case LATENESS_FLAG_AFTER_A_GROWTH -> recipe.has(Step.LATENESS_FLAG) && traffic.growsUses();
            case LATE_RATES -> traffic.hasLateRates();
            case LATE_RATES_AFTER_A_GROWTH -> traffic.growth() == Growth.RATES_DOUBLE;
            case LATE_USES_IN_A_WINDOW_THAT_CANNOT_MERGE ->
                traffic.allowsLateness()
                        && recipe.has(Step.UNMERGED_WINDOW)
                        && (traffic.growsUses() || !recipe.staysAtTheSource());
            case LATE_USES_IN_A_WINDOW_BEHIND_A_FUNCTION ->
                traffic.allowsLateness() && recipe.has(Step::givesUpdates, Trait::hasFunctionBehindAKeyBy);
            case LATE_USES_IN_A_CHAINED_WINDOW ->
                traffic.allowsLateness()
                        && recipe.has(Step.UNMERGED_WINDOW::equals, earlier -> earlier.endsWith(Step.PASS));
            case LATE_USES_WITH_A_TIME_TO_LIVE -> traffic.allowsLateness() && recipe.has(Step.EXPIRING_STATE);
            case TIMERS_IN_PROCESSING_TIME -> recipe.has(Step.WATCHDOG);
            case NODES_THAT_STALL -> recipe.troubles() == Troubles.Kind.STALLS && recipe.goesByArrival();
            case NODES_WITH_WRONG_CLOCKS -> recipe.troubles() == Troubles.Kind.WRONG_CLOCKS && recipe.goesByArrival();
            case PAUSED_LEADER_AT_THE_GROWTH ->
                recipe.troubles() == Troubles.Kind.PAUSED_LEADER_AT_THE_GROWTH && traffic.hasLateUses();
            case GROWTH_IN_TWO_STEPS ->
                recipe.troubles() == Troubles.Kind.GROWTH_IN_TWO_STEPS && traffic.hasEventTime();
            case TURNS_AFTER_A_RAISE ->
                recipe.raisesLevel()
                        && !recipe.hasLateWorkers()
                        && traffic.growth() == Growth.NONE
                        && LOOKUP_BEHIND_A_KEY_BY.isIn(recipe);
            case EVENTS_AND_TIMERS_AFTER_A_GROWTH ->
                recipe.has(Step.REMINDER) && traffic.growsUses() && traffic.hasBusyTariffs();
            case ALARMS_BEFORE_A_LOOKUP ->
                traffic.hasBusyTariffs()
                        && IntStream.range(0, recipe.steps().size()).anyMatch(recipe::raisesAlarms);
            case LOST_TICKS -> recipe.troubles() == Troubles.Kind.LOST_TICKS;
            case LEVEL_RAISED_MIDWAY -> recipe.raisesLevel() && recipe.goesByArrival();
        };
    }

    static boolean hasFunctionBehindAKeyBy(Recipe recipe) {
        return recipe.has(step -> step == Step.PASS || step == Step.WATCHDOG, earlier -> earlier.has(Step.REKEY));
    }
}
