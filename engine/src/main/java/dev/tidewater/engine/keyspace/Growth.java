package dev.tidewater.engine.keyspace;

import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;

/**
 * One step in which an input topic gained partitions while a job was reading it.
 *
 * @param partitions the number that it had afterwards
 * @param firstEpoch the epochs from this one on read by that number. Its plan gave every range of the stage a new epoch
 * @param starts where the earlier epochs stopped in the older partitions, in order. There are none until all of them are closed
 * @param isComplete whether producers have long had time to learn the number, and the job has processed all that they sent before
 * @param cut absent if it was followed below feature level 3, or the number is one that the job had missed
 */
public record Growth(
        @Field(1) int partitions,
        @Field(2) Epoch firstEpoch,
        @Field(3) List<Start> starts,
        @Field(4) boolean isComplete,
        @Field(940) Optional<GrowthCut> cut) {
    /**
     * The offset from which the new number counts, for the keys of one partition from a hash up to that of the next start.
     *
     * @param watermark that of the partition's own records before the offset, if the growth has a cut
     */
    public record Start(
            @Field(1) int partition,
            @Field(2) int fromHash,
            @Field(3) long offset,
            @Field(940) Optional<Long> watermark) {
        public Start(int partition, int fromHash, long offset) {
            this(partition, fromHash, offset, Optional.empty());
        }
    }

    public static Growth proposed(int partitions, Epoch firstEpoch) {
        return new Growth(partitions, firstEpoch, List.of(), false, Optional.empty());
    }

    public Growth withCut(Optional<GrowthCut> other) {
        return new Growth(partitions, firstEpoch, starts, isComplete, other);
    }

    /** If so, none of its epochs can begin yet. */
    public boolean awaitsStarts() {
        return starts.isEmpty();
    }

    public Growth startingAt(List<Start> places) {
        return new Growth(partitions, firstEpoch, places, isComplete, cut);
    }

    /** The offsets in one partition, by the hash from which each holds. A new partition has only records of the new number. */
    public NavigableMap<Integer, Long> startsIn(int partition) {
        NavigableMap<Integer, Long> offsets = new TreeMap<>(Map.of(0, 0L));
        starts.stream()
                .filter(start -> start.partition == partition)
                .forEach(start -> offsets.put(start.fromHash, start.offset));
        return offsets;
    }

    /** The watermark that a partition had at the start of one key. */
    public long watermarkAt(int partition, int hash) {
        return starts.stream()
                .filter(start -> start.partition == partition && start.fromHash <= hash)
                .reduce((_, later) -> later)
                .flatMap(Start::watermark)
                .orElse(Long.MIN_VALUE);
    }

    /** With its starts and its cut in one partition changed. */
    public Growth withOffsetsIn(int partition, LongUnaryOperator change) {
        return startingAt(starts.stream()
                        .map(start -> start.partition == partition
                                ? new Start(
                                        partition, start.fromHash, change.applyAsLong(start.offset), start.watermark)
                                : start)
                        .toList())
                .withCut(cut.map(it -> it.withEndOf(partition, change)));
    }

    /** Every range has passed its starts, so one for each partition will do. */
    public Growth completed() {
        Map<Integer, Long> lowest = new TreeMap<>();
        starts.forEach(start -> lowest.merge(start.partition, start.offset, Math::min));
        List<Start> few = lowest.entrySet().stream()
                .map(entry -> new Start(entry.getKey(), 0, entry.getValue()))
                .toList();
        return new Growth(partitions, firstEpoch, few, true, cut);
    }

    /** For a job that starts from a savepoint, all of whose epochs come after it. */
    public Growth beforeEveryEpoch() {
        return new Growth(partitions, new Epoch(0), starts, isComplete, cut);
    }
}
