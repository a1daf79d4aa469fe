package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.PartitionHistory;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Source;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.storage.sst.SstViews;
import dev.tidewater.engine.wire.Embedded;
import dev.tidewater.engine.wire.Field;
import dev.tidewater.engine.wire.Packed;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * A range's state after an exact prefix of its partition: its layers, with its spans on top.
 *
 * @param layers newest first
 * @param spans oldest first
 * @param skippedTimers the nonces of the latest skips of timers that this state reflects, which no owner may use again
 * @param notes of the undeclared states that its keys may have, oldest first
 * @param wayBack present while it has runs that no leader has seen in the store
 * @param requestMillis for how long after a fence of its owner a request to a service for its keys may still be open
 * @param added its other sources, if its input has gained partitions; earlier generations first
 * @param broadcastPast present if its stage reads a broadcast table, or sends to one that does
 * @param sweptDeletionMillis for a join, the latest timestamp of a deletion whose row is no longer kept for earlier events; or 0
 */
public record Checkpoint(
        @Field(1) Epoch epoch,
        @Field(2) Range range,
        @Embedded SourcePosition source,

        @Field(6) @Packed(field = 334, as = PackedLayers.class)
        List<SstView> layers,

        @Field(7) List<Span> spans,
        @Field(30) List<Long> skippedTimers,
        @Field(60) List<StateNote> notes,
        @Field(100) Optional<WayBack> wayBack,
        @Field(value = 114, optional = true) long requestMillis,
        @Field(380) List<AddedSource> added,
        @Field(300) Optional<BroadcastPast> broadcastPast,
        @Field(value = 910, optional = true) long sweptDeletionMillis) {
    /** As many as can stand at once. */
    private static final int MAX_SKIPPED_TIMERS = 256;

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
                SourcePosition.at(offset, watermark, leads),
                layers,
                spans,
                List.of(),
                List.of(),
                Optional.empty(),
                0,
                List.of(),
                Optional.empty(),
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
        List<SstView> layers = List.of();
        List<Span> spans = new ArrayList<>();
        for (Checkpoint part : predecessors.stream()
                .sorted(Comparator.comparing(Checkpoint::range))
                .toList()) {
            layers = interleave(layers, part.layersWithin(bounds));
            part.spans.stream()
                    .filter(span -> span.slice().overlaps(bounds))
                    .forEach(span -> spans.add(span.narrowedTo(bounds)));
        }
        layers = PackedLayers.like(predecessors.getFirst().layers, layers);
        return empty(epoch, range, 0)
                .withSource(SourcePosition.inherit(bounds, predecessors))
                .withAdded(inheritAdded(bounds, predecessors))
                .withBroadcastPast(BroadcastPast.inherit(bounds, predecessors))
                .withLineage(layers, spans, inheritWayBack(bounds, layers, predecessors))
                .afterSkipping(predecessors.stream()
                        .flatMap(part -> part.skippedTimers.stream())
                        .toList())
                .noting(predecessors.stream()
                        .flatMap(part -> part.notes.stream())
                        .toList())
                .afterSweeping(latestSweptDeletionOf(predecessors.stream()))
                .withRequestMillis(predecessors.stream()
                        .mapToLong(Checkpoint::requestMillis)
                        .max()
                        .orElseThrow());
    }

    private static List<AddedSource> inheritAdded(Slice bounds, List<Checkpoint> predecessors) {
        return predecessors.getFirst().added.stream()
                .map(AddedSource::source)
                .map(each -> new AddedSource(
                        each,
                        SourcePosition.inherit(
                                bounds,
                                predecessors.stream().map(part -> part.in(each)).toList())))
                .toList();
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

    /** The next offset in its home partition. */
    public long offset() {
        return source.offset();
    }

    /** The sum of its sources' offsets, which rises whenever one of them does. */
    public long totalOffset() {
        long total = offset();
        for (AddedSource each : added) {
            total += each.position().offset();
        }
        return total;
    }

    /** The lowest among its sources. */
    public long watermark() {
        long lowest = source.watermark();
        for (AddedSource each : added) {
            lowest = Math.min(lowest, each.position().watermark());
        }
        return lowest;
    }

    /** No key's watermark is above this, and in each source some key has come this far. */
    public long highestWatermark() {
        return added.stream()
                .map(each -> each.position().watermarkAt(Long.MAX_VALUE))
                .reduce(source.watermarkAt(Long.MAX_VALUE), Math::min);
    }

    /** Records that wait for their turns in its state would be late by a higher watermark. It is the end of time if there are none. */
    long watermarkOfHeldRecords() {
        return broadcastPast.filter(BroadcastPast::mayHoldRecords).isPresent() ? source.watermark() : Long.MAX_VALUE;
    }

    /** As if it had only this one of its sources. */
    public Checkpoint in(Source wanted) {
        if (wanted.generation() == 0) {
            return added.isEmpty() ? this : withAdded(List.of());
        }
        return withSource(positionIn(wanted)).withAdded(List.of());
    }

    /** How far it has come in one of its added sources. */
    public SourcePosition positionIn(Source wanted) {
        return added.get(indexOf(wanted)).position();
    }

    private int indexOf(Source wanted) {
        for (int i = 0; i < added.size(); i++) {
            if (added.get(i).source().equals(wanted)) {
                return i;
            }
        }
        throw new IllegalStateException(range + " " + epoch + " does not read " + wanted);
    }

    /** @param home the number in Kafka of its range's partition */
    public Stream<Source> sources(int home) {
        return Stream.concat(Stream.of(Source.atHome(home)), added.stream().map(AddedSource::source));
    }

    /** With a change made to each of its sources, which is shown to it {@linkplain #in by itself}. */
    public Checkpoint withEachSource(int home, BiFunction<Source, Checkpoint, Checkpoint> change) {
        Function<Source, SourcePosition> changed = each -> change.apply(each, in(each)).source;
        return withSource(changed.apply(Source.atHome(home)))
                .withAdded(added.stream()
                        .map(each -> new AddedSource(each.source(), changed.apply(each.source())))
                        .toList());
    }

    /** With the sources too that its home has gained since it was made. */
    public Checkpoint grownBy(PartitionHistory history, int home) {
        List<AddedSource> all = new ArrayList<>(added);
        history.addedSourcesOf(home).stream()
                .skip(added.size())
                .map(each ->
                        AddedSource.startAfter(this, each, history.growths().get(each.generation() - 1)))
                .forEach(all::add);
        // A new source may have had records when the others' ends were confirmed.
        return withSource(all.size() > added.size() ? source.withConfirmation(Optional.empty()) : source)
                .withAdded(List.copyOf(all));
    }

    /** The same state, with more of its added sources behind it. */
    public Checkpoint advancedBy(List<AddedSource.Advance> advances) {
        if (advances.isEmpty()) {
            return this;
        }
        List<AddedSource> all = new ArrayList<>(added);
        for (AddedSource.Advance advance : advances) {
            int index = indexOf(advance.source());
            all.set(index, all.get(index).after(advance));
        }
        return withAdded(List.copyOf(all));
    }

    public Checkpoint withAdded(List<AddedSource> sources) {
        return new Checkpoint(
                epoch,
                range,
                source,
                layers,
                spans,
                skippedTimers,
                notes,
                wayBack,
                requestMillis,
                sources,
                broadcastPast,
                sweptDeletionMillis);
    }

    public Checkpoint withBroadcastPast(Optional<BroadcastPast> past) {
        return new Checkpoint(
                epoch,
                range,
                source,
                layers,
                spans,
                skippedTimers,
                notes,
                wayBack,
                requestMillis,
                added,
                past,
                sweptDeletionMillis);
    }

    /** With a later {@link #sweptDeletionMillis}, if this is one. */
    public Checkpoint afterSweeping(long deletionMillis) {
        return deletionMillis <= sweptDeletionMillis
                ? this
                : new Checkpoint(
                        epoch,
                        range,
                        source,
                        layers,
                        spans,
                        skippedTimers,
                        notes,
                        wayBack,
                        requestMillis,
                        added,
                        broadcastPast,
                        deletionMillis);
    }

    public static long latestSweptDeletionOf(Stream<Checkpoint> parts) {
        return parts.mapToLong(Checkpoint::sweptDeletionMillis).max().orElse(0);
    }

    /** For the same keys under another partition id. */
    public Checkpoint withRange(Range renumbered) {
        return new Checkpoint(
                epoch,
                renumbered,
                source,
                layers,
                spans,
                skippedTimers,
                notes,
                wayBack,
                requestMillis,
                added,
                broadcastPast,
                sweptDeletionMillis);
    }

    public Checkpoint withSource(SourcePosition position) {
        return new Checkpoint(
                epoch,
                range,
                position,
                layers,
                spans,
                skippedTimers,
                notes,
                wayBack,
                requestMillis,
                added,
                broadcastPast,
                sweptDeletionMillis);
    }

    /** The same state, with more input behind it. */
    public Checkpoint advancedTo(long newOffset, long newWatermark) {
        return withSource(source.advancedTo(newOffset, newWatermark));
    }

    /** In place of those that it has. Any that its offset has passed are left out. */
    public Checkpoint withReadEnds(Stream<LeaderEpochEnd> ends) {
        return withReadEnds(ends.toList());
    }

    public Checkpoint withReadEnds(List<LeaderEpochEnd> ends) {
        return withSource(source.withReadEnds(ends));
    }

    /** Besides those that it has. Any that its offset has passed are left out. */
    public Checkpoint stoppingBefore(Stream<FutureRecord> records) {
        return withSource(source.stoppingBefore(records));
    }

    /** @param nonces of skips of timers that have been used */
    public Checkpoint afterSkipping(List<Long> nonces) {
        if (nonces.isEmpty()) {
            return this;
        }
        List<Long> all = Stream.concat(skippedTimers.stream(), nonces.stream())
                .distinct()
                .toList();
        List<Long> latest = List.copyOf(all.subList(Math.max(0, all.size() - MAX_SKIPPED_TIMERS), all.size()));
        return new Checkpoint(
                epoch,
                range,
                source,
                layers,
                spans,
                latest,
                notes,
                wayBack,
                requestMillis,
                added,
                broadcastPast,
                sweptDeletionMillis);
    }

    /** With these notes too, unless it has their layouts. */
    public Checkpoint noting(List<StateNote> more) {
        return more.isEmpty() ? this : withNotes(StateNote.union(notes, more));
    }

    public Checkpoint withNotes(List<StateNote> others) {
        return new Checkpoint(
                epoch,
                range,
                source,
                layers,
                spans,
                skippedTimers,
                others,
                wayBack,
                requestMillis,
                added,
                broadcastPast,
                sweptDeletionMillis);
    }

    public Checkpoint withRequestMillis(long millis) {
        return new Checkpoint(
                epoch,
                range,
                source,
                layers,
                spans,
                skippedTimers,
                notes,
                wayBack,
                millis,
                added,
                broadcastPast,
                sweptDeletionMillis);
    }

    /** See {@link SourcePosition#unreadSinceMillis}. */
    public Checkpoint withUnreadSince(long millis, long loadEnd) {
        return millis == source.unreadSinceMillis() && loadEnd == source.loadEnd()
                ? this
                : withSource(source.withUnreadSince(millis).loadingUntil(loadEnd));
    }

    /** With a later {@link SourcePosition#confirmation}, if there is one. An earlier one is still true of a later offset. */
    public Checkpoint confirmedAt(Optional<EndConfirmation> later) {
        return later.isEmpty() ? this : withSource(source.withConfirmation(later));
    }

    /** With these {@link SentOffsets} too, if there are any. */
    public Checkpoint afterSent(Optional<SentOffsets> news) {
        return news.map(ends ->
                        ends.addedTo(source.sentOffsets(), !source.leads().isEmpty()))
                .map(all -> withSource(source.withSentOffsets(SentOffsets.asStored(all))))
                .orElse(this);
    }

    /** See {@link SourcePosition#pendingTombstones}. */
    public Checkpoint withPendingTombstones(Optional<PendingTombstones> pending) {
        return pending.equals(source.pendingTombstones()) ? this : withSource(source.withPendingTombstones(pending));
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
                source,
                PackedLayers.like(newLayers, newLayers),
                List.copyOf(newSpans),
                skippedTimers,
                notes,
                newWayBack,
                requestMillis,
                added,
                broadcastPast,
                sweptDeletionMillis);
    }

    /** Its slice in order, cut wherever the offset or the watermark may differ. */
    public List<SlicePosition> segments() {
        if (added.isEmpty()) {
            return source.segmentsOf(range.slice());
        }
        List<SlicePosition> cuts = new ArrayList<>(source.leads());
        added.forEach(each -> cuts.addAll(each.position().leads()));
        return SourcePosition.cut(range.slice(), cuts)
                .map(part -> new SlicePosition(part, offsetOf(part.from()), watermarkOf(part.from())))
                .toList();
    }

    /**
     * The same state, with each of its {@link #segments} going on from another offset. No key's watermark falls. Its read
     * ends are forgotten.
     */
    public Checkpoint withOffsets(LongUnaryOperator change) {
        return withSource(source.withOffsets(range.slice(), change, watermarkOfHeldRecords()));
    }

    /** The next input offset for one key. */
    public long offsetOf(int hash) {
        return source.offsetOf(hash);
    }

    /** The least that one key's watermark is. */
    public long watermarkOf(int hash) {
        long lowest = source.watermarkOf(hash);
        for (int i = 0; i < added.size(); i++) {
            lowest = Math.min(lowest, added.get(i).position().watermarkOf(hash));
        }
        return lowest;
    }

    private List<SstView> layersWithin(Slice bounds) {
        return SstViews.within(bounds, layers);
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
