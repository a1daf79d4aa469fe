package dev.tidewater.verify.sim;

import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.verify.sim.Oracle.History;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seed's run: a storm of load, orders and faults, then calm, in which the job must prove that it lost nothing. */
final class Simulation implements Plot.Run {
    private static final Logger LOG = LoggerFactory.getLogger(Simulation.class);

    /** @param failure a {@link Violation}, or whatever the engine threw */
    record Outcome(
            long seed,
            long fingerprint,
            long nanos,
            Coverage coverage,
            @Nullable Throwable failure) {}

    private final long seed;
    private final World world;
    private final Scenario scenario;
    private final Cluster cluster;
    private final Oracle oracle = new Oracle();
    private final Workload workload;
    private final Nemesis nemesis;
    private final Operator operator;
    private final Readers readers;
    private final ExactlyOnceChecker exactlyOnce;
    private final OrderChecker order;
    private final ReadChecker reads;
    private final OwnershipChecker ownership;
    private final Chronicle chronicle;
    private final ProgressChecker progress;
    private final TwinChecker twins;

    Simulation(long seed) {
        this.seed = seed;
        Dice dice = new Dice(seed).fork();
        scenario = Scenario.draw(dice.fork());
        world = World.create(dice);
        cluster = new Cluster(world, scenario);
        workload = new Workload(world, scenario, cluster.kafka(), oracle);
        nemesis = new Nemesis(world, scenario, cluster);
        operator = new Operator(world, scenario, cluster, nemesis::lastMove);
        exactlyOnce = new ExactlyOnceChecker(oracle);
        order = new OrderChecker(scenario.outputPartitions());
        ownership = new OwnershipChecker(world.coverage(), this::onMove);
        chronicle = new Chronicle(world.coverage(), ownership);
        reads = new ReadChecker(oracle, ownership::committedOffset);
        progress = new ProgressChecker(world, scenario, cluster, operator);
        twins = new TwinChecker(world.timeline(), cluster, ownership);
        readers = new Readers(world, cluster, workload, reads);
    }

    @Override
    public Timeline timeline() {
        return world.timeline();
    }

    @Override
    public Outcome run() {
        Throwable failure = null;
        try {
            LOG.info("seed {}: {}", seed, scenario);
            cluster.kafka().observe(chronicle);
            cluster.kafka().observe((partition, _, entry) -> checkOutput(partition, entry));
            storm();
            calm();
            blackout();
            if (world.dice().chance(0.05)) {
                growInput();
            }
        } catch (RuntimeException | AssertionError | StackOverflowError e) {
            failure = e;
        }
        return new Outcome(seed, timeline().fingerprint(), timeline().now(), world.coverage(), failure);
    }

    private void onMove(Move move) {
        nemesis.onMove(move);
        workload.onMove();
    }

    private void checkOutput(Partition partition, Entry entry) {
        Published.decode(partition, entry).ifPresent(result -> {
            LOG.debug("{} has {}", partition, result);
            exactlyOnce.check(result);
            order.check(partition, result);
            reads.check(result);
        });
    }

    private void storm() {
        cluster.start();
        workload.start();
        operator.start();
        readers.start();
        nemesis.start();
        twins.start();
        timeline().runFor(scenario.stormNanos());
    }

    private void calm() {
        LOG.info("the faults stop");
        operator.stop();
        nemesis.stop();
        timeline().runFor(world.dice().nanos(0, Timeline.SECONDS));
        LongAbsence absence = new LongAbsence(world, cluster);
        if (scenario.longAbsence() && !scenario.faults().isEmpty()) {
            absence.begin();
        }
        workload.stop();
        absence.sitOut();
        settleAndAudit();
        if (scenario.faults().isEmpty()) {
            ownership.requireNoFailover("there were no faults");
            sickenABroker();
        }
    }

    /** The commits of healthy workers are stuck behind it, and fencing them would gain nothing. */
    private void sickenABroker() {
        // An order that was long delayed may yet begin a move, and a release that is stuck is a reason to fence.
        timeline().runFor(World.LONGEST_DELAY_NANOS);
        progress.await("the job to rest", progress::unrest);
        LOG.info("a broker stops replicating");
        world.coverage().reached(Situation.BROKER_SICK_UNDER_HEALTHY_WORKERS);
        Runnable cure =
                cluster.kafka().broker(world.dice().below(SimKafka.BROKERS)).stallReplication();
        workload.touchEveryKey();
        timeline().runFor(8 * scenario.settings().failureTimeout().toNanos());
        cure.run();
        settleAndAudit();
        ownership.requireNoFailover("only a broker was sick");
    }

    /** With the committed input gone too, all state has to come from the journals and the store. */
    private void blackout() {
        // Half the runs lose everything while state is still in the journals, and half once it is all in runs.
        if (world.dice().chance(0.5)) {
            progress.awaitCollection(chronicle, twins::runsInUse);
        }
        if (world.dice().chance(0.2)) {
            runWithoutControllers();
        }
        LOG.info("every machine loses its power and its disk");
        operator.trimInput();
        for (Machine machine : cluster.machines()) {
            machine.losePower();
            machine.disk().wipe();
            cluster.boot(machine);
        }
        workload.touchEveryKey();
        settleAndAudit();
        progress.awaitCollection(chronicle, twins::runsInUse);
    }

    private void runWithoutControllers() {
        // An order that was long delayed may yet begin a move, and that cannot end without a controller.
        timeline().runFor(World.LONGEST_DELAY_NANOS);
        progress.await("the job to rest", progress::unrest);
        LOG.info("every controller is killed");
        world.coverage().reached(Situation.RAN_WITHOUT_CONTROLLERS);
        cluster.controllers().forEach(Machine::kill);
        timeline().runFor(2 * scenario.settings().failureTimeout().toNanos());
        workload.touchEveryKey();
        progress.await("results while there is no controller", exactlyOnce::missing);
    }

    private void settleAndAudit() {
        progress.await("the job to catch up", () -> progress.unrest().or(exactlyOnce::missing));
        readers.stop();
        Set<String> unread = new LinkedHashSet<>();
        for (History key : oracle.histories()) {
            unread.add(key.key());
            audit(key, () -> unread.remove(key.key()));
        }
        progress.await("the audit", () -> unread.stream().findFirst().map(key -> "cannot read " + key));
    }

    private void audit(History key, Runnable done) {
        readers.read(operator.client(), key, false, result -> {
            if (result instanceof Result.Ok<ReadAnswer>(ReadAnswer answer)) {
                exactlyOnce.audit(key, answer.view());
                done.run();
            } else {
                timeline().after(100 * Timeline.MILLIS, () -> audit(key, done));
            }
        });
    }

    /** Records that now look misplaced must be neither applied nor rejected, and the job must say why it has stopped. */
    private void growInput() {
        LOG.info("the input gains a partition");
        world.coverage().reached(Situation.INPUT_GAINED_PARTITIONS);
        cluster.kafka().grow(Ledger.INPUT, scenario.partitions() + 1);
        workload.sendAfterGrowth(scenario.partitions() + 1);
        progress.await("the job to notice", () -> {
            boolean noticed = operator.status().stream()
                    .flatMap(job -> job.problems().stream())
                    .anyMatch(problem -> problem.contains("partitions"));
            return noticed ? Optional.empty() : Optional.of("it reports no problem with its input's partitions");
        });
        timeline().runFor(Timeline.SECONDS);
    }
}
