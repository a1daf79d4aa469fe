package dev.tidewater.engine.worker.broadcast;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** For each key of a range, a time that is no earlier than any that it was given. Only the latest keys have times of their own. */
final class KeyTimes {
    private static final int MAX_KEYS = 4096;

    private final SequencedMap<Integer, Long> byHash = new LinkedHashMap<>();
    private long ofOthersMillis;
    private long highestMillis;

    KeyTimes(long ofAllMillis) {
        this.ofOthersMillis = ofAllMillis;
        this.highestMillis = ofAllMillis;
    }

    long of(int hash) {
        return Math.max(ofOthersMillis, byHash.getOrDefault(hash, 0L));
    }

    long highestMillis() {
        return highestMillis;
    }

    void raise(int hash, long millis) {
        if (millis > ofOthersMillis && millis > of(hash)) {
            highestMillis = Math.max(highestMillis, millis);
            byHash.putLast(hash, millis);
            if (byHash.size() > MAX_KEYS) {
                ofOthersMillis =
                        Math.max(ofOthersMillis, byHash.pollFirstEntry().getValue());
            }
        }
    }
}
