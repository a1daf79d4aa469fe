package dev.tidewater.engine.protocol;

import static java.util.stream.Collectors.joining;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.wire.Field;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Some of a job's output partitions, as one bitmap for each topic.
 *
 * @param isAll whether it stands for every partition that there is, in which case it lists none
 * @param topics in the order of their names, and none of them empty, so that equal sets are equal records
 */
public record PartitionSet(
        @Field(1) boolean isAll, @Field(2) List<OfTopic> topics) {
    public static final PartitionSet NONE = new PartitionSet(false, List.of());
    public static final PartitionSet ALL = new PartitionSet(true, List.of());

    private static final int MAX_NAMED = 5;

    /** @param words as in {@link BitSet#toLongArray} */
    public record OfTopic(@Field(1) String name, @Field(2) List<Long> words) {
        private BitSet bits() {
            return BitSet.valueOf(words.stream().mapToLong(Long::longValue).toArray());
        }

        private boolean has(int index) {
            int word = index / Long.SIZE;
            return word < words.size() && (words.get(word) & (1L << index)) != 0;
        }
    }

    public static PartitionSet of(Stream<Partition> partitions) {
        Map<String, BitSet> indexes = new TreeMap<>();
        partitions.forEach(partition ->
                indexes.computeIfAbsent(partition.topic(), _ -> new BitSet()).set(partition.index()));
        return of(indexes);
    }

    /** Every partition of a topic. */
    public static PartitionSet ofWhole(String topic, int partitions) {
        BitSet all = new BitSet();
        all.set(0, partitions);
        return of(Map.of(topic, all));
    }

    /** @param indexes in the order of the topics' names */
    private static PartitionSet of(Map<String, BitSet> indexes) {
        List<OfTopic> topics = new ArrayList<>();
        indexes.forEach((name, bits) -> {
            if (!bits.isEmpty()) {
                topics.add(new OfTopic(
                        name, LongStream.of(bits.toLongArray()).boxed().toList()));
            }
        });
        return new PartitionSet(false, List.copyOf(topics));
    }

    public boolean isEmpty() {
        return !isAll && topics.isEmpty();
    }

    public boolean contains(Partition partition) {
        for (OfTopic topic : topics) {
            if (topic.name().equals(partition.topic())) {
                return topic.has(partition.index());
            }
        }
        return isAll;
    }

    public IntPredicate indexesIn(String topicName) {
        return topics.stream()
                .filter(topic -> topic.name().equals(topicName))
                .<IntPredicate>map(topic -> topic::has)
                .findFirst()
                .orElse(_ -> isAll);
    }

    public boolean covers(PartitionSet other) {
        return union(other).equals(this);
    }

    public PartitionSet intersect(PartitionSet other) {
        return isAll ? other : of(listed().filter(other::contains));
    }

    public PartitionSet union(PartitionSet other) {
        if (isAll || other.isAll) {
            return ALL;
        }
        Map<String, BitSet> indexes = new TreeMap<>();
        Stream.concat(topics.stream(), other.topics.stream())
                .forEach(topic ->
                        indexes.computeIfAbsent(topic.name(), _ -> new BitSet()).or(topic.bits()));
        return of(indexes);
    }

    private Stream<Partition> listed() {
        return topics.stream()
                .flatMap(topic -> topic.bits().stream().mapToObj(index -> new Partition(topic.name(), index)));
    }

    @Override
    public String toString() {
        if (isAll) {
            return "any output";
        }
        long more = listed().count() - MAX_NAMED;
        return listed().limit(MAX_NAMED)
                .map(Partition::toString)
                .collect(joining(", ", "", more > 0 ? " and " + more + " more" : ""));
    }
}
