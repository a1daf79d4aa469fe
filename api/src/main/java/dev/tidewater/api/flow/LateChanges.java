package dev.tidewater.api.flow;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.spi.SourceMark;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Map;

/**
 * Puts the changes of a table into a {@link TimeOrder}. A late one counts from just after the watermark that it met in its own partition.
 * Once the table's topic has grown, that can be later than its timestamp, and its {@link SourceMark} tells.
 *
 * <p>A growth can also move a key to a partition with a lower watermark. The key's next change then pulls the late ones ahead to its own time,
 * though none to before its timestamp. To be found, a late change has a note, which lies beside the {@link MarkedRecords} until a timer
 * deletes it at the change's time.
 */
final class LateChanges<V> {
    /** Has a change wait at a time. */
    interface Placer<V> {
        /** @param vacated where the change has waited so far, or {@link Position#END} if it has just arrived */
        Position place(V change, long millis, Position vacated);
    }

    /** Notes sort by their fields, in this order. */
    private record Note(int origin, int generation, Position position, long earliestMillis) {
        private static final long START = MarkedRecords.NOTES - 1;

        static Note read(byte[] bytes) {
            ByteBuffer in = ByteBuffer.wrap(bytes).position(Long.BYTES);
            return new Note(
                    in.getInt(), in.getInt(), new Position(in.getLong() ^ Long.MIN_VALUE, in.getLong()), in.getLong());
        }

        byte[] toBytes() {
            return ByteBuffer.allocate(4 * Long.BYTES + 2 * Integer.BYTES)
                    .put(Codecs.LONG.encode(START))
                    .putInt(origin)
                    .putInt(generation)
                    .put(Position.CODEC.encode(position))
                    .putLong(earliestMillis)
                    .array();
        }
    }

    private final MapSpec<Position, V> waiting;
    private final MapSpec<byte[], V> notes;
    private final String tagStart;

    LateChanges(Name name, MapSpec<Position, V> waiting, MapSpec<byte[], V> notes) {
        this.waiting = waiting;
        this.notes = notes;
        this.tagStart = name.tag("^");
    }

    /**
     * The time from which the call's change counts, or that of its record if it is the stream's. The watermark may have passed a late change's
     * timestamp while the change waited for its turn before a broadcast lookup, but never this time.
     */
    static long timeOf(Either<?, ?> either, Context context) {
        return SourceMark.of(context)
                .filter(mark -> mark.isLate() && either instanceof Either.Right)
                .map(mark -> mark.metMillis() + 1)
                .orElse(context.timestampMillis());
    }

    /** @param placeholder a value for notes, which is never read */
    void hold(V change, long millis, Placer<V> placer, V placeholder, Context context) {
        pullAhead(millis, placer, context);
        Position position = placer.place(change, millis, Position.END);
        SourceMark.of(context)
                .ifPresent(mark -> keep(
                        new Note(mark.origin(), mark.generation(), position, context.timestampMillis()),
                        placeholder,
                        context));
    }

    /** Moves the late changes that the call's key sent to its earlier partitions, so that they do not come after one of this time. */
    void pullAhead(long millis, Placer<V> placer, Context context) {
        SourceMark mark = SourceMark.of(context).orElse(null);
        for (int generation = 0; mark != null && generation < mark.generation(); generation++) {
            Note first = new Note(mark.origin(), generation, Position.firstOf(millis + 1), 0);
            Note end = new Note(mark.origin(), generation, Position.END, 0);
            for (Map.Entry<byte[], V> entry : context.state(notes).entries(first.toBytes(), end.toBytes())) {
                move(Note.read(entry.getKey()), millis, placer, entry.getValue(), context);
            }
        }
    }

    boolean owns(Timer timer) {
        return timer.tag().startsWith(tagStart);
    }

    void onTimer(Timer timer, Context context) {
        context.state(notes).remove(HexFormat.of().parseHex(timer.tag().substring(tagStart.length())));
    }

    private void move(Note note, long millis, Placer<V> placer, V placeholder, Context context) {
        context.state(notes).remove(note.toBytes());
        context.timers().cancel(timerOf(note));
        // It is missing if a deletion has undone it.
        V change = context.state(waiting).get(note.position());
        if (change != null) {
            context.state(waiting).remove(note.position());
            Position position = placer.place(change, Math.max(millis, note.earliestMillis()), note.position());
            keep(new Note(note.origin(), note.generation(), position, note.earliestMillis()), placeholder, context);
        }
    }

    /** A change that waits at its own timestamp can move no further, and needs no note. */
    private void keep(Note note, V placeholder, Context context) {
        if (note.earliestMillis() < note.position().millis()) {
            context.state(notes).put(note.toBytes(), placeholder);
            context.timers().set(timerOf(note));
        }
    }

    private Timer timerOf(Note note) {
        return Timer.inEventTime(note.position().millis())
                .tagged(tagStart + HexFormat.of().formatHex(note.toBytes()));
    }
}
