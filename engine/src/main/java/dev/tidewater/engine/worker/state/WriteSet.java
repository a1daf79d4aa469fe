package dev.tidewater.engine.worker.state;

import dev.tidewater.api.Codec;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.RangeDeletions;
import dev.tidewater.engine.storage.cell.RangeDeletions.Stretch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One call's writes, sorted by name and kept apart until the call has returned. */
public final class WriteSet {
    private static final int CELL_OVERHEAD_BYTES = 8;

    private final List<byte[]> names = new ArrayList<>();
    private final List<byte @Nullable []> values = new ArrayList<>();

    /** These are older than the cells above. */
    private final RangeDeletions deletions = new RangeDeletions();

    private long bytes;
    private int version;

    /** One more write, to a name that is not among the others. */
    private @Nullable Unencoded<?> unencoded;

    public @Nullable Unencoded<?> unencoded() {
        return unencoded;
    }

    public boolean isEmpty() {
        return names.isEmpty() && unencoded == null && deletions.isEmpty();
    }

    /** Counts overwritten cells too, and for an unencoded value the most that it may take. */
    public long bytes() {
        return bytes;
    }

    /**
     * If the only write is unencoded and the key holds no other state's value, lets the key hold it.
     *
     * @return the most bytes that it will take, or -1 if it was not left
     */
    public int leaveWith(KeyHandle key) {
        if (unencoded == null || !names.isEmpty() || !deletions.isEmpty()) {
            return -1;
        }
        Unencoded<?> held = key.held();
        if (held == null) {
            key.hold(unencoded);
        } else if (!held.replaceWith(unencoded)) {
            return -1;
        }
        return unencoded.mostBytes();
    }

    /** Makes ordinary writes of the unencoded one, and of the older one that the key holds unless that is replaced. */
    public void encodeAllOf(KeyHandle key) {
        if (unencoded != null) {
            put(unencoded.name(), unencoded.encode());
        }
        Unencoded<?> held = key.held();
        if (held != null && find(held.name()) < 0) {
            put(held.name(), held.encode());
        }
        key.hold(null);
    }

    /** Encodes the writes as cells, with their deletions. */
    public void writeTo(CellWriter cells) {
        if (!deletions.isEmpty()) {
            for (byte[] name : deletions.names()) {
                cells.add(name, name.length, name, 0, 0);
            }
        }
        for (int i = 0; i < size(); i++) {
            writeTo(cells, i);
        }
    }

    public void writeTo(CellWriter cells, int index) {
        byte[] name = names.get(index);
        byte[] value = values.get(index);
        cells.add(name, name.length, value == null ? name : value, 0, value == null ? -1 : value.length);
    }

    public void clear() {
        names.clear();
        values.clear();
        if (!deletions.isEmpty()) {
            deletions.clear();
        }
        bytes = 0;
        unencoded = null;
    }

    /** Becomes a copy of another. */
    public void setTo(WriteSet other) {
        clear();
        names.addAll(other.names);
        values.addAll(other.values);
        other.deletedRanges().forEach(deleted -> deletions.add(deleted.from(), deleted.until(), 0));
        unencoded = other.unencoded;
        bytes = other.bytes;
        version++;
    }

    /** Deletes all the cells between two names, which must not include a whole state. */
    public void deleteRange(byte[] from, byte[] until) {
        forget(from, until);
        deletions.add(from, until, 0);
        bytes += from.length + until.length + 2 * CELL_OVERHEAD_BYTES;
    }

    /** Takes back the writes between two names. */
    public void forget(byte[] from, byte[] until) {
        int first = ceiling(from);
        int end = ceiling(until);
        names.subList(first, end).clear();
        values.subList(first, end).clear();
        version++;
    }

    /** Changes with every write to a cell that a scan can see. */
    public int version() {
        return version;
    }

    public List<Stretch> deletedRanges() {
        return deletions.isEmpty() ? List.of() : deletions.union();
    }

    public @Nullable Stretch deletionCovering(byte[] name) {
        return deletions.isEmpty() ? null : deletions.covering(name);
    }

    public @Nullable Stretch deletionBefore(byte[] name) {
        return deletions.before(name);
    }

    /** Where the next deleted range after a name starts, unless a bound comes first. */
    public byte[] nextDeletionOr(byte[] name, byte[] bound) {
        Stretch next = deletions.isEmpty() ? null : deletions.after(name);
        return next == null ? bound : CellNames.earlier(next.from(), bound);
    }

    public int size() {
        return names.size();
    }

    public byte[] name(int index) {
        return names.get(index);
    }

    /** Null for a deletion. */
    public byte @Nullable [] value(int index) {
        return values.get(index);
    }

    /** As {@link Collections#binarySearch}. */
    public int find(byte[] name) {
        if (names.isEmpty() || CellNames.compare(name, names.getLast()) > 0) {
            return -1 - names.size();
        }
        if (CellNames.compare(name, names.getFirst()) < 0) {
            return -1;
        }
        return Collections.binarySearch(names, name, CellNames::compare);
    }

    /** The index of the first write that is not before a name. */
    public int ceiling(byte[] name) {
        int index = find(name);
        return index >= 0 ? index : -1 - index;
    }

    /** Returns false if the value has to be encoded and put. */
    public <T> boolean putUnencoded(byte[] name, Codec<T> codec, T value) {
        boolean free = unencoded == null ? find(name) < 0 : unencoded.isOf(name);
        Unencoded<T> copy = free ? Unencoded.of(name, codec, value) : null;
        if (copy != null) {
            unencoded = copy;
            bytes += copy.mostBytes() + CELL_OVERHEAD_BYTES;
        }
        return copy != null;
    }

    /** A null value deletes. */
    public void put(byte[] name, byte @Nullable [] value) {
        if (unencoded != null && unencoded.isOf(name)) {
            unencoded = null;
        }
        bytes += name.length + (value == null ? 0 : value.length) + CELL_OVERHEAD_BYTES;
        version++;
        int index = find(name);
        if (index >= 0) {
            values.set(index, value);
        } else {
            names.add(-1 - index, name);
            values.add(-1 - index, value);
        }
    }
}
