package dev.tidewater.verify.sim;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.verify.sim.check.SpellingsChecker;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.jobs.Spellings;
import java.util.List;

/** One seed's run of the {@link Spellings} job through a storm, in which every node that starts must find the job's layout. */
final class SpellingsSimulation extends StormSimulation {
    private final Cluster cluster = new Cluster(world, scenario, _ -> Spellings.job(scenario.partitioner()));
    private final SpellingsChecker checker = new SpellingsChecker();

    SpellingsSimulation(long seed) {
        super(seed);
    }

    @Override
    void play() {
        playStorm(cluster, checker, checker::missing);
    }

    @Override
    void sendBurst() {
        int number = dice.skewed(scenario.keys(), scenario.skew());
        for (int left = dice.between(1, 7); left > 0; left--) {
            // A job that begins at a lower level goes by the sender's bytes for good, so it gets one spelling.
            boolean isOwnSpelling = dice.chance(0.5) && cluster.startedAtLatestLevel();
            String key = (isOwnSpelling ? "k" : "K") + number;
            byte[] value = dice.chance(0.1) ? null : Codecs.STRING.encode(dice.chance(0.05) ? Spellings.BAD : "good");
            cluster.kafka()
                    .partitions(Spellings.INPUT)
                    .get(scenario.partitionOf(key))
                    .produce(
                            List.of(new Entry(Codecs.STRING.encode(key), value, List.of())),
                            timeline().wallMillis(),
                            dice.below(2));
        }
    }
}
