package dev.tidewater.bench.oracle;

import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * Every meter's stored load profile: {@code slots} quarter hours from {@code firstSlot}, a function of the seed.
 *
 * @param isSparse whether it has only what live readings look at: half of a full history's first day, half of the day a week
 *     before its end, and its last day
 */
public record History(long seed, long firstSlot, int slots, boolean isSparse) {
    public static final long SLOT_MILLIS = 900_000;
    public static final int DAY_SLOTS = 96;
    public static final int KEPT_SLOTS = 3360;

    private static final int MIN_WH = 100;
    private static final int MAX_WH = 500;

    private static final int[] SPARSE_STARTS = {0, KEPT_SLOTS - 7 * DAY_SLOTS, KEPT_SLOTS - DAY_SLOTS};

    public History(long seed, long firstSlot, int slots) {
        this(seed, firstSlot, slots, false);
    }

    /** How many profiles carry one meter's history. */
    public int days() {
        return isSparse ? SPARSE_STARTS.length : Math.ceilDiv(slots, DAY_SLOTS);
    }

    /** The index that follows the last slot of so many profiles. */
    public int endOf(int days) {
        if (days == 0) {
            return 0;
        }
        boolean isHalf = isSparse && days < days();
        return Math.min(slots, startOf(days - 1) + (isHalf ? DAY_SLOTS / 2 : DAY_SLOTS));
    }

    private int startOf(int day) {
        return isSparse ? SPARSE_STARTS[day] : day * DAY_SLOTS;
    }

    boolean has(int index) {
        for (int day = 0; isSparse && day < days(); day++) {
            if (index < endOf(day + 1)) {
                return index >= startOf(day);
            }
        }
        return true;
    }

    public Event.Profile profile(int meter, int day) {
        int first = startOf(day);
        int[] energies = new int[endOf(day + 1) - first];
        for (int i = 0; i < energies.length; i++) {
            energies[i] = wh(meter, first + i);
        }
        return new Event.Profile(startMillis(first), energies);
    }

    int wh(int meter, int index) {
        long random = Mix.mix(seed, (long) meter << 32 | index) >>> 32;
        return MIN_WH + (int) ((random * (MAX_WH - MIN_WH + 1)) >>> 32);
    }

    /** The seals of some slots, as the history left them. */
    long[] seals(int meter, int fromIndex, int untilIndex) {
        LongStream.Builder seals = LongStream.builder();
        replay(meter, fromIndex, untilIndex, seals);
        return seals.build().toArray();
    }

    long xorOfSeals(int meter, int fromIndex, int untilIndex) {
        long[] xor = {0};
        replay(meter, fromIndex, untilIndex, seal -> xor[0] ^= seal);
        return xor[0];
    }

    /** A seal depends on everything before it, so this replays from the start: microseconds, and rarely needed. */
    private void replay(int meter, int fromIndex, int untilIndex, LongConsumer seals) {
        long digest = 0;
        for (int index = 0; index < untilIndex; index++) {
            boolean isKept = has(index);
            if (isKept && index % DAY_SLOTS == 0) {
                digest = Mix.mix(digest, startMillis(index));
            }
            digest = isKept ? Mix.mix(digest, wh(meter, index)) : digest;
            if (index >= fromIndex) {
                seals.accept(isKept ? Mix.mix(0, digest) : 0);
            }
        }
    }

    private long startMillis(int index) {
        return (firstSlot + index) * SLOT_MILLIS;
    }
}
