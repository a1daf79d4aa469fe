package dev.tidewater.engine.controller.storage;

import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.TopicFloors;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** What each term has last said of its floors in the topics between stages. A new leader knows nothing, which only delays its trims. */
public final class ReportedFloors {
    private final Map<Term, Map<String, long[]>> byTerm = new HashMap<>();

    public void onReport(Term term, List<TopicFloors> topics) {
        if (!topics.isEmpty()) {
            byTerm.put(
                    term,
                    topics.stream()
                            .collect(Collectors.toMap(
                                    TopicFloors::topic,
                                    topic -> topic.offsets().stream()
                                            .mapToLong(Long::longValue)
                                            .toArray())));
        }
    }

    /**
     * Gives the lowest floor that a partition has, or 0 if some term has not said. It forgets all other terms.
     *
     * @param publishing the terms that have records to publish, or may yet have
     */
    public ToLongFunction<Partition> lowestOf(Set<Term> publishing) {
        byTerm.keySet().retainAll(publishing);
        return partition -> publishing.stream()
                .mapToLong(term -> floorOf(term, partition))
                .min()
                .orElse(0);
    }

    private long floorOf(Term term, Partition partition) {
        long[] floors = byTerm.getOrDefault(term, Map.of()).get(partition.topic());
        return floors == null || partition.index() >= floors.length ? 0 : floors[partition.index()];
    }
}
