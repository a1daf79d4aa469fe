package dev.tidewater.verify.sim.twins;

/** What happens to only one of the twins. None of it may change an answer. */
public enum Disturbance {
    /** The job is created when its topics have records already. */
    LATE_CREATION,
    /** The job exists for a while before it has workers. */
    LATE_WORKERS,
    /** Every worker is down for a while. */
    BACKLOG,
    /** One input, or one topic between stages, cannot be read for a while. */
    BACKLOG_OF_ONE_TOPIC,
    /** Every controller is down for a while, and the workers run on. */
    NO_CONTROLLER,
    /** Every node is down for a while. */
    BLACKOUT,
    RESTART,
    MOVE,
    /** The cleaner passes over the tables' partitions that the job has read. */
    COMPACTION,
    /** Retention deletes what the job has read of its streams. */
    EXPIRY,
    GROWTH,
    GRAPH_CHANGE,
    RESTORE,
    /** The job has begun at the last released feature level, which an operator raises in the midst of the other disturbances. */
    LEVEL_RAISE,
    /** This and the rest are {@link Troubles}. */
    CLOCK_JUMP,
    PAUSE,
    ONE_CONTROLLER_DOWN,
    ELECTION,
    TICK_LOSSES;

    /** Whether the workers go on reading all their partitions meanwhile. */
    boolean sparesWorkers() {
        return this == NO_CONTROLLER || this == COMPACTION || this == EXPIRY;
    }
}
