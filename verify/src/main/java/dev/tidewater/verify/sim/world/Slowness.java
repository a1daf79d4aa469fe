package dev.tidewater.verify.sim.world;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The ways in which Kafka is slow although nothing is lost or broken. Each method that adds one returns what ends it. */
public final class Slowness {
    private record Quota(Set<String> hosts, long pauseNanos) {}

    private record LateLink(String host, Set<Integer> brokers, long nanos) {}

    private final List<Quota> quotas = new ArrayList<>();
    private final List<LateLink> lateLinks = new ArrayList<>();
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

    /** One host's requests to these brokers are this much longer on their way. From {@link World#LONGEST_DELAY_NANOS} on, they are lost. */
    public Runnable delayLink(String host, Set<Integer> brokers, long nanos) {
        LateLink link = new LateLink(host, brokers, nanos);
        lateLinks.add(link);
        return () -> lateLinks.remove(link);
    }

    public long linkNanos(String host, int broker) {
        long nanos = 0;
        for (LateLink link : lateLinks) {
            nanos += link.host().equals(host) && link.brokers().contains(broker) ? link.nanos() : 0;
        }
        return nanos;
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
