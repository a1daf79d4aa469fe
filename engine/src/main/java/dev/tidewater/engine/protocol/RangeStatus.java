package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.wire.Case;
import dev.tidewater.engine.wire.Field;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * A range as its owner last reported it. In a status, the controller has corrected the figures of one that does not move.
 *
 * @param offset the next input offset after its last commit
 * @param lag how far its partition goes on beyond that, or {@link #UNKNOWN}
 * @param watermark the event time through which it has finished, timers included; empty until it has one
 * @param load see {@link dev.tidewater.engine.controller.placement.Holding#load}
 * @param bytesLeft state that has yet to land
 * @param problem why it makes no progress, if it does not
 * @param blockedOn the record or timer that it cannot get past, if skipping that would help
 * @param waitsFor empty if it has committed all the input that there is
 * @param stalledMillis how long it has made no progress, once the controller counts that as a stall; otherwise 0
 * @param sources all of them if it has several, and otherwise none. Its offset and lag are then the sums of theirs
 * @param sightings of partitions that its input has gained, in order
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
        @Field(200) Optional<Problem> problem,
        @Field(11) Optional<CallSite> blockedOn,
        @Field(12) Optional<Wait> waitsFor,
        @Field(13) long stalledMillis,
        @Field(15) Reading reading,
        @Field(380) List<SourceStatus> sources,
        @Field(381) List<GrowthSighting> sightings) {

    /** How its reads of its input go. */
    public enum Reading {
        /** None has been answered yet, or the last one failed for some other reason than those below. */
        @Case(1)
        UNKNOWN,
        @Case(2)
        WELL,
        /** Its next record has been deleted, or is damaged. */
        @Case(3)
        TRIMMED,
        /** The partition has lost records that the range had read. */
        @Case(4)
        TRUNCATED,
        /** The record at which its epoch began has been deleted, and it has read nothing. */
        @Case(5)
        TRIMMED_AT_START;

        public boolean isTrimmed() {
            return this == TRIMMED || this == TRIMMED_AT_START;
        }
    }

    /** For an offset or a lag. */
    public static final long UNKNOWN = -1;

    /** A range that waits for nothing. */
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
            Optional<Problem> problem) {
        this(
                range,
                epoch,
                phase,
                offset,
                lag,
                watermark,
                load,
                bytes,
                bytesLeft,
                problem,
                Optional.empty(),
                Optional.empty(),
                0,
                Reading.UNKNOWN,
                List.of(),
                List.of());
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

    /** Whether it has a problem, and its last read was not answered. */
    public boolean mayFailToRead() {
        return reading == Reading.UNKNOWN && problem.isPresent();
    }

    public static RangeStatus waiting(Range range, Epoch epoch) {
        return new RangeStatus(range, epoch, Phase.WAITING, -1, 0, Optional.empty(), List.of(), 0, 0, Optional.empty());
    }

    /**
     * The records from each partition's slowest range to its end. While some ranges' lag is not known this is the least that
     * it can be, unless that would be 0.
     */
    public static long lagOf(Collection<RangeStatus> ranges) {
        return lagOf(ranges, partition -> partition);
    }

    /** @param logOf gives one number to all the partitions that share a log, whose records count once */
    public static long lagOf(Collection<RangeStatus> ranges, IntUnaryOperator logOf) {
        Map<Integer, Long> byPartition = new HashMap<>();
        ranges.forEach(range -> range.bySource()
                .forEach(source ->
                        byPartition.merge(logOf.applyAsInt(source.partition()), Math.max(0, source.lag()), Math::max)));
        long known = byPartition.values().stream().mapToLong(Long::longValue).sum();
        return known == 0 && ranges.stream().anyMatch(range -> range.lag() == UNKNOWN) ? UNKNOWN : known;
    }

    public RangeStatus withUnknownLag() {
        return new RangeStatus(
                range,
                epoch,
                phase,
                offset,
                UNKNOWN,
                watermark,
                load,
                bytes,
                bytesLeft,
                problem,
                blockedOn,
                waitsFor,
                stalledMillis,
                reading,
                List.of(),
                sightings);
    }

    public RangeStatus withoutProblem() {
        return new RangeStatus(
                range,
                epoch,
                phase,
                offset,
                lag,
                watermark,
                load,
                bytes,
                bytesLeft,
                Optional.empty(),
                Optional.empty(),
                waitsFor,
                stalledMillis,
                reading,
                sources,
                sightings);
    }

    /** This range when it is known not to be moving, so with no rate. */
    public RangeStatus atRest(long trueOffset, long trueLag, Wait wait, long stallMillis) {
        return new RangeStatus(
                range,
                epoch,
                phase,
                trueOffset,
                trueLag,
                watermark,
                List.of(),
                bytes,
                bytesLeft,
                problem,
                blockedOn,
                Optional.of(wait),
                stallMillis,
                reading,
                List.of(),
                sightings);
    }

    /** One for each of its sources, also if it has only one. */
    public List<SourceStatus> bySource() {
        return sources.isEmpty() ? List.of(new SourceStatus(range.partition(), offset, lag, reading)) : sources;
    }

    /** Whether each of its sources has committed all before the end that is given for its partition's id. */
    public boolean hasReached(IntToLongFunction ends) {
        return bySource().stream().allMatch(source -> source.offset() >= ends.applyAsLong(source.partition()));
    }

    /** Those of its sources that read the partition with this id. */
    public Stream<SourceStatus> sourcesIn(int partition) {
        return bySource().stream().filter(source -> source.partition() == partition);
    }

    public boolean isStalled() {
        return stalledMillis > 0;
    }

    public long eventsPerSecond() {
        return load.stream().mapToLong(Long::longValue).sum();
    }
}
