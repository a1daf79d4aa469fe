package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.SourceMark;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.time.WatermarkRule;
import java.util.List;

/**
 * An import can bring state together with an erasure whose table is yet to be read. That table is loaded as in a new job, so that no old
 * tombstone takes effect before the row that follows it is known.
 */
final class ErasureLoads {
    private ErasureLoads() {}

    /** A table that has been read before has no backlog in the layout, and so loads nothing. */
    static JobTopology noteIn(JobTopology layout, Job job, Savepoint savepoint, Origin origin, List<Checkpoint> parts) {
        if (!SourceMark.hasErasures(job)) {
            return layout;
        }
        boolean hasWatermark = parts.stream().anyMatch(part -> part.highestWatermark() != WatermarkRule.NONE);
        JobTopology loading = layout;
        for (int number = 0; number < job.stages().size(); number++) {
            Stage<?, ?> stage = job.stages().get(number);
            JobTopology.Input input = layout.inputs().get(number);
            // Another topic has changes that are new to an erasure which was there before.
            boolean isSameTopic = !origin.freshInput()
                    && !StageStart.isOtherTopic(savepoint.inputs().get(number), input);
            if (stage.readsVersions() && (!hasWatermark || (isSameTopic && feedsOnlyErasures(job, stage)))) {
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
