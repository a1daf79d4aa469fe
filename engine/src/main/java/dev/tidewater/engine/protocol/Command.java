package dev.tidewater.engine.protocol;

import dev.tidewater.engine.wire.Case;
import dev.tidewater.engine.wire.Field;
import java.util.Optional;

/** What an operator can ask of the controller. Each becomes one plan. */
public sealed interface Command {
    /** Runs the job on this many workers, taking spares or releasing workers. */
    @Case(1)
    record Rescale(@Field(1) int workers) implements Command {}

    /** Empties and releases one worker. A spare takes its place if there is one; otherwise the job shrinks. */
    @Case(2)
    record Drain(@Field(1) String worker) implements Command {}

    /** Cuts a range, named as in the status or else the busiest, in two and gives one part to another worker. */
    @Case(3)
    record Split(@Field(1) Optional<String> range) implements Command {}

    /** Joins neighbouring ranges: all those of one partition if it is named, or else those that share a worker. */
    @Case(4)
    record Merge(@Field(1) Optional<Long> partition) implements Command {}

    /** Evens out the measured load. */
    @Case(5)
    record Rebalance() implements Command {}
}
