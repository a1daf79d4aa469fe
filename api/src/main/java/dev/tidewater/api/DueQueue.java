package dev.tidewater.api;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Items that fall due in about the order in which they were added, with one timer for them all. A sweep takes a bounded
 * number from the front, so a collection may be far larger than one call could read.
 *
 * @param ends the tickets of the first item and of the next to come; present exactly while the timer is set
 */
record DueQueue<T>(ValueState<Ends> ends, MapState<Long, Stamped<T>> items, Lease lease) {
    static final String ENDS = "-ends";

    private static final int MOST_PER_SWEEP = 256;
    private static final int SWEEPS_PER_LIFETIME = 8;

    record Ends(long head, long tail) {}

    /** Where a queue is stored. */
    record Spec<T>(ValueSpec<Ends> ends, MapSpec<Long, Stamped<T>> items) {
        Spec(String name, Codec<T> codec) {
            this(new ValueSpec<>(name + ENDS, new EndsCodec()), new MapSpec<>(name, Codecs.LONG, Stamped.codec(codec)));
        }

        DueQueue<T> open(KeyState state, Lease lease) {
            return new DueQueue<>(state.state(ends), state.state(items), lease);
        }
    }

    /** Returns the item's ticket. */
    long add(long dueMillis, T item) {
        Ends before = ends.get();
        if (before == null) {
            lease.sweepAt(dueMillis);
            before = new Ends(0, 0);
        }
        items.put(before.tail(), new Stamped<>(dueMillis, item));
        ends.set(new Ends(before.head(), before.tail() + 1));
        return before.tail();
    }

    void clear() {
        Ends before = ends.get();
        if (before != null) {
            items.clear();
            ends.set(new Ends(before.tail(), before.tail()));
        }
    }

    /** @param onDue is given each item that is taken, with its ticket, and may add more */
    void sweep(BiConsumer<Long, T> onDue) {
        Ends before = ends.orElse(new Ends(0, 0));
        long head = before.head();
        for (Map.Entry<Long, Stamped<T>> item : items.entries(head, Math.min(before.tail(), head + MOST_PER_SWEEP))) {
            if (!lease.isOver(item.getValue())) {
                break;
            }
            items.remove(head);
            onDue.accept(head++, item.getValue().present());
        }
        Stamped<T> first = items.get(head);
        if (first == null) {
            ends.clear();
            return;
        }
        ends.set(new Ends(head, ends.orElse(before).tail()));
        long pauseMillis = lease.ttl().lifetime().toMillis() / SWEEPS_PER_LIFETIME;
        lease.sweepAt(lease.isOver(first) ? lease.nowMillis() : Math.max(first.endMillis(), lease.after(pauseMillis)));
    }

    private static final class EndsCodec implements Codec<Ends> {
        @Override
        public byte[] encode(Ends ends) {
            return ByteBuffer.allocate(2 * Long.BYTES)
                    .putLong(ends.head())
                    .putLong(ends.tail())
                    .array();
        }

        @Override
        public Ends decode(byte[] bytes, int offset, int length) {
            ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
            return new Ends(in.getLong(), in.getLong());
        }
    }
}
