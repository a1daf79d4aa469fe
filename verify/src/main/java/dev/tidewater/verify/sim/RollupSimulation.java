package dev.tidewater.verify.sim;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.verify.sim.check.RollupChecker;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.jobs.Rollups;
import java.util.List;
import java.util.stream.Stream;

/** One seed's run of the {@link Rollups} job through a storm. */
final class RollupSimulation extends StormSimulation {
    private final Cluster cluster = new Cluster(world, scenario, _ -> Rollups.job(scenario.partitioner()));
    private long latestMillis = 1_000;

    RollupSimulation(long seed) {
        super(seed);
    }

    @Override
    void play() {
        RollupChecker checker = new RollupChecker();
        playStorm(cluster, checker, checker::missing);
    }

    @Override
    void sendBurst() {
        latestMillis += dice.below(30);
        for (int left = dice.between(1, 16); left > 0; left--) {
            send(
                    "k" + dice.skewed(scenario.keys(), scenario.skew()),
                    latestMillis - dice.below((int) Rollups.LATENESS_MILLIS));
        }
    }

    @Override
    void sendLast() {
        for (int index = 0; index < scenario.partitions(); index++) {
            send(keyIn(index), RollupChecker.END_MILLIS);
        }
    }

    private String keyIn(int partition) {
        return Stream.iterate("end", key -> key + "!")
                .filter(key -> scenario.partitionOf(key) == partition)
                .findFirst()
                .orElseThrow();
    }

    private void send(String key, long millis) {
        Entry event = new Entry(Codecs.STRING.encode(key), Codecs.LONG.encode(millis), List.of());
        cluster.kafka()
                .partitions(Rollups.INPUT)
                .get(scenario.partitionOf(key))
                .produce(List.of(event), timeline().wallMillis(), 0);
    }
}
