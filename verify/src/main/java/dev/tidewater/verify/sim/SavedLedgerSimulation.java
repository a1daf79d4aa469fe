package dev.tidewater.verify.sim;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.verify.sim.check.Audit;
import dev.tidewater.verify.sim.check.ExactlyOnceChecker;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.check.ReadChecker;
import dev.tidewater.verify.sim.check.SavepointChecker;
import dev.tidewater.verify.sim.clients.LedgerSenders;
import dev.tidewater.verify.sim.clients.StateReaders;
import dev.tidewater.verify.sim.clients.Upgrader;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.jobs.LedgerOracle;
import dev.tidewater.verify.sim.jobs.LedgerOracle.History;
import dev.tidewater.verify.sim.jobs.LedgerResult;
import dev.tidewater.verify.sim.ports.SimLoop;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seed's {@link SaveAndRestore} of {@code Ledger} jobs, with reads by name and, in half of them, an upgrade. */
final class SavedLedgerSimulation extends Simulation {
    private static final Logger LOG = LoggerFactory.getLogger(SavedLedgerSimulation.class);

    private final Cluster cluster;
    private final Patience patience;
    private final LedgerOracle oracle = new LedgerOracle();
    private final LedgerSenders senders;
    private final ReadChecker reads = new ReadChecker(oracle, this::mayShow);
    private final SavepointChecker savepoints;
    private final SaveAndRestore saveAndRestore;
    private final Upgrader upgrader;
    private ExactlyOnceChecker exactlyOnce = new ExactlyOnceChecker(oracle);
    private final boolean stops;
    private boolean restored;

    SavedLedgerSimulation(long seed, boolean stops) {
        super(seed);
        this.stops = stops;
        cluster = new Cluster(world, scenario);
        patience = Patience.forSavepoints(world, cluster);
        senders = new LedgerSenders(world, scenario, cluster.kafka(), oracle);
        savepoints = new SavepointChecker(
                oracle, reads, cluster.job().stages().getFirst().states());
        saveAndRestore = new SaveAndRestore(world, scenario, cluster, savepoints, stops);
        upgrader = new Upgrader(world, cluster, cluster.job());
    }

    @Override
    void play() {
        LOG.info("seed {}: {}", seed, scenario);
        cluster.kafka()
                .observe((partition, _, entry) ->
                        LedgerResult.decode(partition, entry).ifPresent(this::check));
        restore(saveAndRestore.destroyAllButOneOf(save()));
    }

    private List<Savepoint> save() {
        boolean upgrades = world.dice().chance(0.5);
        saveAndRestore.onDecision(upgrader::onDecision);
        if (upgrades) {
            SimLoop loop = new SimLoop(world, "upgrader");
            upgrader.start(cluster.connect(loop), loop, scenario.stormNanos());
        }
        StateReaders readers = new StateReaders(world, cluster, senders, reads);
        senders.start();
        readers.start();
        saveAndRestore.firstStorm();
        senders.stop();
        if (upgrades) {
            upgrader.finish(patience);
        }
        senders.touchEveryKey();
        if (!saveAndRestore.hasStopped()) {
            patience.await("the job to catch up", exactlyOnce::missing);
        }
        readers.stop();
        List<Savepoint> complete = saveAndRestore.savepoints();
        complete.forEach(savepoint -> savepoints.check(savepoint, saveAndRestore.store()));
        if (stops) {
            senders.touchEveryKey();
            timeline().runFor(2 * scenario.settings().failureTimeout().toNanos());
        } else {
            upgrader.tryBrokenCode(patience);
            upgrader.tryAnotherSetting(patience);
        }
        upgrader.useOnlyNewCode();
        return complete;
    }

    private void restore(Savepoint savepoint) {
        restored = true;
        if (!stops) {
            exactlyOnce = new ExactlyOnceChecker(oracle);
            savepoints.resultsBefore(savepoint).forEach(exactlyOnce::check);
        }
        saveAndRestore.secondStorm(savepoint, upgrader.newJob());
        saveAndRestore.awaitIndependence(savepoint);
        senders.touchEveryKey();
        patience.await("the restored job to catch up", exactlyOnce::missing);
        Audit audit = Audit.begin(
                timeline(),
                oracle,
                exactlyOnce,
                (key, then) -> saveAndRestore.operator().client().read(Codecs.STRING.encode(key.key()), false, then));
        patience.await("the audit", audit::missing);
    }

    private void check(LedgerResult result) {
        exactlyOnce.check(result);
        if (!restored) {
            reads.check(result);
            savepoints.onPublished(result);
        }
    }

    private boolean mayShow(History key, long offset) {
        return saveAndRestore.ownership().mayShow(key, offset);
    }
}
