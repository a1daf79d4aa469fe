package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.port.Loop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Keeps a term's batches for one topic to a rate. While there is room, a partition's records go as soon as their commit counts. Beyond
 * that the partitions go in the order in which they began to wait, and each one's batch joins all the commits since.
 */
final class BatchPacer {
    /** Partitions that go together share their requests. */
    private static final long SHORTEST_PAUSE_NANOS = Duration.ofMillis(10).toNanos();

    /** So much of a rate that was not used can be made up for. */
    private static final long SAVED_NANOS = Duration.ofMillis(50).toNanos();

    private final Loop loop;
    private final LongSupplier nanosPerBatch;
    private final long fullBytes;
    private final Consumer<PartitionQueue> send;
    private final SequencedSet<PartitionQueue> waiting = new LinkedHashSet<>();

    /** When the batches so far will have been paid for. */
    private long paidNanos;

    private boolean isScheduled;

    /** @param fullBytes a batch of this size gains too little from waiting */
    BatchPacer(Loop loop, LongSupplier nanosPerBatch, long fullBytes, Consumer<PartitionQueue> send) {
        this.loop = loop;
        this.nanosPerBatch = nanosPerBatch;
        this.fullBytes = fullBytes;
        this.send = send;
        this.paidNanos = loop.nanos() - SAVED_NANOS;
    }

    /** The caller must call {@link #sendDue} afterwards. */
    void offer(PartitionQueue queue, boolean isUrgent) {
        if (isUrgent || queue.heldBytes() >= fullBytes) {
            waiting.remove(queue);
            send.accept(queue);
        } else {
            waiting.add(queue);
        }
    }

    void sendDue() {
        long now = loop.nanos();
        paidNanos = Math.max(paidNanos, now - SAVED_NANOS);
        while (!waiting.isEmpty() && paidNanos <= now) {
            paidNanos += nanosPerBatch.getAsLong();
            send.accept(waiting.removeFirst());
        }
        if (!waiting.isEmpty() && !isScheduled) {
            isScheduled = true;
            loop.schedule(Math.max(SHORTEST_PAUSE_NANOS, paidNanos - now), () -> {
                isScheduled = false;
                sendDue();
            });
        }
    }
}
