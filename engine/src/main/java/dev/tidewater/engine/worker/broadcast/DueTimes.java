package dev.tidewater.engine.worker.broadcast;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** When the events were sent that have taken a range's event time forward in a backlog. Had it kept up, its timers would have fired then. */
final class DueTimes {
    private static final int MOST_STEPS = 4096;

    private final BroadcastCopies copies;

    /** By watermark. The times rise too, so that a timer is never earlier than an event that it may release. */
    private final TreeMap<Long, Long> sentMillis = new TreeMap<>();

    DueTimes(BroadcastCopies copies) {
        this.copies = copies;
    }

    /** @param watermark what it would be after this event alone */
    void onEventBehind(long watermark, long millis) {
        Map.Entry<Long, Long> lower = sentMillis.floorEntry(watermark);
        if (lower != null && lower.getValue() >= millis && sentMillis.lastKey() >= watermark) {
            return;
        }
        long due = lower == null ? millis : Math.max(millis, lower.getValue());
        if (lower != null && !copies.mayHaveChangedBetween(lower.getValue(), due)) {
            sentMillis.remove(lower.getKey());
        }
        sentMillis.put(watermark, due);
        Map.Entry<Long, Long> higher;
        while ((higher = sentMillis.higherEntry(watermark)) != null && higher.getValue() <= due) {
            sentMillis.remove(sentMillis.lowerKey(higher.getKey()));
            sentMillis.put(higher.getKey(), due);
            watermark = higher.getKey();
        }
        if (sentMillis.size() > MOST_STEPS) {
            sentMillis.pollFirstEntry();
        }
    }

    /** For an event that is to see the latest tables. */
    void onEventOfNow(long watermark) {
        while (!sentMillis.isEmpty() && sentMillis.lastKey() >= watermark) {
            sentMillis.pollLastEntry();
        }
    }

    Optional<Long> of(long timerMillis) {
        return Optional.ofNullable(sentMillis.ceilingEntry(timerMillis)).map(Map.Entry::getValue);
    }

    long highestMillis() {
        return sentMillis.isEmpty() ? 0 : sentMillis.lastEntry().getValue();
    }
}
