package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What each worker held when its last term ended, by the worker's id. It says which part of a shared file a restarted worker's disk has.
 * It is not restated, so a controller knows it only of the terms that it saw end. That makes it a hint, and no plan is wrong without it.
 */
public final class LastRanges {
    /** Ids may never come back. This is several times the largest fleet. */
    private static final int MAX_WORKERS = 4096;

    /**
     * A range, and the epoch in which the worker held it.
     *
     * @param wasHandedOver whether the worker stayed active without it, and had only its frozen copy
     * @param wasArriving whether its state was still on its way from another worker
     */
    public record Held(Epoch epoch, Range range, boolean wasHandedOver, boolean wasArriving) {}

    private final SequencedMap<String, List<Held>> byId = new LinkedHashMap<>();

    public List<Held> of(String id) {
        return byId.getOrDefault(id, List.of());
    }

    /** A term that had begun no range has left the disk as it was. */
    void onTermEnded(
            String id,
            Stream<EpochState> epochStates,
            Predicate<EpochState> isHandedOver,
            Predicate<EpochState> isArriving) {
        List<Held> ranges = epochStates
                .filter(EpochState::adopted)
                .map(epochState -> new Held(
                        epochState.epoch(),
                        epochState.range(),
                        isHandedOver.test(epochState),
                        isArriving.test(epochState)))
                .toList();
        if (!ranges.isEmpty()) {
            byId.putLast(id, ranges);
        }
        if (byId.size() > MAX_WORKERS) {
            byId.pollFirstEntry();
        }
    }
}
