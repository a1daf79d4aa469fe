package dev.tidewater.verify.sim.world;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time: everything that happens in a run is an action in this one queue. All times are in nanoseconds. */
public final class Timeline {
    public static final long MICROS = 1_000;
    public static final long MILLIS = 1_000_000;
    public static final long SECONDS = 1_000_000_000;

    /** Far more than any run takes unless something spins. */
    private static final long STEP_LIMIT = 20_000_000;

    private static final long START_WALL_MILLIS = 1_798_761_600_000L;
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private record Step(long at, long order, Runnable action) implements Comparable<Step> {
        @Override
        public int compareTo(Step other) {
            return at != other.at ? Long.compare(at, other.at) : Long.compare(order, other.order);
        }
    }

    private final PriorityQueue<Step> queue = new PriorityQueue<>();
    private long stepLimit = STEP_LIMIT;
    private long now;
    private long steps;
    private long fingerprint;
    private String speaker = "";

    public long now() {
        return now;
    }

    public long wallMillis() {
        return START_WALL_MILLIS + now / MILLIS;
    }

    public void after(long delay, Runnable action) {
        if (++steps > stepLimit) {
            throw new Violation("P5", "the run took " + stepLimit + " steps, so something spins: " + speaker);
        }
        queue.add(new Step(now + delay, steps, action));
    }

    /** For a run of far more machines than usual. */
    public void multiplyStepLimit(int factor) {
        stepLimit *= factor;
    }

    public void runFor(long duration) {
        runUntil(() -> false, duration);
    }

    /** Returns whether the condition came true in time. It is tested after every step, so it must be cheap. */
    public boolean runUntil(BooleanSupplier condition, long limit) {
        long deadline = now + limit;
        while (!condition.getAsBoolean()) {
            Step next = queue.peek();
            if (next == null || next.at > deadline) {
                now = deadline;
                return false;
            }
            queue.remove();
            now = next.at;
            fingerprint = fingerprint * 0x9E3779B97F4A7C15L + (now ^ next.order);
            next.action.run();
            speaker = "";
        }
        return true;
    }

    /** Makes bytes that left a node part of the fingerprint. */
    public void observe(byte[] bytes) {
        fingerprint = fingerprint * 0x9E3779B97F4A7C15L + HASHER.hashBytesToLong(bytes);
    }

    /** A hash of when every step ran and of all that was sent, logged or stored. */
    public long fingerprint() {
        return fingerprint;
    }

    /** The process whose code is running, or nothing between processes. */
    public String speaker() {
        return speaker;
    }

    public void speaker(String name) {
        speaker = name;
    }
}
