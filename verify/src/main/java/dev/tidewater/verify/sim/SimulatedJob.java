package dev.tidewater.verify.sim;

import java.util.function.LongFunction;

/** Which job a seed runs. */
@SuppressWarnings("ImmutableEnumChecker") // A constructor has no state.
enum SimulatedJob {
    /** One stage, with every kind of state, and reads. */
    LEDGER(LedgerSimulation::new),
    /** The ledger's input then gains a partition, which the job follows by itself or on the operator's word. */
    GROWN_LEDGER(LedgerSimulation::ofGrowth),
    /** The ledger's outputs are purged, compacted and cut back while nodes are away, and an operator resumes them. */
    OUTPUTS(LedgerSimulation::ofOutputs),
    /** Some of the ledger's output partitions stall through moves and failovers, and all other results must come out meanwhile. */
    STALLS(LedgerSimulation::ofStalls),
    /** The same with ids on the results, and a reader that drops repeats by them. */
    OUTPUT_IDS(LedgerSimulation::ofOutputsWithIds),
    /** The ledger's emptied outputs are restarted and reassigned while nodes fail, and no operator is needed. */
    MAINTENANCE(LedgerSimulation::ofMaintenance),
    /** The ledger's journal and control log take only small messages, so most commits and decisions go in parts. */
    PARTS(LedgerSimulation::ofParts),
    /** A job that reads where its events came from, and writes headers and tombstones among upserts. */
    WHOLE_RECORDS(MirrorSimulation::new),
    /** Senders spell a key in two ways, which lie in different partitions. */
    SPELLINGS(SpellingsSimulation::new),
    /** The ledger's workers keep dying with a saved working set, and the journal is slower to read than the runs. */
    WORKING_SETS(LedgerSimulation::ofWorkingSets),
    /** The ledger is rescaled often, and its state is copied at a slow fixed rate. */
    SLOW_COPIES(LedgerSimulation::ofSlowCopies),
    /** The same with no fault, so no range may stall. */
    CALM_COPIES(LedgerSimulation::ofCalmCopies),
    /** The ledger's state is scanned all through its faults and moves, and after a growth. */
    SCANS(LedgerSimulation::ofScans),
    /** An operator mends keys while events, timers and requests are at work on them. */
    MENDS(MendSimulation::new),

    /** Windows are chained in one stage, and their records are combined on the way to others. */
    ROLLUPS(RollupSimulation::new),
    /** Four stages, with timers, windows and re-keying. */
    ALARMS(AlarmSimulation::new),
    /** The same on workers whose clocks keep stepping back, each time by too little for the brokers' time to overrule them. */
    JITTERY_ALARMS(seed -> new AlarmSimulation(seed, true)),
    /** Calls wait for slow services and for pages, and their ranges move meanwhile. */
    REQUESTS(RequestSimulation::new),
    /** Records and timers that always throw are skipped, and the status must own up to a long stall. */
    POISON(PoisonSimulation::new),
    /** Calls are slow or never return, and a worker that gives up on one is started again. */
    HANGS(HangSimulation::new),
    /** The ledger is saved, upgraded and read by name, and a second job starts from a savepoint. */
    SAVED_LEDGER(seed -> new SavedLedgerSimulation(seed, false)),
    /** The four stages are saved, and a second job starts from a savepoint. */
    SAVED_ALARMS(seed -> new SavedAlarmsSimulation(seed, false)),
    /** As {@link #SAVED_LEDGER}, but the job is stopped at its savepoint, and the second job may repeat nothing. */
    STOPPED_LEDGER(seed -> new SavedLedgerSimulation(seed, true)),
    /** The same for {@link #SAVED_ALARMS}. */
    STOPPED_ALARMS(seed -> new SavedAlarmsSimulation(seed, true)),
    /** Events are joined with two tables, whose rows keep changing. */
    JOINS(seed -> new JoinSimulation(seed, JoinSimulation.Twist.NONE)),
    /** The same job is stopped at a savepoint, and its heir finds a backlog. */
    STOPPED_JOINS(seed -> new JoinSimulation(seed, JoinSimulation.Twist.STOP)),
    /** The same job's stream and both its tables gain partitions. */
    GROWING_JOINS(seed -> new JoinSimulation(seed, JoinSimulation.Twist.GROWTH)),
    /** Upgrades add and drop stages, timers, an input and outputs. */
    GRAPHS(GraphSimulation::new),
    /** A random chain of operators runs undisturbed, and again through backlogs, growths, changes of its graph and restores. */
    TWINS(TwinsSimulation::new),
    /** The same, while an operator keeps mending the disturbed twin's cells to what they are. */
    MENDED_TWINS(TwinsSimulation::withMends),
    /** Twins whose chain ends in a deduplication, an outer join or a ranking, or that also join or rank tables. */
    OPERATOR_TWINS(TwinsSimulation::withAnExtra),
    /** Twins with timers in processing time. The disturbed one also meets an open transaction, and an outage of up to two minutes. */
    TIMER_TWINS(TwinsSimulation::withDeadlines),
    /** A new job with an end, or the heir of a disturbed twin, does the rest of the script. It must have every answer when it ends. */
    ENDED_TWINS(TwinsSimulation::withAnEnd),

    /** A new job loads a table that may have gained partitions, from replicas that have been compacted differently. */
    TABLES(TableSimulation::new),
    /** A counting job follows its input to more partitions, which producers learn of at different times. */
    GROWTH(GrowthSimulation::new),
    /** A counting job whose input expires, loses its tail, is created again or gains partitions. */
    INPUTS(InputSimulation::new);

    private final LongFunction<Simulation> ofSeed;

    SimulatedJob(LongFunction<Simulation> ofSeed) {
        this.ofSeed = ofSeed;
    }

    Simulation withSeed(long seed) {
        return ofSeed.apply(seed);
    }
}
