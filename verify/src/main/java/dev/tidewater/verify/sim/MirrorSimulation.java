package dev.tidewater.verify.sim;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Header;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.verify.sim.check.FenceChecker;
import dev.tidewater.verify.sim.check.MirrorChecker;
import dev.tidewater.verify.sim.check.OwnershipChecker;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.faults.Nemesis;
import dev.tidewater.verify.sim.jobs.Ledger.Line;
import dev.tidewater.verify.sim.jobs.Mirror;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seed's run of the {@link Mirror} job through a storm. */
final class MirrorSimulation extends Simulation {
    private static final Logger LOG = LoggerFactory.getLogger(MirrorSimulation.class);

    private final Dice dice = world.dice().fork();
    private final Cluster cluster = new Cluster(world, scenario, _ -> Mirror.job(scenario.partitioner()));
    private final MirrorChecker checker = new MirrorChecker();
    private int sent;
    private boolean stopped;

    MirrorSimulation(long seed) {
        super(seed);
    }

    @Override
    void play() {
        LOG.info("seed {}: {}", seed, scenario);
        Nemesis nemesis = new Nemesis(world, scenario, cluster);
        Operator operator = new Operator(world, scenario, cluster, nemesis::lastMove);
        cluster.kafka().observe(checker);
        cluster.kafka()
                .observe(new FenceChecker(world.coverage(), new OwnershipChecker(world.coverage(), nemesis::onMove)));
        cluster.start();
        keepSending();
        operator.start();
        nemesis.start();
        timeline().runFor(scenario.stormNanos());
        LOG.info("the faults stop");
        operator.stop();
        nemesis.stop();
        stopped = true;
        new Patience(world, cluster, 60 * Timeline.SECONDS, 250 * Timeline.MILLIS)
                .await("every result", checker::missing);
        // Anything that comes twice has time to show.
        timeline().runFor(2 * scenario.settings().failureTimeout().toNanos());
    }

    /** A key's changes come in bursts, so that they share a commit. */
    private void keepSending() {
        if (!stopped) {
            String key = "k" + dice.skewed(scenario.keys(), scenario.skew());
            for (int left = dice.between(1, 7); left > 0; left--) {
                change(key);
            }
            timeline().after(dice.uniform(0, 16 * scenario.stormNanos() / scenario.events()), this::keepSending);
        }
    }

    private void change(String key) {
        sent++;
        byte[] row = dice.chance(0.2) ? null : Line.CODEC.encode(new Line(key, sent, 0));
        List<Header> headers = dice.chance(0.2)
                ? List.of(new Header("trace", "t" + sent), new Header("trace", (byte[]) null))
                : List.of();
        long stampMillis = timeline().wallMillis() - dice.below(100_000);
        checker.onSending(key, stampMillis);
        cluster.kafka()
                .partitions(Mirror.INPUT)
                .get(scenario.partitionOf(key))
                .produce(List.of(new Entry(Codecs.STRING.encode(key), row, headers)), stampMillis, dice.below(2));
    }
}
