package dev.tidewater.verify.sim;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.verify.sim.check.FenceChecker;
import dev.tidewater.verify.sim.check.OwnershipChecker;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.check.RelayChecker;
import dev.tidewater.verify.sim.clients.GraphChanger;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.clients.RelaySenders;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.faults.Nemesis;
import dev.tidewater.verify.sim.jobs.Relay;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seed's run of the {@link Relay} job, whose graph changes again and again in a storm. Some faults are aimed at each step of a change. */
final class GraphSimulation extends Simulation {
    private static final Logger LOG = LoggerFactory.getLogger(GraphSimulation.class);
    private static final long POLL_NANOS = 200 * Timeline.MILLIS;

    private final Dice dice;
    private final RelayChecker checker = new RelayChecker();
    private final Cluster cluster;
    private final GraphChanger changer;
    private final Nemesis nemesis;
    private boolean isStormy = true;

    GraphSimulation(long seed) {
        super(seed, GraphSimulation::drawWithAStandby);
        dice = world.dice().fork();
        Relay.Shape first = new Relay.Shape(1, dice.chance(0.5), dice.chance(0.5), dice.chance(0.3), false);
        cluster = new Cluster(world, scenario, _ -> Relay.job(first, scenario.partitioner()));
        changer = new GraphChanger(world, cluster, scenario.partitioner(), first, checker::onShape);
        nemesis = new Nemesis(world, scenario, cluster);
    }

    private static Scenario drawWithAStandby(Dice dice) {
        return Stream.generate(() -> Scenario.draw(dice))
                .filter(drawn -> drawn.controllers() > 1)
                .findFirst()
                .orElseThrow();
    }

    @Override
    void play() {
        LOG.info("seed {}: {} {}", seed, changer.present(), scenario);
        Patience patience = Patience.forSavepoints(world, cluster);
        RelaySenders senders = new RelaySenders(world, scenario, cluster.kafka(), checker);
        Operator operator = new Operator(world, scenario, cluster, nemesis::lastMove);
        FenceChecker fences =
                new FenceChecker(world.coverage(), new OwnershipChecker(world.coverage(), nemesis::onMove));
        fences.listen(this::onDecision);
        cluster.kafka().observe(checker);
        cluster.kafka().observe(fences);
        cluster.start();
        senders.start();
        operator.start();
        patience.await(
                "the job to run",
                () -> operator.status().filter(JobStatus::running).isPresent()
                        ? Optional.empty()
                        : Optional.of("it does not"));
        nemesis.start();
        changeNowAndThen();
        timeline().runFor(2 * scenario.stormNanos());
        LOG.info("the faults stop");
        isStormy = false;
        operator.stop();
        nemesis.stop();
        cluster.machines().forEach(machine -> machine.loop().setWallSkewMillis(0));
        // Some machines stay down after a storm, and a change needs a controller of each version.
        cluster.controllers().forEach(Machine::recommission);
        cluster.controllers().forEach(cluster::boot);
        patience.await("the last change", () -> {
            return changer.isChanging()
                    ? Optional.of("the job says " + operator.status().map(JobStatus::problems))
                    : Optional.empty();
        });
        timeline().runFor(Timeline.SECONDS);
        senders.stop();
        patience.await("every result", checker::missing);
        patience.await(
                "the old workers to leave",
                () -> operator.status().filter(job -> job.plan().finished()).isPresent()
                        ? Optional.empty()
                        : Optional.of("the job says " + operator.status()));
    }

    private void onDecision(ControlEvent event) {
        changer.onDecision(event);
        boolean isStep = event instanceof ControlEvent.GraphDraining || event instanceof ControlEvent.GraphChanged;
        if (isStep && !scenario.faults().isEmpty() && dice.chance(0.15)) {
            timeline()
                    .after(
                            dice.spread(Timeline.MILLIS / 10, 300 * Timeline.MILLIS),
                            () -> nemesis.strikeNow(dice.pick(scenario.faults())));
        }
    }

    private void changeNowAndThen() {
        if (isStormy) {
            Relay.Shape present = changer.present();
            Relay.Shape next = new Relay.Shape(
                    present.version() + 1,
                    dice.chance(0.5),
                    dice.chance(0.5),
                    dice.chance(0.5),
                    present.hasExtras() || dice.chance(0.4));
            if (!changer.isChanging() && !next.hasTheGraphOf(present)) {
                changer.begin(next);
            }
            timeline().after(dice.spread(POLL_NANOS, 3 * Timeline.SECONDS), this::changeNowAndThen);
        }
    }
}
