package dev.tidewater.verify.sim.ports;

import dev.tidewater.engine.port.Flaws;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Senders;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Lays out the answer to a read, with the slack in its columns and its data that the port allows. */
final class RecordColumns {
    private static final int PADDING = 3;

    private record Row(long offset, long millis, Entry entry, byte[] headers) {}

    private final List<Row> rows = new ArrayList<>();
    final Flaws flaws = new Flaws();
    final Senders senders = new Senders();
    private final Predicate<Entry> isLarge;
    private int bytes;
    private int nextRecordBytes;

    RecordColumns(Predicate<Entry> isLarge) {
        this.isLarge = isLarge;
    }

    /** Returns false, and adds nothing, if the record does not fit. The first always does, unless it counts as large. */
    boolean add(long offset, long millis, Entry entry, int maxBytes) {
        byte[] headers = OutputRecords.encodeHeaders(entry.headers());
        int size = headers.length + Math.max(length(entry.key()), 0) + Math.max(length(entry.value()), 0) + 2 * PADDING;
        if (isLarge.test(entry) && (!rows.isEmpty() || maxBytes < Log.MAX_RECORD_BYTES)) {
            nextRecordBytes = Log.MAX_RECORD_BYTES;
            return false;
        }
        if (!rows.isEmpty() && (bytes + size > maxBytes || isLarge.test(rows.getFirst().entry))) {
            return false;
        }
        bytes += size;
        return rows.add(new Row(offset, millis, entry, headers));
    }

    Records finish(long nextOffset, long endOffset, int leaderEpoch) {
        int room = rows.size() + 1;
        Records records = new Records(
                rows.size(),
                new byte[bytes + PADDING],
                new long[room],
                new long[room],
                new int[room],
                new int[room],
                new int[room],
                new int[room],
                nextOffset,
                endOffset,
                leaderEpoch,
                List.of(),
                nextRecordBytes,
                List.of(),
                Records.Seal.NONE,
                new int[room]);
        int at = PADDING;
        for (int i = 0; i < rows.size(); i++) {
            Row row = rows.get(i);
            records.offsets()[i] = row.offset;
            records.timestamps()[i] = row.millis;
            records.keyStarts()[i] = at;
            records.keyLengths()[i] = length(row.entry.key());
            at = copy(row.entry.key(), records.data(), at);
            records.valueStarts()[i] = at;
            records.valueLengths()[i] = length(row.entry.value());
            at = copy(row.entry.value(), records.data(), at);
            records.headerLengths()[i] = row.headers.length;
            // Headers follow their value with no gap.
            at = copy(row.headers, records.data(), at - PADDING);
        }
        return flaws.addTo(records).sentBy(senders);
    }

    private static int copy(byte @Nullable [] field, byte[] data, int at) {
        if (field == null) {
            return at + PADDING;
        }
        System.arraycopy(field, 0, data, at, field.length);
        return at + field.length + PADDING;
    }

    private static int length(byte @Nullable [] field) {
        return field == null ? -1 : field.length;
    }
}
