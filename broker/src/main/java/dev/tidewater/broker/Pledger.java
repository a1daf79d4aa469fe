package dev.tidewater.broker;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.loader.LoaderManifest;
import org.apache.kafka.image.loader.LoaderManifestType;
import org.apache.kafka.image.publisher.MetadataPublisher;

/**
 * Pledges to another broker that this one has taken over no partition unknown to it, and will take over none for a term.
 * It hears of each update of the metadata before its broker does, and keeps its word by holding the update back. Thread-safe.
 */
final class Pledger implements MetadataPublisher {
    private final int id;
    private final long bindingNanos;
    private final LongSupplier nanoTime;
    private final LongConsumer sleep;

    /** Unknown until the first update, which stands for all that earlier processes did. */
    private long lastElection = Long.MAX_VALUE;

    private long boundUntil;

    Pledger(int id, Duration term) {
        this(id, term, System::nanoTime, LockSupport::parkNanos);
    }

    Pledger(int id, Duration term, LongSupplier nanoTime, LongConsumer sleep) {
        this.id = id;
        this.nanoTime = nanoTime;
        this.sleep = sleep;
        // The asker's clock may run a little slower.
        bindingNanos = term.plus(term.dividedBy(20)).toNanos();
        boundUntil = nanoTime.getAsLong();
    }

    /** Returns whether it pledges, to a broker that has applied the metadata up to this offset. */
    synchronized boolean pledge(long appliedOffset) {
        if (lastElection > appliedOffset) {
            return false;
        }
        boundUntil = nanoTime.getAsLong() + bindingNanos;
        return true;
    }

    /** Returns once every pledge that was given before this election has run out. */
    void elected(long offset) {
        long until;
        synchronized (this) {
            lastElection = offset;
            until = boundUntil;
        }
        for (long left = until - nanoTime.getAsLong(); left > 0; left = until - nanoTime.getAsLong()) {
            sleep.accept(left);
        }
    }

    @Override
    public String name() {
        return "tidewater-pledger";
    }

    /** A snapshot may hide an election, and a publisher's first update is one. */
    @Override
    public void onMetadataUpdate(MetadataDelta delta, MetadataImage image, LoaderManifest manifest) {
        if (manifest.type() == LoaderManifestType.SNAPSHOT
                || (delta.topicsDelta() != null
                        && !delta.topicsDelta()
                                .localChanges(id)
                                .electedLeaders()
                                .isEmpty())) {
            elected(image.offset());
        }
    }
}
