package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.verify.sim.check.EnquiryChecker;
import dev.tidewater.verify.sim.check.FenceChecker;
import dev.tidewater.verify.sim.check.OwnershipChecker;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.check.RequestChecker;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.faults.Nemesis;
import dev.tidewater.verify.sim.jobs.Enquiries;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Weather.Mishap;
import java.util.List;

/**
 * One seed's run of the {@link Enquiries} job. Events come in bursts to slow services, and each burst is followed by a rescale.
 * So ranges are released while requests wait for their places, and their new owners miss. The last bursts come in a storm.
 */
final class RequestSimulation extends Simulation {
    private static final long PATIENCE_NANOS = 60 * SECONDS;
    private static final int CALM_BURSTS = 3;
    private static final int STORMY_BURSTS = 2;
    private static final int MAX_KEYS = 40;

    private final Cluster cluster = new Cluster(world, scenario, _ -> Enquiries.job(scenario.partitioner()));
    private final Nemesis nemesis = new Nemesis(world, scenario, cluster);
    private final Operator operator = new Operator(world, scenario, cluster, nemesis::lastMove);
    private final EnquiryChecker answers = new EnquiryChecker();
    private final RequestChecker requests = new RequestChecker(world.coverage(), scenario::isIn);
    private final Patience patience = new Patience(world, cluster, PATIENCE_NANOS, 100 * MILLIS);
    private final Dice dice = world.dice().fork();
    private long sent;

    RequestSimulation(long seed) {
        super(seed);
    }

    @Override
    void play() {
        cluster.kafka()
                .observe(new FenceChecker(world.coverage(), new OwnershipChecker(world.coverage(), nemesis::onMove)));
        cluster.kafka().observe((partition, _, entry) -> answers.check(partition, entry));
        cluster.tap(requests::watch);
        cluster.start();
        operator.start();
        Runnable speedUp = world.weather().raise(Mishap.SERVICE_SLOW, 1);
        for (int i = 0; i < CALM_BURSTS; i++) {
            burstAndRescale();
            patience.await("the answers to a burst", answers::missing);
        }
        nemesis.start();
        for (int i = 0; i < STORMY_BURSTS; i++) {
            burstAndRescale();
            timeline().runFor(scenario.stormNanos() / STORMY_BURSTS);
        }
        operator.stop();
        nemesis.stop();
        speedUp.run();
        cluster.machines().forEach(machine -> machine.loop().setWallSkewMillis(0));
        patience.await("the last answers", answers::missing);
        // Anything that comes twice has time to show.
        timeline().runFor(2 * scenario.settings().failureTimeout().toNanos());
        requests.audit(answers::isDue);
    }

    private void burstAndRescale() {
        int workers = dice.between(1, 4);
        cluster.ensureWorkers(workers);
        for (int left = dice.between(50, 200); left > 0; left--) {
            send("key" + dice.below(Math.min(scenario.keys(), MAX_KEYS)));
        }
        timeline().runFor(dice.uniform(0, 300 * MILLIS));
        operator.client().command(new Command.Rescale(workers), _ -> {});
    }

    private void send(String key) {
        Entry record = new Entry(Codecs.STRING.encode(key), Codecs.LONG.encode(++sent), List.of());
        cluster.kafka()
                .partitions(Ledger.INPUT)
                .get(scenario.partitionOf(key))
                .produce(List.of(record), timeline().wallMillis(), 0);
        answers.onSent(key, sent);
    }
}
