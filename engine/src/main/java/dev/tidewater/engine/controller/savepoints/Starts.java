package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Amounts;
import dev.tidewater.engine.protocol.AppliedRemedy;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.FinishedCopies;
import dev.tidewater.engine.storage.savepoint.RewritePiece;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.sst.SstView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Works out the closed epochs that a job starts with from a savepoint. Every check comes before anything is written. */
final class Starts {
    private static final Logger LOG = LoggerFactory.getLogger(Starts.class);

    /**
     * @param skips for the control log, one for each stage that goes on without input that was lost
     * @param copies the stages whose topics 'savepoint copy-unread' has filled
     * @param withLosses the stages that go on without input that was lost
     */
    record Found(
            List<Checkpoint> parts,
            List<AppliedRemedy> skips,
            List<StageStart.Mode> modes,
            List<Integer> copies,
            List<Integer> withLosses) {
        /** Whether a stage's next record is the one that the saved job would have read next. */
        boolean goesOn(int stage) {
            return modes.get(stage).goesOn() || copies.contains(stage);
        }

        /** Whether a stage's saved offsets still stand for the records that they did. */
        boolean keepsOffsets(int stage) {
            return modes.get(stage) == StageStart.Mode.RESUME && !withLosses.contains(stage);
        }

        /** @param isUnread the stages whose saved offsets are the starts of topics that nobody has read */
        boolean startsAfresh(int stage, IntPredicate isUnread) {
            return modes.get(stage) == StageStart.Mode.RESUME
                    ? isUnread.test(stage)
                    : !modes.get(stage).goesOn();
        }

        /** A stage that resumes has no backlog from before its time: all that it has yet to read was the saved job's to count. */
        JobTopology applyTo(JobTopology layout, IntPredicate isUnreadTable) {
            JobTopology result = layout;
            for (int stage = 0; stage < modes.size(); stage++) {
                if (copies.contains(stage) || !startsAfresh(stage, isUnreadTable)) {
                    result = result.with(
                            stage, layout.inputs().get(stage).state().withBacklogEnds(List.of()));
                }
            }
            return result;
        }
    }

    private final LeaderContext context;
    private final Origin origin;
    private final JobTopology layout;
    private final List<StageStart> stages = new ArrayList<>();
    private final Consumer<String> refuse;
    private final BiConsumer<Integer, String> onUnread;
    private final Consumer<Found> then;
    private final List<Checkpoint> parts = new ArrayList<>();
    private final SharedRewrite.Crew crew;

    private Starts(
            LeaderContext context,
            Origin origin,
            JobTopology layout,
            SharedRewrite.Crew crew,
            Consumer<String> refuse,
            BiConsumer<Integer, String> onUnread,
            Consumer<Found> then) {
        this.onUnread = onUnread;
        this.context = context;
        this.origin = origin;
        this.layout = layout;
        this.crew = crew;
        this.refuse = refuse;
        this.then = then;
    }

    /**
     * The job must have the savepoint's stages.
     *
     * @param mirrors by the number of each stage that reads one
     * @param onUnread is told of a stage whose unread records stand in the way of its new number of partitions, and why
     */
    static void find(
            LeaderContext context,
            Savepoint savepoint,
            Origin origin,
            Map<Integer, MirrorOffsets> mirrors,
            JobTopology layout,
            List<List<Log.Extent>> extentsByStage,
            Repeats repeats,
            SharedRewrite.Crew crew,
            Consumer<String> refuse,
            BiConsumer<Integer, String> onUnread,
            Consumer<Found> then) {
        Starts starts = new Starts(context, origin, layout, crew, refuse, onUnread, then);
        List<Stage<?, ?>> stages = context.job().stages();
        IntPredicate isOther = stage -> StageStart.isOtherTopic(
                savepoint.inputs().get(stage), layout.inputs().get(stage));
        IntPredicate mayBeOther = stage -> !stages.get(stage).isInternal()
                && !StageStart.isSurelySameTopic(
                        savepoint.inputs().get(stage), layout.inputs().get(stage));
        if (origin.freshInput() && IntStream.range(0, stages.size()).noneMatch(mayBeOther)) {
            refuse.accept(
                    "--fresh-input is for another topic, but the job reads the very topics that the savepoint has read,"
                            + " and would count their records twice. Leave it out. If they have lost records since, give --skip-lost-input");
            return;
        }
        // Replacing one input of several must not have the others processed a second time.
        boolean saidToBeOther =
                origin.freshInput() && IntStream.range(0, stages.size()).noneMatch(isOther);
        if (saidToBeOther && origin.sameInput()) {
            refuse.accept(
                    "it has no topic ids and no input has a new name, so the job cannot tell which inputs --fresh-input is for,"
                            + " and which --same-input. " + StageStart.IF_ONLY_SOME_ARE_FRESH);
            return;
        }
        for (int i = 0; i < stages.size(); i++) {
            StageStart.Mode mode;
            if (stages.get(i).isInternal()) {
                mode = StageStart.Mode.INTERNAL;
            } else if (mirrors.containsKey(i)) {
                mode = StageStart.Mode.MIRROR;
            } else if (origin.freshInput() && isOther.test(i)) {
                mode = StageStart.Mode.OTHER_TOPIC;
            } else if (saidToBeOther && mayBeOther.test(i)) {
                mode = StageStart.Mode.SAID_TO_BE_OTHER;
            } else {
                mode = StageStart.Mode.RESUME;
            }
            List<Log.Extent> own = extentsByStage.get(i);
            starts.stages.add(new StageStart(
                    savepoint, i, stages.get(i), layout, mode, own, Optional.ofNullable(mirrors.get(i))));
        }
        Runnable place = () -> starts.checkRuns(() -> starts.place(0));
        starts.check(
                0,
                origin.allowRepeats()
                        ? place
                        : () -> repeats.check(savepoint, risk -> risk.ifPresentOrElse(refuse, place)));
    }

