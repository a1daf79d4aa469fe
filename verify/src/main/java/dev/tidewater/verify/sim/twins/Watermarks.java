package dev.tidewater.verify.sim.twins;

import dev.tidewater.verify.sim.cluster.Scenario;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The watermarks of one topic's partitions, as the manual derives them from its log. A key that a growth moves goes by the higher of two:
 * its new partition's, and the one that its first partition had at the growth.
 */
final class Watermarks {
    private final Scenario scenario;
    private final Map<Sent, Long> met = new HashMap<>();

    /** For each partition, the record that raised its watermark to each value. */
    private final List<NavigableMap<Long, Sent>> raises = new ArrayList<>();

    /** @param growthMillis when the topic went to each of its later numbers of partitions */
    Watermarks(Scenario scenario, List<Sent> records, NavigableMap<Long, Integer> growthMillis) {
        this.scenario = scenario;
        List<Long> atGrowth = List.of();
        addPartitions(scenario.partitions());
        for (Sent sent : records) {
            Map.Entry<Long, Integer> growth = growthMillis.lowerEntry(sent.arrivalMillis());
            if (growth != null && growth.getValue() > raises.size()) {
                atGrowth = raises.stream().map(Watermarks::highestOf).toList();
                addPartitions(growth.getValue());
            }
            NavigableMap<Long, Sent> own = raises.get(scenario.partitionOf(sent.key(), raises.size()));
            long floor = atGrowth.isEmpty() ? Long.MIN_VALUE : atGrowth.get(scenario.partitionOf(sent.key()));
            met.put(sent, Math.max(floor, highestOf(own)));
            if (watermarkAfter(sent) > highestOf(own)) {
                own.put(watermarkAfter(sent), sent);
            }
        }
    }

    long metBy(Sent sent) {
        return Objects.requireNonNull(met.get(sent));
    }

    /** The record that takes the last partition to a time, or that of one key. With a growth, it is one from the first to the last. */
    Cause reaching(long millis, Optional<String> onlyKey) {
        boolean hasGrown = raises.size() > scenario.partitions();
        List<NavigableMap<Long, Sent>> awaited = hasGrown
                ? raises
                : onlyKey.map(key -> List.of(raises.get(scenario.partitionOf(key))))
                        .orElse(raises);
        List<Sent> records = awaited.stream()
                .map(partition ->
                        Objects.requireNonNull(partition.ceilingEntry(millis)).getValue())
                .sorted(Comparator.comparingLong(Sent::sentMillis))
                .toList();
        return new Cause(hasGrown ? records.getFirst() : records.getLast(), records.getLast());
    }

    private void addPartitions(int count) {
        while (raises.size() < count) {
            raises.add(new TreeMap<>());
        }
    }

    private static long highestOf(NavigableMap<Long, Sent> partition) {
        return partition.isEmpty() ? Long.MIN_VALUE : partition.lastKey();
    }

    private static long watermarkAfter(Sent sent) {
        return Script.TABLES.contains(sent.topic())
                ? sent.stampMillis() - 1
                : Script.timeOf(Objects.requireNonNull(sent.value())) - Script.DISORDER.toMillis() - 1;
    }
}
