package dev.tidewater.engine.worker.task;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.time.KeyedTimer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The timers that were due when they were set, for as long as an event may have an earlier time of day. That time stands still during a
 * turn, and for an event that was started ahead. Such a timer must still go before its own key's next event, and before no other.
 */
final class JustDueTimers {
    /** By the hashes of their keys, and then by name. */
    private final Map<Integer, TreeMap<byte[], KeyedTimer>> timers = new HashMap<>();

    void add(int hash, KeyedTimer timer) {
        timers.computeIfAbsent(hash, _ -> new TreeMap<>(CellNames::compare)).put(timer.name(), timer);
    }

    void remove(int hash, byte[] name) {
        if (!timers.isEmpty()) {
            timers.computeIfPresent(hash, (_, ofKey) -> ofKey.remove(name) != null && ofKey.isEmpty() ? null : ofKey);
        }
    }

    boolean hasAnyOf(int hash) {
        return !timers.isEmpty() && timers.containsKey(hash);
    }

    Optional<KeyedTimer> firstOf(int hash) {
        return Optional.ofNullable(timers.get(hash))
                .map(ofKey -> ofKey.firstEntry().getValue());
    }

    /** Says that every event from now on has at least this time of day. */
    void forgetThrough(long millis) {
        if (!timers.isEmpty()) {
            timers.values()
                    .removeIf(ofKey -> ofKey.lastEntry().getValue().timer().atMillis() <= millis);
        }
    }
}
