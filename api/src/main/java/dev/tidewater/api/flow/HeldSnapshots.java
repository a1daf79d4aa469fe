package dev.tidewater.api.flow;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Scan;
import dev.tidewater.api.flow.UpdatingWindows.Addition;
import dev.tidewater.api.flow.UpdatingWindows.Cell;
import dev.tidewater.api.spi.StoredFormats;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * For each of a window's {@link HeldCorrections}, the value that the window will have after that record's turn. A snapshot needs no codec
 * but the aggregate's, which every upgrade checks. Its price is that a record must be added to the snapshots of all whose turns come later.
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

    /** Whether no snapshot would have to change for a record with this turn. */
    boolean areAllBefore(long window, Ticket ticket, Context context) {
        return from(keyOf(window, ticket), window, context).first().isEmpty();
    }

    /** Lists a record that is about to be held, and returns the snapshot for its cell. */
    A insert(long window, Ticket ticket, Addition<A> addition, Context context) {
        byte[] key = keyOf(window, ticket);
        from(key, window, context).forEach(later -> addTo(numberIn(later), addition, context));
        A before = list(context)
                .scan(startOf(window), key)
                .descending()
                .first()
                .map(earlier -> cellOf(numberIn(earlier), context).reported())
                .or(() -> Optional.ofNullable(context.state(cells).get(window)).map(Cell::value))
                .map(aggregate::copyOf)
                .orElse(null);
        list(context).put(key, Codecs.LONG.encode(ticket.number()));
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

    /** The generation comes first, since a moved key's earlier records are taken before its later ones whatever they wait for. */
    private byte[] keyOf(long window, Ticket ticket) {
        return keyOf(window, ticket.mark().generation(), ticket.toBytes());
    }

    private byte[] startOf(long window) {
        return keyOf(window, 0, new byte[0]);
    }

    private byte[] endOf(long window) {
        return keyOf(window, -1, new byte[0]);
    }

    private byte[] keyOf(long window, int generation, byte[] turn) {
        return ByteBuffer.allocate(owner.length + Long.BYTES + Integer.BYTES + turn.length)
                .put(owner)
                .putLong(window)
                .putInt(generation)
                .put(turn)
                .array();
    }

    private static long numberIn(Map.Entry<byte[], byte[]> entry) {
        return Codecs.LONG.decode(entry.getValue(), 0, Long.BYTES);
    }

    private static MapState<byte[], byte[]> list(Context context) {
        return context.state(StoredFormats.HELD);
    }
}
