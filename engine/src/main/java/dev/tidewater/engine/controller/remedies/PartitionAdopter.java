package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Remedy;
import java.util.Optional;

/**
 * Handles {@link Remedy.AdoptPartitions}. A term spreads keys over one number of partitions for all its life, so the leader fences
 * every term that began before. A key's results by the old number are therefore all published before its first by the new.
 */
final class PartitionAdopter {
    private final LeaderContext context;
    private final JournalReplacer journalReplacer;

    PartitionAdopter(LeaderContext context, JournalReplacer journalReplacer) {
        this.context = context;
        this.journalReplacer = journalReplacer;
    }

    Assessment assess(Remedy.AdoptPartitions remedy) {
        Optional<JobTopology.Topic> grown =
                context.state().layout().findOutput(remedy.topic()).filter(JobTopology.Topic::hasGrown);
        if (grown.isEmpty()) {
            return new Assessment.Refused("the job has not found that it has an output " + remedy.topic()
                    + " with new partitions; see 'tidewater status'");
        }
        if (!journalReplacer.problems().isEmpty()) {
            return new Assessment.Refused("the job's journal needs attention first; see 'tidewater status'");
        }
        JobTopology.Topic output = grown.get();
        return new Assessment.Possible(
                "The job spreads its keys over " + output.grownTo() + " partitions of " + output.name() + " instead of "
                        + output.partitions()
                        + ". Some keys move, and their older results stay where they are, also in a compacted topic."
                        + " To keep each key's order, let the topic's consumers catch up first."
                        + " Every worker fails over, as after a restart. All state is kept.",
                () -> context.decisions()
                        .decide(new ControlEvent.OutputChanged(
                                output.adoptedFrom(context.state().nextTerm()))));
    }
}
