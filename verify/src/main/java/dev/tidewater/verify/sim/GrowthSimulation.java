package dev.tidewater.verify.sim;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.AppliedRemedy;
import dev.tidewater.engine.protocol.CommittedOffsets;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.check.FenceChecker;
import dev.tidewater.verify.sim.check.GrowthChecker;
import dev.tidewater.verify.sim.check.OwnershipChecker;
import dev.tidewater.verify.sim.clients.GrowthAnswers;
import dev.tidewater.verify.sim.clients.GrowthSenders;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.faults.Nemesis;
import dev.tidewater.verify.sim.jobs.Tallies;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.GrowthSituation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One seed's run of the {@link Tallies} job, whose input gains partitions up to three times in the usual storm. Producers learn each number
 * late. An operator answers when the job asks for the numbers, and may stop the job and start another from its savepoint.
 */
final class GrowthSimulation extends TalliesSimulation {
    private static final Logger LOG = LoggerFactory.getLogger(GrowthSimulation.class);

    private final Dice briefCounts = new Dice(~seed);
    private final GrowthChecker checker;
    private final GrowthSenders senders;

    /** All that the topic has had. */
    private final List<Integer> counts = new ArrayList<>();

    private Life life;
    private int operators;

    /** One job, with those who watch and harass it. */
    private final class Life {
        Nemesis nemesis = new Nemesis(world, scenario, cluster);
        final FenceChecker fences = new FenceChecker(
                world.coverage(), new OwnershipChecker(world.coverage(), move -> nemesis.onMove(move)));
        Operator operator = newOperator();

        /** The number that the control log has the job read by, or 0 before the job is created. */
        int followed;

        int usedByAll;
        boolean wasOrdered;
        Optional<SavepointId> saving = Optional.empty();
        boolean isSaved;

        Life() {
            fences.listen(this::onDecision);
        }

        void onDecision(ControlEvent event) {
            switch (event) {
                case ControlEvent.Created created ->
                    followed = created.layout().inputs().getFirst().topicPartitions();
                case ControlEvent.Restored restored ->
                    onRestored(restored.layout().inputs().getFirst());
                case ControlEvent.RemedyApplied(AppliedRemedy applied) ->
                    wasOrdered |= applied.remedy() instanceof Remedy.FollowInput follow
                            && follow.countUsedByAll().isEmpty();
                case ControlEvent.InputChanged(int stage, InputState input)
                when stage == 0 && input.isGrowing() -> {
                    followed = input.growths().getLast().partitions();
                    world.coverage()
                            .reached(
                                    wasOrdered
                                            ? GrowthSituation.FOLLOWED_ON_AN_ORDER
                                            : GrowthSituation.FOLLOWED_BY_ITSELF);
                    wasOrdered = false;
                }
                case ControlEvent.InputChanged(int stage, InputState input)
                when stage == 0 && input.countUsedByAll() > usedByAll -> {
                    usedByAll = input.countUsedByAll();
                    world.coverage().reached(GrowthSituation.TOLD_THAT_ALL_PRODUCERS_HAD_LEARNT);
                }
                case ControlEvent.Closed(Checkpoint closing)
                when closing.added().stream()
                        .anyMatch(source -> !source.position().leads().isEmpty()) ->
                    world.coverage().reached(GrowthSituation.SOURCES_JOINED_AT_DIFFERENT_OFFSETS);
                case ControlEvent.SaveBegun begun -> saving = Optional.of(begun.id());
                case ControlEvent.SaveEnded(Optional<String> failure, boolean _) -> {
                    isSaved = failure.isEmpty();
                    saving = saving.filter(_ -> isSaved);
                }
                default -> {}
            }
        }

        void onRestored(JobTopology.Input input) {
            followed = input.topicPartitions();
            if (input.history().hasGrown()) {
                world.coverage().reached(GrowthSituation.RESTORED_WITH_SEVERAL_SOURCES);
            } else if (followed < counts.getLast()) {
                world.coverage().reached(GrowthSituation.RESTORED_FROM_BEFORE_THE_GROWTH);
            }
        }

        Operator newOperator() {
            return new Operator(world, scenario, cluster, nemesis::lastMove, "operator-" + ++operators);
        }

        /** Neither of them starts again once it has stopped. */
        void storm() {
            nemesis = new Nemesis(world, scenario, cluster);
            operator = newOperator();
            operator.start();
            nemesis.start();
        }

        void calm() {
            stopFaults(operator, nemesis);
        }
    }

    GrowthSimulation(long seed) {
        super(seed, 0.5, 0.3);
        checker = new GrowthChecker(shape, world.coverage());
        senders = new GrowthSenders(world, scenario, kafka, checker);
        counts.add(scenario.partitions());
        life = new Life();
    }

    @Override
    void play() {
        prepare((partition, offset, entry) -> life.fences.onReplicated(partition, offset, entry), checker);
        cluster.start();
        patience.await("the job to be created", () -> unless(life.followed > 0, "it is not"));
        senders.start();
        new GrowthAnswers(timeline(), dice, () -> life.operator, Tallies.INPUT, counts).start();
        watchGroupOffsets();
        if (seed % 2 == 1) {
            tellWhenAllHaveLearnt();
        }
        life.storm();
        runForPartOfTheStorm();
        // A job from a savepoint has the level that the controllers pin.
        boolean mayRestore = cluster.startedAtLatestLevel();
        if (mayRestore && dice.chance(0.1)) {
            growWhileStopped();
        } else {
            growTo(anyCount());
        }
        for (int more = dice.below(3); more > 0 && counts.getLast() < 16; more--) {
            growAgain();
        }
        runForPartOfTheStorm();
        if (mayRestore && dice.chance(0.2)) {
            awaitFollowed();
            restore(stop());
            runForPartOfTheStorm();
        }
        life.calm();
        finish();
        patience.await(
                "the group to show every partition's end",
                () -> unless(groupOffsets().equals(ends()), "it shows " + groupOffsets()));
    }

