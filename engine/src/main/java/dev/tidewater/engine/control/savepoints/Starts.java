package dev.tidewater.engine.control.savepoints;

import dev.tidewater.api.Stage;
import dev.tidewater.engine.checkpoint.Checkpoint;
import dev.tidewater.engine.checkpoint.RunName;
import dev.tidewater.engine.control.log.LeaderContext;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Amounts;
import dev.tidewater.engine.protocol.Layout;
import dev.tidewater.engine.run.Layer;
import dev.tidewater.engine.savepoint.Savepoint;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Works out the closed epochs that a job starts with from a savepoint. Every check comes before anything is written. */
final class Starts {
    private static final Logger LOG = LoggerFactory.getLogger(Starts.class);
    private static final int MAX_REWRITE_ATTEMPTS = 20;

    private final LeaderContext context;
    private final Layout layout;
    private final List<StageStart> stages = new ArrayList<>();
    private final Consumer<String> refuse;
    private final Consumer<List<Checkpoint>> then;
    private final List<Checkpoint> parts = new ArrayList<>();

    /** Is used by one task at a time. */
    private final AtomicLong lastRun = new AtomicLong();

    private Starts(LeaderContext context, Layout layout, Consumer<String> refuse, Consumer<List<Checkpoint>> then) {
        this.context = context;
        this.layout = layout;
        this.refuse = refuse;
        this.then = then;
    }

    /** The job must have the savepoint's stages. */
    static void find(
            LeaderContext context,
            Savepoint savepoint,
            boolean freshInput,
            Layout layout,
            List<Log.Extent> extents,
            Consumer<String> refuse,
            Consumer<List<Checkpoint>> then) {
        Starts starts = new Starts(context, layout, refuse, then);
        List<Stage<?, ?>> stages = context.job().stages();
        IntPredicate isOther = stage -> StageStart.isOtherTopic(
                savepoint.inputs().get(stage), layout.inputs().get(stage));
        // Replacing one input of several must not have the others processed a second time.
        boolean replays = freshInput && IntStream.range(0, stages.size()).noneMatch(isOther);
        for (int i = 0; i < stages.size(); i++) {
            StageStart.Mode mode;
            if (stages.get(i).isInternal()) {
                mode = StageStart.Mode.INTERNAL;
            } else if (freshInput && isOther.test(i)) {
                mode = StageStart.Mode.OTHER_TOPIC;
            } else {
                mode = replays ? StageStart.Mode.REPLAY : StageStart.Mode.RESUME;
            }
            List<Log.Extent> own = extents.subList(layout.firstPartitionOf(i), layout.firstPartitionOf(i + 1));
            starts.stages.add(new StageStart(savepoint, i, stages.get(i), layout, mode, own));
        }
        starts.check(0);
    }

    private void check(int index) {
        if (index == stages.size()) {
            place(0);
            return;
        }
        StageStart stage = stages.get(index);
        stage.obstacle()
                .ifPresentOrElse(
                        refuse,
                        () -> UnreadCheck.run(
                                context.ports(),
                                stage,
                                obstacle -> obstacle.ifPresentOrElse(refuse, () -> check(index + 1))));
    }

    private void place(int index) {
        if (index == stages.size()) {
            then.accept(parts);
        } else if (stages.get(index).isRepartitioned()) {
            StageStart stage = stages.get(index);
            LOG.info(
                    "Moving {} of stage {} from {} partitions to {}",
                    Amounts.bytes(
                            stage.savedLayers().stream().mapToLong(Layer::bytes).sum()),
                    stage.stage().name(),
                    stage.saved().partitions(),
                    stage.partitions());
            repartition(index, new Backoff(context.ports().loop()), MAX_REWRITE_ATTEMPTS);
        } else {
            parts.addAll(stages.get(index).keptParts());
            place(index + 1);
        }
    }

    /** The runs are named as those of a term that has ended, so the collector deletes each once no range has it. */
    private void repartition(int index, Backoff backoff, int attemptsLeft) {
        Ports ports = context.ports();
        StageStart stage = stages.get(index);
        StateRepartitioner repartitioner = new StateRepartitioner(
                ports,
                context.settings().blockBytes(),
                (int) Math.min(
                        StateRepartitioner.BUFFER_BYTES, context.settings().snapshotJournalBytes()),
                stage.stage().partitioner(),
                stage.partitions(),
                () -> new RunName(layout.instance(), new Term(0), lastRun.incrementAndGet()).toString());
        List<Layer> saved = stage.savedLayers();
        ports.tasks().submit(Tasks.Kind.LONG_MERGE, () -> repartitioner.rewrite(saved), result -> {
            switch (result) {
                case Result.Ok<List<List<Layer>>>(List<List<Layer>> layers) -> {
                    for (int partition = 0; partition < layers.size(); partition++) {
                        parts.addAll(stage.newParts(partition, layers.get(partition)));
                    }
                    place(index + 1);
                }
                case Result.Failed<List<List<Layer>>> failed
                when attemptsLeft == 1 ->
                    refuse.accept("its state could not be moved to the new partitions: " + failed.detail()
                            + ". Check the store, and the room in this controller's temporary directory");
                case Result.Failed<List<List<Layer>>> failed -> {
                    LOG.warn(
                            "Could not move the state of stage {}, and will start over: {}",
                            stage.stage().name(),
                            failed.detail());
                    backoff.retry(failed.detail(), () -> repartition(index, backoff, attemptsLeft - 1));
                }
            }
        });
    }
}
