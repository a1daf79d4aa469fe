package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Reachability;
import dev.tidewater.engine.protocol.Settings;
import java.time.Duration;
import java.util.List;

/**
 * The partitions that a failover waits for and the leader says it cannot reach. A leader that is cut off from one broker goes on
 * writing the control log, so nothing else would make a standby take over. Only the standby can tell whether that would help.
 */
public final class UnreachedPartitions {
    private static final int TIMEOUTS_OF_PATIENCE = 6;
    private static final int MAX_DOUBLINGS = 16;
    private static final long FORGOTTEN_AFTER_NANOS = Duration.ofHours(2).toNanos();

    private final Loop loop;
    private final Reachability reachability;
    private final long timeoutNanos;
    private List<Partition> partitions = List.of();
    private long reachedSinceNanos = Long.MAX_VALUE;

    /** If each controller is cut off from another broker, they must not go on deposing each other. */
    private int doublings;

    private long claimedNanos;

    public UnreachedPartitions(Ports ports, Settings settings) {
        this.loop = ports.loop();
        this.reachability = new Reachability(loop, settings.failureTimeout(), ports.log()::extent);
        this.timeoutNanos = settings.failureTimeout().toNanos();
    }

    /** Takes what the leader's latest record says. */
    void note(List<Partition> latest) {
        partitions = latest;
        if (latest.isEmpty()) {
            reachedSinceNanos = Long.MAX_VALUE;
        }
    }

    /** Whether this standby reaches one of them, and has for some time. */
    boolean areWithinReach() {
        long now = loop.nanos();
        if (partitions.stream().noneMatch(reachability::reaches)) {
            reachedSinceNanos = Long.MAX_VALUE;
            doublings = now - claimedNanos > FORGOTTEN_AFTER_NANOS ? 0 : doublings;
            return false;
        }
        reachedSinceNanos = Math.min(reachedSinceNanos, now);
        return now - reachedSinceNanos > (TIMEOUTS_OF_PATIENCE * timeoutNanos) << doublings;
    }

    void onClaim() {
        doublings = Math.min(doublings + 1, MAX_DOUBLINGS);
        claimedNanos = loop.nanos();
        note(List.of());
    }
}
