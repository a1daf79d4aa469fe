package dev.tidewater.verify.sim.fleet;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;

import dev.tidewater.verify.sim.check.Audit;
import dev.tidewater.verify.sim.check.ExactlyOnceChecker;
import dev.tidewater.verify.sim.check.OrderChecker;
import dev.tidewater.verify.sim.check.OwnershipChecker;
import dev.tidewater.verify.sim.check.ProgressChecker;
import dev.tidewater.verify.sim.check.ReadChecker;
import dev.tidewater.verify.sim.check.TwinChecker;
import dev.tidewater.verify.sim.clients.LedgerSenders;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.clients.Readers;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.jobs.LedgerOracle;
import dev.tidewater.verify.sim.jobs.LedgerResult;
import dev.tidewater.verify.sim.world.World;

/** The ledger's events and reads, under the same checkers as any seed. */
final class LedgerLoad implements FleetLoad {
    private static final long STEADY_NANOS = 10 * SECONDS;
    private static final long READING_INTERVAL_NANOS = 2 * SECONDS;

    private final World world;
    private final Cluster cluster;
    private final Operator operator;
    private final OwnershipChecker ownership;
    private final LedgerOracle oracle = new LedgerOracle();
    private final LedgerSenders senders;
    private final Readers readers;
    private final ExactlyOnceChecker exactlyOnce = new ExactlyOnceChecker(oracle);
    private final ResultWaits waits;
    private boolean sending;

    /** The job must not exist yet, or the trim of what it has not read would rightly block it. */
    LedgerLoad(World world, Scenario scenario, Cluster cluster, Operator operator, OwnershipChecker ownership) {
        this.world = world;
        this.cluster = cluster;
        this.operator = operator;
        this.ownership = ownership;
        this.waits = new ResultWaits(world.timeline());
        this.senders = new LedgerSenders(world, scenario, cluster.kafka(), oracle);
        ReadChecker reads = new ReadChecker(oracle, ownership::mayShow);
        this.readers = new Readers(world, cluster, senders, reads);
        OrderChecker order = new OrderChecker(scenario.outputPartitions());
        cluster.kafka()
                .observe((partition, _, entry) -> LedgerResult.decode(partition, entry)
                        .ifPresent(result -> {
                            exactlyOnce.check(result);
                            order.check(partition, result);
                            reads.check(result);
                            waits.onResult(result);
                        }));
        senders.trimSomeInputs();
        senders.scatter(false);
    }

    @Override
    public void start() {
        sending = true;
        senders.startSending();
        readers.start();
        new TwinChecker(world.timeline(), cluster, ownership).start();
        sendReadings();
    }

    /** The senders' own bursts would leave most of a large fleet idle. */
    private void sendReadings() {
        if (sending) {
            sendRound();
            world.timeline().after(READING_INTERVAL_NANOS, this::sendReadings);
        }
    }

    @Override
    public void sendRound() {
        senders.touchEveryKey();
        waits.onRound(oracle);
    }

    @Override
    public void scatter() {
        senders.scatter(true);
    }

    @Override
    public boolean areAnsweredUpTo(long nanos) {
        return waits.areAnsweredUpTo(nanos);
    }

    @Override
    public Waits takeWaits() {
        return new Waits(waits.takeLongestNanos(), "");
    }

    @Override
    public long steadyNanos() {
        return STEADY_NANOS;
    }

    @Override
    public void audit(ProgressChecker progress) {
        sending = false;
        senders.stop();
        readers.stop();
        progress.await("the job to catch up", () -> progress.unrest().or(exactlyOnce::missing));
        Audit audit = Audit.begin(
                world.timeline(),
                oracle,
                exactlyOnce,
                (key, then) -> readers.read(operator.client(), key, false, then));
        progress.await("the audit", audit::missing);
    }
}
