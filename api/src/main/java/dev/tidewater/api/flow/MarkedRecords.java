package dev.tidewater.api.flow;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.spi.SourceMark;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Holds the records of a {@link TimeOrder} that have a {@link SourceMark}, each until a time of its own. They come back in the order of those
 * times and then of their offsets at the source, each in a call that has its timestamp and its mark.
 *
 * <p>They lie in the order's maps under a time that no record can have, so a job's declared states are the same at every feature level.
 */
final class MarkedRecords<V> {
    private static final long NO_INSTANT = Long.MAX_VALUE;

    /** Its bytes are a record's key in the map, and in hex the tag of its timer. */
    private record Ticket(long dueMillis, SourceMark mark, long number, long ownMillis) {
        static Ticket read(byte[] bytes) {
            ByteBuffer in = ByteBuffer.wrap(bytes).position(Long.BYTES);
            return new Ticket(in.getLong() ^ Long.MIN_VALUE, SourceMark.readFrom(in), in.getLong(), in.getLong());
        }

        static byte[] startOf(long dueMillis) {
            return ByteBuffer.allocate(2 * Long.BYTES)
                    .put(Codecs.LONG.encode(NO_INSTANT))
                    .putLong(dueMillis ^ Long.MIN_VALUE)
                    .array();
        }

        byte[] toBytes() {
            ByteBuffer out = ByteBuffer.allocate(4 * Long.BYTES + SourceMark.BYTES);
            return mark.writeTo(out.put(startOf(dueMillis)))
                    .putLong(number)
                    .putLong(ownMillis)
                    .array();
        }
    }

    private final MapSpec<Long, Long> counts;
    private final MapSpec<byte[], V> records;
    private final String tagStart;

    MarkedRecords(Name name, MapSpec<Long, Long> counts, MapSpec<byte[], V> records) {
        this.counts = counts;
        this.records = records;
        this.tagStart = name.tag("~");
    }

    /** Holds the call's record until the watermark reaches a time, which is not before the record's. */
    void hold(V value, SourceMark mark, long dueMillis, Context context) {
        long number = context.state(counts).getOrDefault(NO_INSTANT, 0L);
        context.state(counts).put(NO_INSTANT, number + 1);
        store(new Ticket(dueMillis, mark, number, context.timestampMillis()), value, context);
    }

    /**
     * Keeps the call's record from overtaking those that its key has sent before. It would if a growth has moved the key to a partition
     * with a lower watermark, so they then count as having met that one.
     */
    void keepAheadOf(SourceMark mark, Context context) {
        if (mark.generation() == 0) {
            return;
        }
        long limitMillis = mark.isLate() ? mark.metMillis() : context.timestampMillis() - 1;
        List<Map.Entry<byte[], V>> overtaken = new ArrayList<>();
        from(limitMillis + 1, context).forEachRemaining(entry -> {
            if (mark.followsAcrossGrowth(Ticket.read(entry.getKey()).mark())) {
                overtaken.add(entry);
            }
        });
        for (Map.Entry<byte[], V> entry : overtaken) {
            Ticket old = Ticket.read(entry.getKey());
            long dueMillis = Math.max(old.ownMillis(), limitMillis);
            context.state(records).remove(entry.getKey());
            context.timers().cancel(timerOf(old));
            store(new Ticket(dueMillis, old.mark(), old.number(), old.ownMillis()), entry.getValue(), context);
        }
    }

    boolean owns(Timer timer) {
        return timer.tag().startsWith(tagStart);
    }

    /** Gives a timer's record, if the call has that record's timestamp. Otherwise it sets the timer for that time, which fires next. */
    Optional<V> take(Timer timer, Context context) {
        byte[] name = HexFormat.of().parseHex(timer.tag().substring(tagStart.length()));
        Ticket ticket = Ticket.read(name);
        if (timer.atMillis() != ticket.ownMillis()) {
            context.timers().set(Timer.inEventTime(ticket.ownMillis()).tagged(timer.tag()));
            return Optional.empty();
        }
        // It is missing only if an upgrade has abandoned the state.
        Optional<V> value = Optional.ofNullable(context.state(records).get(name));
        context.state(records).remove(name);
        if (!from(ticket.dueMillis(), context).hasNext()) {
            context.state(counts).remove(NO_INSTANT);
        }
        SourceMark.set(context, Optional.of(ticket.mark()));
        return value;
    }

    private void store(Ticket ticket, V value, Context context) {
        context.state(records).put(ticket.toBytes(), value);
        context.timers().set(timerOf(ticket));
    }

    private Timer timerOf(Ticket ticket) {
        return Timer.inEventTime(ticket.dueMillis())
                .tagged(tagStart + HexFormat.of().formatHex(ticket.toBytes()));
    }

    private Iterator<Map.Entry<byte[], V>> from(long dueMillis, Context context) {
        return context.state(records)
                .scan(Ticket.startOf(dueMillis), Ticket.startOf(Long.MAX_VALUE))
                .iterator();
    }
}
