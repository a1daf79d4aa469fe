package dev.tidewater.verify.sim;

import java.util.function.LongFunction;

/** Which job a seed runs. */
@SuppressWarnings("ImmutableEnumChecker") // A constructor has no state.
enum Plot {
    /** One stage, with every kind of state, and reads. */
    LEDGER(Simulation::new),
    /** Four stages, with timers, windows and re-keying. */
    ALARMS(AlarmSimulation::new),
    /** The ledger is saved, upgraded and read by name, and a second job starts from a savepoint. */
    SAVED_LEDGER(SavedLedgerSimulation::new),
    /** The four stages are saved, and a second job starts from a savepoint. */
    SAVED_ALARMS(SavedAlarmsSimulation::new);

    /** One seed's run. */
    interface Run {
        Timeline timeline();

        Simulation.Outcome run();
    }

    private final LongFunction<Run> ofSeed;

    Plot(LongFunction<Run> ofSeed) {
        this.ofSeed = ofSeed;
    }

    Run withSeed(long seed) {
        return ofSeed.apply(seed);
    }
}
