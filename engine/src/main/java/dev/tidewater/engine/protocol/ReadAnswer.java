package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.wire.Field;
import java.util.Optional;

/**
 * A key's committed view, if it has one, as of an epoch and the next input offset that its range will process.
 *
 * @param partition that of the senders' topic which the offset is of, unless the offset is of an internal topic. In a re-keyed stage the
 *     offset is -1 if its range knows none
 */
public record ReadAnswer(
        @Field(1) Optional<byte[]> view,
        @Field(2) Epoch epoch,
        @Field(3) long offset,
        @Field(1488) Optional<Integer> partition) {
    /** The largest view, which leaves room in a message for the rest. */
    public static final int MAX_BYTES = 31 << 20;

    /** A larger answer must not hold up heartbeats, and counts against its owner's limit even if it may be stale. */
    public static final int SMALL_BYTES = 64 << 10;

    /** Begins the reason for declining what would be declined again. */
    public static final String TOO_LARGE = "the answer is too large: ";

    public ReadAnswer(Optional<byte[]> view, Epoch epoch, long offset) {
        this(view, epoch, offset, Optional.empty());
    }

    public ReadAnswer at(int sentPartition, long sentOffset) {
        return new ReadAnswer(view, epoch, sentOffset, Optional.of(sentPartition));
    }

    public int bytes() {
        return view.map(bytes -> bytes.length).orElse(0);
    }
}
