package dev.tidewater.verify.sim.cluster;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlRecord;
import dev.tidewater.engine.port.LateCopy;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Violation;

/** No leader says that an output or a journal has lost its tail unless it has. A simulated operator would just accept that. */
final class FalseAlarms implements SimPartition.Observer {
    private final SimKafka kafka;
    private final WholeRecords<ControlRecord> records = new WholeRecords<>(ControlRecord.FORMAT);

    FalseAlarms(SimKafka kafka) {
        this.kafka = kafka;
    }

    @Override
    public void onReplicated(Partition partition, long offset, Entry entry) {
        if (partition.topic().equals(Cluster.TOPICS.control())
                && records.add(partition, entry).map(WholeRecords.Found::record).orElse(null)
                        instanceof ControlRecord.Batch batch) {
            batch.events().stream().filter(this::isFalseAlarm).forEach(event -> {
                throw new Violation("P5", "Kafka has lost no such thing, but the control log says " + event);
            });
        }
    }

    /** The first copy may have gone with a tail or a whole topic, after a reader had seen it. */
    private boolean mayHaveRepeated(LateCopy.Repeat repeat) {
        Partition name = repeat.partition();
        SimPartition partition = kafka.partitions(name.topic(), name.topicId()).get(name.index());
        return partition.hasLostBefore(Long.MAX_VALUE)
                || kafka.wasEverDeleted(name.topic())
                || partition.hasRepeatAt(repeat.firstOffset());
    }

    private boolean isFalseAlarm(ControlEvent event) {
        return switch (event) {
            case ControlEvent.OutputLost(Receipt receipt) ->
                !kafka.partitions(receipt.partition().topic(), receipt.end().topicId())
                        .get(receipt.partition().index())
                        .hasLostBefore(receipt.end().offset());
            case ControlEvent.CommitsLost _ ->
                kafka.partitions(Cluster.TOPICS.journal()).stream().noneMatch(it -> it.hasLostBefore(Long.MAX_VALUE));
            case ControlEvent.RepeatFound(LateCopy.Repeat repeat) -> !mayHaveRepeated(repeat);
            default -> false;
        };
    }
}
