package dev.tidewater.node.state;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.node.importing.StageLayout;
import dev.tidewater.node.importing.StartPositions;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An export's stages go on from its ranges, and those that the importing code adds begin as after a change of the graph. */
final class StartsWithNewStages implements StartPositions {
    private final ExportedRanges exported;
    private final Job job;
    private final Function<Predicate<Stage<?, ?>>, AtOffsets> startsOf;
    private @Nullable AtOffsets added;

    StartsWithNewStages(ExportedRanges exported, Job job, Function<Predicate<Stage<?, ?>>, AtOffsets> startsOf) {
        this.exported = exported;
        this.job = job;
        this.startsOf = startsOf;
    }

    @Override
    public Savepoint.Input inputOf(StageLayout stage) {
        return exported.has(stage.stage()) ? exported.inputOf(stage) : added().inputOf(stage);
    }

    @Override
    public List<Checkpoint> partsOf(StageLayout stage, int partition) {
        if (exported.has(stage.stage())) {
            return exported.partsOf(stage, partition);
        }
        // What would be late in an exported stage must be late at its source, which has a place for it.
        long watermark = stage.stage().eventTime() == null ? WatermarkRule.NONE : highestWatermarkFrom(stage.stage());
        return added().partsOf(stage, partition).stream()
                .map(part -> part.advancedTo(part.offset(), watermark))
                .toList();
    }

    @Override
    public Optional<AtOffsets> given() {
        return Optional.of(added());
    }

    @Override
    public List<Savepoint.Timeless> timeless() {
        return exported.timeless();
    }

    /** Of a stage and of all that its records reach. */
    private long highestWatermarkFrom(Stage<?, ?> stage) {
        return job.stages().stream()
                .filter(reader -> job.sendersTo(reader).contains(stage))
                .mapToLong(this::highestWatermarkFrom)
                .reduce(exported.highestWatermarkOf(stage), Math::max);
    }

    private synchronized AtOffsets added() {
        if (added == null) {
            added = startsOf.apply(stage -> !exported.has(stage));
        }
        return added;
    }
}
