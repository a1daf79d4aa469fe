package dev.tidewater.verify.sim.cluster;

/** What the {@code Operator} may do to a job. None of it is a fault. */
public enum Order {
    RESCALE,
    /** Asks first, and starts the workers afterwards. */
    RESCALE_AHEAD_OF_WORKERS,
    MORE_WORKERS_THAN_PARTITIONS,
    /** Grows and shrinks by turns, faster than moves finish, so that ranges go from A to B and back to A. */
    FLAP,
    /** Drains whoever has just been given a range, so that it goes from A to B to C. */
    DRAIN_NEW_OWNER,
    DRAIN,
    SPLIT,
    MERGE,
    SPLIT_THEN_MERGE,
    REBALANCE,
    /** Deletes the input that every range has committed, as retention would. */
    TRIM_INPUT
}
