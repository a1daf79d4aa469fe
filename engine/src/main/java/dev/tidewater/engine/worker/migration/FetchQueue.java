package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.PageQuery;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The misses that have yet to be sent to a source. Those that are likely to be small go first, since they cost the others little.
 *
 * <p>A query says little of its answer: a scan may want very much, and find a single cell. So each kind of query is expected to
 * bring what that kind has lately brought.
 */
final class FetchQueue {
    private static final int SMALL_BYTES = 512;
    private static final int FIRST_GUESS_OF_A_WHOLE_MAP = 32 << 10;
    private static final int ANSWERS_PER_MEAN = 8;

    private static final class Kind {
        final Deque<RemoteMiss> misses = new ArrayDeque<>();
        long meanBytes;

        Kind(long meanBytes) {
            this.meanBytes = meanBytes;
        }
    }

    private final Kind briefs = new Kind(SMALL_BYTES);
    private final Kind lookups = new Kind(SMALL_BYTES);
    private final Kind boundedScans = new Kind(SMALL_BYTES);
    private final Kind scansToTheEnd = new Kind(FIRST_GUESS_OF_A_WHOLE_MAP);
    private final List<Kind> kinds = List.of(briefs, lookups, boundedScans, scansToTheEnd);

    void add(RemoteMiss miss) {
        kindOf(miss).misses.add(miss);
    }

    /** Passes over those that have been answered some other way. */
    @Nullable
    RemoteMiss poll() {
        for (Kind kind : kinds) {
            while (!kind.misses.isEmpty()) {
                RemoteMiss miss = kind.misses.remove();
                if (miss.isOpen()) {
                    return miss;
                }
            }
        }
        return null;
    }

    boolean isEmpty() {
        return briefs.misses.isEmpty()
                && lookups.misses.isEmpty()
                && boundedScans.misses.isEmpty()
                && scansToTheEnd.misses.isEmpty();
    }

    List<RemoteMiss> open() {
        kinds.forEach(kind -> kind.misses.removeIf(miss -> !miss.isOpen()));
        return kinds.stream().flatMap(kind -> kind.misses.stream()).toList();
    }

    long expectedBytes(RemoteMiss miss) {
        return kindOf(miss).meanBytes + miss.touch.query().key().length;
    }

    void onAnswered(RemoteMiss miss, int bytes) {
        Kind kind = kindOf(miss);
        kind.meanBytes += (bytes - kind.meanBytes) / ANSWERS_PER_MEAN;
    }

    private Kind kindOf(RemoteMiss miss) {
        if (miss.wantsBrief) {
            return briefs;
        }
        PageQuery query = miss.touch.query();
        if (query.wantedBytes() <= SMALL_BYTES) {
            return lookups;
        }
        byte[] until = query.until();
        return CellNames.stateLength(until, until.length) < until.length ? boundedScans : scansToTheEnd;
    }
}
