package dev.tidewater.verify.sim;

import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seed's run of the {@link Alarms} job, through the same storms as a {@link Simulation}. */
final class AlarmSimulation implements Plot.Run {
    private static final Logger LOG = LoggerFactory.getLogger(AlarmSimulation.class);
    private static final long PATIENCE_NANOS = 60 * Timeline.SECONDS;

    private final long seed;
    private final World world;
    private final Scenario scenario;
    private final Alarms.Terms terms;
    private final Cluster cluster;
    private final Callers callers;
    private final Nemesis nemesis;
    private final Operator operator;
    private final AlarmChecker checker;
    private final OwnershipChecker ownership;

    AlarmSimulation(long seed) {
        this.seed = seed;
        Dice dice = new Dice(seed).fork();
        scenario = Scenario.draw(dice.fork());
        terms = new Alarms.Terms(
                dice.chance(0.1) ? 0 : dice.spread(10, 1000),
                dice.chance(0.3) ? dice.spread(20, 1500) : 0,
                dice.spread(50, 3000));
        world = World.create(dice);
        cluster = new Cluster(world, scenario, broken -> Alarms.job(terms, scenario.partitioner(), broken));
        callers = new Callers(world, scenario, terms, cluster.kafka());
        nemesis = new Nemesis(world, scenario, cluster);
        operator = new Operator(world, scenario, cluster, nemesis::lastMove);
        checker = new AlarmChecker(terms);
        ownership = new OwnershipChecker(world.coverage(), nemesis::onMove);
    }

    @Override
    public Timeline timeline() {
        return world.timeline();
    }

    @Override
    public Simulation.Outcome run() {
        Throwable failure = null;
        try {
            LOG.info("seed {}: {} {}", seed, terms, scenario);
            cluster.kafka().observe(new Chronicle(world.coverage(), ownership));
            cluster.kafka().observe(checker);
            storm();
            calm();
        } catch (RuntimeException | AssertionError | StackOverflowError e) {
            failure = e;
        }
        return new Simulation.Outcome(seed, timeline().fingerprint(), timeline().now(), world.coverage(), failure);
    }

    private void storm() {
        cluster.start();
        callers.start();
        operator.start();
        nemesis.start();
        new TwinChecker(timeline(), cluster, ownership).start();
        timeline().runFor(scenario.stormNanos());
        callers.stop();
        if (terms.idleMillis() == 0 && world.dice().chance(0.5)) {
            // All that is pending falls due at once, among moves and faults.
            callers.endTime();
            timeline().runFor(scenario.stormNanos() / 4);
        }
    }

    private void calm() {
        LOG.info("the faults stop");
        operator.stop();
        nemesis.stop();
        timeline().runFor(world.dice().nanos(0, 3 * Timeline.SECONDS));
        boolean blackout = world.dice().chance(0.5);
        for (Machine machine : cluster.machines()) {
            machine.loop().setWallSkewMillis(0);
            if (blackout) {
                machine.losePower();
                machine.disk().wipe();
                cluster.boot(machine);
            }
        }
        // Where partitions go idle, that alone must bring everything to an end.
        if (terms.idleMillis() == 0) {
            callers.endTime();
        }
        awaitResults(callers.sent());
    }

    private void awaitResults(List<Callers.Sent> log) {
        long deadline = timeline().now() + PATIENCE_NANOS;
        while (checker.missing(log).isPresent() && timeline().now() < deadline) {
            cluster.ensureWorkers(1);
            timeline().runFor(500 * Timeline.MILLIS);
        }
        // Anything that comes twice has time to show.
        timeline().runFor(2 * scenario.settings().failureTimeout().toNanos());
        checker.audit(log);
    }
}
