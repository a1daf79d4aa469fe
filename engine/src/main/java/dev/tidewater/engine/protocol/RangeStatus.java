package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.wire.Case;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.Optional;

/**
 * A range as its owner last reported it.
 *
 * @param offset the next input offset after its last commit
 * @param lag how far its partition goes on beyond that
 * @param watermark the event time through which it has finished, timers included; empty until it has one
 * @param load see {@link dev.tidewater.engine.placement.Holding#load}
 * @param bytesLeft state that has yet to land
 * @param problem why it makes no progress, if it does not
 * @param blockedOn the record or timer that it cannot get past, if skipping that would help
 */
public record RangeStatus(
        @Field(1) Range range,
        @Field(2) Epoch epoch,
        @Field(3) Phase phase,
        @Field(4) long offset,
        @Field(5) long lag,
        @Field(6) Optional<Long> watermark,
        @Field(7) List<Long> load,
        @Field(8) long bytes,
        @Field(9) long bytesLeft,
        @Field(10) Optional<String> problem,
        @Field(11) Optional<CallSite> blockedOn) {

    /** A range that is not blocked on a record or a timer. */
    public RangeStatus(
            Range range,
            Epoch epoch,
            Phase phase,
            long offset,
            long lag,
            Optional<Long> watermark,
            List<Long> load,
            long bytes,
            long bytesLeft,
            Optional<String> problem) {
        this(range, epoch, phase, offset, lag, watermark, load, bytes, bytesLeft, problem, Optional.empty());
    }

    /** How far a range is through a move. */
    public enum Phase {
        /** The epoch before it is not closed yet. */
        @Case(1)
        WAITING,
        /** It is processing while its state arrives. */
        @Case(2)
        LANDING,
        @Case(3)
        SETTLED
    }

    public static RangeStatus waiting(Range range, Epoch epoch) {
        return new RangeStatus(range, epoch, Phase.WAITING, -1, 0, Optional.empty(), List.of(), 0, 0, Optional.empty());
    }

    public long eventsPerSecond() {
        return load.stream().mapToLong(Long::longValue).sum();
    }
}
