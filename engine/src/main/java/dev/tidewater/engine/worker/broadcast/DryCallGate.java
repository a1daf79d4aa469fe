package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.port.Records;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Keeps a range from reading a record's event time until a dry call would find the stage's broadcast tables as recent as a real one. A record
 * that waits is read again, so it counts from the first read that showed the partition to go that far.
 */
public final class DryCallGate {
    private static final long BRIEF_NANOS = Duration.ofMillis(500).toNanos();

    private final BroadcastGate gate;
    private final LongSupplier nanos;
    private long knownEnd = Long.MIN_VALUE;
    private long knownNanos;

    public DryCallGate(BroadcastGate gate, LongSupplier nanos) {
        this.nanos = nanos;
        this.gate = gate;
    }

    /** After that the table is likely to be in trouble, and its input is not worth reading again so often. */
    public boolean hasWaitedBriefly() {
        return nanos.getAsLong() - knownNanos < BRIEF_NANOS;
    }

    public boolean admits(Records records, int index) {
        if (records.offsets()[index] >= knownEnd) {
            knownEnd = Math.max(records.nextOffset(), records.endOffset());
            knownNanos = nanos.getAsLong();
        }
        return gate.admitsEvent(knownNanos);
    }
}
