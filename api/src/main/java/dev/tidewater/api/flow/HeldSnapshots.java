package dev.tidewater.api.flow;

import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Scan;
import dev.tidewater.api.flow.UpdatingWindows.Cell;
import dev.tidewater.api.spi.SourceMark;
import dev.tidewater.api.spi.StoredFormats;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * For each of a window's {@link HeldCorrections}, the value that the window will have after that record's turn. Snapshots serve
 * records that have no codec. Their price is that a record must be added to the snapshots of all whose turns come later, within its own call.
 *
 * <p>Say that a sum of 1 holds 20 and 300. Their snapshots are 21 and 321. When 4,000 passes them, they become 4,021 and 4,321.
 *
 * <p>A snapshot lies in its record's cell, in place of a reported value. It counts only while {@link StoredFormats#HELD} lists it, in the order of the
 * turns. Either all the records in a window's {@link ArrivalTotals total} are listed, or none is.
 */
final class HeldSnapshots<A> {
    private final MapSpec<Long, Cell<A>> cells;
    private final Aggregate<?, A> aggregate;
    private final byte[] owner;

    HeldSnapshots(MapSpec<Long, Cell<A>> cells, Aggregate<?, A> aggregate) {
        this.cells = cells;
        this.aggregate = aggregate;
        this.owner = (cells.name() + '\1').getBytes(StandardCharsets.UTF_8);
    }

    boolean exist(long window, Context context) {
        return from(startOf(window), window, context).first().isPresent();
    }

    /** Lists a record that is about to be held, and returns the snapshot for its cell. */
    A insert(long window, Ticket ticket, Addition<A> addition, Context context) {
        byte[] key = placeOf(window, ticket, context);
        from(key, window, context).forEach(later -> addTo(numberIn(later), addition, context));
        A before = list(context)
                .scan(startOf(window), key)
                .descending()
                .first()
                .map(earlier -> cellOf(numberIn(earlier), context).reported())
                .or(() -> Optional.ofNullable(context.state(cells).get(window)).map(Cell::value))
                .map(aggregate::copyOf)
                .orElse(null);
        list(context).put(key, ticket.toBytes());
        return aggregate.copyOf(addition.to(before));
    }

    /** For a record that the window takes ahead of all that it holds. */
    void addToAll(long window, Addition<A> addition, Context context) {
        from(startOf(window), window, context).forEach(entry -> addTo(numberIn(entry), addition, context));
    }

    /**
     * Takes a record off the list, and returns whether its snapshot is the window's next value. After a growth a record can get its turn ahead
     * of some that are listed before it. It is then added to theirs.
     *
     * @param own how to add that record, if it can be read
     */
    boolean take(long window, long number, Optional<Addition<A>> own, Context context) {
        List<Long> passed = new ArrayList<>();
        for (Map.Entry<byte[], byte[]> entry : from(startOf(window), window, context)) {
            if (numberIn(entry) == number) {
                list(context).remove(entry.getKey());
                own.ifPresent(addition -> passed.forEach(earlier -> addTo(earlier, addition, context)));
                return passed.isEmpty();
            }
            passed.add(numberIn(entry));
        }
        return false;
    }

    void drop(long window, Context context) {
        if (exist(window, context)) {
            list(context).removeRange(startOf(window), endOf(window));
        }
    }

    private void addTo(long number, Addition<A> addition, Context context) {
        Cell<A> cell = cellOf(number, context);
        A snapshot = aggregate.copyOf(addition.to(Objects.requireNonNull(cell.reported())));
        context.state(cells).put(number, new Cell<>(cell.value(), snapshot, false, true, cell.revision()));
    }

    private Cell<A> cellOf(long number, Context context) {
        return Objects.requireNonNull(context.state(cells).get(number), "a listed record has no cell");
    }

    private Scan<Map.Entry<byte[], byte[]>> from(byte[] key, long window, Context context) {
        return list(context).scan(key, endOf(window));
    }

    /** A record's place is that of its ticket, but never before one that its key has sent before a growth moved it. */
    private byte[] placeOf(long window, Ticket ticket, Context context) {
        SourceMark mark = ticket.mark();
        byte[] after = startOf(window);
        for (Map.Entry<byte[], byte[]> later : from(concat(after, ticket.toBytes()), window, context)) {
            SourceMark other = Ticket.read(later.getValue()).mark();
            if (other.origin() == mark.origin() && other.generation() < mark.generation()) {
                after = later.getKey();
            }
        }
        return concat(after, ticket.toBytes());
    }

    private byte[] startOf(long window) {
        return ByteBuffer.allocate(owner.length + Long.BYTES + 1)
                .put(owner)
                .putLong(window)
                .put((byte) 0)
                .array();
    }

    private byte[] endOf(long window) {
        byte[] end = startOf(window);
        end[end.length - 1]++;
        return end;
    }

    private static byte[] concat(byte[] start, byte[] rest) {
        return ByteBuffer.allocate(start.length + rest.length)
                .put(start)
                .put(rest)
                .array();
    }

    private static long numberIn(Map.Entry<byte[], byte[]> entry) {
        return Ticket.read(entry.getValue()).number();
    }

    private static MapState<byte[], byte[]> list(Context context) {
        return context.state(StoredFormats.HELD);
    }
}
