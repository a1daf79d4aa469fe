package dev.tidewater.verify.sim.faults;

import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What can happen to the topic of ticks alone. None of it may stop a job, or change an answer whose senders are sound. */
public final class TickLosses {
    private static final Logger LOG = LoggerFactory.getLogger(TickLosses.class);
    private static final String TOPIC = Cluster.TOPICS.ticks();

    private enum Loss {
        EXPIRY,
        NEW_TOPIC,
        LOST_TAIL,
        OUTAGE,
        STRANGERS_RECORD
    }

    private final Timeline timeline;
    private final Dice dice;
    private final SimKafka kafka;

    /** @param dice its own, so that it changes no other choice of a seed */
    public TickLosses(Timeline timeline, Dice dice, SimKafka kafka) {
        this.timeline = timeline;
        this.dice = dice;
        this.kafka = kafka;
    }

    /** Has a few of them happen within so long, or none. */
    public void strikeWithin(long nanos) {
        for (int left = dice.between(-2, 4); left > 0; left--) {
            timeline.after(dice.uniform(0, nanos), () -> strike(dice.pick(List.of(Loss.values()))));
        }
    }

    private void strike(Loss loss) {
        LOG.info("the ticks suffer {}", loss);
        SimPartition ticks = kafka.partitions(TOPIC).getFirst();
        switch (loss) {
            case EXPIRY -> {
                var _ = ticks.trim(dice.uniform(0, ticks.extent().end() + 1));
            }
            case NEW_TOPIC -> kafka.empty(TOPIC);
            case LOST_TAIL -> ticks.electUncleanly(dice.between(1, 40), (_, _) -> {});
            case OUTAGE ->
                timeline.after(dice.spread(Timeline.MILLIS, 20 * Timeline.SECONDS), kafka.takeOffline(TOPIC));
            case STRANGERS_RECORD -> ticks.writeStray(new Entry(null, new byte[dice.below(40)], List.of()));
        }
    }
}
