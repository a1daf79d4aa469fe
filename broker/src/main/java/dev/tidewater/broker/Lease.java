package dev.tidewater.broker;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.loader.LoaderManifest;
import org.apache.kafka.image.publisher.MetadataPublisher;

/**
 * Held while this broker heard from the quorum so lately that its session cannot have run out unknown to it.
 *
 * <p>An update of the metadata proves nothing alone, since it may have waited in a queue or a socket during a pause. So
 * each round notes the end of this node's copy of the quorum's log, and lasts until a record beyond that end is applied.
 * One round's record may still be the answer to an old fetch. The next round's was fetched, or written, after the first
 * began. So two rounds prove that the metadata is as new as their start. An idle quorum writes empty records.
 *
 * <p>Kafka's loader of metadata makes the updates, and any thread may ask.
 */
final class Lease implements MetadataPublisher {
    private final long termNanos;
    private final LongSupplier nanoTime;
    private final LongSupplier logEnd;

    private long awaitedOffset;
    private long thisRoundBegan;
    private long lastRoundBegan;
    private volatile long expiry;

    Lease(Duration term, LongSupplier nanoTime, LongSupplier logEnd) {
        this.nanoTime = nanoTime;
        this.logEnd = logEnd;
        termNanos = term.toNanos();
        expiry = nanoTime.getAsLong();
        thisRoundBegan = expiry - termNanos;
        lastRoundBegan = thisRoundBegan;
    }

    boolean isHeld() {
        return expiry - nanoTime.getAsLong() > 0;
    }

    /** In a sound cluster well over half of the term is always left. */
    boolean isRunningOut() {
        return expiry - nanoTime.getAsLong() < termNanos / 2;
    }

    void applied(long offset) {
        if (offset >= awaitedOffset) {
            expiry = lastRoundBegan + termNanos;
            lastRoundBegan = thisRoundBegan;
            thisRoundBegan = nanoTime.getAsLong();
            awaitedOffset = logEnd.getAsLong();
        } else {
            // What takes the place of a tail that was cut off is fetched later than that tail was.
            awaitedOffset = Math.min(awaitedOffset, logEnd.getAsLong());
        }
    }

    @Override
    public String name() {
        return "tidewater-lease";
    }

    @Override
    public void onMetadataUpdate(MetadataDelta delta, MetadataImage image, LoaderManifest manifest) {
        applied(image.offset());
    }
}
