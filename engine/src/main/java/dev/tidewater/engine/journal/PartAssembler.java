package dev.tidewater.engine.journal;

import dev.tidewater.engine.journal.RecordPart.Piece;
import dev.tidewater.engine.wire.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Puts records together from their parts, for one pass over a partition. Parts come in any order, some more than once, and with other
 * records between them.
 *
 * <p>A writer begins a record only when the one before it counts, so parts of its earlier records are only copies. A writer begins at all
 * only when the one before it is fenced. So it is enough to keep the latest record of the latest writers.
 */
final class PartAssembler {
    /** @param firstOffset a pass that starts here finds every part */
    record Whole(long firstOffset, byte[] bytes) {}

    private static final int MAX_WRITERS = 4;

    private final NavigableMap<Long, Assembly> latest = new TreeMap<>();

    /** Returns the record that this part completes, once. */
    Optional<Whole> add(long offset, RecordPart part) {
        Piece piece = part.piece();
        Assembly assembly = latest.get(part.writer());
        if (assembly == null || assembly.from < piece.from()) {
            assembly = new Assembly(piece.from(), offset);
            latest.put(part.writer(), assembly);
        }
        if (latest.size() > MAX_WRITERS) {
            latest.pollFirstEntry();
        }
        return assembly.from == piece.from() ? assembly.add(piece) : Optional.empty();
    }

    private static final class Assembly {
        private final long from;
        private final long firstOffset;

        /** By the number of parts that the record was cut into, and then by index. */
        private final Map<Integer, NavigableMap<Integer, byte[]>> cuts = new HashMap<>();

        private boolean isDone;

        Assembly(long from, long firstOffset) {
            this.from = from;
            this.firstOffset = firstOffset;
        }

        Optional<Whole> add(Piece piece) {
            if (isDone) {
                return Optional.empty();
            }
            NavigableMap<Integer, byte[]> pieces = cuts.computeIfAbsent(piece.count(), _ -> new TreeMap<>());
            pieces.putIfAbsent(piece.index(), piece.bytes());
            if (pieces.size() < piece.count()) {
                return Optional.empty();
            }
            isDone = true;
            cuts.clear();
            ByteWriter whole = new ByteWriter(
                    pieces.values().stream().mapToInt(bytes -> bytes.length).sum());
            pieces.values().forEach(whole::write);
            return Optional.of(new Whole(firstOffset, whole.toArray()));
        }
    }
}
