package dev.tidewater.engine.worker.task;

/**
 * Measures one bucket of a range, and the key that takes most of its time if there is one.
 *
 * <p>Each period elects a key by a majority vote (Boyer and Moore's), in which a call weighs what it cost. That key's calls are then counted
 * exactly, for as long as it keeps its majority.
 */
final class BucketMeter {
    /** Sums in which older periods count for less. */
    static final class Sums {
        double calls;
        double nanos;

        void add(double kept, long moreCalls, long moreNanos) {
            calls = calls * kept + moreCalls;
            nanos = nanos * kept + moreNanos;
        }
    }

    final Sums all = new Sums();
    private Sums ofKey = new Sums();
    private Sums sinceElection = new Sums();
    private int key = -1;

    // Of the present period.
    private int candidate;
    private long lead;
    private long calls;
    private long nanos;
    private long keyCalls;
    private long keyNanos;

    void count(int hash, long callNanos) {
        calls++;
        nanos += callNanos;
        if (hash == key) {
            keyCalls++;
            keyNanos += callNanos;
        }
        lead += hash == candidate ? callNanos : -callNanos;
        if (lead < 0) {
            candidate = hash;
            lead = -lead;
        }
    }

    void endPeriod(double kept) {
        all.add(kept, calls, nanos);
        sinceElection.add(kept, calls, nanos);
        ofKey.add(kept, keyCalls, keyNanos);
        if (calls > 0 && candidate != key && !hasMajority()) {
            key = candidate;
            ofKey = new Sums();
            sinceElection = new Sums();
        }
        lead = 0;
        calls = 0;
        nanos = 0;
        keyCalls = 0;
        keyNanos = 0;
    }

    boolean hasMajority() {
        return 2 * ofKey.nanos > sinceElection.nanos;
    }

    int keyHash() {
        return key;
    }

    /** The elected key's part of {@link #all}. It must have a majority. */
    double keyCalls() {
        return all.calls * ofKey.calls / sinceElection.calls;
    }

    double keyNanos() {
        return all.nanos * ofKey.nanos / sinceElection.nanos;
    }
}
