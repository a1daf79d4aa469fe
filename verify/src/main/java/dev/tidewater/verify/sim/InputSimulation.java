package dev.tidewater.verify.sim;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.controller.autoscale.Scaling;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.SavedPositions;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.verify.sim.check.FenceChecker;
import dev.tidewater.verify.sim.check.OwnershipChecker;
import dev.tidewater.verify.sim.check.TallyChecker;
import dev.tidewater.verify.sim.check.TallyChecker.Sent;
import dev.tidewater.verify.sim.clients.InputMender;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.clients.TallySenders;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.faults.Nemesis;
import dev.tidewater.verify.sim.jobs.Tallies;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.InputSituation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seed's run of the {@link Tallies} job, to whose input one thing happens in the middle of the usual storm. */
final class InputSimulation extends TalliesSimulation {
    private static final Logger LOG = LoggerFactory.getLogger(InputSimulation.class);

    private final TallyChecker checker;
    private final TallySenders senders;
    private final List<SavepointId> savepoints = new ArrayList<>();

    /** The ids of the runs that the job had when a savepoint was cut. */
    private final Set<String> runsAtCuts = new HashSet<>();

    private Life life;
    private Optional<String> refusal = Optional.empty();

    /** One job, with those who watch and harass it. */
    private final class Life {
        final Nemesis nemesis = new Nemesis(world, scenario, cluster);
        final OwnershipChecker ownership = new OwnershipChecker(world.coverage(), nemesis::onMove);
        final FenceChecker fences = new FenceChecker(world.coverage(), ownership);
        final Operator operator;
        final Set<Integer> resetPartitions = new HashSet<>();
        Optional<SavepointId> saving = Optional.empty();
        boolean created;
        boolean truncationLogged;

        Life(String operatorsHost) {
            operator = new Operator(world, scenario, cluster, nemesis::lastMove, operatorsHost);
            fences.listen(event -> {
                checker.onDecision(event);
                onDecision(event);
            });
        }

        void onDecision(ControlEvent event) {
            switch (event) {
                case ControlEvent.Created _ -> created = true;
                case ControlEvent.Restored restored -> {
                    created = true;
                    restored.starts().forEach(InputSimulation.this::requireOnlyStateOrSavedWorkingSets);
                }
                case ControlEvent.SaveBegun begun -> saving = Optional.of(begun.id());
                case ControlEvent.SaveCut cut ->
                    cut.parts().stream()
                            .flatMap(part -> part.layers().stream())
                            .forEach(layer -> runsAtCuts.add(layer.run().id()));
                case ControlEvent.SaveEnded(Optional<String> failure, boolean _) -> {
                    saving.filter(_ -> failure.isEmpty()).ifPresent(savepoints::add);
                    saving = Optional.empty();
                }
                case ControlEvent.InputChanged(int _, InputState input) -> {
                    truncationLogged |= !input.truncated().isEmpty();
                    input.resets().forEach(reset -> resetPartitions.add(reset.partition()));
                }
                case ControlEvent.Closed(Checkpoint closing)
                when !closing.source().leads().isEmpty()
                        && resetPartitions.contains(closing.range().partition()) ->
                    world.coverage().reached(InputSituation.RANGES_JOINED_AROUND_A_RESET);
                default -> {}
            }
        }

        void storm() {
            operator.start();
            nemesis.start();
        }

        void calm() {
            stopFaults(operator, nemesis);
        }
    }

    InputSimulation(long seed) {
        super(seed, 0.6, 0.4);
        // GrowthSimulation has the jobs that follow their input.
        cluster.operate(Scaling.MANUAL.followingGrowth(false), Duration.ZERO);
        checker = new TallyChecker(shape, world.coverage());
        senders = new TallySenders(world, scenario, kafka, checker);
        life = new Life("operator");
    }

    @Override
    void play() {
        prepare((partition, offset, entry) -> life.fences.onReplicated(partition, offset, entry), checker);
        senders.start();
        switch (dice.below(8)) {
            case 0 -> expireBeforeTheFirstRead();
            case 1, 2 -> expireThroughout();
            case 3 -> recreate();
            case 4 -> truncate();
            default -> grow();
        }
        life.calm();
        finish();
    }

