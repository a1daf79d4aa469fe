package dev.tidewater.api.flow;

import dev.tidewater.api.Context;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.spi.MendRule;
import dev.tidewater.api.spi.SkippedTimer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A step with state. It has its results passed on by a sink that it was built with. */
interface Operator<K, V> extends Sink<K, V> {
    /** What it asks of its stage. */
    enum Needs {
        STATE,
        /** Timers of its own in event time, and records that are on time. */
        EVENT_TIME,
        /** Timers of its own, which ask nothing of its records. */
        OWN_TIMERS,
        /** It runs a job's own function, whose state and timers do not carry the operator's name. */
        WHOLE_CONTEXT,
        /** That function has timers of its own. */
        JOBS_TIMERS
    }

    Set<Needs> needs();

    List<StateSpec> states();

    /** Whether it is right to give it the late records that a source allows. Only an operator that needs event time is asked. */
    default boolean takesLateRecords() {
        return false;
    }

    /** The stages whose records it asks a {@link dev.tidewater.api.spi.RowChange} about. */
    default List<String> ordersRowsFrom() {
        return List.of();
    }

    /** The time for which the call's record must not be late. */
    default long timeOf(V value, Context context) {
        return context.timestampMillis();
    }

    /** Is told the names of all the states that operators keep in its stage, and what else that stage has. */
    default void standBeside(Set<String> operatorsStates, Stage<?, ?> stage) {}

    /** By their names, those of its states that {@code tidewater mend} may change. */
    default Map<String, MendRule<?>> mendRules() {
        return Map.of();
    }

    /** Is present if partial aggregates can be merged into its state. */
    default Optional<Partials<K, V, ?>> partials() {
        return Optional.empty();
    }

    /** See {@link dev.tidewater.api.TimerFunction#successorOf}. One that needs its state to go on answers with a {@link SkippedTimer}. */
    default Optional<Timer> successorOf(Timer skipped) {
        return Optional.empty();
    }

    /** Gives up the one record or result that a skip of one of its timers stands for. */
    default void onSkipped(K key, SkippedTimer skip, Context context) {
        SkippedTimer.giveUp(null, context);
        carryOnWithout(skip.original(), context);
    }

    /** Does what later results need of a timer that was skipped, and runs none of the job's functions. */
    default void carryOnWithout(Timer skipped, Context context) {
        successorOf(skipped).ifPresent(context.timers()::set);
    }

    default void onTimer(K key, Timer timer, Context context) {
        throw new IllegalStateException("an operator that sets no timers was given " + timer);
    }
}