    private void check(int index, Runnable next) {
        if (index == stages.size()) {
            next.run();
            return;
        }
        StageStart stage = stages.get(index);
        stage.obstacle(origin)
                .ifPresentOrElse(
                        refuse,
                        () -> UnreadCheck.run(
                                context,
                                stage,
                                obstacle -> obstacle.ifPresentOrElse(
                                        why -> onUnread.accept(index, why),
                                        () -> checkCopy(stage, () -> check(index + 1, next)))));
    }

    /** The topic that 'savepoint copy-unread' fills lacks records until that has succeeded. */
    private void checkCopy(StageStart stage, Runnable next) {
        if (stage.mode() != StageStart.Mode.OTHER_TOPIC) {
            next.run();
            return;
        }
        askStore(() -> new Catalog(context.ports().store()).findUnfinishedCopy(stage.topicId()), unfinished -> {
            if (unfinished.isPresent()) {
                refuse.accept("the copy of its unread records to topic "
                        + stage.stage().input()
                        + " has failed, or still runs. Start on a topic for which 'tidewater savepoint copy-unread' has succeeded."
                        + " If those records can no longer be had, delete the object "
                        + unfinished.get()
                        + " from the store to go on without them");
            } else {
                findFinishedCopy(stage, next);
            }
        });
    }

    private void findFinishedCopy(StageStart stage, Runnable next) {
        askStore(() -> new FinishedCopies(context.ports().store()).findBegunMillis(stage.topicId()), begun -> {
            begun.ifPresent(stage::onCopiedSince);
            next.run();
        });
    }

    private <T> void askStore(Tasks.Task<T> question, Consumer<T> onAnswer) {
        Ports ports = context.ports();
        new Backoff(ports.loop())
                .<T>persist(
                        answer -> ports.tasks()
                                .submit(
                                        Tasks.Kind.UPKEEP,
                                        question,
                                        context.obstacle().watching("read the savepoint to start from", answer)),
                        onAnswer);
    }

    /** The runs of a stage that is repartitioned are read anyway. */
    private void checkRuns(Runnable next) {
        List<SstView> layers = stages.stream()
                .filter(stage -> !origin.skipCheck() && !stage.isRepartitioned())
                .flatMap(stage -> stage.savedLayers().stream())
                .toList();

        SavepointCheck.run(context, origin.savepoint(), layers, problem -> problem.ifPresentOrElse(refuse, next));
    }

    private void place(int index) {
        if (index == stages.size()) {
            then.accept(new Found(
                    parts,
                    skips(),
                    stages.stream().map(StageStart::mode).toList(),
                    numbersOf(StageStart::isCopy),
                    numbersOf(stage -> stage.loss().isPresent())));
        } else if (stages.get(index).isRepartitioned()) {
            StageStart stage = stages.get(index);
            LOG.info(
                    "Moving {} of stage {} from {} partitions to {}",
                    Amounts.bytes(stage.savedLayers().stream()
                            .mapToLong(SstView::bytes)
                            .sum()),
                    stage.stage().name(),
                    stage.saved().partitions(),
                    stage.partitions());
            if (context.state().chosenInstance().isEmpty()) {
                context.decisions().decide(new ControlEvent.InstanceChosen(layout.instance()));
            }
            context.decisions().whenDurable(() -> repartition(index));
        } else {
            parts.addAll(stages.get(index).keptParts());
            place(index + 1);
        }
    }

    private List<Integer> numbersOf(Predicate<StageStart> isChosen) {
        return IntStream.range(0, stages.size())
                .filter(stage -> isChosen.test(stages.get(stage)))
                .boxed()
                .toList();
    }

    private List<AppliedRemedy> skips() {
        List<AppliedRemedy> skips = new ArrayList<>();
        for (StageStart stage : stages) {
            stage.losses().forEach(loss -> LOG.warn("Skipping lost input. {}", loss));
            stage.loss()
                    .ifPresent(loss -> skips.add(new AppliedRemedy(
                            context.ports().random().nextLong(),
                            context.ports().loop().wallMillis(),
                            new Remedy.ResetInput(stage.stage().name(), false, List.of()),
                            "The job started with --skip-lost-input. " + loss + ".")));
        }
        return skips;
    }

    private void repartition(int index) {
        StageStart stage = stages.get(index);
        List<RewritePiece> pieces = RewritePlan.of(
                stage.stage().name(),
                stage.partitions(),
                stage.modulus(),
                stage.layersByPart(),
                context.settings().sstFileBytes() / 2);
        new SharedRewrite(context, origin, layout, crew, result -> onRewritten(index, result)).start(pieces);
    }

    private void onRewritten(int index, Result<List<RewritePiece.Layers>> result) {
        StageStart stage = stages.get(index);
        switch (result) {
            case Result.Ok<List<RewritePiece.Layers>>(List<RewritePiece.Layers> written) -> {
                LOG.info("Moved the state of stage {}", stage.stage().name());
                Map<Integer, List<SstView>> byPartition = new HashMap<>();
                written.forEach(layers -> byPartition
                        .computeIfAbsent(layers.partition(), _ -> new ArrayList<>())
                        .addAll(layers.views()));
                for (int partition = 0; partition < stage.partitions(); partition++) {
                    parts.addAll(stage.newParts(partition, byPartition.getOrDefault(partition, List.of())));
                }
                place(index + 1);
            }
            case Result.Failed<List<RewritePiece.Layers>> failed ->
                refuse.accept("its state could not be moved to the new partitions: " + failed.detail()
                        + ". Check the store, and the room in this controller's temporary directory");
        }
    }
}
