package dev.tidewater.verify.sim;

import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.faults.Nemesis;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.jobs.Tallies;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.World;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the runs of the {@link Tallies} job share. Something happens to its input, and a second job may start from its savepoint. */
abstract class TalliesSimulation extends Simulation {
    private static final Logger LOG = LoggerFactory.getLogger(TalliesSimulation.class);

    final Dice dice;
    final Tallies.Shape shape;
    final Cluster cluster;
    final SimKafka kafka;
    final Patience patience;

    TalliesSimulation(long seed, double chanceOfEventTime, double chanceOfTwoStages) {
        super(seed);
        dice = world.dice().fork();
        shape = new Tallies.Shape(
                dice.chance(chanceOfEventTime) ? dice.spread(20, 2000) : 0, dice.chance(chanceOfTwoStages));
        cluster = new Cluster(world, scenario, _ -> Tallies.job(shape, scenario.partitioner()));
        kafka = cluster.kafka();
        patience = Patience.forSavepoints(world, cluster);
    }

    void prepare(SimPartition.Observer... checkers) {
        LOG.info("seed {}: {} {}", seed, shape, scenario);
        // The operator's order to trim what has been read goes to this topic, and so does nothing here.
        kafka.grow(Ledger.INPUT, scenario.partitions());
        List.of(checkers).forEach(kafka::observe);
    }

    void runForPartOfTheStorm() {
        timeline().runFor(dice.uniform(scenario.stormNanos() / 8, scenario.stormNanos() / 2));
    }

    void stopFaults(Operator operator, Nemesis nemesis) {
        LOG.info("the faults stop");
        operator.stop();
        nemesis.stop();
        cluster.machines().forEach(machine -> machine.loop().setWallSkewMillis(0));
    }

    /** Leaves only the input, the outputs and the savepoints. */
    void destroyTheJob() {

        cluster.machines().forEach(Machine::losePower);
        world.timeline().runFor(2 * World.LONGEST_DELAY_NANOS);
        cluster.machines().forEach(machine -> machine.disk().wipe());
        kafka.empty(Cluster.TOPICS.control());
        kafka.empty(Cluster.TOPICS.journal());
        cluster.job().stages().stream()
                .filter(stage -> stage.isInternal())
                .forEach(stage -> kafka.recreate(Cluster.TOPICS.inputOf(stage), dice.between(1, 4)));
        cluster.store().names().removeIf(name -> !name.startsWith("savepoint."));
    }

    static Optional<String> unless(boolean holds, String otherwise) {
        return holds ? Optional.empty() : Optional.of(otherwise);
    }
}
