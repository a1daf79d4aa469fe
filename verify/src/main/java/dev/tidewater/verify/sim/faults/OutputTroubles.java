package dev.tidewater.verify.sim.faults;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;

import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.World;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What operators and brokers do to output topics, best while some nodes are away with outputs unacknowledged. */
public final class OutputTroubles {
    private static final Logger LOG = LoggerFactory.getLogger(OutputTroubles.class);

    /** A publisher's evidence, and then a late request. */
    private static final long QUIET_NANOS = 10 * SECONDS + World.LONGEST_DELAY_NANOS + 2 * SECONDS;

    /** Room for any ordinary result, or a dead letter's headers. */
    private static final int MIN_MESSAGE_BYTES = 500;

    private final World world;
    private final Dice dice;
    private final SimKafka kafka;
    private final List<String> topics;
    private final BiConsumer<Partition, Entry> onUndetectableLoss;
    private final ObjIntConsumer<String> onSizeLimit;

    /** @param onUndetectableLoss is told of each record that a topic has lost, and that may be published again with nobody asked */
    public OutputTroubles(
            World world,
            Cluster cluster,
            BiConsumer<Partition, Entry> onUndetectableLoss,
            ObjIntConsumer<String> onSizeLimit) {
        this.world = world;
        this.dice = world.dice().fork();
        this.kafka = cluster.kafka();
        this.topics = cluster.job().outputTopics();
        this.onUndetectableLoss = onUndetectableLoss;
        this.onSizeLimit = onSizeLimit;
    }

    public void lowerSizeLimits() {
        for (String topic : topics) {
            int bytes = (int) dice.spread(MIN_MESSAGE_BYTES, 5_000);
            LOG.info("{} now takes batches of {} bytes", topic, bytes);
            kafka.setMaxMessageBytes(topic, bytes);
            onSizeLimit.accept(topic, bytes);
        }
    }

    public void raiseSizeLimits() {
        topics.forEach(topic -> kafka.setMaxMessageBytes(topic, SimPartition.DEFAULT_MAX_MESSAGE_BYTES));
    }

    /** Every partition loses its tail, and whoever had learnt its end now has too high a floor. */
    public void cutBack() {
        topics.forEach(topic -> kafka.partitions(topic).forEach(partition -> electUncleanly(topic, partition)));
    }

    /** Their brokers forget the producers whose records are gone. */
    public void wipeAll() {
        topics.forEach(this::wipe);
    }

    public void recreateAll() {
        topics.forEach(this::recreateInUse);
    }

    /** A new topic knows no producer, and has no limit on old stamps yet. */
    public void recreateAllOnceQuiet() {
        world.timeline().runFor(QUIET_NANOS);
        topics.forEach(this::recreate);
    }

    /** Lets an absence of this length pass, which began just now and after which nothing more is sent. */
    public void during(long absenceNanos) {
        world.timeline().runFor(dice.uniform(0, 100 * MILLIS));
        topics.forEach(this::harmAtOnce);
        if (absenceNanos < QUIET_NANOS) {
            world.timeline().runFor(absenceNanos);
            return;
        }
        world.timeline().runFor(QUIET_NANOS);
        topics.forEach(this::harmWhenQuiet);
        world.timeline().runFor(absenceNanos - QUIET_NANOS);
        topics.forEach(this::harmWhenQuiet);
    }

    private void harmAtOnce(String topic) {
        switch (dice.below(8)) {
            case 0, 1 -> purge(topic);
            case 2 -> compact(topic);
            case 3 -> electUncleanly(topic, dice.pick(kafka.partitions(topic)));
            case 4 -> recreateInUse(topic);
            case 5 -> wipe(topic);
            default -> {}
        }
    }

    private void harmWhenQuiet(String topic) {
        switch (dice.below(8)) {
            case 0, 1 -> purge(topic);
            case 2, 3 -> compact(topic);
            case 4 -> wipe(topic);
            case 5 -> recreate(topic);
            default -> {}
        }
    }

    private void wipe(String topic) {
        purge(topic);
        LOG.info("{} is reassigned", topic);
        kafka.partitions(topic).forEach(SimPartition::rebuildFromRecords);
    }

    /** Retention and DeleteRecords look the same. */
    private void purge(String topic) {
        world.coverage().reached(Situation.OUTPUT_PURGED);
        for (SimPartition partition : kafka.partitions(topic)) {
            long end = partition.extent().end();
            partition.trim(dice.chance(0.7) ? end : end - dice.below(20));
            LOG.info("a partition of {} is purged to {}", topic, partition.extent());
        }
    }

    private void compact(String topic) {
        LOG.info("{} is compacted", topic);
        world.coverage().reached(Situation.OUTPUT_COMPACTED);
        kafka.partitions(topic).forEach(SimPartition::compact);
    }

    private void electUncleanly(String topic, SimPartition partition) {
        long lost = partition.electUncleanly(dice.between(1, 6), onUndetectableLoss);
        LOG.info("a partition of {} loses {} records in an unclean election", topic, lost);
        world.coverage().reached(Situation.OUTPUT_LOST_ITS_TAIL);
    }

    private void recreateInUse(String topic) {
        // The unreplicated ones too, which the old topic's readers may yet see.
        kafka.partitions(topic).forEach(partition -> partition.showRecords(onUndetectableLoss));
        recreate(topic);
    }

    private void recreate(String topic) {
        LOG.info("{} is deleted and created again", topic);
        world.coverage().reached(Situation.OUTPUT_RECREATED);
        kafka.recreate(topic, kafka.partitions(topic).size());
    }
}
