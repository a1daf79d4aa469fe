package dev.tidewater.engine.worker.join;

import dev.tidewater.api.Context;
import dev.tidewater.api.MapState;
import dev.tidewater.api.spi.SourceMark;
import dev.tidewater.engine.worker.join.JoinState.HeldEvent;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The held records of one key in the join of a topic with itself, within one call. Each spelling's events and changes reach the join in their order, and
 * wait in a queue of their own. {@link RowOrder} merges the queues, so a key with one spelling keeps its exact order, whatever its timestamps.
 *
 * <p>Each record sets a timer, and each timer takes whichever record is first. That is safe because some record is still held that arrived no later
 * than the timer's own, and all that Kafka had before that record has arrived.
 */
record MergedSpellings(Context context, MapState<byte[], HeldEvent> queues) {
    /** @param number that of the timers which it has set */
    record Head(long number, HeldEvent record) {}

    static MergedSpellings of(Context context) {
        return new MergedSpellings(context, context.state(JoinState.BY_SPELLING));
    }

    void add(SourceMark mark, long number, HeldEvent record) {
        queues.put(nameOf(mark.origin(), number), record);
    }

    /** Of an event and a change with one timestamp, the change comes first. */
    Optional<Head> takeFirst(JoinRule rule, Predicate<HeldEvent> isChange) {
        Head first = null;
        for (Optional<Head> next = headFrom(nameOf(0, 0)); next.isPresent(); next = headAfter(next.get())) {
            Head head = next.get();
            if (first == null
                    || precedes(head, first, rule, isChange)
                    || (head.number < first.number && !precedes(first, head, rule, isChange))) {
                first = head;
            }
        }
        Optional<Head> taken = Optional.ofNullable(first);
        taken.ifPresent(head -> queues.remove(nameOf(markOf(head).origin(), head.number)));
        return taken;
    }

    private boolean precedes(Head one, Head other, JoinRule rule, Predicate<HeldEvent> isChange) {
        boolean winsATie = isChange.test(one.record) && !isChange.test(other.record);
        return orderOf(one, rule, winsATie)
                .isOvertakenBy(orderOf(other, rule, false).change());
    }

    private RowOrder orderOf(Head head, JoinRule rule, boolean winsATie) {
        return new RowOrder(context, rule, head.record.source(), head.record.timestampMillis(), markOf(head), winsATie);
    }

    private Optional<Head> headAfter(Head head) {
        return headFrom(nameOf(markOf(head).origin(), Long.MAX_VALUE));
    }

    private Optional<Head> headFrom(byte[] name) {
        return queues.scan(name, null).first().map(MergedSpellings::headOf);
    }

    private static Head headOf(Map.Entry<byte[], HeldEvent> entry) {
        return new Head(ByteBuffer.wrap(entry.getKey()).getLong(Integer.BYTES), entry.getValue());
    }

    private static SourceMark markOf(Head head) {
        return head.record.mark().orElseThrow();
    }

    private static byte[] nameOf(int origin, long number) {
        return ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                .putInt(origin)
                .putLong(number)
                .array();
    }
}