    /** No operator comes to help. */
    private void expireBeforeTheFirstRead() {
        cluster.controllers().forEach(cluster::boot);
        timeline().runFor(Timeline.SECONDS);
        timeline().runUntil(() -> life.created, 60 * Timeline.SECONDS);
        timeline().runFor(dice.spread(10 * Timeline.MILLIS, Timeline.SECONDS));
        kafka.partitions(Tallies.INPUT).forEach(this::expireSome);
        begin();
        runForPartOfTheStorm();
        life.calm();
        senders.pause(true);
        patience.outwait(checker::missingEvent).ifPresent(why -> {
            throw new Violation("P5", "a new job never got going on an input that expires: " + why);
        });
    }

    private void expireThroughout() {
        begin();
        new InputMender(world, kafka, life.operator).start();
        for (int times = dice.between(3, 30); times > 0; times--) {
            timeline().runFor(dice.spread(Timeline.MILLIS, scenario.stormNanos() / 4));
            expireSome(dice.pick(kafka.partitions(Tallies.INPUT)));
        }
    }

    private void expireSome(SimPartition partition) {
        Log.Extent extent = partition.extent();
        partition.trim(dice.chance(0.5) ? extent.end() : dice.uniform(extent.start(), extent.end()));
    }

    /** The operator may be slow, so that the new log has long passed the old offsets. */
    private void recreate() {
        beginAndAwaitCreation();
        timeline().runFor(dice.spread(Timeline.MILLIS, scenario.stormNanos() / 2));
        LOG.info("the input is deleted and created again");
        kafka.recreate(Tallies.INPUT, scenario.partitions());
        runForPartOfTheStorm();
        new InputMender(world, kafka, life.operator).start();
        runForPartOfTheStorm();
    }

    /** The log grows back past the loss, and every node restarts, before the operator comes. */
    private void truncate() {
        begin();
        runForPartOfTheStorm();
        life.calm();
        senders.touchEveryKey();
        drain();
        Sent lost = dice.pick(checker.sent());
        LOG.info("the input loses its tail, from {}", lost);
        kafka.partitions(Tallies.INPUT).get(lost.partition()).truncate(lost.offset());
        patience.await(
                "the truncation to be noticed", () -> unless(life.truncationLogged, "it is not in the control log"));
        senders.pause(false);
        runForPartOfTheStorm();
        cluster.machines().forEach(Machine::losePower);
        cluster.machines().forEach(cluster::boot);
        runForPartOfTheStorm();
        InputMender mender = new InputMender(world, kafka, life.operator);
        mender.tellOf(new InputState.Position(lost.partition(), lost.offset()));
        mender.start();
    }

    private void grow() {
        beginAndAwaitCreation();
        runForPartOfTheStorm();
        boolean drained = dice.chance(0.25);
        if (drained) {
            life.calm();
            drain();
            patience.await("every range to commit its input", this::uncommittedInput);
        }
        int was = scenario.partitions();
        int count = dice.chance(0.5) ? was * dice.between(2, 3) : was + dice.between(1, 4);
        LOG.info("the input goes from {} partitions to {}", was, count);
        world.coverage()
                .reached(count % was == 0 ? InputSituation.GREW_BY_A_MULTIPLE : InputSituation.GREW_BY_ANOTHER_NUMBER);
        kafka.growUnevenly(Tallies.INPUT, count, dice.spread(Timeline.MILLIS, 3 * Timeline.SECONDS));
        senders.refreshWithin(drained || dice.chance(0.5) ? 0 : dice.spread(Timeline.MILLIS, Timeline.SECONDS));
        senders.pause(false);
        runForPartOfTheStorm();
        life.calm();
        patience.await("every range of the stage to be blocked", this::unblockedRange);
        timeline().runFor(3 * Timeline.SECONDS);
        senders.pause(true);
        moveToANewJob(save(), drained);
    }

    /** Does what each refusal says. */
    private void moveToANewJob(SavepointId id, boolean drained) {
        boolean copied = false;
        while (true) {
            destroyTheJob();
            refusal = Optional.empty();
            life = new Life("operator-" + timeline().now());
            cluster.startFrom(
                    new Origin(id, JobSchema.of(cluster.job(), List.of()), copied, why -> refusal = Optional.of(why))
                            .allowingRepeats());
            patience.await("the new job to start", () -> unless(life.created || refusal.isPresent(), "it has not"));
            if (life.created) {
                break;
            }
            String why = refusal.orElseThrow();
            LOG.info("refused: {}", why);
            boolean forWatermark = why.contains("a multiple of");
            if (drained
                    || !why.contains("copy-unread")
                    || (copied && kafka.partitions(Tallies.INPUT).size() % scenario.partitions() == 0)) {
                throw new Violation("P10", why);
            }
            world.coverage()
                    .reached(
                            forWatermark
                                    ? InputSituation.RESTORE_REFUSED_FOR_A_WATERMARK
                                    : InputSituation.RESTORE_REFUSED_FOR_A_MISPLACED_RECORD);
            List<Sent> unread = copied ? onTheTopic() : unreadBy(id);
            kafka.recreate(
                    Tallies.INPUT, forWatermark ? scenario.partitions() * dice.between(1, 3) : dice.between(1, 8));
            senders.copy(unread);
            copied = true;
        }
        world.coverage()
                .reached(copied ? InputSituation.RESTORED_ON_A_COPY : InputSituation.RESTORED_ON_THE_GROWN_TOPIC);
        senders.refreshWithin(0);
        senders.pause(false);
        life.storm();
        runForPartOfTheStorm();
    }

