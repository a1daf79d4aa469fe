package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Range;
import java.util.List;
import java.util.Optional;

/** The controller's answer to a command. */
public sealed interface Verdict {
    /**
     * The plan is in the control log. It is finished when {@link JobStatus#plan} says so, or has a higher number.
     *
     * @param missingWorkers how many of the wanted workers have not joined; a later plan takes them when they do
     */
    record Planned(long plan, int movedRanges, long movedBytes, int missingWorkers) implements Verdict {}

    /**
     * The answer to a dry run. The real plan may differ, since load does.
     *
     * @param missingWorkers how many of the workers have yet to join
     */
    record Foreseen(int workers, int missingWorkers, int movedRanges, List<Move> moves) implements Verdict {}

    /** Keys that get a new epoch. Those that stay on their worker, in a range with new bounds, move no bytes. */
    record Move(Range range, Optional<String> from, String to, long bytes) {}

    /** Nothing was changed. */
    record Refused(String reason) implements Verdict {}
}
