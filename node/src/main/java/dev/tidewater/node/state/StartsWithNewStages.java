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

    /** An import runs under the job's class loader, in which Kafka's client would not find its own classes. */
    private final ClassLoader callersLoader = Thread.currentThread().getContextClassLoader();

    private @Nullable AtOffsets added;

    StartsWithNewStages(ExportedRanges exported, Job job, Function<Predicate<Stage<?, ?>>, AtOffsets> startsOf) {
        this.exported = exported;
        this.job = job;
        this.startsOf = startsOf;
    }

    @Override
    public Savepoint.Input inputOf(StageLayout stage) {
        if (!exported.goesOn(stage.stage())) {
            return added().inputOf(stage);
        }
        Savepoint.Input input = exported.inputOf(stage);
        boolean hasItsTables = job.stages().stream()
                .filter(table -> stage.stage().startsAfter().contains(table.name()))
                .allMatch(this::isExportedWithItsSources);
        return hasItsTables ? input : input.withPast(input.past().withBegun(false));
    }

    @Override
    public List<Checkpoint> partsOf(StageLayout stage, int partition) {
        if (exported.goesOn(stage.stage())) {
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

    @Override
    public boolean goesOn(Stage<?, ?> stage) {
        return exported.goesOn(stage);
    }

    private boolean isExportedWithItsSources(Stage<?, ?> stage) {
        return exported.goesOn(stage) && job.sendersTo(stage).stream().allMatch(this::isExportedWithItsSources);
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
            Thread thread = Thread.currentThread();
            ClassLoader jobsLoader = thread.getContextClassLoader();
            thread.setContextClassLoader(callersLoader);
            try {
                added = startsOf.apply(stage -> !exported.goesOn(stage));
            } finally {
                thread.setContextClassLoader(jobsLoader);
            }
        }
        return added;
    }
}
