package dev.tidewater.verify.sim.cluster;

import dev.tidewater.engine.journal.RecordPart;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.wire.WireFormat;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Decodes what an observer sees of a job's own topics. It joins parts without the engine's help, and forgets none until they are all there. */
public final class WholeRecords<T> {
    /** A record, and its bytes. */
    public record Found<T>(T record, byte[] bytes, boolean wasInParts) {}

    private record Cut(Partition partition, long address, long writer, long from, int count) {}

    private final WireFormat<T> format;
    private final Map<Cut, Map<Integer, byte[]>> unfinished = new HashMap<>();

    public WholeRecords(WireFormat<T> format) {
        this.format = format;
    }

    /** The record that this entry is or completes. */
    public Optional<Found<T>> add(Partition partition, Entry entry) {
        byte[] bytes = entry.value();
        if (bytes == null) {
            return Optional.empty();
        }
        return format.decodeIfOurs(bytes, 0, bytes.length)
                .flatMap(record -> record instanceof RecordPart part
                        ? join(partition, part)
                        : Optional.of(new Found<>(record, bytes, false)));
    }

    /** Whether some record of this writer has begun and is not complete. */
    public boolean isAmongPartsOf(long writer) {
        return unfinished.keySet().stream().anyMatch(cut -> cut.writer() == writer);
    }

    private Optional<Found<T>> join(Partition partition, RecordPart part) {
        RecordPart.Piece piece = part.piece();
        Cut cut = new Cut(partition, part.address(), part.writer(), piece.from(), piece.count());
        Map<Integer, byte[]> pieces = unfinished.computeIfAbsent(cut, _ -> new TreeMap<>());
        pieces.put(piece.index(), piece.bytes());
        if (pieces.size() < piece.count()) {
            return Optional.empty();
        }
        unfinished.remove(cut);
        ByteArrayOutputStream whole = new ByteArrayOutputStream();
        pieces.values().forEach(whole::writeBytes);
        byte[] bytes = whole.toByteArray();
        return Optional.of(new Found<>(format.decode(bytes), bytes, true));
    }
}
