package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.wire.Case;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.Optional;

/** The controller's answer to a command. */
public sealed interface Verdict {
    /**
     * The plan is in the control log. It is finished when {@link JobStatus#plan} says so, or has a higher number.
     *
     * @param missingWorkers how many of the wanted workers it lacks, whether they have yet to join or have failed; a later plan takes them when they come
     */
    @Case(1)
    record Planned(
            @Field(1) long plan,
            @Field(2) int movedRanges,
            @Field(3) long movedBytes,
            @Field(4) int missingWorkers) implements Verdict {}

    /**
     * The answer to a dry run. The real plan may differ, since load does.
     *
     * @param missingWorkers how many of the workers have yet to join
     */
    @Case(2)
    record Foreseen(
            @Field(1) int workers,
            @Field(2) int missingWorkers,
            @Field(3) int movedRanges,
            @Field(4) List<Move> moves,
            @Field(333) List<String> warnings)
            implements Verdict {}

    /** Keys that get a new epoch. Those that stay on their worker, in a range with new bounds, move no bytes. */
    record Move(
            @Field(1) Range range,
            @Field(2) Optional<String> from,
            @Field(3) String to,
            @Field(4) long bytes) {}

    /** Nothing was changed. */
    @Case(3)
    record Refused(@Field(1) String reason) implements Verdict {}
}
