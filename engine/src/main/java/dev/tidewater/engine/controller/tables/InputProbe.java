package dev.tidewater.engine.controller.tables;

import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Obstacle;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.client.Client;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Samples each topic that a new job will read from its start. It refuses one that another hash fits, and has tables prepared. */
public final class InputProbe {
    private final LeaderContext context;
    private final TableLoads tables;
    private final Consumer<String> onWaiting;
    private final Consumer<String> onRefused;

    /**
     * It must be made before Kafka is asked where the inputs end.
     *
     * @param acceptedTopics those whose old rows an operator has said to load, even if they may have been deleted
     */
    public InputProbe(
            LeaderContext context,
            List<String> acceptedTopics,
            Consumer<String> onWaiting,
            Consumer<String> onRefused) {
        this.context = context;
        this.tables = new TableLoads(context, acceptedTopics, onWaiting, onRefused);
        this.onWaiting = onWaiting;
        this.onRefused = onRefused;
    }

    /**
     * Goes on only if the job may start.
     *
     * @param extents by partition id
     * @param startsAfresh which stages read their topics from the start
     */
    public void prepare(
            JobTopology topology, List<Log.Extent> extents, IntPredicate startsAfresh, Consumer<JobTopology> then) {
        List<Stage<?, ?>> stages = context.job().stages();
        OptionalInt next = IntStream.range(0, stages.size())
                .filter(startsAfresh)
                .filter(stage -> !stages.get(stage).isInternal())
                .findFirst();
        if (next.isEmpty()) {
            then.accept(topology);
            return;
        }
        int number = next.getAsInt();
        probe(
                topology,
                number,
                topology.partitionsOf(number).mapToObj(extents::get).toList(),
                prepared -> prepare(prepared, extents, startsAfresh.and(stage -> stage > number), then));
    }

    /** For a stage that is added to a running job, where no controller but the leader may put files in the store. */
    public static void prepareAdded(
            Ports ports,
            Obstacle obstacle,
            Stage<?, ?> stage,
            List<Partition> partitions,
            List<Log.Extent> extents,
            Consumer<String> onRefused,
            Runnable then) {
        sample(ports, obstacle, stage, partitions, extents, () -> {}, onRefused, sample -> {
            if (stage.readsTable() && sample.showsGrowth(stage.partitioner())) {
                onRefused.accept(
                        "topic " + stage.input()
                                + " has gained partitions, and only a new job can load such a table. Write its rows to a new topic, and read that");
            } else {
                then.run();
            }
        });
    }

    private void probe(JobTopology topology, int number, List<Log.Extent> extents, Consumer<JobTopology> then) {
        Stage<?, ?> stage = context.job().stages().get(number);
        List<Partition> partitions =
                topology.partitionsOf(number).mapToObj(topology::source).toList();
        Runnable onLongRead = () -> onWaiting.accept(Client.PREPARES_TABLE + " " + stage.input()
                + ": it reads the long history of a partition with few keys");
        sample(context.ports(), context.obstacle(), stage, partitions, extents, onLongRead, onRefused, sample -> {
            if (stage.readsTable()) {
                tables.prepare(topology, number, extents, sample, then);
            } else {
                then.accept(topology);
            }
        });
    }

    private static void sample(
            Ports ports,
            Obstacle obstacle,
            Stage<?, ?> stage,
            List<Partition> partitions,
            List<Log.Extent> extents,
            Runnable onLongRead,
            Consumer<String> onRefused,
            Consumer<KeySample> then) {
        Consumer<KeySample> judge = sample -> sample.betterThan(stage.partitioner())
                .ifPresentOrElse(
                        better -> onRefused.accept(describe(stage, sample, better)), () -> then.accept(sample));
        if (stage.partitioner() == Partitioner.NONE || extents.size() == 1) {
            judge.accept(new KeySample(extents.size(), List.of()));
            return;
        }
        KeySample.take(
                ports,
                obstacle,
                partitions,
                extents,
                stage.readsTable() ? KeySample.Effort.THOROUGH : KeySample.Effort.QUICK,
                onLongRead,
                judge);
    }

    private static String describe(Stage<?, ?> stage, KeySample sample, Partitioner better) {
        return ("topic %1$s is partitioned by %2$s, but stage %3$s expects %4$s and would reject its records. Of %5$d keys, %6$d are where"
                        + " %2$s puts them, and %7$d where %4$s does. Say partitionedBy(Partitioner.%2$s). If the topic's producers differ, or"
                        + " have changed, say partitionedBy(Partitioner.NONE) and then keyBy(...)")
                .formatted(
                        stage.input(),
                        better.name(),
                        stage.name(),
                        stage.partitioner().name(),
                        sample.keys().size(),
                        sample.placedBy(better),
                        sample.placedBy(stage.partitioner()));
    }
}
