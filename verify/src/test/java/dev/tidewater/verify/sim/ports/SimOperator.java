package dev.tidewater.verify.sim.ports;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.engine.port.KafkaOperator;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.verify.sim.world.World;
import java.util.List;

/** Does to the simulated Kafka what the contract does to the real one, by the same means as the simulator's faults. */
final class SimOperator implements KafkaOperator {
    private final World world;
    private final SimKafka kafka;
    private int topics;

    SimOperator(World world, SimKafka kafka) {
        this.world = world;
        this.kafka = kafka;
    }

    String createTopic(int partitions) {
        String topic = "topic-" + topics++;
        kafka.grow(topic, partitions);
        return topic;
    }

    @Override
    public String createCompactedTopic() {
        String topic = createTopic(1);
        kafka.partitions(topic).getFirst().requireKeys();
        return topic;
    }

    @Override
    public String createReplicatedTopic() {
        return createTopic(1);
    }

    @Override
    public void produce(Partition partition, String key, String value) {
        find(partition).produce(List.of(entry(key, value)), world.timeline().wallMillis(), 0);
    }

    @Override
    public Transaction beginTransaction(Partition partition) {
        SimTransaction transaction = new SimTransaction(world, find(partition));
        return new Transaction() {
            @Override
            public void send(String value) {
                transaction.send(entry("k", value));
            }

            @Override
            public void commit() {
                transaction.commit();
            }

            @Override
            public void abort() {
                transaction.abort();
            }
        };
    }

    @Override
    public void recreate(String topic, int partitions) {
        kafka.recreate(topic, partitions);
    }

    @Override
    public void addPartitions(String topic, int total) {
        kafka.grow(topic, total);
    }

    @Override
    public void deleteRecords(Partition partition, long beforeOffset) {
        find(partition).trim(beforeOffset);
    }

    @Override
    public void expireAll(Partition partition) {
        deleteRecords(partition, find(partition).extent().end());
    }

    @Override
    public void compact(Partition partition) {
        find(partition).compactByKey();
        produce(partition, "last", "");
    }

    @Override
    public void reassign(Partition partition) {
        find(partition).rebuildFromRecords();
    }

    @Override
    public Runnable depose(Partition partition) {
        return kafka.leaderOf(partition).depose();
    }

    private SimPartition find(Partition partition) {
        return kafka.partitions(partition.topic()).get(partition.index());
    }

    private static Entry entry(String key, String value) {
        return new Entry(key.getBytes(UTF_8), value.getBytes(UTF_8), List.of());
    }
}
