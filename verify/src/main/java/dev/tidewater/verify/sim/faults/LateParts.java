package dev.tidewater.verify.sim.faults;

import dev.tidewater.engine.controller.log.ControlRecord;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.journal.RecordPart;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.wire.WireFormat;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.PartSituation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.World;

/** Lands a second copy of a part now and then: among the parts of its own record, or of a later one. It also holds one up. */
public final class LateParts implements SimPartition.Observer {
    private static final double ODDS_PER_PART = 0.01;

    private final World world;
    private final Dice dice;
    private final SimKafka kafka;
    private boolean stopped;
    private boolean hasHeld;

    public LateParts(World world, SimKafka kafka) {
        this.world = world;
        this.dice = world.dice().fork();
        this.kafka = kafka;
    }

    /** Holds the last part of one commit for so long that its writer is likely to be fenced meanwhile. */
    public void holdOneFor(long nanos) {
        kafka.stalls().holdAppends((partition, record) -> {
            boolean holds = !stopped
                    && !hasHeld
                    && partition.topic().equals(Cluster.TOPICS.journal())
                    && JournalRecord.FORMAT.decode(record) instanceof JournalRecord.Part part
                    && part.piece().index() == part.piece().count() - 1
                    && dice.chance(10 * ODDS_PER_PART);
            hasHeld |= holds;
            return holds ? nanos : 0;
        });
    }

    public void stop() {
        stopped = true;
    }

    @Override
    public void onReplicated(Partition partition, long offset, Entry entry) {
        if (!stopped && isPart(partition.topic(), entry) && dice.chance(ODDS_PER_PART)) {
            SimPartition log = kafka.partitions(partition.topic()).get(partition.index());
            world.coverage().reached(PartSituation.PART_REPEATED);
            world.timeline().after(dice.spread(1_000, 300 * Timeline.MILLIS), () -> log.writeStray(entry));
        }
    }

    private static boolean isPart(String topic, Entry entry) {
        WireFormat<?> format = topic.equals(Cluster.TOPICS.control()) ? ControlRecord.FORMAT : JournalRecord.FORMAT;
        byte[] bytes = entry.value();
        return (topic.equals(Cluster.TOPICS.control()) || topic.equals(Cluster.TOPICS.journal()))
                && bytes != null
                && format.decodeIfOurs(bytes, 0, bytes.length).orElse(null) instanceof RecordPart;
    }
}
