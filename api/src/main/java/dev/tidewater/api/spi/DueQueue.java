package dev.tidewater.api.spi;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;
import java.nio.ByteBuffer;
import java.util.Map;

/**
 * Items that fall due in about the order in which they were added, with one timer for them all. A sweep takes a bounded
 * number from the front, so a collection may be far larger than one call could read.
 *
 * @param ends a ticket at or before the first item, and that of the next to come; present exactly while the timer is set
 */
record DueQueue<T>(ValueState<Ends> ends, MapState<Long, Stamped<T>> items, Codec<T> codec, Lease lease) {
    static final String ENDS = "-ends";

    private static final int MAX_PER_SWEEP = 256;
    private static final int SWEEPS_PER_LIFETIME = 8;

    /** Deals with an item that is due, and may add more. Returns false, having done nothing, if the budget is spent. */
    interface OnDue<T> {
        boolean accept(long ticket, T item, Budget budget);
    }

    /** What one sweep may still write, which is well within what one call may. Its first item always fits. */
    static final class Budget {
        private long leftBytes = 2 << 20;
        private boolean isFirstItem = true;

        boolean take(long bytes) {
            leftBytes -= bytes;
            return leftBytes >= 0 || isFirstItem;
        }
    }

    record Ends(long head, long tail) {}

    /** Where a queue is stored. */
    record Spec<T>(ValueSpec<Ends> ends, MapSpec<Long, Stamped<T>> items, Codec<T> codec) {
        Spec(String name, Codec<T> codec) {
            this(
                    new ValueSpec<>(name + ENDS, new EndsCodec()),
                    new MapSpec<>(name, Codecs.LONG, Stamped.codec(codec)),
                    codec);
        }

        DueQueue<T> open(KeyState state, Lease lease) {
            return new DueQueue<>(state.state(ends), state.state(items), codec, lease);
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

    /** Removes the items before a ticket, or from one on. The timer stays, and ends the queue if nothing is left. */
    void keepOnly(long from, long until) {
        Ends before = ends.get();
        if (before != null) {
            Ends after = new Ends(Math.max(before.head(), from), Math.min(before.tail(), until));
            items.removeRange(0L, after.head());
            items.removeRange(after.tail(), before.tail());
            ends.set(after);
        }
    }

    void sweep(OnDue<T> onDue) {
        Ends before = ends.orElse(new Ends(0, 0));
        long head = before.head();
        Budget budget = new Budget();
        for (Map.Entry<Long, Stamped<T>> item : items.scan(head, before.tail()).limit(MAX_PER_SWEEP)) {
            T due = item.getValue().present();
            // The item may be a map's key, which is written with its entry and again at the back of the queue.
            if (!lease.isOver(item.getValue())
                    || !budget.take(2L * codec.encode(due).length)
                    || !onDue.accept(item.getKey(), due, budget)) {
                break;
            }
            items.remove(item.getKey());
            head = item.getKey() + 1;
            budget.isFirstItem = false;
        }
        // A list may have gaps.
        Stamped<T> first =
                items.scan(head, null).first().map(Map.Entry::getValue).orElse(null);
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
