package dev.tidewater.engine.keyspace;

import dev.tidewater.api.Partitioner;
import java.util.List;
import java.util.NavigableMap;

/**
 * Picks the records of a partition that belong to one source of one home. Every record belongs to exactly one, whenever it is read:
 * a number of partitions counts for it only from that {@linkplain Growth#starts growth's start} on.
 *
 * <p>A key can come back to a partition. What it has there before that growth's {@link GrowthCut} was sent by an earlier number, and belongs to
 * the source that would have taken it in a job that kept up.
 *
 * <p>A record that fits no number, or has no key that a partitioner places, belongs to the partition's first source of the home
 * that is its own number modulo the homes.
 */
public final class SourceFilter {
    private final PartitionHistory history;
    private final Partitioner partitioner;
    private final int home;
    private final Source source;
    private final boolean takesStrays;
    private final List<NavigableMap<Integer, Long>> starts;
    private final long lastStart;
    private final long[] cutEnds;

    public SourceFilter(PartitionHistory history, Partitioner partitioner, int home, Source source) {
        this.history = history;
        this.partitioner = partitioner;
        this.home = home;
        this.source = source;
        this.takesStrays = history.takesStrays(home, source);
        this.starts = history.growths().stream()
                .map(growth -> growth.startsIn(source.partition()))
                .toList();
        this.lastStart =
                starts.stream().flatMap(offsets -> offsets.values().stream()).reduce(0L, Math::max);
        this.cutEnds = history.growths().stream()
                .mapToLong(growth -> growth.cut().orElse(GrowthCut.UNSEEN).endOf(source.partition()))
                .toArray();
    }

    /** @param hash the key's {@linkplain Keys#hash place within its partition} */
    public boolean takes(byte[] bytes, int keyStart, int keyLength, int hash, long offset) {
        if (partitioner == Partitioner.NONE || keyLength < 1) {
            return takesStrays;
        }
        int placement = Keys.hashBy(partitioner, bytes, keyStart, keyLength);
        int generation = history.generationOf(placement, source.partition(), growthsBefore(hash, offset, true));
        if (generation < 0) {
            // Where Kafka has lost records that no range had read, newer ones can lie before the cut.
            generation = history.generationOf(placement, source.partition(), growthsBefore(hash, offset, false));
        }
        for (int missed = 1; generation < 0 && missed <= starts.size(); missed++) {
            if (history.wasMissed(missed)
                    && history.places(missed, placement, source.partition())
                    && hasStarted(missed, hash, offset)) {
                generation = missed;
            }
        }
        return generation < 0
                ? takesStrays
                : generation == source.generation() && Integer.remainderUnsigned(placement, history.homes()) == home;
    }

    /** Whether a later source may have records of a key that this one takes. */
    public boolean mayPassOn(byte[] bytes, int keyStart, int keyLength) {
        if (partitioner == Partitioner.NONE || keyLength < 1) {
            return true;
        }
        int placement = Keys.hashBy(partitioner, bytes, keyStart, keyLength);
        for (int generation = source.generation(); generation <= starts.size(); generation++) {
            if (!history.places(generation, placement, source.partition())) {
                return true;
            }
        }
        return false;
    }

    private int growthsBefore(int hash, long offset, boolean byCuts) {
        int count = starts.size();
        while (count > 0
                && (history.wasMissed(count)
                        || !hasStarted(count, hash, offset)
                        || (byCuts && offset < cutEnds[count - 1]))) {
            count--;
        }
        return count;
    }

    private boolean hasStarted(int generation, int hash, long offset) {
        return offset >= lastStart
                || offset >= starts.get(generation - 1).floorEntry(hash).getValue();
    }
}
