package dev.tidewater.verify.sim;

import dev.tidewater.api.MapState;
import dev.tidewater.api.Scan;
import dev.tidewater.api.ValueState;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The reads and writes that a seed stands for, on one key's value and map. They give a digest of all that they have read, so the
 * engine's state can be compared with plain collections after every event.
 */
record RandomSteps(ValueState<byte[]> value, MapState<Long, byte[]> map) {
    /** The seed that fills the map. */
    static final long FILL = 0;

    private static final long ENTRIES = 1_500;

    static RandomSteps inMemory() {
        return new RandomSteps(new PlainValue(), new PlainMap());
    }

    long take(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        if (seed == FILL) {
            putFrom(0, ENTRIES, random);
        }
        long digest = 0;
        for (int steps = random.nextInt(1, 5); steps > 0; steps--) {
            // A few places are used often, so that a key meets its own recent writes.
            long at = random.nextBoolean() ? random.nextLong(ENTRIES) : 300L * random.nextInt(5) + random.nextInt(3);
            digest = 31 * digest + step(at, random);
        }
        return digest;
    }

    private long step(long at, SplittableRandom random) {
        switch (random.nextInt(16)) {
            case 0 -> putFrom(at, 1, random);
            case 1 -> putFrom(at, random.nextLong(40), random);
            case 2 -> map.remove(at);
            case 3 -> map.removeRange(at, at + random.nextLong(1, 40));
            case 4 -> value.set(bytes(random));
            case 5 -> value.clear();
            default -> {
                return read(at, random);
            }
        }
        return 0;
    }

    /** What it reads is a copy, so changing that counts only if it is written back. */
    private long read(long at, SplittableRandom random) {
        boolean writesBack = random.nextBoolean();
        return switch (random.nextInt(8)) {
            case 0 -> digestOf(map.scan(at, at + random.nextLong(1, 80)));
            case 1 -> digestOf(map.scan(null, at).descending().limit(random.nextInt(30)));
            case 2 -> digestOf(map.scan(at, null).limit(random.nextInt(4)));
            case 3, 4 -> {
                byte[] changed = changed(value.orElse(new byte[8]));
                if (writesBack) {
                    value.set(changed);
                }
                yield Arrays.hashCode(changed);
            }
            default -> {
                byte[] changed = changed(map.getOrDefault(at, new byte[8]));
                if (writesBack) {
                    map.put(at, changed);
                }
                yield Arrays.hashCode(changed);
            }
        };
    }

    private void putFrom(long first, long count, SplittableRandom random) {
        for (long at = first; at < first + count; at++) {
            map.put(at, bytes(random));
        }
    }

    /** Most values have one length, so that they can be overwritten where they lie. A few are larger than a page. */
    private static byte[] bytes(SplittableRandom random) {
        int most = random.nextInt(40) == 0 ? 6_000 : 60;
        byte[] bytes = new byte[random.nextInt(8) == 0 ? random.nextInt(most) : 8];
        random.nextBytes(bytes);
        return bytes;
    }

    private static byte[] changed(byte[] bytes) {
        if (bytes.length > 0) {
            bytes[0]++;
        }
        return bytes;
    }

    private static long digestOf(Scan<Map.Entry<Long, byte[]>> entries) {
        long digest = 0;
        for (Map.Entry<Long, byte[]> entry : entries) {
            digest = 31 * (31 * digest + entry.getKey()) + Arrays.hashCode(entry.getValue());
        }
        return digest;
    }

    private static final class PlainValue implements ValueState<byte[]> {
        private byte @Nullable [] bytes;

        @Override
        public byte @Nullable [] get() {
            return bytes == null ? null : bytes.clone();
        }

        @Override
        public void set(byte[] value) {
            bytes = value.clone();
        }

        @Override
        public void clear() {
            bytes = null;
        }
    }

    private static final class PlainMap implements MapState<Long, byte[]> {
        private final NavigableMap<Long, byte[]> entries = new TreeMap<>();

        @Override
        public byte @Nullable [] get(Long key) {
            byte[] bytes = entries.get(key);
            return bytes == null ? null : bytes.clone();
        }

        @Override
        public void put(Long key, byte[] value) {
            entries.put(key, value.clone());
        }

        @Override
        public void remove(Long key) {
            entries.remove(key);
        }

        @Override
        public Scan<Map.Entry<Long, byte[]>> scan(@Nullable Long from, @Nullable Long until) {
            NavigableMap<Long, byte[]> part = between(from, until);
            return Scan.of(descending ->
                    (descending ? part.descendingMap() : part).entrySet().iterator());
        }

        @Override
        public void removeRange(@Nullable Long from, @Nullable Long until) {
            between(from, until).clear();
        }

        private NavigableMap<Long, byte[]> between(@Nullable Long from, @Nullable Long until) {
            return entries.subMap(
                    Objects.requireNonNullElse(from, Long.MIN_VALUE),
                    true,
                    Objects.requireNonNullElse(until, Long.MAX_VALUE),
                    false);
        }
    }
}
