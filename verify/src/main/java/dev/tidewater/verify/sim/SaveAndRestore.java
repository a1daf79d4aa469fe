package dev.tidewater.verify.sim;

import dev.tidewater.api.Job;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.check.FenceChecker;
import dev.tidewater.verify.sim.check.OwnershipChecker;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.check.SaveObserver;
import dev.tidewater.verify.sim.check.TwinChecker;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.clients.Saver;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.faults.Nemesis;
import dev.tidewater.verify.sim.world.SaveSituation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A job that is saved through a storm, and then a second that starts from one of its savepoints in another storm. Between
 * the two, all else that the first had is destroyed: its nodes, its control log, its journals and its runs.
 */
final class SaveAndRestore {
    private static final Logger LOG = LoggerFactory.getLogger(SaveAndRestore.class);

    private final World world;
    private final Scenario scenario;
    private final Cluster cluster;
    private final Patience patience;
    private final Saver saver;
    private final List<Consumer<ControlEvent>> listeners = new ArrayList<>();
    private final boolean stops;
    private Life life;
    private int damagedReadsSpent;
    private final Map<String, Integer> refusalsByRun = new HashMap<>();

    /** One job, with those who watch and harass it. */
    private final class Life {
        final Nemesis nemesis = new Nemesis(world, scenario, cluster);
        final OwnershipChecker ownership = new OwnershipChecker(world.coverage(), move -> {
            nemesis.onMove(move);
            saver.onMove();
        });
        final FenceChecker fences = new FenceChecker(world.coverage(), ownership);
        final TwinChecker twins = new TwinChecker(world.timeline(), cluster, ownership);
        final Operator operator;

        Life(String operatorsHost) {
            operator = new Operator(world, scenario, cluster, nemesis::lastMove, operatorsHost);
        }

        void storm() {
            operator.start();
            nemesis.start();
            twins.start();
            world.timeline().runFor(scenario.stormNanos());
            LOG.info("the faults stop");
            operator.stop();
            nemesis.stop();
            cluster.machines().forEach(machine -> machine.loop().setWallSkewMillis(0));
        }
    }

    /** @param stops whether the first job is stopped at the savepoint that the second starts from */
    SaveAndRestore(World world, Scenario scenario, Cluster cluster, SaveObserver observer, boolean stops) {
        this.stops = stops;
        this.world = world;
        this.scenario = scenario;
        this.cluster = cluster;
        this.patience = Patience.forSavepoints(world, cluster);
        this.saver = new Saver(world, scenario, cluster, observer, stops);
        this.life = new Life("operator");
        listeners.add(saver::onDecision);
        life.fences.listen(event -> listeners.forEach(listener -> listener.accept(event)));
        cluster.kafka().observe((partition, offset, entry) -> life.fences.onReplicated(partition, offset, entry));
    }

    /** Of the first job. */
    void onDecision(Consumer<ControlEvent> listener) {
        listeners.add(listener);
    }

    OwnershipChecker ownership() {
        return life.ownership;
    }

    Nemesis nemesis() {
        return life.nemesis;
    }

    Operator operator() {
        return life.operator;
    }

    ObjectStore store() {
        return saver.store();
    }

    void firstStorm() {
        firstStorm(() -> {});
    }

    /** @param prelude runs once the nodes have started, before any fault */
    void firstStorm(Runnable prelude) {
        cluster.start();
        prelude.run();
        saver.start();
        life.storm();
        saver.stop();
    }

    boolean isStoppedForGood() {
        return saver.isJobStoppedForGood();
    }

    /** Whether the first job is stopped once the savepoint that is under way has ended. */
    boolean hasStopped() {
        if (stops) {
            saver.awaitEnd(patience);
        }
        return saver.isJobStopped();
    }

    /** Oldest first. The last was taken after the storm. */
    List<Savepoint> savepoints() {
        List<Savepoint> complete = saver.finish(patience);
        if (world.dice().chance(0.1)) {
            saver.awaitSweep(patience, complete);
        }
        return complete;
    }

