package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.wire.Field;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * How far a range has come in its input partition. Its fields are stored among those of its {@link Checkpoint}, so the two
 * share one set of numbers.
 *
 * @param offset the next input offset
 * @param watermark that of the partition at that offset, as far as the range has learnt it
 * @param leads the parts of the range that are ahead of the offset, or of a watermark that waits for held records
 * @param readEnds what its owners have seen of the partition, at or beyond the offset. There are none until something has been read
 * @param futureRecords those that its owners have stopped before, at or beyond the offset
 * @param unreadSinceMillis for a table, a time before which no record from the offset on was appended; or 0.
 *     While the table loads, that holds only from the load's end on
 * @param loadEnd for a table that is loading, where its partition ended when the load began; or 0
 * @param pendingTombstones those at or beyond the offset that delete rows which the load has taken
 * @param confirmation for the home partition of a range that reads an input for a join. It holds for all of the range's sources
 * @param floor for an added source of an input with event time, from feature level 3
 * @param sentOffsets for a re-keyed stage, from feature level 4
 */
public record SourcePosition(
        @Field(3) long offset,
        @Field(4) long watermark,
        @Field(5) List<SlicePosition> leads,
        @Field(8) List<LeaderEpochEnd> readEnds,
        @Field(31) List<FutureRecord> futureRecords,
        @Field(value = 161, optional = true) long unreadSinceMillis,
        @Field(value = 210, optional = true) long loadEnd,
        @Field(117) Optional<PendingTombstones> pendingTombstones,
        @Field(442) Optional<EndConfirmation> confirmation,
        @Field(940) Optional<SourceFloor> floor,
        @Field(1485) List<SentOffsets> sentOffsets) {
    /** At offsets that nobody has read up to. */
    public static SourcePosition at(long offset, long watermark, List<SlicePosition> leads) {
        return new SourcePosition(
                offset,
                watermark,
                leads,
                List.of(),
                List.of(),
                0,
                0,
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                List.of());
    }

    /**
     * The same, given where each part of a slice goes on.
     *
     * @param mostWatermark see {@link Checkpoint#watermarkOfHeldRecords}
     */
    static SourcePosition at(List<SlicePosition> segments, long mostWatermark) {
        long lowest = segments.stream().mapToLong(SlicePosition::offset).min().orElseThrow();
        long highestThere = segments.stream()
                .filter(segment -> segment.offset() == lowest)
                .mapToLong(SlicePosition::watermark)
                .max()
                .orElseThrow();
        long watermark = Math.min(highestThere, mostWatermark);
        return at(lowest, watermark, keeping(segments, segment -> segment.isAheadOf(lowest, watermark)));
    }

    /** Where the keys of a slice go on, given the closing checkpoints of the epochs that together held them. */
    static SourcePosition inherit(Slice bounds, List<Checkpoint> predecessors) {
        List<SourcePosition> parts =
                predecessors.stream().map(Checkpoint::source).toList();
        long offset = parts.stream().mapToLong(SourcePosition::offset).min().orElseThrow();
        long highestThere = parts.stream()
                .filter(part -> part.offset == offset)
                .mapToLong(SourcePosition::watermark)
                .max()
                .orElseThrow();
        long watermark = predecessors.stream()
                .mapToLong(Checkpoint::watermarkOfHeldRecords)
                .reduce(highestThere, Math::min);
        List<SlicePosition> leads = new ArrayList<>();
        for (Checkpoint part : predecessors.stream()
                .sorted(Comparator.comparing(Checkpoint::range))
                .toList()) {
            Stream.concat(
                            Stream.of(new SlicePosition(part.range().slice(), part.offset(), part.watermark())),
                            part.source().leads.stream())
                    .filter(lead ->
                            lead.isAheadOf(offset, watermark) && lead.slice().overlaps(bounds))
                    .forEach(lead -> leads.add(
                            new SlicePosition(lead.slice().intersect(bounds), lead.offset(), lead.watermark())));
        }
        return at(offset, watermark, leads)
                .withSentOffsets(SentOffsets.inherit(bounds, parts))
                .withConfirmation(EndConfirmation.inherit(parts))
                .withFloor(parts.stream().flatMap(part -> part.floor.stream()).reduce(SourceFloor::and))
                .withPendingTombstones(parts.stream()
                        .flatMap(part -> part.pendingTombstones.stream())
                        .reduce(PendingTombstones::and))
                .loadingUntil(
                        parts.stream().mapToLong(SourcePosition::loadEnd).max().orElseThrow())
                .withReadEnds(
                        parts.stream().flatMap(part -> part.readEnds.stream()).toList())
                .stoppingBefore(parts.stream().flatMap(part -> part.futureRecords.stream()))
                .withUnreadSince(parts.stream()
                        .mapToLong(SourcePosition::unreadSinceMillis)
                        .min()
                        .orElseThrow());
    }

    SourcePosition advancedTo(long newOffset, long newWatermark) {
        return new SourcePosition(
                newOffset,
                newWatermark,
                keeping(leads, lead -> lead.isAheadOf(newOffset, newWatermark)),
                LeaderEpochEnd.from(newOffset, readEnds),
                keeping(futureRecords, record -> record.offset() >= newOffset),
                unreadSinceMillis,
                loadEnd > newOffset ? loadEnd : 0,
                PendingTombstones.leftAt(newOffset, pendingTombstones),
                confirmation,
                floor,
                sentOffsets);
    }

    SourcePosition withReadEnds(List<LeaderEpochEnd> ends) {
        return new SourcePosition(
                offset,
                watermark,
                leads,
                LeaderEpochEnd.from(offset, ends),
                futureRecords,
                unreadSinceMillis,
                loadEnd,
                pendingTombstones,
                confirmation,
                floor,
                sentOffsets);
    }

    SourcePosition stoppingBefore(Stream<FutureRecord> records) {
        List<FutureRecord> all = notBefore(offset, Stream.concat(futureRecords.stream(), records));
        return new SourcePosition(
                offset,
                watermark,
                leads,
                readEnds,
                all,
                unreadSinceMillis,
                loadEnd,
                pendingTombstones,
                confirmation,
                floor,
                sentOffsets);
    }

    SourcePosition withUnreadSince(long millis) {
        return new SourcePosition(
                offset,
                watermark,
                leads,
                readEnds,
                futureRecords,
                millis,
                loadEnd,
                pendingTombstones,
                confirmation,
                floor,
                sentOffsets);
    }

    SourcePosition loadingUntil(long end) {
        return new SourcePosition(
                offset,
                watermark,
                leads,
                readEnds,
                futureRecords,
                unreadSinceMillis,
                end > offset ? end : 0,
                pendingTombstones,
                confirmation,
                floor,
                sentOffsets);
    }

    SourcePosition withPendingTombstones(Optional<PendingTombstones> pending) {
        return new SourcePosition(
                offset,
                watermark,
                leads,
                readEnds,
                futureRecords,
                unreadSinceMillis,
                loadEnd,
                PendingTombstones.leftAt(offset, pending),
                confirmation,
                floor,
                sentOffsets);
    }

    public SourcePosition withConfirmation(Optional<EndConfirmation> other) {
        return new SourcePosition(
                offset,
                watermark,
                leads,
                readEnds,
                futureRecords,
                unreadSinceMillis,
                loadEnd,
                pendingTombstones,
                other,
                floor,
                sentOffsets);
    }

    SourcePosition withFloor(Optional<SourceFloor> other) {
        return new SourcePosition(
                offset,
                watermark,
                leads,
                readEnds,
                futureRecords,
                unreadSinceMillis,
                loadEnd,
                pendingTombstones,
                confirmation,
                other,
                sentOffsets);
    }

    SourcePosition withSentOffsets(List<SentOffsets> others) {
        return new SourcePosition(
                offset,
                watermark,
                leads,
                readEnds,
                futureRecords,
                unreadSinceMillis,
                loadEnd,
                pendingTombstones,
                confirmation,
                floor,
                others);
    }

    /** A time before which no record from the offset on was appended, even in a load; or 0. */
    public long allUnreadSinceMillis() {
        return loadEnd == 0 ? unreadSinceMillis : 0;
    }

    List<SlicePosition> segmentsOf(Slice slice) {
        return cut(slice, leads)
                .map(part -> new SlicePosition(part, offsetOf(part.from()), watermarkOf(part.from())))
                .toList();
    }

    /** The same offsets, for another stage. */
    public SourcePosition withWatermarks(LongUnaryOperator change) {
        List<SlicePosition> ahead = leads.stream()
                .map(lead -> new SlicePosition(lead.slice(), lead.offset(), change.applyAsLong(lead.watermark())))
                .toList();
        return new SourcePosition(
                offset,
                change.applyAsLong(watermark),
                ahead,
                readEnds,
                List.of(),
                unreadSinceMillis,
                loadEnd,
                pendingTombstones,
                confirmation,
                floor.map(it -> it.changedBy(LongUnaryOperator.identity(), change)),
                sentOffsets);
    }

    /** A slice in order, cut at the bounds of these. */
    static Stream<Slice> cut(Slice slice, List<SlicePosition> leads) {
        TreeSet<Integer> bounds = new TreeSet<>(List.of(slice.from(), slice.until()));
        leads.forEach(
                lead -> bounds.addAll(List.of(lead.slice().from(), lead.slice().until())));
        return bounds.headSet(slice.until()).stream()
                .map(from -> new Slice(from, Objects.requireNonNull(bounds.higher(from))));
    }

    SourcePosition withOffsets(Slice slice, LongUnaryOperator change, long mostWatermark) {
        List<SlicePosition> moved = segmentsOf(slice).stream()
                .map(segment ->
                        new SlicePosition(segment.slice(), change.applyAsLong(segment.offset()), segment.watermark()))
                .toList();
        return at(moved, mostWatermark)
                .withFloor(floor.map(it -> it.changedBy(change, LongUnaryOperator.identity())))
                .loadingUntil(loadEnd)
                .withPendingTombstones(pendingTombstones)
                .stoppingBefore(futureRecords.stream())
                .withUnreadSince(unreadSinceMillis);
    }

    long offsetOf(int hash) {
        long next = offset;
        for (SlicePosition lead : leads) {
            if (lead.slice().contains(hash)) {
                next = Math.max(next, lead.offset());
            }
        }
        return next;
    }

    /** The least that the range's watermark is once it has come to an offset. */
    public long watermarkAt(long laterOffset) {
        return highestWatermark(lead -> lead.offset() <= laterOffset);
    }

    long watermarkOf(int hash) {
        // Every timer asks, and there are seldom leads.
        return leads.isEmpty()
                ? watermark
                : highestWatermark(lead -> lead.slice().contains(hash));
    }

    private long highestWatermark(Predicate<SlicePosition> counts) {
        long highest = watermark;
        for (SlicePosition lead : leads) {
            if (counts.test(lead)) {
                highest = Math.max(highest, lead.watermark());
            }
        }
        return highest;
    }

    /** Every commit comes here for every range, nearly always with nothing. */
    private static <T> List<T> keeping(List<T> items, Predicate<T> isKept) {
        return items.isEmpty() ? items : items.stream().filter(isKept).toList();
    }

    private static List<FutureRecord> notBefore(long offset, Stream<FutureRecord> records) {
        return records.filter(record -> record.offset() >= offset).distinct().toList();
    }
}
