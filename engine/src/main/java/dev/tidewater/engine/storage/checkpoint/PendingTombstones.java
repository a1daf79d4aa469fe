package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.wire.Field;
import java.util.Optional;

/**
 * Where the tombstones lie that delete rows which a load has taken. The replica that still had such a row keeps its tombstone for
 * {@code delete.retention.ms} more. Another replica may have lost it long ago.
 *
 * @param servingEpoch that of the leader which served the rows, or {@link #SEVERAL_LEADERS}
 */
public record PendingTombstones(
        @Field(1) long from, @Field(2) long until, @Field(3) int servingEpoch) {
    private static final int SEVERAL_LEADERS = Integer.MAX_VALUE;

    public static PendingTombstones at(long offset, int servingEpoch) {
        return new PendingTombstones(offset, offset + 1, servingEpoch);
    }

    /** For a tombstone whose row is in another partition. The cleaner may have passed it and left no trace, so any replica may lose it. */
    public static PendingTombstones ofUnknownAgeAt(long offset) {
        return at(offset, SEVERAL_LEADERS);
    }

    /** Empty once a range has passed them all. */
    public static Optional<PendingTombstones> leftAt(long position, Optional<PendingTombstones> pending) {
        return pending.isPresent() && pending.get().until > position ? pending : Optional.empty();
    }

    public PendingTombstones and(PendingTombstones other) {
        return new PendingTombstones(
                Math.min(from, other.from),
                Math.max(until, other.until),
                servingEpoch == other.servingEpoch ? servingEpoch : SEVERAL_LEADERS);
    }

    public Optional<PendingTombstones> addedTo(Optional<PendingTombstones> others) {
        return Optional.of(others.map(this::and).orElse(this));
    }

    /** Whether one of them may have been in a gap of another replica than the one that served its row. */
    public boolean mayBeLostIn(long gapFrom, long gapUntil, int epochOfRead) {
        return epochOfRead != servingEpoch && gapFrom < until && from < gapUntil;
    }
}