    /** Ends the first job, and keeps only one of its savepoints. */
    Savepoint destroyAllButOneOf(List<Savepoint> complete) {
        List<Savepoint> usable = complete.stream().filter(this::hasItsInput).toList();
        // A stop stands even if its savepoint fails at the very end, and the way on is then one more.
        Savepoint kept = stops
                ? usable.stream()
                        .filter(SaveAndRestore::stoppedItsJob)
                        .findFirst()
                        .orElse(usable.getLast())
                : usable.get(world.dice().below(Math.max(1, usable.size() - 1)));
        if (!kept.equals(complete.getLast())) {
            world.coverage().reached(SaveSituation.RESTORED_FROM_THE_STORM);
        }
        if (kept.parts().stream().anyMatch(part -> !part.source().leads().isEmpty())) {
            world.coverage().reached(SaveSituation.RESTORED_FROM_JOINED_RANGES);
        }
        LOG.info("the job is destroyed, all but {}", kept);
        life.twins.stop();
        cluster.destroyJob();
        for (Savepoint other : complete) {
            if (!other.equals(kept)) {
                saver.delete(other.id()).ifPresent(why -> {
                    throw new Violation("P10", "an unused savepoint cannot be deleted: " + why);
                });
            }
        }
        return kept;
    }

    /** Starts the second job, at sizes of its own. An operator keeps trying to delete the savepoint from under it. */
    void secondStorm(Savepoint savepoint, Job job) {
        life = new Life("second-operator");
        life.fences.listen(event -> {
            if (event instanceof ControlEvent.Planned planned && planned.plan().number() == 1) {
                world.timeline().after(0, () -> tryToDelete(savepoint.id()));
                if (world.dice().chance(0.5)) {
                    world.timeline()
                            .after(world.dice().uniform(0, scenario.stormNanos()), () -> detach(savepoint.id()));
                }
            }
        });
        damagedReadsSpent = damagedReadsOfManifest(savepoint.id());
        Origin origin =
                new Origin(savepoint.id(), JobSchema.of(job, List.of()), false, why -> onRefused(savepoint, why));
        cluster.startFrom(stoppedItsJob(savepoint) ? origin : origin.allowingRepeats());
        cluster.ensureWorkers(world.dice().between(1, 6));
        life.storm();
    }

    /** Once it is asked to, the second job must come to need nothing of its savepoint. */
    void awaitIndependence(Savepoint savepoint) {
        detach(savepoint.id());
        patience.await(
                "the job to let go of its savepoint",
                () -> remainsOf(savepoint.id()).map(name -> "the store has " + name));
    }

    /** A controller must stop if it is served a damaged manifest or run, and for nothing else. An operator starts it again. */
    private void onRefused(Savepoint savepoint, String why) {
        if (why.contains("cannot be read") && damagedReadsSpent < damagedReadsOfManifest(savepoint.id())) {
            damagedReadsSpent++;
        } else if (savepoint.runs().stream().noneMatch(run -> isRightlyBlamed(run.name(), why))) {
            throw new Violation("P10", why);
        }
        world.timeline()
                .after(
                        Timeline.SECONDS,
                        () -> cluster.controllers().forEach(controller -> {
                            controller.kill();
                            cluster.boot(controller);
                        }));
    }

    /** Each refusal must have had a damaged read of its own. */
    private boolean isRightlyBlamed(String run, String why) {
        return why.contains("has a damaged run, " + run)
                && refusalsByRun.merge(run, 1, Integer::sum) <= cluster.store().damagedReadsOf(run);
    }

    private static boolean stoppedItsJob(Savepoint savepoint) {
        return savepoint.publisher().orElseThrow().stopped();
    }

    private int damagedReadsOfManifest(SavepointId id) {
        return cluster.store().damagedReadsOf(id.instance() + ".manifest");
    }

    private void detach(SavepointId id) {
        if (remainsOf(id).isPresent() && saver.detach(id).isPresent()) {
            world.timeline().after(100 * Timeline.MILLIS, () -> detach(id));
        }
    }

    private void tryToDelete(SavepointId id) {
        if (remainsOf(id).isPresent()) {
            saver.delete(id)
                    .filter(why -> why.contains("still read by"))
                    .ifPresent(_ -> world.coverage().reached(SaveSituation.CLAIM_STOPPED_A_DELETION));
            world.timeline()
                    .after(world.dice().spread(20 * Timeline.MILLIS, 2 * Timeline.SECONDS), () -> tryToDelete(id));
        } else {
            // The mark of an attempt that the store did not answer may yet land, and takes one more deletion.
            world.timeline().after(Timeline.SECONDS, () -> tryToDelete(id));
        }
    }

    private Optional<String> remainsOf(SavepointId id) {
        return cluster.store().names().stream()
                .filter(name -> name.startsWith(id.instance() + ".") && !name.endsWith(".claim"))
                .findFirst();
    }

    private boolean hasItsInput(Savepoint savepoint) {
        return savepoint.parts().stream().allMatch(part -> {
            Savepoint.Place place = savepoint.placeOf(part);
            return place.input().isInternal()
                    || cluster.kafka()
                                    .partitions(place.input().topic())
                                    .get(place.partition())
                                    .extent()
                                    .start()
                            <= part.offset();
        });
    }
}
