package dev.tidewater.codecs;

import java.io.IOException;

/**
 * Estimates the heap that one input would take, before it is built. A byte of input can stand for a whole object, so a record of a
 * legal size could exhaust each worker that took it up. The limit is fixed, so that every worker judges a record alike.
 */
final class HeapBudget {
    static final int REFERENCE_BYTES = 4;
    static final int NUMBER_BYTES = 24;
    static final int TEXT_BYTES = 48;
    static final int OBJECT_BYTES = 96;

    private static final long MAX_BYTES = 256L << 20;

    private final long limit;
    private long charged;

    private HeapBudget(long bytes) {
        this.limit = bytes;
    }

    static HeapBudget ofAnInput() {
        return new HeapBudget(MAX_BYTES);
    }

    /** What the job has stored, it has also held. */
    static HeapBudget unlimited() {
        return new HeapBudget(Long.MAX_VALUE);
    }

    long charged() {
        return charged;
    }

    void charge(long bytes) throws IOException {
        charged += bytes;
        if (charged > limit) {
            throw new IOException("it has so many values that they would take over " + (MAX_BYTES >> 20)
                    + " MiB of heap; send them in several records");
        }
    }
}
