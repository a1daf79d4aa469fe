package dev.tidewater.broker;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.image.loader.LoaderManifest;
import org.apache.kafka.image.publisher.MetadataPublisher;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.metadata.PartitionRegistration;

/**
 * Held while every broker that could succeed this one is bound by its {@link Pledger} not to. That stands in for a
 * {@link Lease} while the quorum commits slowly or not at all, since it needs neither a flush nor a leader. Thread-safe.
 */
final class Pledges implements MetadataPublisher {
    static final Duration TERM = Duration.ofSeconds(1);

    private final int id;
    private final long termNanos;
    private final LongSupplier nanoTime;
    private final Map<Integer, Long> expiries = new HashMap<>();
    private Set<Integer> successors = Set.of();
    private volatile MetadataImage image = MetadataImage.EMPTY;

    Pledges(int id, Duration term, LongSupplier nanoTime) {
        this.id = id;
        this.nanoTime = nanoTime;
        termNanos = term.toNanos();
    }

    /** A broker that is all by itself has nobody's word. */
    synchronized boolean areHeld() {
        long now = nanoTime.getAsLong();
        return !successors.isEmpty()
                && successors.stream().allMatch(each -> expiries.getOrDefault(each, now) - now > 0);
    }

    /** A pledge counts from the asking, since its answer may have waited in a socket during a pause. */
    synchronized void received(int giver, long askedNanos) {
        if (successors.contains(giver) && askedNanos - nanoTime.getAsLong() <= 0) {
            expiries.merge(giver, askedNanos + termNanos, (one, other) -> one - other > 0 ? one : other);
        }
    }

    synchronized Set<Integer> successors() {
        return successors;
    }

    synchronized void require(Set<Integer> brokers) {
        successors = Set.copyOf(brokers);
    }

    /** What this broker has acted on. */
    MetadataImage image() {
        return image;
    }

    @Override
    public String name() {
        return "tidewater-pledges";
    }

    @Override
    public void onMetadataUpdate(MetadataDelta delta, MetadataImage newImage, LoaderManifest manifest) {
        if (delta.clusterDelta() != null || delta.topicsDelta() != null) {
            require(successorsIn(newImage));
        }
        image = newImage;
    }

    /** A fenced broker can be elected only where it has a replica, which an unclean election does not need to be in sync. */
    private Set<Integer> successorsIn(MetadataImage applied) {
        Set<Integer> brokers = new HashSet<>();
        for (BrokerRegistration broker : applied.cluster().brokers().values()) {
            if (!broker.fenced()) {
                brokers.add(broker.id());
            }
        }
        for (TopicImage topic : applied.topics().topicsById().values()) {
            for (PartitionRegistration partition : topic.partitions().values()) {
                if (partition.leader == id) {
                    Arrays.stream(partition.replicas).forEach(brokers::add);
                }
            }
        }
        brokers.remove(id);
        return brokers;
    }
}
