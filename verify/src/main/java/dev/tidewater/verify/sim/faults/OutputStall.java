package dev.tidewater.verify.sim.faults;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.ports.PartitionStalls;
import dev.tidewater.verify.sim.world.Dice;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One partition that the job writes to takes nothing, or takes long, until {@code end} is run. */
public record OutputStall(Partition partition, Runnable end) {
    private static final Logger LOG = LoggerFactory.getLogger(OutputStall.class);

    public static OutputStall begin(Dice dice, Cluster cluster) {
        String topic = dice.pick(List.copyOf(Cluster.TOPICS.outputsOf(cluster.job())));
        Partition partition = new Partition(
                topic, dice.below(cluster.kafka().partitions(topic).size()));
        LOG.info("{} stalls", partition);
        PartitionStalls stalls = cluster.kafka().stalls();
        return new OutputStall(
                partition,
                switch (dice.below(5)) {
                    case 0, 1 -> stalls.fail(partition);
                    case 2, 3 -> stalls.freeze(partition);
                    default -> stalls.slowDown(partition, dice.spread(50 * MILLIS, 2 * SECONDS));
                });
    }
}
