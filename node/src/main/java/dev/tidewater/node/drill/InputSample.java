package dev.tidewater.node.drill;

import dev.tidewater.engine.port.OutputRecords.Entry;
import java.util.List;
import java.util.Map;

/**
 * Records from a job's input topics.
 *
 * @param topics has no empty list
 * @param internal by stage, events that it has read from its internal topic, without their envelopes
 * @param results the newest records of its outputs
 * @param position changes when the job reads on
 */
public record InputSample(
        Map<String, List<Entry>> topics,
        Map<String, List<Entry>> internal,
        Map<String, List<Entry>> results,
        long position) {
    public static final InputSample EMPTY = new InputSample(Map.of(), Map.of(), Map.of(), 0);

    boolean isEmpty() {
        return topics.isEmpty();
    }

    int size() {
        return topics.values().stream().mapToInt(List::size).sum();
    }
}
