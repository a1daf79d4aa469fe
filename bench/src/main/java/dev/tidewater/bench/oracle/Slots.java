package dev.tidewater.bench.oracle;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** One meter's slots: the part of its history that is loaded, and what was written over it. It forgets nothing. */
final class Slots {
    private static final long[] NONE = {};

    // The columns of an entry in `written`.
    private static final int SLOT = 0;
    private static final int WH = 1;
    private static final int SEAL = 2;
    private static final int HISTORY_SEAL = 3;
    private static final int ENTRY = 4;

    private final History history;
    private final int meter;
    private int loaded;
    private long[] written = NONE;

    Slots(History history, int meter) {
        this.history = history;
        this.meter = meter;
    }

    Event.Profile historyDay(int day) {
        if (written.length > 0 || loaded != history.endOf(day)) {
            throw new IllegalStateException("day " + day + " of meter " + meter + "'s history is out of turn");
        }
        return history.profile(meter, day);
    }

    void loadHistoryThrough(long slot) {
        loaded = index(slot) + 1;
    }

    long wh(long slot) {
        int entry = find(slot);
        if (entry >= 0) {
            return written[entry + WH];
        }
        return inHistory(slot) ? history.wh(meter, index(slot)) : 0;
    }

    void add(long slot, long wh, long digest) {
        int entry = find(slot);
        if (entry < 0) {
            open(slot, slot + 1);
            entry = find(slot);
        }
        written[entry + WH] += wh;
        written[entry + SEAL] = Mix.mix(written[entry + SEAL], digest);
    }

    Notice bill(long event, long oldestKept, long monthWh) {
        int from = Math.clamp(oldestKept - history.firstSlot(), 0, loaded);
        long count = IntStream.range(from, loaded).filter(history::has).count();
        long seal = history.xorOfSeals(meter, from, loaded);
        for (int entry = 0; entry < written.length; entry += ENTRY) {
            long slot = written[entry + SLOT];
            if (slot >= oldestKept) {
                count += inHistory(slot) ? 0 : 1;
                seal ^= written[entry + SEAL] ^ written[entry + HISTORY_SEAL];
            }
        }
        return new Notice("bill", event, count, monthWh, seal);
    }

    /** Makes an entry for each of these slots that has none. Many cost little more than one. */
    void open(long fromSlot, long untilSlot) {
        long[] missing = LongStream.range(fromSlot, untilSlot)
                .filter(slot -> find(slot) < 0)
                .toArray();
        int from = Math.clamp(fromSlot - history.firstSlot(), 0, loaded);
        int until = Math.clamp(untilSlot - history.firstSlot(), 0, loaded);
        long[] seals = from == until ? NONE : history.seals(meter, from, until);
        int entry = written.length;
        written = Arrays.copyOf(written, entry + missing.length * ENTRY);
        for (long slot : missing) {
            written[entry + SLOT] = slot;
            if (inHistory(slot)) {
                written[entry + WH] = history.wh(meter, index(slot));
                written[entry + SEAL] = seals[index(slot) - from];
                written[entry + HISTORY_SEAL] = written[entry + SEAL];
            }
            entry += ENTRY;
        }
    }

    /** A run writes a handful of slots a meter, so a scan beats any map. */
    private int find(long slot) {
        int entry = written.length - ENTRY;
        while (entry >= 0 && written[entry + SLOT] != slot) {
            entry -= ENTRY;
        }
        return entry;
    }

    private boolean inHistory(long slot) {
        return slot >= history.firstSlot() && slot < history.firstSlot() + loaded && history.has(index(slot));
    }

    private int index(long slot) {
        return (int) (slot - history.firstSlot());
    }
}
