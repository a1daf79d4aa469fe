package dev.tidewater.verify.sim.check;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.time.ticks.Tick;
import dev.tidewater.engine.time.ticks.TopicEnds;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Violation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A tick names no record that Kafka has not acknowledged, and its cut has every change that was acknowledged before a record that it names.
 * A job with no join and no broadcast table writes none. It passes over topics that have lost records.
 */
public final class TickChecker implements SimPartition.Observer {
    private final Cluster cluster;

    /** For each partition of an input and offset, where the tables' partitions ended when that record was acknowledged. */
    private final Map<Partition, TreeMap<Long, Map<Partition, Long>>> tablesAt = new HashMap<>();

    private Map<Partition, Long> tableEnds = Map.of();

    public TickChecker(Cluster cluster) {
        this.cluster = cluster;
    }

    @Override
    public void onReplicated(Partition partition, long offset, Entry entry) {
        String topic = partition.topic();
        if (topic.equals(Cluster.TOPICS.ticks())) {
            byte[] value = Objects.requireNonNull(entry.value());
            Tick.FORMAT.decodeIfOurs(value, 0, value.length).ifPresent(this::check);
        } else if (cluster.job().broadcastTables().stream()
                .map(BroadcastTable::topic)
                .anyMatch(topic::equals)) {
            tableEnds = new HashMap<>(tableEnds);
            tableEnds.put(partition, offset + 1);
        } else if (cluster.job().stages().stream()
                .anyMatch(stage -> stage.input().equals(topic))) {
            TreeMap<Long, Map<Partition, Long>> byOffset = tablesAt.computeIfAbsent(partition, _ -> new TreeMap<>());
            if (byOffset.isEmpty() || !byOffset.lastEntry().getValue().equals(tableEnds)) {
                byOffset.put(offset, tableEnds);
            }
        }
    }

    private void check(Tick tick) {
        if (!Topics.hasTicks(cluster.job())) {
            throw new Violation("ticks", "a job that needs no ticks wrote " + tick);
        }
        for (TopicEnds ends : tick.inputs()) {
            for (int index = 0; index < ends.offsets().size() && isWhole(ends.topic()); index++) {
                Partition partition = new Partition(ends.topic(), index);
                long end = ends.offsets().get(index);
                if (end > cluster.kafka().partitions(ends.topic()).get(index).writtenEnd()) {
                    throw new Violation("ticks", partition + " has never reached its end in " + tick);
                }
                Optional.ofNullable(tablesAt.get(partition))
                        .map(byOffset -> byOffset.lowerEntry(end))
                        .ifPresent(last -> last.getValue().forEach((table, needed) -> require(tick, table, needed)));
            }
        }
    }

    private void require(Tick tick, Partition table, long needed) {
        Optional<TableCut.Table> cut =
                tick.cut().find(table.topic(), cluster.kafka().idOf(table.topic()));
        if (cut.isPresent() && isWhole(table.topic()) && cut.get().endOf(table.index()) < needed) {
            throw new Violation(
                    "ticks", "%s had reached %d before a record that is in %s".formatted(table, needed, tick));
        }
    }

    private boolean isWhole(String topic) {
        List<SimPartition> partitions = cluster.kafka().partitions(topic);
        return !cluster.kafka().wasEverDeleted(topic)
                && partitions.stream().noneMatch(partition -> partition.hasLostBefore(Long.MAX_VALUE));
    }
}
