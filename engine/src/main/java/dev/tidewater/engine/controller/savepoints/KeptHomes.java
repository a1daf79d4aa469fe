package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.api.Job;
import dev.tidewater.engine.keyspace.Growth;
import dev.tidewater.engine.keyspace.GrowthCut;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.SourcePosition;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The topology of a job that is to start from a savepoint. At first each stage has as many homes as its topic has partitions. One that
 * keeps the saved homes needs no rewrite of its state, and goes on as the saved job would have: with the growths that it had followed,
 * and blocked until it has followed any others.
 *
 * @param extents by partition id
 * @param topicExtents by stage, those of all its topic's partitions, whether they are homes or not
 * @param followsGrowth whether a stage may keep its homes only because its state cannot be moved to the topic's present partitions
 */
public record KeptHomes(
        Job job,
        JobTopology layout,
        List<Log.Extent> extents,
        List<List<Log.Extent>> topicExtents,
        boolean followsGrowth) {
    /** With a home for every partition. */
    public KeptHomes(Job job, JobTopology layout, List<Log.Extent> extents, boolean followsGrowth) {
        this(
                job,
                layout,
                extents,
                IntStream.range(0, layout.inputs().size())
                        .mapToObj(stage -> layout.partitionsOf(stage)
                                .mapToObj(extents::get)
                                .toList())
                        .toList(),
                followsGrowth);
    }

    /** Those that a stage's parts read by. The job may have followed others since it was cut. */
    static List<Growth> growthsIn(List<Checkpoint> parts, JobTopology layout, int stage) {
        return parts.stream().filter(part -> layout.stageOf(part.range().partition()) == stage).findFirst().stream()
                .flatMap(part -> layout.historyOf(part.epoch(), part.range()).growths().stream())
                .map(Growth::beforeEveryEpoch)
                .toList();
    }

    /** Those of the growths that a stage's parts do not read by. */
    static List<GrowthCut> cutsAfter(List<Checkpoint> parts, JobTopology layout, int stage) {
        InputState input = layout.inputs().get(stage).state();
        Stream<GrowthCut> followedSince = input.growths().stream()
                .skip(growthsIn(parts, layout, stage).size())
                .flatMap(growth -> growth.cut().stream())
                .filter(cut -> !cut.equals(GrowthCut.UNSEEN));
        return Stream.concat(followedSince, input.pendingCuts().stream())
                .distinct()
                .toList();
    }

    /** The job must have the savepoint's stages. */
    Optional<String> obstacle(Savepoint savepoint) {
        return grownStages(savepoint)
                .filter(stage -> !canFollow(stage))
                .mapToObj(stage -> layout.inputs().get(stage))
                .map(
                        input -> "stage " + input.stage() + " had followed topic " + input.topic()
                                + " to more partitions, which this feature level does not allow. Start the job without --feature-level")
                .findFirst();
    }

    /** Each range of a stage that has followed a growth is at its own offset in each partition, so its keys cannot be regrouped. */
    KeptHomes keepingThoseOf(Savepoint savepoint) {
        KeptHomes kept = this;
        for (int stage : grownStages(savepoint).toArray()) {
            kept = kept.keeping(savepoint, stage);
        }
        return kept;
    }

    /**
     * Whether an import has a stage read all that its topic holds, and knows nothing of it but, perhaps, that it was added. Ask before any homes
     * are kept.
     */
    boolean isUnreadBy(Savepoint savepoint, Job job, int stage) {
        int partitions = layout.inputs().get(stage).partitions();
        Savepoint.Input saved = savepoint.inputs().get(stage);
        return savepoint.mayBeImport()
                && (saved.recordedPast().isEmpty()
                        || ErasureLoads.isAddedTable(job.stages().get(stage), saved))
                && saved.partitions() == partitions
                && IntStream.range(0, partitions)
                        .allMatch(partition -> savepoint.partsOf(stage, partition).stream()
                                .allMatch(part -> isAt(
                                        extents.get(layout.partitionOf(stage, partition))
                                                .start(),
                                        part.source())));
    }

    private static boolean isAt(long start, SourcePosition position) {
        return position.equals(SourcePosition.at(start, position.watermark(), List.of()));
    }

    /** Empty if that stage cannot keep its homes. */
    Optional<KeptHomes> keepingToo(Savepoint savepoint, int stage) {
        boolean hasGrown = layout.inputs().get(stage).partitions()
                > savepoint.inputs().get(stage).partitions();
        return followsGrowth && hasGrown && canFollow(stage) && isSameTopic(savepoint, stage)
                ? Optional.of(keeping(savepoint, stage))
                : Optional.empty();
    }

    private KeptHomes keeping(Savepoint savepoint, int stage) {
        Savepoint.Input saved = savepoint.inputs().get(stage);
        JobTopology.Input input = layout.inputs().get(stage);
        JobTopology kept = layout.withHomes(stage, saved.partitions())
                .with(stage, input.state().withGrowths(saved.growths()).withPendingCuts(saved.pendingCuts()));
        List<Log.Extent> ofHomes = IntStream.range(0, kept.inputPartitions())
                .mapToObj(id -> extents.get(
                        layout.partitionOf(kept.stageOf(id), kept.ids().indexOf(id))))
                .toList();
        return new KeptHomes(job, kept, ofHomes, topicExtents, followsGrowth);
    }

    private IntStream grownStages(Savepoint savepoint) {
        return IntStream.range(0, savepoint.inputs().size())
                .filter(stage -> !savepoint.inputs().get(stage).growths().isEmpty() && isSameTopic(savepoint, stage));
    }

    private boolean isSameTopic(Savepoint savepoint, int stage) {
        return StageStart.isSurelySameTopic(
                savepoint.inputs().get(stage), layout.inputs().get(stage));
    }

    private boolean canFollow(int stage) {
        return layout.canFollowGrowth(job, stage);
    }
}
