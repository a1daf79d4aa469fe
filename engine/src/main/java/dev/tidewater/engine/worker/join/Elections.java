package dev.tidewater.engine.worker.join;

import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Senders;
import java.util.HashMap;
import java.util.Map;

/** When one partition of an input last had a new leader, and which producers have found that leader since. Times are times of day. */
final class Elections {
    /** By producer, the offset of its first record since then that came without delay. Its later ones were kept by no outage. */
    private final Map<Integer, Long> reconnected = new HashMap<>();

    private int leaderEpoch;
    private long lastMillis;

    /**
     * Both arguments are what the range's earlier owners have seen.
     *
     * @param lastMillis 0 if there was no election
     */
    Elections(int leaderEpoch, long lastMillis) {
        this.leaderEpoch = leaderEpoch;
        this.lastMillis = lastMillis;
    }

    /** @param arrivedMillis when Kafka had the record that is of this epoch */
    void onLeaderEpoch(int epoch, long arrivedMillis) {
        if (epoch > leaderEpoch && leaderEpoch != Records.NO_EPOCH) {
            lastMillis = Math.max(lastMillis, arrivedMillis);
            reconnected.clear();
        }
        leaderEpoch = Math.max(leaderEpoch, epoch);
    }

    /** Records may be looked at in any order, and more than once. */
    void onTimely(int sender, long offset, int epoch, long stampMillis) {
        if (sender != Senders.UNKNOWN && epoch == leaderEpoch && stampMillis <= excusedUntil(Senders.UNKNOWN, offset)) {
            reconnected.merge(sender, offset, Math::min);
        }
    }

    /** The latest timestamp that a record can have which the election has held up. */
    long excusedUntil(int sender, long offset) {
        if (lastMillis == 0) {
            return Long.MIN_VALUE;
        }
        boolean hadReconnected = reconnected.getOrDefault(sender, Long.MAX_VALUE) < offset;
        return lastMillis + (hadReconnected ? InputOutages.RECOVERY_MILLIS : InputOutages.RECONNECT_MILLIS);
    }

    long lastMillis() {
        return lastMillis;
    }
}
