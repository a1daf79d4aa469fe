package dev.tidewater.verify.sim.ports;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;

import dev.tidewater.engine.port.Patience;
import dev.tidewater.verify.sim.world.Slowness;
import dev.tidewater.verify.sim.world.World;
import java.util.Optional;

/** What the real client does about {@link Slowness}: its timeout grows, and it sends nothing while it is throttled. */
final class SimPace {
    private static final long MAX_TIMEOUT_MILLIS = 30_000;
    private static final long LINGER_NANOS = 2_000 * MILLIS;

    private final World world;
    private final SimLoop loop;
    private final Slowness slowness;
    private final long minTimeoutNanos;
    private final Patience patience = new Patience(MAX_TIMEOUT_MILLIS);
    private long throttledUntilNanos = -LINGER_NANOS;

    SimPace(World world, SimLoop loop, long minTimeoutNanos) {
        this.world = world;
        this.loop = loop;
        this.slowness = world.weather().slowness();
        this.minTimeoutNanos = minTimeoutNanos;
    }

    void whenAllowed(Runnable send) {
        long waitNanos = throttledUntilNanos - world.timeline().now();
        if (waitNanos > 0) {
            loop.runAfter(waitNanos, send);
        } else {
            loop.run(send);
        }
    }

    long hopNanos() {
        return world.hopNanos() + slowness.distanceNanos();
    }

    /** It grows only while Kafka is slow. Short timeouts make more of the other faults, since they cause more resends. */
    long timeoutNanos() {
        boolean slow = slowness.distanceNanos() + slowness.followerLagNanos() > 0;
        return slow ? Math.max(minTimeoutNanos, patience.timeoutMillis(0) * MILLIS) : minTimeoutNanos;
    }

    void onEnded(long waitedNanos) {
        // The real client keeps one for each lane, so quick reads do not wear down what slow writes have taught it.
        if (waitedNanos >= slowness.followerLagNanos() || waitedNanos >= minTimeoutNanos) {
            patience.waited(waitedNanos / MILLIS);
        }
        long now = world.timeline().now();
        long pauseNanos = slowness.pauseNanos(loop.host());
        if (pauseNanos > 0 && now >= throttledUntilNanos) {
            throttledUntilNanos = now + pauseNanos;
        }
    }

    Optional<String> throttling() {
        return world.timeline().now() < throttledUntilNanos + LINGER_NANOS
                ? Optional.of("a quota pauses the requests of " + loop.host())
                : Optional.empty();
    }
}
