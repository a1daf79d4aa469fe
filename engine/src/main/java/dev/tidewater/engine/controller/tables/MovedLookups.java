package dev.tidewater.engine.controller.tables;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A range takes the events from before it began to read a broadcast table for a backfill. So a stage that begins to read one which another has
 * been reading goes on from that one's record of it, and its backlog gets the rows of its own time.
 */
public final class MovedLookups {
    /** For each table, the range that has come least far in it. */
    private final List<Checkpoint> slowest;

    /** @param parts where the job's ranges have stopped */
    public MovedLookups(JobTopology layout, List<Checkpoint> parts) {
        this.slowest = parts.stream()
                .filter(_ -> layout.has(Feature.BACKFILL_BY_TABLE))
                .flatMap(part -> pastOf(part).tables().stream())
                .map(BroadcastPast.Table::topic)
                .distinct()
                .flatMap(topic -> slowestIn(topic, parts).stream())
                .distinct()
                .toList();
    }

    /** The only parts that it needs. */
    public List<Checkpoint> parts() {
        return slowest;
    }

    /**
     * @param start of a range of that stage
     * @param goesOn whether the stage of an input reads on from where the job has stopped. All that another has had so far is a backfill, whose
     *     rows the table may no longer have
     */
    public Checkpoint passTo(Job job, Stage<?, ?> stage, Checkpoint start, Predicate<Stage<?, ?>> goesOn) {
        BroadcastPast past = pastOf(start);
        if (!doAllInputsOf(job, stage, goesOn) || (!stage.isInternal() && !hasLookedUp(start))) {
            return start;
        }
        for (BroadcastTable<?, ?> table : stage.broadcastTables()) {
            Optional<Checkpoint> earlier = slowestIn(table.topic(), slowest);
            if (earlier.isPresent() && past.tableOf(table.topic()).isEmpty()) {
                past = past.withTableOf(pastOf(earlier.get()), table.topic());
            }
        }
        return past.equals(pastOf(start)) ? start : start.withBroadcastPast(Optional.of(past));
    }

    /** Whether its range has read a table, or sent to a stage that does. */
    public static boolean hasLookedUp(Checkpoint part) {
        return pastOf(part).sinceMillis() != 0;
    }

    private static boolean doAllInputsOf(Job job, Stage<?, ?> stage, Predicate<Stage<?, ?>> goOn) {
        return stage.isInternal()
                ? job.sendersTo(stage).stream().allMatch(sender -> doAllInputsOf(job, sender, goOn))
                : goOn.test(stage);
    }

    private static Optional<Checkpoint> slowestIn(String topic, List<Checkpoint> parts) {
        return parts.stream()
                .filter(part -> pastOf(part).tableOf(topic).isPresent())
                .min(Comparator.comparingLong(part -> pastOf(part).reachedMillis()));
    }

    private static BroadcastPast pastOf(Checkpoint part) {
        return part.broadcastPast().orElse(BroadcastPast.NONE);
    }
}
