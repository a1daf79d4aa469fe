package dev.tidewater.bench.oracle;

import static dev.tidewater.bench.oracle.History.DAY_SLOTS;
import static dev.tidewater.bench.oracle.History.KEPT_SLOTS;
import static dev.tidewater.bench.oracle.History.SLOT_MILLIS;

import java.util.ArrayList;
import java.util.List;

/** One meter as the specification defines it. */
public final class Meter {
    private static final int WEEK_SLOTS = 7 * DAY_SLOTS;
    private static final int MIN_VOLTS = 207;
    private static final int MAX_VOLTS = 253;

    private final Slots slots;
    private long events;
    private long digest;
    private long newest;
    private long lastTs;
    private long totalWh;
    private long dayWh;
    private long monthWh;
    private long late;
    private long voltage;
    private long spike;

    public Meter(History history, int id) {
        this.slots = new Slots(history, id);
    }

    /** Returns the notices that the event causes, in order. */
    public List<Notice> apply(Event event) {
        events++;
        return switch (event) {
            case Event.Reading reading -> read(reading);
            case Event.Profile profile -> load(profile, false);
            case Event.HistoryDay(int day) -> load(slots.historyDay(day), true);
            case Event.Bill(long ts) -> {
                digest = Mix.mix(digest, ts);
                yield List.of(slots.bill(events, newest - KEPT_SLOTS + 1, monthWh));
            }
        };
    }

    public long events() {
        return events;
    }

    public Usage usage() {
        return new Usage(events, totalWh, dayWh, monthWh, late, voltage, spike, digest);
    }

    private List<Notice> read(Event.Reading reading) {
        digest = Mix.mix(digest, reading.ts());
        long slot = reading.ts() / SLOT_MILLIS;
        long before = keptWh(slot);
        if (count(slot, reading.wh())) {
            slots.add(slot, reading.wh(), digest);
        }
        long after = keptWh(slot);
        long weekEarlier = keptWh(slot - WEEK_SLOTS);

        List<Notice> notices = new ArrayList<>(0);
        if (reading.ts() < lastTs) {
            late++;
            notices.add(Notice.anomaly("late", events));
        }
        lastTs = Math.max(lastTs, reading.ts());
        if (reading.volts() < MIN_VOLTS || reading.volts() > MAX_VOLTS) {
            voltage++;
            notices.add(Notice.anomaly("voltage", events));
        }
        if (weekEarlier > 0 && before <= 4 * weekEarlier && 4 * weekEarlier < after) {
            spike++;
            notices.add(Notice.anomaly("spike", events));
        }
        return notices;
    }

    private List<Notice> load(Event.Profile profile, boolean ofHistory) {
        digest = Mix.mix(digest, profile.ts());
        long slot = profile.ts() / SLOT_MILLIS;
        if (!ofHistory) {
            // A slot that is too old to keep stays so, and its entry is never counted.
            slots.open(slot, slot + profile.wh().length);
        }
        for (int wh : profile.wh()) {
            boolean kept = count(slot, wh);
            if (ofHistory) {
                slots.loadHistoryThrough(slot);
            } else if (kept) {
                slots.add(slot, wh, digest);
            }
            slot++;
        }
        return List.of();
    }

    /** The specification's {@code add}, but for writing the slot. Returns whether the slot is new enough to keep. */
    private boolean count(long slot, int wh) {
        if (slot > newest) {
            dayWh -= leaving(DAY_SLOTS, slot);
            monthWh -= leaving(KEPT_SLOTS, slot);
            newest = slot;
        }
        totalWh += wh;
        digest = Mix.mix(digest, wh);
        if (slot > newest - DAY_SLOTS) {
            dayWh += wh;
        }
        boolean kept = slot > newest - KEPT_SLOTS;
        if (kept) {
            monthWh += wh;
        }
        return kept;
    }

    /** The energy that drops out of a window when its end moves on to {@code nextNewest}. */
    private long leaving(int windowSlots, long nextNewest) {
        long last = Math.min(newest, nextNewest - windowSlots);
        long sum = 0;
        for (long slot = newest - windowSlots + 1; slot <= last; slot++) {
            sum += slots.wh(slot);
        }
        return sum;
    }

    private long keptWh(long slot) {
        return slot > newest - KEPT_SLOTS ? slots.wh(slot) : 0;
    }
}
