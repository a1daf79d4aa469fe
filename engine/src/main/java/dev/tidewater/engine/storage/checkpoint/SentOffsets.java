package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.wire.Field;
import java.util.ArrayList;
import java.util.List;

/**
 * How far some keys of a re-keyed stage have come in the topic that their senders write. One range reads each partition of that topic and
 * passes its records on in order, so a range that has had one of them has had all the earlier ones for its keys.
 *
 * <p>A range keeps a list of these, which has one element unless some of its keys are ahead of the others.
 *
 * @param reading names the topic as it is read now. The offsets of another reading say nothing
 * @param ends by partition
 */
public record SentOffsets(
        @Field(1480) Slice slice,
        @Field(1481) long reading,
        @Field(1482) List<End> ends) {
    public static final long UNKNOWN = -1;

    /** Every range may hear from every partition, so what a job stores must not be left to grow with the square of their number. */
    private static final int MAX_STORED = 64;

    /**
     * @param partition or the number of a {@link dev.tidewater.engine.keyspace.PartitionHistory.Lane}, once the topic has grown
     * @param offset the one after the last record that has come from there
     */
    public record End(
            @Field(1483) int partition, @Field(1484) long offset) {}

    /** An offset before which a key has had all its records of a partition, or {@link #UNKNOWN}. */
    public static long offsetIn(List<SentOffsets> known, long reading, int hash, int partition) {
        return known.stream()
                .filter(part -> part.reading == reading && part.slice.contains(hash))
                .flatMap(part -> part.ends.stream())
                .filter(end -> end.partition == partition)
                .mapToLong(End::offset)
                .max()
                .orElse(UNKNOWN);
    }

    /**
     * Adds these, which are of a whole range, to what was known.
     *
     * @param hasLeads whether some of the range's keys are ahead. If not, what holds for any of them holds for all
     */
    public List<SentOffsets> addedTo(List<SentOffsets> known, boolean hasLeads) {
        List<SentOffsets> all = new ArrayList<>();
        List<End> merged = ends;
        for (SentOffsets part : known) {
            if (part.reading == reading && (!hasLeads || part.slice.equals(slice))) {
                merged = highestOf(merged, part.ends);
            } else if (part.reading == reading) {
                all.add(part);
            }
        }
        all.add(new SentOffsets(slice, reading, merged));
        return List.copyOf(all);
    }

    /** Nothing if they are too many. An owner then knows only what it has seen itself. */
    static List<SentOffsets> asStored(List<SentOffsets> known) {
        return known.stream().mapToInt(part -> part.ends.size()).sum() > MAX_STORED ? List.of() : known;
    }

    static List<SentOffsets> inherit(Slice bounds, List<SourcePosition> parts) {
        return asStored(parts.stream()
                .flatMap(part -> part.sentOffsets().stream())
                .filter(part -> part.slice.overlaps(bounds))
                .map(part -> new SentOffsets(part.slice.intersect(bounds), part.reading, part.ends))
                .toList());
    }

    private static List<End> highestOf(List<End> some, List<End> others) {
        List<End> merged = new ArrayList<>();
        int next = 0;
        for (End end : some) {
            while (next < others.size() && others.get(next).partition < end.partition) {
                merged.add(others.get(next++));
            }
            boolean isInBoth = next < others.size() && others.get(next).partition == end.partition;
            End other = isInBoth ? others.get(next++) : end;
            merged.add(other.offset > end.offset ? other : end);
        }
        merged.addAll(others.subList(next, others.size()));
        return List.copyOf(merged);
    }
}
