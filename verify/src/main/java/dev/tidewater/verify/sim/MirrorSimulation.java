package dev.tidewater.verify.sim;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Header;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.verify.sim.check.MirrorChecker;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.jobs.Ledger.Line;
import dev.tidewater.verify.sim.jobs.Mirror;
import java.util.List;

/** One seed's run of the {@link Mirror} job through a storm. */
final class MirrorSimulation extends StormSimulation {

    private final Cluster cluster = new Cluster(world, scenario, _ -> Mirror.job(scenario.partitioner()));
    private final MirrorChecker checker = new MirrorChecker();
    private int sent;

    MirrorSimulation(long seed) {
        super(seed);
    }

    @Override
    void play() {
        playStorm(cluster, checker, checker::missing);
    }

    @Override
    void sendBurst() {
        String key = "k" + dice.skewed(scenario.keys(), scenario.skew());
        for (int left = dice.between(1, 7); left > 0; left--) {
            change(key);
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
