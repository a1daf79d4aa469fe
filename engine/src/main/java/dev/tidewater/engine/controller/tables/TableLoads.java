package dev.tidewater.engine.controller.tables;

import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.TableLoad;
import dev.tidewater.engine.protocol.client.Client;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a {@link TableLoad} to each table that a job which is being created will read from its start. */
final class TableLoads {
    private static final Logger LOG = LoggerFactory.getLogger(TableLoads.class);

    private final LeaderContext context;
    private final List<String> acceptedTopics;
    private final Consumer<String> onWaiting;
    private final Consumer<String> onRefused;
    private final long startedMillis;

    TableLoads(
            LeaderContext context,
            List<String> acceptedTopics,
            Consumer<String> onWaiting,
            Consumer<String> onRefused) {
        this.context = context;
        this.acceptedTopics = acceptedTopics;
        this.onWaiting = onWaiting;
        this.onRefused = onRefused;
        this.startedMillis = Math.min(
                context.ports().loop().wallMillis(), context.ports().log().nowMillis());
    }

    /** Goes on only if the job may start. */
    void prepare(
            JobTopology topology, int stage, List<Log.Extent> extents, KeySample sample, Consumer<JobTopology> then) {
        new OfStage(topology, stage, then).start(extents, sample);
    }

    private final class OfStage implements PreloadWriter.Listener {
        private final JobTopology topology;
        private final int number;
        private final Stage<?, ?> stage;
        private final List<Partition> partitions;
        private final Consumer<JobTopology> then;
        private final Backoff backoff = new Backoff(context.ports().loop());

        OfStage(JobTopology topology, int number, Consumer<JobTopology> then) {
            this.topology = topology;
            this.number = number;
            this.stage = context.job().stages().get(number);
            this.partitions =
                    topology.partitionsOf(number).mapToObj(topology::source).toList();
            this.then = then;
        }

        void start(List<Log.Extent> extents, KeySample sample) {
            if (!sample.showsGrowth(stage.partitioner())
                    || !extents.stream().allMatch(extent -> PreloadOffsets.canHold(partitions.size(), extent.end()))) {
                onWritten(List.of());
                return;
            }
            LOG.info(
                    "Topic {} has gained partitions, so its older rows are sorted by their present ones",
                    stage.input());
            if (context.state().chosenInstance().isEmpty()) {
                // A later leader then finds the files of this attempt among its own garbage.
                context.decisions().decide(new ControlEvent.InstanceChosen(topology.instance()));
            }
            context.decisions().whenDurable(this::write);
        }

        private void write() {
            new PreloadWriter(context, topology, stage, partitions, acceptedTopics.contains(stage.input()), this)
                    .start();
        }

        @Override
        public void onProgress(String step) {
            onWaiting.accept(
                    Client.PREPARES_TABLE + " " + stage.input() + ", whose topic has gained partitions: " + step);
        }

        @Override
        public void onWritten(List<TableLoad.Preload> preloads) {
            InputState input = topology.inputs().get(number).state();
            // Without preloads this needs no feature level: an older build that skips it loads the table as it always
            // did.
            Optional<TableLoad> load = Optional.of(new TableLoad(startedMillis, preloads));
            then.accept(topology.with(number, input.withTableLoad(load)));
        }

        @Override
        public void onRefused(String why) {
            onRefused.accept(why);
        }

        @Override
        public void onFailed(String why) {
            context.obstacle().note("cannot sort the rows of the table " + stage.input() + ": " + why);
            backoff.retry(why, this::write);
        }
    }
}
