package dev.tidewater.engine.protocol;

import java.util.Optional;

/** What an operator can ask of the controller. Each becomes one plan. */
public sealed interface Command {
    /** Runs the job on this many workers, taking spares or releasing workers. */
    record Rescale(int workers) implements Command {}

    /** Empties and releases one worker. A spare takes its place if there is one; otherwise the job shrinks. */
    record Drain(String worker) implements Command {}

    /** Cuts a range, named as in the status or else the busiest, in two and gives one part to another worker. */
    record Split(Optional<String> range) implements Command {}

    /** Joins neighbouring ranges: all those of one partition if it is named, or else those that share a worker. */
    record Merge(Optional<Long> partition) implements Command {}

    /** Evens out the measured load. */
    record Rebalance() implements Command {}
}
