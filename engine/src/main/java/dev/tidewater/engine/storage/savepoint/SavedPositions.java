package dev.tidewater.engine.storage.savepoint;

import dev.tidewater.engine.storage.checkpoint.AddedSource;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.LeaderEpochEnd;
import dev.tidewater.engine.storage.checkpoint.SlicePosition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** How far each key of one stage had come when a savepoint was cut. */
public final class SavedPositions {
    private final List<NavigableMap<Integer, SlicePosition>> partitions = new ArrayList<>();

    private final List<List<LeaderEpochEnd>> readEnds = new ArrayList<>();

    /** By partition, those of the sources that growths have added. */
    private final Map<Integer, List<Long>> addedOffsets = new TreeMap<>();

    public SavedPositions(Savepoint savepoint, int stage) {
        for (int partition = 0; partition < savepoint.inputs().get(stage).partitions(); partition++) {
            NavigableMap<Integer, SlicePosition> byHash = new TreeMap<>();
            savepoint.partsOf(stage, partition).stream()
                    .flatMap(part -> part.segments().stream())
                    .forEach(segment -> byHash.put(segment.slice().from(), segment));
            partitions.add(byHash);
            savepoint.partsOf(stage, partition).forEach(this::noteAddedSources);
            readEnds.add(LeaderEpochEnd.from(
                    0,
                    savepoint.partsOf(stage, partition).stream()
                            .flatMap(part -> part.source().readEnds().stream())
                            .toList()));
        }
    }

    private void noteAddedSources(Checkpoint part) {
        for (AddedSource added : part.added()) {
            List<Long> offsets = addedOffsets.computeIfAbsent(added.source().partition(), _ -> new ArrayList<>());
            part.in(added.source()).segments().forEach(segment -> offsets.add(segment.offset()));
        }
    }

    /** Where keys go on in a partition, whether it is their home or a growth has brought them there. */
    public LongSummaryStatistics offsetsOfAllSourcesIn(int partition) {
        List<Long> offsets = new ArrayList<>(addedOffsets.getOrDefault(partition, List.of()));
        if (partition < partitions() || offsets.isEmpty()) {
            offsets.addAll(List.of(firstUnread(partition), furthest(partition)));
        }
        return offsets.stream().mapToLong(Long::longValue).summaryStatistics();
    }

    /** How many the stage had. */
    public int partitions() {
        return partitions.size();
    }

    /** They cover all hashes, in order. */
    public Collection<SlicePosition> segmentsOf(int partition) {
        return partitions.get(partition).values();
    }

    public SlicePosition at(int partition, int hash) {
        return partitions.get(partition).floorEntry(hash).getValue();
    }

    /** What the saved job had seen of a partition. */
    public List<LeaderEpochEnd> readEndsOf(int partition) {
        return partition < partitions() ? readEnds.get(partition) : List.of();
    }

    /** Whether a record's effects are in the savepoint. Nothing of a partition that was added since is. */
    public boolean hasRead(int partition, int hash, long offset) {
        return partition < partitions() && offset < at(partition, hash).offset();
    }

    /** All the offsets at which some keys go on, ascending. */
    public List<Long> offsetsIn(int partition) {
        return segmentsOf(partition).stream()
                .map(SlicePosition::offset)
                .distinct()
                .sorted()
                .toList();
    }

    /** The first offset that some key has not passed. */
    public long firstUnread(int partition) {
        return partition < partitions()
                ? segmentsOf(partition).stream()
                        .mapToLong(SlicePosition::offset)
                        .min()
                        .orElseThrow()
                : 0;
    }

    /** The first offset that no key has passed. */
    public long furthest(int partition) {
        return partition < partitions()
                ? segmentsOf(partition).stream()
                        .mapToLong(SlicePosition::offset)
                        .max()
                        .orElseThrow()
                : 0;
    }

    /**
     * What it costs to go on in a partition that now runs from {@code start} to {@code end}, if that leaves out a saved offset.
     */
    public Optional<String> lossIn(String topic, int partition, long start, long end) {
        LongSummaryStatistics offsets = offsetsOfAllSourcesIn(partition);
        long first = offsets.getMin();
        long furthest = offsets.getMax();
        List<String> losses = new ArrayList<>();
        if (first < start) {
            losses.add("offsets %d to %d were deleted unread, and are never processed".formatted(first, start - 1));
        }
        if (furthest > end) {
            losses.add(
                    "it ends at offset %d but had been read up to %d, so the lost records stay in the state, and any that have taken their offsets are skipped"
                            .formatted(end, furthest));
        }
        return losses.isEmpty()
                ? Optional.empty()
                : Optional.of(topic + "-" + partition + ": " + String.join("; ", losses));
    }
}
