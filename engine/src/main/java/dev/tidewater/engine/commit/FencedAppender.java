package dev.tidewater.engine.commit;

import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Rare;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.wire.WireFormat;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * The one rightful writer of a partition, which learns of its fence from its own acknowledgements.
 *
 * <p>A record counts if no fence lies before it. When it lands at the offset after the previous one, nothing does. When
 * there is a gap, the gap is read back. If that shows a fence, or cannot be read any more, the writer stops for good:
 * stopping is always safe, because whoever fenced it reads the log to learn what counted.
 */
public final class FencedAppender<T> {
    private final Ports ports;
    private final Partition partition;
    private final WireFormat<T> format;
    private final Predicate<T> isFence;
    private final Runnable onFenced;
    private final Backoff backoff;
    private long expectedOffset;
    private boolean busy;
    private long busySinceNanos;

    public FencedAppender(
            Ports ports,
            Partition partition,
            WireFormat<T> format,
            long startOffset,
            Predicate<T> isFence,
            Runnable onFenced) {
        this.ports = ports;
        this.partition = partition;
        this.format = format;
        this.expectedOffset = startOffset;
        this.isFence = isFence;
        this.onFenced = onFenced;
        this.backoff = new Backoff(ports.loop());
    }

    /** The next record will be at this offset or after it. */
    public long expectedOffset() {
        return expectedOffset;
    }

    public boolean isBusy() {
        return busy;
    }

    /** How long the record in flight has been. */
    public long stalledNanos() {
        return busy ? ports.loop().nanos() - busySinceNanos : 0;
    }

    public Optional<String> problem() {
        return backoff.problem().map(why -> "cannot append to " + partition + ": " + why);
    }

    /** Appends one record, while no other is in flight, and answers with its offset once it counts. */
    public void append(byte[] record, LongConsumer onCounted) {
        if (busy) {
            throw new IllegalStateException("a record is already in flight to " + partition);
        }
        busy = true;
        busySinceNanos = ports.loop().nanos();
        send(record, onCounted);
    }

    private void send(byte[] record, LongConsumer onCounted) {
        ports.log().append(partition, record, result -> {
            switch (result) {
                case Result.Ok<Long>(Long offset) when offset == expectedOffset -> counted(offset, onCounted);
                case Result.Ok<Long>(Long offset) -> readBack(offset, onCounted);
                case Result.Failed<Long> failed -> {
                    // The same bytes, never a rebuilt record: readers take whichever copy comes first.
                    ports.witness().saw(Rare.APPEND_RESENT);
                    backoff.retry(failed.detail(), () -> send(record, onCounted));
                }
            }
        });
    }

    private void readBack(long ownOffset, LongConsumer onCounted) {
        if (ownOffset < expectedOffset) {
            throw new IllegalStateException(
                    "Kafka has lost acknowledged records: " + partition + " had reached offset " + expectedOffset
                            + " and is back at " + ownOffset + ". Committed results may be gone; check the brokers");
        }
        ports.witness().saw(Rare.GAP_READ_BACK);
        LogScan.start(ports, partition, format, expectedOffset, new LogScan.Visitor<>() {
            @Override
            public boolean onRecord(long offset, T record) {
                if (offset >= ownOffset) {
                    counted(ownOffset, onCounted);
                    return false;
                }
                if (isFence.test(record)) {
                    fenced();
                    return false;
                }
                return true;
            }

            @Override
            public void onTrimmed() {
                fenced();
            }
        });
    }

    private void counted(long offset, LongConsumer onCounted) {
        backoff.succeeded();
        expectedOffset = offset + 1;
        busy = false;
        onCounted.accept(offset);
    }

    private void fenced() {
        ports.witness().saw(Rare.WRITER_FENCED);
        onFenced.run();
    }
}
