package dev.tidewater.verify.sim;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.savepoint.Savepoint;
import dev.tidewater.verify.sim.Oracle.History;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seed's {@link Succession} of {@link Ledger} jobs, with reads by name and, in half of them, an upgrade. */
final class SavedLedgerSimulation implements Plot.Run {
    private static final Logger LOG = LoggerFactory.getLogger(SavedLedgerSimulation.class);

    private final long seed;
    private final World world;
    private final Scenario scenario;
    private final Cluster cluster;
    private final Patience patience;
    private final Oracle oracle = new Oracle();
    private final Workload workload;
    private final ReadChecker reads = new ReadChecker(oracle, this::committedOffset);
    private final SavepointChecker savepoints;
    private final Succession succession;
    private final Upgrader upgrader;
    private ExactlyOnceChecker exactlyOnce = new ExactlyOnceChecker(oracle);
    private boolean restored;

    SavedLedgerSimulation(long seed) {
        this.seed = seed;
        Dice dice = new Dice(seed).fork();
        scenario = Scenario.draw(dice.fork());
        world = World.create(dice);
        cluster = new Cluster(world, scenario);
        patience = new Patience(world, cluster);
        workload = new Workload(world, scenario, cluster.kafka(), oracle);
        savepoints = new SavepointChecker(
                oracle, reads, cluster.job().stages().getFirst().states());
        succession = new Succession(world, scenario, cluster, savepoints);
        upgrader = new Upgrader(world, cluster, cluster.job());
    }

    @Override
    public Timeline timeline() {
        return world.timeline();
    }

    @Override
    public Simulation.Outcome run() {
        Throwable failure = null;
        try {
            LOG.info("seed {}: {}", seed, scenario);
            cluster.kafka()
                    .observe((partition, _, entry) ->
                            Published.decode(partition, entry).ifPresent(this::check));
            restore(succession.destroyAllButOneOf(save()));
        } catch (RuntimeException | AssertionError | StackOverflowError e) {
            failure = e;
        }
        return new Simulation.Outcome(seed, timeline().fingerprint(), timeline().now(), world.coverage(), failure);
    }

    private List<Savepoint> save() {
        boolean upgrades = world.dice().chance(0.5);
        succession.onDecision(upgrader::onDecision);
        if (upgrades) {
            SimLoop loop = new SimLoop(world, "upgrader");
            upgrader.start(cluster.connect(loop), loop, scenario.stormNanos());
        }
        NamedReaders readers = new NamedReaders(world, cluster, workload, reads);
        workload.start();
        readers.start();
        succession.firstStorm();
        workload.stop();
        if (upgrades) {
            upgrader.finish(patience);
        }
        workload.touchEveryKey();
        patience.await("the job to catch up", exactlyOnce::missing);
        readers.stop();
        List<Savepoint> complete = succession.savepoints();
        complete.forEach(savepoint -> savepoints.check(savepoint, succession.store()));
        upgrader.tryBrokenCode(patience);
        upgrader.useOnlyNewCode();
        return complete;
    }

    private void restore(Savepoint savepoint) {
        restored = true;

        exactlyOnce = new ExactlyOnceChecker(oracle);
        savepoints.resultsBefore(savepoint).forEach(exactlyOnce::check);
        succession.secondStorm(savepoint, upgrader.newJob());
        succession.awaitIndependence(savepoint);
        workload.touchEveryKey();
        patience.await("the restored job to catch up", exactlyOnce::missing);
        Set<String> unread = new LinkedHashSet<>();
        for (History key : oracle.histories()) {
            unread.add(key.key());
            audit(key, () -> unread.remove(key.key()));
        }
        patience.await("the audit", () -> unread.stream().findFirst().map(key -> "cannot read " + key));
    }

    private void audit(History key, Runnable done) {
        succession.operator().client().read(Codecs.STRING.encode(key.key()), false, result -> {
            if (result instanceof Result.Ok<ReadAnswer>(ReadAnswer answer)) {
                exactlyOnce.audit(key, answer.view());
                done.run();
            } else {
                timeline().after(100 * Timeline.MILLIS, () -> audit(key, done));
            }
        });
    }

    private void check(Published result) {
        exactlyOnce.check(result);
        if (!restored) {
            reads.check(result);
            savepoints.onPublished(result);
        }
    }

    private long committedOffset(History key) {
        return succession.ownership().committedOffset(key);
    }
}
