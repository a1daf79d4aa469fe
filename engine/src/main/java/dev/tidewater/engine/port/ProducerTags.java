package dev.tidewater.engine.port;

/**
 * A job with several stages puts a number of its own in the high bits of its producer ids, which Kafka counts up from 0 and
 * never reaches. Whoever copies or replays its records does so under another id, so a reader can tell them from the job's.
 */
public final class ProducerTags {
    public static final int NONE = 0;
    private static final int SHIFT = 48;

    private ProducerTags() {}

    public static int forJob(String instance) {
        return 1 + Math.floorMod(instance.hashCode(), Short.MAX_VALUE - 1);
    }

    public static long apply(int tag, long producerId) {
        return producerId | (long) tag << SHIFT;
    }

    static int of(long producerId) {
        return (int) (producerId >>> SHIFT);
    }
}
