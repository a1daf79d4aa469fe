package dev.tidewater.bench.oracle;

import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** Every meter's stored load profile: {@code slots} quarter hours from {@code firstSlot}, a function of the seed. */
public record History(long seed, long firstSlot, int slots) {
    public static final long SLOT_MILLIS = 900_000;
    public static final int DAY_SLOTS = 96;
    public static final int KEPT_SLOTS = 3360;

    private static final int MIN_WH = 100;
    private static final int MAX_WH = 500;

    /** How many profiles carry one meter's history. */
    public int days() {
        return Math.ceilDiv(slots, DAY_SLOTS);
    }

    public Event.Profile profile(int meter, int day) {
        int first = day * DAY_SLOTS;
        int[] energies = new int[Math.min(DAY_SLOTS, slots - first)];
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
            if (index % DAY_SLOTS == 0) {
                digest = Mix.mix(digest, startMillis(index));
            }
            digest = Mix.mix(digest, wh(meter, index));
            if (index >= fromIndex) {
                seals.accept(Mix.mix(0, digest));
            }
        }
    }

    private long startMillis(int index) {
        return (firstSlot + index) * SLOT_MILLIS;
    }
}
