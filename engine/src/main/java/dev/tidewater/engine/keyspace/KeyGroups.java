package dev.tidewater.engine.keyspace;

/**
 * The equal parts of a partition at whose bounds alone a stage with timers is cut. Each has a key that holds the timers of
 * all its keys. Like {@link Keys}, this is part of the stored format.
 */
public final class KeyGroups {
    public static final int COUNT = 64;

    private static final int WIDTH = Keys.HASH_LIMIT / COUNT;
    private static final byte[][] KEYS = findKeys();

    private KeyGroups() {}

    public static int of(int hash) {
        return hash / WIDTH;
    }

    /** The group that a hash is in. */
    public static Slice sliceOf(int hash) {
        return new Slice(of(hash) * WIDTH, (of(hash) + 1) * WIDTH);
    }

    public static int nearestBound(int hash) {
        return (hash + WIDTH / 2) / WIDTH * WIDTH;
    }

    /** Whether a slice has only a part of some group. */
    public static boolean isCutBy(Slice slice) {
        return slice.from() % WIDTH != 0 || slice.until() % WIDTH != 0;
    }

    /** A key whose hash is in the grain. A job may use the same key, since timers have cell names of their own. */
    public static byte[] keyOf(int grain) {
        return KEYS[grain];
    }

    private static byte[][] findKeys() {
        byte[][] keys = new byte[COUNT][];
        for (int candidate = 0, found = 0; found < COUNT; candidate++) {
            byte[] key = {(byte) 0xFF, (byte) (candidate >> 8), (byte) candidate};
            int grain = of(Keys.hash(key));
            if (keys[grain] == null) {
                keys[grain] = key;
                found++;
            }
        }
        return keys;
    }
}
