package dev.tidewater.verify.sim.world;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The ways in which Kafka is slow although nothing is lost or broken. Each method that adds one returns what ends it. */
public final class Slowness {
    private record Quota(Set<String> hosts, long pauseNanos) {}

    private final List<Quota> quotas = new ArrayList<>();
    private long distanceNanos;
    private long followerLagNanos;

    /** Every request and every answer is this much longer on its way. */
    public Runnable moveBrokersAway(long nanos) {
        distanceNanos += nanos;
        return () -> distanceNanos -= nanos;
    }

    /** Every write is this much later in being replicated. */
    public Runnable delayFollowers(long nanos) {
        followerLagNanos += nanos;
        return () -> followerLagNanos -= nanos;
    }

    /** Answers tell these hosts to send nothing for this long. */
    public Runnable throttle(Set<String> hosts, long pauseNanos) {
        Quota quota = new Quota(hosts, pauseNanos);
        quotas.add(quota);
        return () -> quotas.remove(quota);
    }

    public long distanceNanos() {
        return distanceNanos;
    }

    public long followerLagNanos() {
        return followerLagNanos;
    }

    public long pauseNanos(String host) {
        long nanos = 0;
        for (Quota quota : quotas) {
            nanos = quota.hosts().contains(host) ? Math.max(nanos, quota.pauseNanos()) : nanos;
        }
        return nanos;
    }
}
