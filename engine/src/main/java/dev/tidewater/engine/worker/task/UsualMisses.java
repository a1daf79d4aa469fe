package dev.tidewater.engine.worker.task;

import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.worker.state.KeyHandle;
import dev.tidewater.engine.worker.state.Loaded;
import dev.tidewater.engine.worker.state.StateBackend;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Foresees where a call will miss on a key of which memory has nothing. After a move or a failover, and when a window closes, nearly
 * all such calls miss at the same names. Loading those before the call starts spares it from parking, which costs as much as several events.
 * They are loaded together, so that they share a round trip and any block that they have in common.
 *
 * <p>Some calls are started at once as samples. What the last two samples had in common is what the others are given.
 */
final class UsualMisses {
    private static final int CALLS_PER_SAMPLE = 32;
    private static final int MAX_MISSES = 6;

    /** What is loaded ahead goes through the cache, and is charged to no call. */
    private static final int MAX_LOAD_BYTES = 4 << 10;

    private List<PageQuery> lastSample = List.of();
    private List<PageQuery> usual = List.of();
    private int callsSinceSample;

    /** For a call that is about to start on such a key. */
    OfCall newCall() {
        callsSinceSample = (callsSinceSample + 1) % CALLS_PER_SAMPLE;
        return new OfCall(callsSinceSample == 0 ? List.of() : usual);
    }

    private void onSample(List<PageQuery> misses) {
        usual = misses.stream()
                .filter(miss -> lastSample.stream().anyMatch(last -> areAlike(miss, last)))
                .toList();
        lastSample = misses;
    }

    private static boolean areAlike(PageQuery one, PageQuery other) {
        return one.backward() == other.backward()
                && Arrays.equals(one.from(), other.from())
                && Arrays.equals(one.until(), other.until());
    }

    /** One call's part in this. It is a sample if nothing is foreseen for it. */
    final class OfCall {
        private final List<PageQuery> foreseen;
        private final List<PageQuery> missed = new ArrayList<>();
        private int next;

        private OfCall(List<PageQuery> foreseen) {
            this.foreseen = foreseen;
        }

        /** The loads to make before the call starts. None is made twice, so the call starts however small the cache is. */
        List<PageQuery> takeLoads(StateBackend backend, KeyHandle key) {
            List<PageQuery> loads = new ArrayList<>(foreseen.size() - next);
            while (next < foreseen.size()) {
                PageQuery query = foreseen.get(next++).withKey(key.bytes());
                if (!backend.knows(key, Loaded.NONE, query)) {
                    loads.add(query);
                }
            }
            return loads;
        }

        void onMissAnswered(PageQuery query, Loaded pages) {
            if (missed.size() < MAX_MISSES && pages.bytes() <= MAX_LOAD_BYTES) {
                missed.add(query);
            }
        }

        void onEnded() {
            if (foreseen.isEmpty()) {
                onSample(List.copyOf(missed));
            }
        }
    }
}
