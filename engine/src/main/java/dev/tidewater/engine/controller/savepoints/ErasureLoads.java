package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.SourceMark;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.time.WatermarkRule;
import java.util.List;
import java.util.Optional;

/**
 * An import can add an erasure and its table to the state of an export. That table is loaded as in a new job, so that no old
 * tombstone takes effect before the row that follows it is known.
 */
final class ErasureLoads {
    private ErasureLoads() {}

    /** Whether an import has added that stage, a table in event time, to an export. */
    static boolean isAddedTable(Stage<?, ?> stage, Savepoint.Input saved) {
        return stage.readsVersions() && saved.past().hasBegun().equals(Optional.of(false));
    }

    /** Any other import says that its state is from before all that the table has yet to give, so each deletion there counts. */
    static JobTopology noteIn(JobTopology layout, Job job, Savepoint savepoint, List<Checkpoint> parts) {
        if (!SourceMark.hasErasures(job)) {
            return layout;
        }
        boolean hasWatermark = parts.stream().anyMatch(part -> part.highestWatermark() != WatermarkRule.NONE);
        JobTopology loading = layout;
        for (int number = 0; number < job.stages().size(); number++) {
            Stage<?, ?> stage = job.stages().get(number);
            JobTopology.Input input = layout.inputs().get(number);
            if (isAddedTable(stage, savepoint.inputs().get(number))
                    && (!hasWatermark || feedsOnlyErasures(job, stage))) {
                loading = loading.with(number, input.state().withLoadsVersions(true));
            }
        }
        return loading;
    }

    /** A join as of event time would refuse rows from behind its watermark. */
    private static boolean feedsOnlyErasures(Job job, Stage<?, ?> table) {
        return job.stages().stream()
                .filter(stage -> job.sendersTo(stage).contains(table))
                .allMatch(SourceMark::hasAnErasure);
    }
}
