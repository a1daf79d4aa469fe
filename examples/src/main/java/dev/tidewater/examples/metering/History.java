package dev.tidewater.examples.metering;

import dev.tidewater.api.MapState;
import dev.tidewater.api.ValueState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * A meter's last 35 days: the open slot, which the {@link Meter} holds, and the closed ones in a map. A read of the map
 * may cost a trip to a disk or to another worker, so a span is one read, and a slot that cannot exist is none.
 */
final class History implements Outlook.ClosedSlots {
    private final Meter meter;
    private final MapState<Long, Slot> closed;
    private final Outlook outlook;

    History(String id, Meter meter, MapState<Long, Slot> closed, ValueState<List<Outlook.Past>> ahead) {
        this.meter = meter;
        this.closed = closed;
        this.outlook = new Outlook(id, meter, ahead, this);
    }

    /** Adds energy to a slot, and returns what it held before. */
    long add(long slot, long wh) {
        Slot before = get(slot);
        advanceTo(slot);
        write(slot, before, wh);
        return before.wh();
    }

    /** Adds energy to consecutive slots. They span at most a day, so moving the window for the last forgets none. */
    void addAll(long first, int[] wh) {
        Slot[] before = new Slot[wh.length];
        Arrays.fill(before, Slot.EMPTY);
        for (Map.Entry<Long, Slot> entry : closedIn(first, first + wh.length)) {
            before[(int) (entry.getKey() - first)] = entry.getValue();
        }
        if (first <= meter.newest && meter.newest < first + wh.length) {
            before[(int) (meter.newest - first)] = get(meter.newest);
        }
        boolean wasFull = isFull();
        advanceTo(first + wh.length - 1);
        for (int i = 0; i < wh.length; i++) {
            write(first + i, before[i], wh[i]);
        }
        if (isFull() && !wasFull) {
            // Histories are loaded for many meters at once, and their first readings would all go to the disk together.
            outlook.renew();
        }
    }

    private boolean isFull() {
        return meter.open != null && meter.newest - meter.oldest + 1 >= Slot.PER_MONTH;
    }

    void lookAhead(long ts) {
        outlook.renewIfDue(ts);
    }

    /** The energy of the slot a week before this one. */
    long weekBefore(long slot) {
        if (slot != meter.newest) {
            return get(slot - Slot.PER_WEEK).wh();
        }
        if (meter.weekAgoWh == Meter.NOT_LOOKED_UP) {
            meter.weekAgoWh = get(slot - Slot.PER_WEEK).wh();
        }
        return meter.weekAgoWh;
    }

    List<Slot> kept() {
        List<Slot> slots = new ArrayList<>();
        closedIn(meter.oldest, meter.newest).forEach(entry -> slots.add(entry.getValue()));
        if (meter.open != null) {
            slots.add(meter.open);
        }
        return slots;
    }

    private Slot get(long slot) {
        if (slot == meter.newest && meter.open != null) {
            return meter.open;
        }
        return meter.oldest <= slot && slot < meter.newest ? closed.getOrDefault(slot, Slot.EMPTY) : Slot.EMPTY;
    }

    @Override
    public List<Map.Entry<Long, Slot>> closedIn(long from, long until) {
        long start = Math.max(from, meter.oldest);
        long end = Math.min(until, meter.newest);
        return start < end ? closed.entries(start, end) : List.of();
    }

    private void write(long slot, Slot before, long wh) {
        meter.totalWh += wh;
        meter.absorb(wh);
        if (slot <= meter.newest - Slot.PER_MONTH) {
            return;
        }
        Slot after = before.plus(wh, meter.digest);
        if (slot == meter.newest) {
            meter.open = after;
        } else {
            closed.put(slot, after);
            meter.oldest = Math.min(meter.oldest, slot);
            outlook.onChanged(slot);
        }
        meter.monthWh += wh;
        if (slot > meter.newest - Slot.PER_DAY) {
            meter.dayWh += wh;
        }
        if (slot == meter.newest - Slot.PER_WEEK) {
            meter.weekAgoWh = after.wh();
        }
    }

    /** Makes a later slot the open one, and takes whatever falls out of the day or the month off their sums. */
    private void advanceTo(long slot) {
        if (slot <= meter.newest) {
            return;
        }
        meter.weekAgoWh = Meter.NOT_LOOKED_UP;
        if (meter.open == null || slot - meter.newest >= Slot.PER_MONTH) {
            startOverAt(slot);
        } else {
            if (slot - meter.newest <= Outlook.SLOTS) {
                stepTo(slot);
            } else {
                startDayAt(slot - Slot.PER_DAY + 1);
                startMonthAt(slot - Slot.PER_MONTH + 1);
            }
            closed.put(meter.newest, meter.open);
        }
        meter.newest = slot;
        meter.open = Slot.EMPTY;
    }

    private void stepTo(long slot) {
        for (long next = meter.newest + 1; next <= slot; next++) {
            Outlook.Past past = outlook.take(next);
            meter.dayWh -= past.dayWh();
            meter.weekAgoWh = past.weekWh();
            meter.monthWh -= past.monthWh();
            if (meter.oldest == next - Slot.PER_MONTH) {
                closed.remove(meter.oldest++);
            }
        }
    }

    private void startOverAt(long slot) {
        if (meter.oldest < meter.newest) {
            closed.clear();
        }
        meter.dayWh = 0;
        meter.monthWh = 0;
        meter.oldest = slot;
    }

    private void startDayAt(long first) {
        if (first > meter.newest) {
            meter.dayWh = 0;
            return;
        }
        for (Map.Entry<Long, Slot> leaving : closedIn(meter.newest - Slot.PER_DAY + 1, first)) {
            meter.dayWh -= leaving.getValue().wh();
        }
    }

    private void startMonthAt(long first) {
        for (Map.Entry<Long, Slot> leaving : closedIn(meter.oldest, first)) {
            meter.monthWh -= leaving.getValue().wh();
            closed.remove(leaving.getKey());
        }
        meter.oldest = Math.max(meter.oldest, first);
    }
}
