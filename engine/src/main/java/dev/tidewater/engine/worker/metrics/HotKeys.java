package dev.tidewater.engine.worker.metrics;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.Vitals;
import dev.tidewater.engine.worker.input.InputBatch;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the commonest keys among sampled events in fixed memory, by the Space-Saving algorithm: a new key takes over the
 * slot with the lowest count, so one with more than a slot's share of the events is never lost.
 */
final class HotKeys {
    private static final int SLOTS = 64;
    private static final int MAX_REPORTED = 4;
    private static final int MIN_PERCENT = 2;

    /** With fewer samples than this, a key may only have been lucky. */
    private static final int MIN_SAMPLES = 16;

    private final long[] identities = new long[SLOTS];
    private final long[] counts = new long[SLOTS];

    /** The part of each count that the slot's present key has earned itself, and from how many samples. */
    private final long[] earned = new long[SLOTS];

    private final int[] samples = new int[SLOTS];
    private final Range[] ranges = new Range[SLOTS];
    private final byte[][] keys = new byte[SLOTS][Vitals.MAX_KEY_BYTES];
    private final int[] keyLengths = new int[SLOTS];

    /** @param events how many events the sample stands for */
    void count(Range range, InputBatch batch, int index, int events) {
        long identity = (long) range.partition() << Integer.SIZE | batch.hashes()[index];
        int slot = slotFor(identity);
        if (identities[slot] != identity || samples[slot] == 0) {
            Records records = batch.records();
            keyLengths[slot] = Math.clamp(records.keyLengths()[index], 0, Vitals.MAX_KEY_BYTES);
            if (keyLengths[slot] > 0) {
                System.arraycopy(records.data(), records.keyStarts()[index], keys[slot], 0, keyLengths[slot]);
            }
            identities[slot] = identity;
            earned[slot] = 0;
            samples[slot] = 0;
        }
        ranges[slot] = range;
        counts[slot] += events;
        earned[slot] += events;
        samples[slot]++;
    }

    /** Returns the hottest first, and starts again. */
    List<Vitals.HotKey> drain(double seconds) {
        long total = Arrays.stream(counts).sum();
        List<Vitals.HotKey> hottest = IntStream.range(0, SLOTS)
                .filter(slot -> samples[slot] >= MIN_SAMPLES && earned[slot] * 100 >= total * MIN_PERCENT)
                .mapToObj(slot -> new Vitals.HotKey(
                        ranges[slot], Arrays.copyOf(keys[slot], keyLengths[slot]), Math.round(earned[slot] / seconds)))
                .sorted(Comparator.comparingLong(Vitals.HotKey::eventsPerSecond).reversed())
                .limit(MAX_REPORTED)
                .toList();
        Arrays.fill(counts, 0);
        Arrays.fill(samples, 0);
        return hottest;
    }

    private int slotFor(long identity) {
        int lowest = 0;
        for (int slot = 0; slot < SLOTS; slot++) {
            if (identities[slot] == identity) {
                return slot;
            }
            lowest = counts[slot] < counts[lowest] ? slot : lowest;
        }
        return lowest;
    }
}