    private void tellWhenAllHaveLearnt() {
        if (counts.size() > 1 && senders.haveAllLearnt() && life.usedByAll < counts.getLast()) {
            life.operator
                    .client()
                    .remedy(
                            new Remedy.FollowInput(Tallies.INPUT, List.of(), Optional.of(counts.getLast())),
                            true,
                            _ -> {});
        }
        timeline().after(Timeline.SECONDS, this::tellWhenAllHaveLearnt);
    }

    private void watchGroupOffsets() {
        Map<Partition, Long> ends = ends();
        groupOffsets().forEach((partition, shown) -> {
            if (shown > ends.getOrDefault(partition, 0L)) {
                throw new Violation(
                        "P5", "the group would show " + partition + " at " + shown + ", but the ends are " + ends);
            }
        });
        timeline().after(Timeline.SECONDS, this::watchGroupOffsets);
    }

    /** Of the input, as Kafka's tools would be shown them. */
    private Map<Partition, Long> groupOffsets() {
        Map<Partition, Long> offsets =
                new HashMap<>(life.operator.status().map(CommittedOffsets::in).orElse(Map.of()));
        offsets.keySet().removeIf(partition -> !partition.topic().equals(Tallies.INPUT));
        return offsets;
    }

    private Map<Partition, Long> ends() {
        Map<Partition, Long> ends = new HashMap<>();
        kafka.partitions(Tallies.INPUT)
                .forEach(log -> ends.put(
                        new Partition(Tallies.INPUT, ends.size()), log.extent().end()));
        return ends;
    }

    private int anyCount() {
        return dice.chance(0.3) ? 2 * counts.getLast() : counts.getLast() + dice.between(1, 4);
    }

    private void growTo(int count) {
        LOG.info("the input goes from {} partitions to {}", counts.getLast(), count);
        // With event time, the records of a missed number may be late. After an earlier growth, they may put keys'
        // order in doubt.
        boolean mayBeBrief = !shape.isTimed() && counts.size() == 1;
        List<Integer> brief = IntStream.range(counts.getLast() + 1, count)
                .filter(_ -> mayBeBrief && briefCounts.chance(0.3))
                .boxed()
                .toList();
        counts.addAll(brief);
        counts.add(count);
        kafka.growUnevenly(Tallies.INPUT, count, dice.spread(Timeline.MILLIS, 3 * Timeline.SECONDS));
        senders.learnWithin(dice.spread(Timeline.MILLIS, scenario.stormNanos()));
        for (int missed : brief) {
            world.coverage().reached(GrowthSituation.SENT_BY_A_BRIEF_NUMBER);
            IntStream.range(0, briefCounts.between(1, 20)).forEach(_ -> senders.sendBy(missed));
        }
    }

    /** Only a multiple keeps each key's order whatever producers believe. Any other number comes once the job has caught up with them all. */
    private void growAgain() {
        awaitFollowed();
        timeline().runFor(dice.spread(Timeline.MILLIS, scenario.stormNanos() / 4));
        int count = anyCount();
        if (count % counts.getLast() != 0) {
            senders.learnNow();
            life.calm();
            drain();
            senders.pause(false);
            life.storm();
            world.coverage().reached(GrowthSituation.KEYS_CAME_BACK);
        } else if (!senders.haveAllLearnt()) {
            world.coverage().reached(GrowthSituation.GREW_AGAIN_BEFORE_PRODUCERS_HAD_LEARNT);
        }
        growTo(count);
    }

    /** If nothing unread is in the way, the new job moves its keys to the new partitions, and then takes no records by the old number. */
    private void growWhileStopped() {
        SavepointId id = stop();
        growTo(anyCount());
        runForPartOfTheStorm();
        senders.learnNow();
        restore(id);
    }

    private void awaitFollowed() {
        timeline().runUntil(() -> life.followed == counts.getLast(), scenario.stormNanos());
        if (life.followed != counts.getLast()) {
            life.calm();
            patience.await(
                    "the job to follow its input",
                    () -> unless(life.followed == counts.getLast(), "it reads " + life.followed + " partitions"));
            life.storm();
        }
    }

    private SavepointId stop() {
        life.calm();
        patience.await("the job to stop at a savepoint", () -> {
            if (life.saving.isEmpty()) {
                life.operator.client().save("", true, _ -> {});
            }
            return unless(life.isSaved, "none is complete");
        });
        return life.saving.orElseThrow();
    }

    private void restore(SavepointId id) {
        destroyTheJob();
        life = new Life();
        cluster.startFrom(new Origin(id, JobSchema.of(cluster.job(), List.of()), false, why -> {
                    throw new Violation("P10", why);
                })
                .allowingRepeats());
        patience.await("the new job to start", () -> unless(life.followed > 0, "it has not"));
        life.storm();
    }

    private void drain() {
        senders.pause(true);
        patience.await("the job to catch up", checker::missingEvent);
    }

    private void finish() {
        drain();
        timeline().runFor((shape.windowMillis() + 2) * Timeline.MILLIS);
        long millis = timeline().wallMillis();
        senders.touchEverything();
        patience.await("the last results", () -> checker.missingEvent().or(() -> checker.missingWindow(millis)));
        timeline().runFor(scenario.settings().failureTimeout().toNanos());
    }
}
