package dev.tidewater.engine.worker.task;

import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.worker.state.Loaded;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Foresees where a call will miss on a key of which memory has nothing. After a move or a failover, and when a window closes, nearly
 * all such calls miss at the same names.
 *
 * <p>Some calls are started with nothing loaded, as samples. What the last two samples had in common is what the others are given. A sample
 * holds its range up, so they are few unless calls are parked anyway.
 */
final class UsualMisses {
    private static final int KEYS_PER_SAMPLE = 1024;
    private static final int KEYS_PER_SAMPLE_WHILE_CALLS_MISS = 32;
    private static final int MAX_MISSES = 6;

    /** What is loaded ahead goes through the cache, and is charged to no call. */
    private static final int MAX_LOAD_BYTES = 4 << 10;

    private List<PageQuery> lastSample = List.of();
    private List<PageQuery> usual = List.of();
    private long usualBytes;
    private int keysUntilSample = KEYS_PER_SAMPLE;

    /** Keys that have been left cold for a sample which has yet to start. */
    private int samplesOwed;

    List<PageQuery> queries() {
        return usual;
    }

    /** About what they bring. */
    long bytes() {
        return usualBytes;
    }

    /** Whether a cold key whose call is still to come should be left as it is, for a sample. */
    boolean reservesForSample() {
        boolean isDue = isSampleDue();
        samplesOwed += isDue ? 1 : 0;
        return isDue;
    }

    boolean owesSample() {
        return samplesOwed > 0;
    }

    /** Whether a call that is about to start on a cold key, which nothing is loading, should be a sample. */
    boolean wantsSample() {
        if (samplesOwed == 0) {
            return isSampleDue();
        }
        samplesOwed--;
        return true;
    }

    /** Hears that a call other than a sample has missed, which may mean that the usual names have changed. */
    void onUnforeseenMiss() {
        keysUntilSample = Math.min(keysUntilSample, KEYS_PER_SAMPLE_WHILE_CALLS_MISS);
    }

    Sample newSample() {
        return new Sample();
    }

    private boolean isSampleDue() {
        boolean isDue = --keysUntilSample == 0;
        keysUntilSample = isDue ? KEYS_PER_SAMPLE : keysUntilSample;
        return isDue;
    }

    private static boolean areAlike(PageQuery one, PageQuery other) {
        return one.backward() == other.backward()
                && Arrays.equals(one.from(), other.from())
                && Arrays.equals(one.until(), other.until());
    }

    /** The misses of one call. */
    final class Sample {
        private final List<PageQuery> missed = new ArrayList<>();
        private long bytes;

        void onMissAnswered(PageQuery query, Loaded pages) {
            if (missed.size() < MAX_MISSES && pages.bytes() <= MAX_LOAD_BYTES) {
                missed.add(query);
                bytes += pages.bytes();
            }
        }

        void onEnded() {
            usual = missed.stream()
                    .filter(miss -> lastSample.stream().anyMatch(last -> areAlike(miss, last)))
                    .toList();
            usualBytes = bytes;
            lastSample = missed;
            keysUntilSample = KEYS_PER_SAMPLE;
        }
    }
}
