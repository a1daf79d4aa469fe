package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.wire.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A range's state after an exact prefix of its partition: its layers, with its spans on top.
 *
 * @param offset the next input offset
 * @param watermark that of its partition at that offset, as far as the range has learnt it
 * @param layers newest first
 * @param spans oldest first
 * @param readEnds what its owners have seen of the partition, at or beyond the offset. There are none until something has been read
 * @param skippedTimers the nonces of the latest skips of timers that this state reflects, which no owner may use again
 * @param futureRecords those that its owners have stopped before, at or beyond the offset
 * @param notes of the undeclared states that its keys may have, oldest first
 * @param wayBack present while it has runs that no leader has seen in the store
 * @param requestMillis for how long after a fence of its owner a request to a service for its keys may still be open
 * @param unreadSinceMillis for a table, a time before which no record from the offset on was appended; or 0
 */
public record Checkpoint(
        @Field(1) Epoch epoch,
        @Field(2) Range range,
        @Field(3) long offset,
        @Field(4) long watermark,
        @Field(5) List<SlicePosition> leads,
        @Field(6) List<SstView> layers,
        @Field(7) List<Span> spans,
        @Field(8) List<LeaderEpochEnd> readEnds,
        @Field(30) List<Long> skippedTimers,
        @Field(31) List<FutureRecord> futureRecords,
        @Field(60) List<StateNote> notes,
        @Field(100) Optional<WayBack> wayBack,
        @Field(value = 114, optional = true) long requestMillis,
        @Field(value = 161, optional = true) long unreadSinceMillis) {
    /** As many as can stand at once. */
    private static final int MOST_SKIPPED_TIMERS = 256;

    /** At offsets that nobody has read up to. */
    public Checkpoint(
            Epoch epoch,
            Range range,
            long offset,
            long watermark,
            List<SlicePosition> leads,
            List<SstView> layers,
            List<Span> spans) {
        this(
                epoch,
                range,
                offset,
                watermark,
                leads,
                layers,
                spans,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                Optional.empty(),
                0,
                0);
    }

    public static Checkpoint empty(Epoch epoch, Range range, long offset) {
        return new Checkpoint(epoch, range, offset, Long.MIN_VALUE, List.of(), List.of(), List.of());
    }

    /** Where an epoch starts, given the closing checkpoints of the epochs that together held its keys. */
    public static Checkpoint inherit(Epoch epoch, Range range, List<Checkpoint> predecessors) {
        Slice bounds = range.slice();
        long covered = predecessors.stream()
                .mapToLong(it -> it.range.slice().intersect(bounds).width())
                .sum();
        if (covered != bounds.width()) {
            throw new IllegalStateException(range + " " + epoch + " is not tiled by " + predecessors);
        }
        long offset = predecessors.stream().mapToLong(Checkpoint::offset).min().orElseThrow();
        long watermark = predecessors.stream()
                .filter(part -> part.offset == offset)
                .mapToLong(Checkpoint::watermark)
                .max()
                .orElseThrow();
        List<SlicePosition> leads = new ArrayList<>();
        List<SstView> layers = List.of();
        List<Span> spans = new ArrayList<>();
        for (Checkpoint part : predecessors.stream()
                .sorted(Comparator.comparing(Checkpoint::range))
                .toList()) {
            Stream.concat(
                            Stream.of(new SlicePosition(part.range.slice(), part.offset, part.watermark)),
                            part.leads.stream())
                    .filter(lead -> lead.offset() > offset && lead.slice().overlaps(bounds))
                    .forEach(lead -> leads.add(
                            new SlicePosition(lead.slice().intersect(bounds), lead.offset(), lead.watermark())));
            layers = interleave(layers, part.layersWithin(bounds));
            part.spans.stream()
                    .filter(span -> span.slice().overlaps(bounds))
                    .forEach(span -> spans.add(span.narrowedTo(bounds)));
        }
        return new Checkpoint(epoch, range, offset, watermark, leads, layers, spans)
                .withLineage(layers, spans, inheritWayBack(bounds, layers, predecessors))
                .withReadEnds(predecessors.stream().flatMap(part -> part.readEnds.stream()))
                .stoppingBefore(predecessors.stream().flatMap(part -> part.futureRecords.stream()))
                .afterSkipping(predecessors.stream()
                        .flatMap(part -> part.skippedTimers.stream())
                        .toList())
                .noting(predecessors.stream()
                        .flatMap(part -> part.notes.stream())
                        .toList())
                .withRequestMillis(predecessors.stream()
                        .mapToLong(Checkpoint::requestMillis)
                        .max()
                        .orElseThrow())
                .withUnreadSince(predecessors.stream()
                        .mapToLong(Checkpoint::unreadSinceMillis)
                        .min()
                        .orElseThrow());
    }

    /** There is none if some of the spans were in a journal that has been replaced since. */
    private static Optional<WayBack> inheritWayBack(Slice bounds, List<SstView> layers, List<Checkpoint> predecessors) {
        List<TopicId> journals = predecessors.stream()
                .flatMap(part -> part.wayBack.stream())
                .map(WayBack::journalId)
                .distinct()
                .toList();
        if (journals.size() != 1) {
            return Optional.empty();
        }
        List<SstView> seen = List.of();
        List<Span> folded = new ArrayList<>();
        for (Checkpoint part : predecessors.stream()
                .sorted(Comparator.comparing(Checkpoint::range))
                .toList()) {
            seen = interleave(seen, WayBack.stateOf(part.goneBack().layersWithin(bounds)));
            part.wayBack.stream()
                    .flatMap(way -> way.spans().stream())
                    .filter(span -> span.slice().overlaps(bounds))
                    .forEach(span -> folded.add(span.narrowedTo(bounds)));
        }
        return Optional.of(WayBack.of(layers, seen, folded, journals.getFirst(), 0, 0));
    }

    /** The same state, with more input behind it. */
    public Checkpoint advancedTo(long newOffset, long newWatermark) {
        List<SlicePosition> ahead =
                leads.stream().filter(lead -> lead.offset() > newOffset).toList();
        return new Checkpoint(
                epoch,
                range,
                newOffset,
                newWatermark,
                ahead,
                layers,
                spans,
                LeaderEpochEnd.from(newOffset, readEnds.stream()),
                skippedTimers,
                notBefore(newOffset, futureRecords.stream()),
                notes,
                wayBack,
                requestMillis,
                unreadSinceMillis);
    }

    /** In place of those that it has. Any that its offset has passed are left out. */
    public Checkpoint withReadEnds(Stream<LeaderEpochEnd> ends) {
        return new Checkpoint(
                epoch,
                range,
                offset,
                watermark,
                leads,
                layers,
                spans,
                LeaderEpochEnd.from(offset, ends),
                skippedTimers,
                futureRecords,
                notes,
                wayBack,
                requestMillis,
                unreadSinceMillis);
    }

    /** Besides those that it has. Any that its offset has passed are left out. */
    public Checkpoint stoppingBefore(Stream<FutureRecord> records) {
        List<FutureRecord> all = notBefore(offset, Stream.concat(futureRecords.stream(), records));
        return new Checkpoint(
                epoch,
                range,
                offset,
                watermark,
                leads,
                layers,
                spans,
                readEnds,
                skippedTimers,
                all,
                notes,
                wayBack,
                requestMillis,
                unreadSinceMillis);
    }

    /** @param nonces of skips of timers that have been used */
    public Checkpoint afterSkipping(List<Long> nonces) {
        if (nonces.isEmpty()) {
            return this;
        }
        List<Long> all = Stream.concat(skippedTimers.stream(), nonces.stream())
                .distinct()
                .toList();
        List<Long> latest = List.copyOf(all.subList(Math.max(0, all.size() - MOST_SKIPPED_TIMERS), all.size()));
        return new Checkpoint(
                epoch,
                range,
                offset,
                watermark,
                leads,
                layers,
                spans,
                readEnds,
                latest,
                futureRecords,
                notes,
                wayBack,
                requestMillis,
                unreadSinceMillis);
    }

    /** With these notes too, unless it has their layouts. */
    public Checkpoint noting(List<StateNote> more) {
        return more.isEmpty() ? this : withNotes(StateNote.union(notes, more));
    }

    public Checkpoint withNotes(List<StateNote> others) {
        return new Checkpoint(
                epoch,
                range,
                offset,
                watermark,
                leads,
                layers,
                spans,
                readEnds,
                skippedTimers,
                futureRecords,
                others,
                wayBack,
                requestMillis,
                unreadSinceMillis);
    }

    public Checkpoint withRequestMillis(long millis) {
        return new Checkpoint(
                epoch,
                range,
                offset,
                watermark,
                leads,
                layers,
                spans,
                readEnds,
                skippedTimers,
                futureRecords,
                notes,
                wayBack,
                millis,
                unreadSinceMillis);
    }

    public Checkpoint withUnreadSince(long millis) {
        return millis == unreadSinceMillis
                ? this
                : new Checkpoint(
                        epoch,
                        range,
                        offset,
                        watermark,
                        leads,
                        layers,
                        spans,
                        readEnds,
                        skippedTimers,
                        futureRecords,
                        notes,
                        wayBack,
                        requestMillis,
                        millis);
    }

    /** Adds commits of this epoch to the lineage. */
    public Checkpoint followedBy(Span commits) {
        List<Span> longer = new ArrayList<>(spans);
        boolean continues = !longer.isEmpty() && longer.getLast().epoch().equals(commits.epoch());
        longer.add(continues ? longer.removeLast().extendedTo(commits.lastCommit()) : commits);
        return withLineage(layers, longer, wayBack);
    }

    /** The same state from runs that a leader has seen, with more spans on top. */
    public Checkpoint goneBack() {
        return wayBack.map(way -> withLineage(
                        way.seenLayers(layers),
                        Stream.concat(way.spans().stream(), spans.stream()).toList()))
                .orElse(this);
    }

    /** With no way back. */
    public Checkpoint withLineage(List<SstView> newLayers, List<Span> newSpans) {
        return withLineage(newLayers, newSpans, Optional.empty());
    }

    public Checkpoint withLineage(List<SstView> newLayers, List<Span> newSpans, Optional<WayBack> newWayBack) {
        return new Checkpoint(
                epoch,
                range,
                offset,
                watermark,
                leads,
                List.copyOf(newLayers),
                List.copyOf(newSpans),
                readEnds,
                skippedTimers,
                futureRecords,
                notes,
                newWayBack,
                requestMillis,
                unreadSinceMillis);
    }

    /** Its slice in order, cut wherever the offset or the watermark may differ. */
    public List<SlicePosition> segments() {
        TreeSet<Integer> bounds =
                new TreeSet<>(List.of(range.slice().from(), range.slice().until()));
        leads.forEach(
                lead -> bounds.addAll(List.of(lead.slice().from(), lead.slice().until())));
        return bounds.headSet(range.slice().until()).stream()
                .map(from -> new SlicePosition(
                        new Slice(from, Objects.requireNonNull(bounds.higher(from))),
                        offsetOf(from),
                        watermarkOf(from)))
                .toList();
    }

    /**
     * The same state, with each of its {@link #segments} going on from another offset. No key's watermark falls. Its read
     * ends are forgotten.
     */
    public Checkpoint withOffsets(LongUnaryOperator change) {
        List<SlicePosition> moved = segments().stream()
                .map(segment ->
                        new SlicePosition(segment.slice(), change.applyAsLong(segment.offset()), segment.watermark()))
                .toList();
        long lowest = moved.stream().mapToLong(SlicePosition::offset).min().orElseThrow();
        long highestThere = moved.stream()
                .filter(segment -> segment.offset() == lowest)
                .mapToLong(SlicePosition::watermark)
                .max()
                .orElseThrow();
        List<SlicePosition> ahead =
                moved.stream().filter(segment -> segment.offset() > lowest).toList();
        return new Checkpoint(epoch, range, lowest, highestThere, ahead, layers, spans)
                .withLineage(layers, spans, wayBack)
                .afterSkipping(skippedTimers)
                .stoppingBefore(futureRecords.stream())
                .noting(notes)
                .withRequestMillis(requestMillis)
                .withUnreadSince(unreadSinceMillis);
    }

    /** The next input offset for one key. */
    public long offsetOf(int hash) {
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

    /** The least that one key's watermark is. */
    public long watermarkOf(int hash) {
        return highestWatermark(lead -> lead.slice().contains(hash));
    }

    private static List<FutureRecord> notBefore(long offset, Stream<FutureRecord> records) {
        return records.filter(record -> record.offset() >= offset).distinct().toList();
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

    private List<SstView> layersWithin(Slice bounds) {
        return layers.stream()
                .filter(layer -> layer.slice().overlaps(bounds))
                .map(layer -> new SstView(layer.run(), layer.slice().intersect(bounds)))
                .toList();
    }

    /**
     * Combines the layers of two slices, the lower first. Any order that keeps each list's own is right. The parts of a run
     * that a split had parted wait for each other, or every split and join would double them; otherwise small goes before
     * large, which suits merging.
     */
    private static List<SstView> interleave(List<SstView> lower, List<SstView> upper) {
        Deque<SstView> left = new ArrayDeque<>(lower);
        Deque<SstView> right = new ArrayDeque<>(upper);
        List<SstView> layers = new ArrayList<>();
        while (!left.isEmpty() && !right.isEmpty()) {
            SstView one = left.getFirst();
            SstView other = right.getFirst();
            if (continues(one, other)) {
                Slice both = new Slice(
                        left.removeFirst().slice().from(),
                        right.removeFirst().slice().until());
                layers.add(new SstView(one.run(), both));
                continue;
            }
            boolean oneWaits = right.stream().anyMatch(later -> continues(one, later));
            boolean otherWaits = left.stream().anyMatch(later -> continues(later, other));
            boolean leftFirst =
                    oneWaits == otherWaits ? one.run().size() <= other.run().size() : otherWaits;
            layers.add((leftFirst ? left : right).removeFirst());
        }
        layers.addAll(left);
        layers.addAll(right);
        return layers;
    }

    private static boolean continues(SstView lower, SstView upper) {
        return lower.slice().until() == upper.slice().from() && lower.run().equals(upper.run());
    }
}
