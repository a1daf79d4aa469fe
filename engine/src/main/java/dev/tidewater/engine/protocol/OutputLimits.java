package dev.tidewater.engine.protocol;

/** How much of a topic's {@code max.message.bytes} is left for a job's records. */
public final class OutputLimits {
    private static final int BATCH_HEADER_BYTES = 64;
    private static final int RECORD_FRAMING_BYTES = 32;

    /** The largest key, value and headers, together, that any output record may have, whatever its topic would take. */
    public static final int MAX_RECORD_BYTES = recordBytesWithin(Topics.MAX_JOB_BATCH_BYTES);

    /**
     * The largest record that a front passes on to a re-keyed stage. It is under what one event may write, by enough for its envelope, and for
     * the stage to hold it.
     */
    public static final int MAX_REKEYED_BYTES = 8_000_000;

    private OutputLimits() {}

    /** Leaves room for a broker that compresses the batch again and makes it slightly larger. */
    public static int batchBytesWithin(int maxMessageBytes) {
        return Math.max(0, maxMessageBytes - maxMessageBytes / 128 - BATCH_HEADER_BYTES);
    }

    public static int recordBytesWithin(int maxMessageBytes) {
        return Math.max(0, batchBytesWithin(maxMessageBytes) - RECORD_FRAMING_BYTES);
    }
}
