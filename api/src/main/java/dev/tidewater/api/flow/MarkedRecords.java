package dev.tidewater.api.flow;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.spi.SourceMark;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Holds the records of a {@link TimeOrder} that have a {@link SourceMark}, each until a time of its own. They come back in the order of those
 * times and then of their offsets at the source, each in a call that has its timestamp and its mark.
 *
 * <p>They lie in the order's maps under a time that no record can have, so a job's declared states are the same at every feature level.
 * Their timers give that order. The map sorts them by origin, so that a record finds those of its own without reading the others.
 */
final class MarkedRecords<V> {
    /** Begins a note of the mark of a record that waits among the unmarked. */
    static final long NOTES = Ticket.NO_INSTANT - 1;

    private final MapSpec<Long, Long> counts;
    private final MapSpec<byte[], V> records;
    private final String tagStart;

    MarkedRecords(Name name, MapSpec<Long, Long> counts, MapSpec<byte[], V> records) {
        this.counts = counts;
        this.records = records;
        this.tagStart = name.tag("~");
    }

    /**
     * Holds the call's record if it is late, and this stage has yet to reach the watermark that it met. It also does if the record has just
     * brought earlier ones forward, since their timers fire only after this call. Returns whether it has.
     */
    boolean holdUntilItsTurn(V value, Context context) {
        SourceMark mark = SourceMark.of(context).orElse(null);
        if (mark == null) {
            return false;
        }
        boolean followsOthers = keepAheadOf(mark, context);
        if (!mark.isLate() || (!followsOthers && context.timers().isLate(mark.metMillis()))) {
            return false;
        }
        long number = context.state(counts).getOrDefault(Ticket.NO_INSTANT, 0L);
        context.state(counts).put(Ticket.NO_INSTANT, number + 1);
        store(new Ticket(mark.metMillis(), mark, number, context.timestampMillis()), value, context);
        return true;
    }

    /**
     * Keeps the call's record from overtaking those that its key has sent before. It would if a growth has moved the key to a partition
     * with a lower watermark, so they then count as having met that one. Returns whether there were any.
     */
    private boolean keepAheadOf(SourceMark mark, Context context) {
        if (mark.generation() == 0) {
            return false;
        }
        long limitMillis = mark.isLate() ? mark.metMillis() : context.timestampMillis() - 1;
        List<Map.Entry<byte[], V>> overtaken = new ArrayList<>();
        for (int generation = 0; generation < mark.generation(); generation++) {
            context.state(records)
                    .scan(
                            TicketKeys.firstMovable(mark.origin(), generation, limitMillis + 1),
                            TicketKeys.firstMovable(mark.origin(), generation, Long.MAX_VALUE))
                    .forEach(overtaken::add);
        }
        for (Map.Entry<byte[], V> entry : overtaken) {
            Ticket old = TicketKeys.read(entry.getKey());
            long dueMillis = Math.max(old.ownMillis(), limitMillis);
            context.state(records).remove(entry.getKey());
            context.timers().cancel(old.toTimer(tagStart));
            store(
                    new Ticket(dueMillis, old.mark().havingMet(dueMillis), old.number(), old.ownMillis()),
                    entry.getValue(),
                    context);
        }
        return !overtaken.isEmpty();
    }

    boolean owns(Timer timer) {
        return timer.tag().startsWith(tagStart);
    }

    /** Gives a timer's record, if the call has that record's timestamp. Otherwise it sets the timer for that time, which fires next. */
    Optional<V> take(Timer timer, Context context) {
        Ticket ticket = Ticket.of(timer, tagStart);
        if (!ticket.redeem(timer, context)) {
            return Optional.empty();
        }
        byte[] name = TicketKeys.of(ticket);
        // State of 304bd8cc0 has the second key. Both are missing only if an upgrade has abandoned the state.
        Optional<V> value = remove(name, context).or(() -> remove(ticket.toBytes(), context));
        // The keys before this one come second, since a scan of them may pass many that are deleted.
        if (!holdsAny(name, TicketKeys.end(), context) && !holdsAny(TicketKeys.start(), name, context)) {
            context.state(counts).remove(Ticket.NO_INSTANT);
        }
        return value;
    }

    /** Keeps the mark of a record that waits at its own instant. The map needs a value, which is never read. */
    void note(Position position, SourceMark mark, V placeholder, Context context) {
        byte[] start = startOfNote(position.millis(), position.number());
        ByteBuffer name = ByteBuffer.allocate(start.length + SourceMark.BYTES).put(start);
        context.state(records).put(mark.writeTo(name).array(), placeholder);
    }

    /** Gives the call the noted mark of its instant's record with this number, or none. */
    void takeNote(long number, Context context) {
        byte[] start = startOfNote(context.timestampMillis(), number);
        Optional<byte[]> note = context.state(records)
                .scan(start, startOfNote(context.timestampMillis(), number + 1))
                .first()
                .map(Map.Entry::getKey);
        note.ifPresent(context.state(records)::remove);
        SourceMark.set(
                context,
                note.map(name -> SourceMark.readFrom(ByteBuffer.wrap(name).position(start.length))));
    }

    private Optional<V> remove(byte[] name, Context context) {
        Optional<V> value = Optional.ofNullable(context.state(records).get(name));
        context.state(records).remove(name);
        return value;
    }

    private void store(Ticket ticket, V value, Context context) {
        context.state(records).put(TicketKeys.of(ticket), value);
        context.timers().set(ticket.toTimer(tagStart));
    }

    private static byte[] startOfNote(long millis, long number) {
        return ByteBuffer.allocate(3 * Long.BYTES)
                .put(Codecs.LONG.encode(NOTES))
                .putLong(millis)
                .putLong(number)
                .array();
    }

    private boolean holdsAny(byte[] from, byte[] until, Context context) {
        return context.state(records).scan(from, until).first().isPresent();
    }
}