    private SavepointId save() {
        patience.await("a savepoint of the blocked job", () -> {
            if (savepoints.isEmpty() && life.saving.isEmpty()) {
                life.operator.client().save("", _ -> {});
            }
            return unless(!savepoints.isEmpty(), "none is complete");
        });
        return savepoints.getFirst();
    }

    private List<Sent> unreadBy(SavepointId id) {
        try {
            Savepoint savepoint = new Catalog(cluster.store().connect("copier"))
                    .find(id)
                    .flatMap(Catalog.Entry::manifest)
                    .orElseThrow();
            SavedPositions saved = new SavedPositions(savepoint, 0);
            return onTheTopic().stream()
                    .filter(event -> !saved.hasRead(
                            event.partition(), Keys.hash(Codecs.STRING.encode(event.key())), event.offset()))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<Sent> onTheTopic() {
        return checker.sent().stream()
                .filter(event -> event.topic().equals(kafka.idOf(Tallies.INPUT)))
                .toList();
    }

    private Optional<String> unblockedRange() {
        return firstRangeThat(range -> range.problem()
                .filter(problem -> problem.is(InputProblem.INPUT_GREW))
                .isEmpty());
    }

    private Optional<String> uncommittedInput() {
        return firstRangeThat(range -> range.offset()
                != kafka.partitions(Tallies.INPUT)
                        .get(range.range().partition())
                        .extent()
                        .end());
    }

    /** Among those of the first stage. */
    private Optional<String> firstRangeThat(Predicate<RangeStatus> isInTheWay) {
        List<RangeStatus> ranges = life.operator.status().stream()
                .flatMap(job -> job.workers().stream())
                .flatMap(worker -> worker.ranges().stream())
                .filter(range -> range.range().partition() < scenario.partitions())
                .toList();
        long width = ranges.stream()
                .mapToLong(range -> range.range().slice().width())
                .sum();
        return unless(width == (long) scenario.partitions() * Keys.HASH_LIMIT, "some keys have no owner")
                .or(() -> ranges.stream().filter(isInTheWay).findFirst().map(RangeStatus::toString));
    }

    private void begin() {
        cluster.start();
        life.storm();
    }

    private void beginAndAwaitCreation() {
        cluster.start();
        timeline().runUntil(() -> life.created, 60 * Timeline.SECONDS);
        life.storm();
    }

    private void drain() {
        senders.pause(true);
        patience.await("the job to catch up", checker::missingEvent);
    }

    /** One more event for each key shows that its state is whole, and closes its windows. */
    private void finish() {
        drain();
        timeline().runFor((shape.windowMillis() + 2) * Timeline.MILLIS);
        long millis = timeline().wallMillis();
        senders.touchEveryKey();
        patience.await("the last results", () -> {
            senders.touchAgainIfGivenUp();
            return checker.missingEvent().or(() -> checker.missingWindow(millis));
        });
        timeline().runFor(scenario.settings().failureTimeout().toNanos());
    }

    /**
     * An incremental savepoint keeps the working sets that the job had, and they come along with its other runs. Neither saving nor
     * restoring may write one, and state that has moved to other partitions has none.
     */
    private void requireOnlyStateOrSavedWorkingSets(Checkpoint start) {
        List<SstFile> runs = start.layers().stream().map(SstView::run).toList();
        boolean isAsSaved = savepoints.stream().anyMatch(id -> runs.stream().allMatch(id::owns));
        for (SstFile run : runs) {
            boolean isSavedWorkingSet =
                    run.family() == ColumnFamily.WORKING_SET && isAsSaved && runsAtCuts.contains(run.id());
            if (!ColumnFamily.ofState().contains(run.family()) && !isSavedWorkingSet) {
                throw new Violation("P10", "a new job starts with runs that are no part of its state: " + start);
            }
        }
    }
}
