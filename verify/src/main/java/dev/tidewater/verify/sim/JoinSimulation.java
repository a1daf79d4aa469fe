package dev.tidewater.verify.sim;

import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.verify.sim.check.FenceChecker;
import dev.tidewater.verify.sim.check.JoinChecker;
import dev.tidewater.verify.sim.check.OwnershipChecker;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.check.SaveObserver;
import dev.tidewater.verify.sim.check.TickChecker;
import dev.tidewater.verify.sim.clients.BillingSenders;
import dev.tidewater.verify.sim.clients.GrowthAnswers;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Fault;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.faults.Nemesis;
import dev.tidewater.verify.sim.faults.TickLosses;
import dev.tidewater.verify.sim.jobs.Billing;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One seed's run of the {@link Billing} job. It loads its tables, and then goes through a storm. A job that is stopped at a savepoint
 * has an heir, which finds a backlog of both sides and goes through a storm of its own.
 */
final class JoinSimulation extends Simulation implements SaveObserver {
    private static final Logger LOG = LoggerFactory.getLogger(JoinSimulation.class);

    enum Twist {
        NONE,
        STOP,
        GROWTH
    }

    private final Twist twist;
    private final Billing.Shape shape;
    private final Cluster cluster;
    private final JoinChecker checker = new JoinChecker();
    private final BillingSenders senders;
    private final Patience patience;

    JoinSimulation(long seed, Twist twist) {
        super(seed);
        this.twist = twist;
        Dice dice = world.dice();
        shape = new Billing.Shape(dice.pick(List.of(Billing.PlanRoute.values())), dice.chance(0.4), dice.chance(0.4));
        cluster = new Cluster(world, scenario, _ -> Billing.job(shape, scenario.partitioner()));
        senders = new BillingSenders(world, scenario, shape, cluster.kafka(), checker);
        patience = new Patience(world, cluster, 60 * Timeline.SECONDS, 250 * Timeline.MILLIS);
    }

    @Override
    public void onBegun(SavepointId id) {}

    @Override
    public void onCut(SavepointId id) {}

    @Override
    void play() {
        LOG.info("seed {}: {} {}", seed, shape, scenario);
        cluster.kafka().observe(checker);
        cluster.kafka().observe(new TickChecker(cluster));

        if (twist == Twist.STOP) {
            stopAndRestore();
        } else {
            storm();
        }
        senders.stop();
        patience.await("every bill", checker::missing);
        // Anything that comes twice has time to show.
        timeline().runFor(2 * scenario.settings().failureTimeout().toNanos());
    }

    private void storm() {
        Nemesis nemesis = new Nemesis(world, scenario, cluster);
        Operator operator = new Operator(world, scenario, cluster, nemesis::lastMove);
        FenceChecker fences =
                new FenceChecker(world.coverage(), new OwnershipChecker(world.coverage(), nemesis::onMove));
        cluster.kafka().observe(fences);
        cluster.start();
        loadTables(operator, () -> false);
        operator.start();
        nemesis.start();
        new TickLosses(timeline(), new Dice(~seed), cluster.kafka()).strikeWithin(scenario.stormNanos());
        // A table then seems to be at its end, and is not.
        timeline().after(world.dice().uniform(0, scenario.stormNanos()), () -> nemesis.strikeNow(Fault.DEPOSE_BROKER));
        if (twist == Twist.GROWTH) {
            List.of(Billing.USES, Billing.PLANS, Billing.RATES).forEach(topic -> growInTheStorm(topic, operator));
        }
        timeline().runFor(scenario.stormNanos());
        LOG.info("the faults stop");
        operator.stop();
        nemesis.stop();
        cluster.machines().forEach(machine -> machine.loop().setWallSkewMillis(0));
        if (!cluster.startedAtLatestLevel() || world.dice().chance(0.5)) {
            blackOut();
        }
    }

    private void growInTheStorm(String topic, Operator operator) {
        Dice dice = world.dice().fork();
        List<Integer> counts = new ArrayList<>(List.of(scenario.partitions()));
        timeline().after(dice.uniform(0, scenario.stormNanos()), () -> {
            counts.add(scenario.partitions() + dice.between(1, 4));
            LOG.info("topic {} has {} partitions", topic, counts.getLast());
            cluster.kafka().growUnevenly(topic, counts.getLast(), dice.spread(Timeline.MILLIS, 3 * Timeline.SECONDS));
            timeline().after(dice.spread(Timeline.MILLIS, scenario.stormNanos()), () -> senders.learn(topic));
            new GrowthAnswers(timeline(), dice, () -> operator, topic, counts).start();
        });
    }

    /** The senders are sound, so every order must give the same bills, and a join that has none must never ask for one. */
    private Optional<JoinOrder> orderInAdvance() {
        return switch (Math.floorMod(seed, 3)) {
            case 0 -> Optional.of(JoinOrder.STAMPS);
            case 1 -> Optional.of(JoinOrder.ARRIVAL);
            default -> Optional.empty();
        };
    }

    private void orderJoins(Operator operator, JoinOrder order) {
        cluster.job().stages().stream()
                .filter(stage -> stage.tableLookup() != null)
                .forEach(stage -> operator.client().remedy(new Remedy.OrderJoin(stage.name(), order), true, _ -> {}));
    }

    private void blackOut() {
        cluster.machines().forEach(Machine::losePower);
        timeline().runFor(world.dice().uniform(0, 5 * Timeline.SECONDS));
        for (Machine machine : cluster.machines()) {
            machine.disk().wipe();
            cluster.boot(machine);
        }
    }

    private void stopAndRestore() {
        SaveAndRestore jobs = new SaveAndRestore(world, scenario, cluster, this, true);
        jobs.firstStorm(() -> loadTables(jobs.operator(), jobs::isStoppedForGood));
        jobs.secondStorm(jobs.destroyAllButOneOf(jobs.savepoints()), cluster.job());
    }

    /**
     * A row that changes during the load is seen by every use, so the senders begin only after it.
     *
     * @param isStopped whether a savepoint has stopped the job, which leaves the rest of the backfill to the job that starts from it
     */
    private void loadTables(Operator operator, BooleanSupplier isStopped) {
        senders.backfill();
        patience.await("the backfill's bills", () -> {
            operator.client().command(new Command.Rescale(scenario.workers()), _ -> {});
            orderInAdvance().ifPresent(order -> orderJoins(operator, order));
            timeline().runFor(Timeline.SECONDS);
            return isStopped.getAsBoolean() ? Optional.empty() : checker.missing();
        });
        if (checker.missing().isEmpty()) {
            senders.start();
        }
    }
}
