package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.storage.checkpoint.PendingTombstones;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the rows of one replica's log that a later tombstone deletes. It is given one read after another, from {@link #nextOffset}.
 *
 * <p>It collects tombstones until it comes to the end or has no room for more. It then reads from its start again, and marks the rows
 * that those delete. So it keeps a bounded number of keys, and a bit for each offset.
 *
 * <p>Only tombstones before a given offset hide their rows. Of the later ones that delete a row, it notes where they lie.
 */
final class TombstoneScan {
    private static final int OFFSETS_PER_PAGE = 4096;

    /** The objects of one entry of the map. */
    private static final int BYTES_PER_TOMBSTONE = 128;

    /** The offsets of a key's last tombstone that hides rows, or 0, and of its last of all. */
    private record Deletions(long lastHiding, long last) {}

    private final Partition source;
    private final int servingEpoch;
    private final long from;
    private final long loadEnd;
    private final long hidingUntil;
    private final long maxBytes;
    private final Map<Long, BitSet> deletedByPage = new HashMap<>();
    private Map<ByteBuffer, Deletions> tombstones = new HashMap<>();
    private Optional<PendingTombstones> pending = Optional.empty();
    private long tombstoneBytes;
    private long lastTombstone;
    private long until;
    private long collectedUntil;
    private long markedUntil;

    TombstoneScan(Partition source, int servingEpoch, long from, long loadEnd, long hidingUntil, long maxBytes) {
        this.source = source;
        this.servingEpoch = servingEpoch;
        this.from = from;
        this.loadEnd = loadEnd;
        this.hidingUntil = hidingUntil;
        this.maxBytes = maxBytes;
        this.until = loadEnd;
        this.collectedUntil = from;
        this.markedUntil = from;
    }

    Partition source() {
        return source;
    }

    boolean isOfSameReplica(Records records) {
        return records.servingEpoch() == servingEpoch;
    }

    /** Whether it can judge a read, once it is done. */
    boolean covers(Partition partition, long offset, Records records, long wantedEnd) {
        return source.equals(partition)
                && isOfSameReplica(records)
                && from <= offset
                && wantedEnd <= loadEnd
                && Math.min(records.nextOffset(), wantedEnd) <= until;
    }

    boolean isDone() {
        return collectedUntil >= until && tombstones.isEmpty();
    }

    long nextOffset() {
        return isMarking() ? markedUntil : collectedUntil;
    }

    boolean isMarking() {
        return !tombstones.isEmpty() && (collectedUntil >= until || tombstoneBytes >= maxBytes);
    }

    /** Nothing can be read beyond what it has collected. */
    void endHere() {
        until = collectedUntil;
    }

    void take(Records records) {
        if (isMarking()) {
            mark(records);
        } else {
            collect(records);
        }
    }

    Optional<PendingTombstones> pending() {
        return pending;
    }

    boolean isHidden(long offset) {
        BitSet page = deletedByPage.get(offset / OFFSETS_PER_PAGE);
        return page != null && page.get((int) (offset % OFFSETS_PER_PAGE));
    }

    private void collect(Records records) {
        for (int i = 0; i < records.count() && records.offsets()[i] < until; i++) {
            int start = records.keyStarts()[i];
            int length = records.keyLengths()[i];
            if (records.valueLengths()[i] < 0 && length > 0 && !records.isOversized(i)) {
                lastTombstone = records.offsets()[i];
                tombstones.merge(
                        ByteBuffer.wrap(Arrays.copyOfRange(records.data(), start, start + length)),
                        new Deletions(lastTombstone < hidingUntil ? lastTombstone : 0, lastTombstone),
                        (earlier, next) ->
                                new Deletions(Math.max(earlier.lastHiding(), next.lastHiding()), next.last()));
                tombstoneBytes += BYTES_PER_TOMBSTONE + length;
            }
        }
        collectedUntil = records.nextOffset();
    }

    private void mark(Records records) {
        for (int i = 0; i < records.count(); i++) {
            long offset = records.offsets()[i];
            Deletions deletions = records.valueLengths()[i] >= 0 && records.keyLengths()[i] > 0
                    ? tombstones.get(ByteBuffer.wrap(records.data(), records.keyStarts()[i], records.keyLengths()[i]))
                    : null;
            if (deletions == null || offset > deletions.last()) {
                continue;
            }
            if (offset >= deletions.lastHiding()) {
                pending = PendingTombstones.at(deletions.last(), servingEpoch).addedTo(pending);
            } else {
                deletedByPage
                        .computeIfAbsent(offset / OFFSETS_PER_PAGE, _ -> new BitSet())
                        .set((int) (offset % OFFSETS_PER_PAGE));
            }
        }
        markedUntil = records.nextOffset();
        if (markedUntil >= lastTombstone) {
            tombstones = new HashMap<>();
            tombstoneBytes = 0;
            markedUntil = from;
        }
    }
}
