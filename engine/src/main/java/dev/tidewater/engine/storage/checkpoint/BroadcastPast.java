package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.wire.Field;
import dev.tidewater.engine.wire.Packed;
import dev.tidewater.engine.wire.WireFormat;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What a range's next owner needs in order to show each call the same broadcast tables as this one would. All times are times of day.
 *
 * @param sinceMillis when the range began to read the first of these tables. Events from before then are a backfill
 * @param reachedMillis none of its calls has had a later time, except in the leads
 * @param leads the parts of a joined range that had come further
 * @param backfillMillis the time of the latest change that a backfill has seen
 * @param sentAfterMillis its unread input reached Kafka after this time
 * @param earlyMillis by how much the timestamps of its input were too early when it last kept up, or 0
 * @param skewMillis by how much they steadily lagged those of its tables then, if that was too little to count as early; or 0
 * @param leastEarlyMillis as {@code earlyMillis}, but also by records that were not read promptly, which show only a part of an error
 * @param seen the cuts that its keys have seen. If it is empty, its calls went by timestamps, and the times above say what they have seen
 * @param turns present from feature level 3 on
 */
public record BroadcastPast(
        @Field(1) long sinceMillis,
        @Field(2) long reachedMillis,
        @Field(3) List<Lead> leads,
        @Field(4) long backfillMillis,
        @Field(5) long sentAfterMillis,
        @Field(6) long earlyMillis,
        @Field(7) List<Table> tables,
        @Field(value = 441, optional = true) long skewMillis,
        @Field(value = 444, optional = true) long leastEarlyMillis,
        @Field(920) Optional<TurnFloors> seen,
        @Field(921) Optional<Turns> turns) {
    public static final BroadcastPast NONE = new BroadcastPast(0, 0, List.of(), 0, 0, 0, List.of(), 0, 0);

    /** As exports have it. */
    public static final WireFormat<BroadcastPast> FORMAT = new WireFormat<>(BroadcastPast.class, 1);

    /**
     * @param reached the turns of the calls that it has made
     * @param steps those that its timers, or later stages, may still need
     * @param mayHoldRecords whether records may wait for their turns in its state
     * @param aheadMillis the most by which the timestamps of the tables that it sends to have lately been ahead, or 0
     */
    public record Turns(
            @Field(1) TurnFloors reached,

            @Field(2) @Packed(field = 1401, as = PackedSteps.class)
            List<TurnStep> steps,

            @Field(3) boolean mayHoldRecords,
            @Field(4) long aheadMillis) {
        /** Of a range that was imported with held records, but with nothing else of its past. */
        public static final Turns ONLY_RECORDS = new Turns(TurnFloors.NONE, List.of(), true, 0);

        public Turns withReached(TurnFloors floors) {
            return new Turns(floors, steps, mayHoldRecords, aheadMillis);
        }
    }

    public record Lead(@Field(1) Slice slice, @Field(2) long reachedMillis) {}

    /**
     * @param prefixes the table as it was at that time, by partition
     * @param aheadMillis by how much the timestamps of its changes have lately been ahead, or 0
     * @param ends the latest table that the range's workers had at a few times, oldest first. Unlike the prefixes, they advance in an idle range behind a {@code keyBy}
     * @param sinceMillis when it was added, filled again or mended beside other tables, or 0. Earlier events are a backfill for it alone
     */
    public record Table(
            @Field(1) String topic,
            @Field(2) TopicId topicId,
            @Field(3) long atMillis,
            @Field(4) List<Prefix> prefixes,
            @Field(5) Latest latest,
            @Field(value = 6, optional = true) long aheadMillis,
            @Field(440) List<End> ends,
            @Field(value = 1462, optional = true) long sinceMillis) {
        public Table aheadBy(long millis) {
            return new Table(topic, topicId, atMillis, prefixes, latest, millis, ends, sinceMillis);
        }

        public Table since(long millis) {
            return new Table(topic, topicId, atMillis, prefixes, latest, aheadMillis, ends, millis);
        }
    }

    /**
     * What the range's worker knew of the latest table.
     *
     * @param lingering some of the deleted rows that Kafka will keep for longer than their tombstones
     */
    public record Latest(
            @Field(1) int rows,
            @Field(2) List<Place> lingering,
            @Field(3) int lingeringCount) {}

    /** @param prefixes by partition */
    public record End(@Field(1) List<Prefix> prefixes) {}

    public record Place(@Field(1) int partition, @Field(2) long offset) {}

    /**
     * @param rows how many keys had a row before the offset, or -1. A reader that finds fewer knows that compaction has taken some
     * @param offsetSum the sum of those rows' offsets, or 0 if it is not known. It shows whether a reader has found the same rows
     */
    public record Prefix(
            @Field(1) long offset,
            @Field(2) int rows,
            @Field(value = 443, optional = true) long offsetSum) {}

    /** Of a range that knows of no cuts. */
    public BroadcastPast(
            long sinceMillis,
            long reachedMillis,
            List<Lead> leads,
            long backfillMillis,
            long sentAfterMillis,
            long earlyMillis,
            List<Table> tables,
            long skewMillis,
            long leastEarlyMillis) {
        this(
                sinceMillis,
                reachedMillis,
                leads,
                backfillMillis,
                sentAfterMillis,
                earlyMillis,
                tables,
                skewMillis,
                leastEarlyMillis,
                Optional.empty(),
                Optional.empty());
    }

    /** For the keys of a slice that these ranges held. It is empty if none of them has one. */
    public static Optional<BroadcastPast> inherit(Slice bounds, List<Checkpoint> predecessors) {
        List<BroadcastPast> parts = predecessors.stream()
                .flatMap(part -> part.broadcastPast().stream())
                .sorted(Comparator.comparingLong(BroadcastPast::reachedMillis))
                .toList();
        Optional<Turns> turns = turnsOf(bounds, predecessors);
        if (parts.isEmpty() || parts.size() < predecessors.size()) {
            return turns.map(_ -> NONE.with(Optional.empty(), turns));
        }
        List<TurnFloors.Part> seen = floorsOf(predecessors, BroadcastPast::seen);
        BroadcastPast slowest = parts.getFirst();
        List<Lead> leads = predecessors.stream()
                .flatMap(BroadcastPast::leadsOf)
                .filter(lead -> lead.reachedMillis > slowest.reachedMillis && lead.slice.overlaps(bounds))
                .toList();
        return Optional.of(new BroadcastPast(
                parts.stream().mapToLong(BroadcastPast::sinceMillis).max().orElseThrow(),
                slowest.reachedMillis,
                leads,
                parts.stream().mapToLong(BroadcastPast::backfillMillis).max().orElseThrow(),
                parts.stream().mapToLong(BroadcastPast::sentAfterMillis).min().orElseThrow(),
                parts.stream().mapToLong(BroadcastPast::earlyMillis).max().orElseThrow(),
                slowest.tables,
                parts.stream().mapToLong(BroadcastPast::skewMillis).max().orElseThrow(),
                parts.stream().mapToLong(BroadcastPast::leastEarlyMillis).max().orElseThrow(),
                seen.size() < parts.size() ? Optional.empty() : Optional.of(TurnFloors.inherit(bounds, seen)),
                turns));
    }

    public BroadcastPast with(Optional<TurnFloors> cutsSeen, Optional<Turns> ofCalls) {
        return with(leads, cutsSeen, ofCalls);
    }

    /** False if it has only turns, since the range has yet to find its tables. */
    public boolean hasBegun() {
        return turns.isEmpty() || !with(Optional.empty(), Optional.empty()).equals(NONE);
    }

    /** When the range began to read the last of its tables. */
    public long lastSinceMillis() {
        return tables.stream().mapToLong(Table::sinceMillis).reduce(sinceMillis, Math::max);
    }

    /** For a range that takes over the lookups of another stage, and keeps what it knows of its own input. */
    public BroadcastPast withLookupsOf(BroadcastPast other) {
        return new BroadcastPast(
                other.sinceMillis,
                other.reachedMillis,
                other.leads,
                other.backfillMillis,
                sentAfterMillis,
                earlyMillis,
                other.tables,
                skewMillis,
                leastEarlyMillis,
                other.seen,
                turns.or(other::turns));
    }

    public Optional<Table> tableOf(String topic) {
        return tables.stream().filter(table -> table.topic.equals(topic)).findFirst();
    }

    /** For a range that goes on with one table of another stage. None of its keys has seen that yet. */
    public BroadcastPast withTableOf(BroadcastPast other, String topic) {
        Table table = other.tableOf(topic).orElseThrow();
        boolean isNew = sinceMillis == 0;
        return new BroadcastPast(
                isNew ? other.sinceMillis : sinceMillis,
                isNew ? other.reachedMillis : reachedMillis,
                leads,
                backfillMillis,
                sentAfterMillis,
                earlyMillis,
                Stream.concat(tables.stream(), Stream.of(table.since(Math.max(table.sinceMillis, other.sinceMillis))))
                        .toList(),
                skewMillis,
                leastEarlyMillis,
                isNew ? Optional.of(TurnFloors.NONE) : seen,
                turns);
    }

    public boolean mayHoldRecords() {
        return turns.filter(Turns::mayHoldRecords).isPresent();
    }

    /** For a range that is given such records from outside. */
    public BroadcastPast holdingRecords() {
        Turns before = turns.orElse(Turns.ONLY_RECORDS);
        return with(seen, Optional.of(new Turns(before.reached, before.steps, true, before.aheadMillis)));
    }

    /** For keys that have changed partitions, so that a slice no longer says which they are. */
    public BroadcastPast withoutLeads() {
        return with(
                List.of(),
                seen.map(TurnFloors::withOnlyKeysAhead),
                turns.map(it -> it.withReached(it.reached.forAnyKey())));
    }

    private BroadcastPast with(List<Lead> ahead, Optional<TurnFloors> cutsSeen, Optional<Turns> ofCalls) {
        return new BroadcastPast(
                sinceMillis,
                reachedMillis,
                ahead,
                backfillMillis,
                sentAfterMillis,
                earlyMillis,
                tables,
                skewMillis,
                leastEarlyMillis,
                cutsSeen,
                ofCalls);
    }

    private static Optional<Turns> turnsOf(Slice bounds, List<Checkpoint> predecessors) {
        List<Turns> parts = predecessors.stream()
                .flatMap(part -> part.broadcastPast().flatMap(BroadcastPast::turns).stream())
                .toList();
        if (parts.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(new Turns(
                TurnFloors.inherit(bounds, floorsOf(predecessors, past -> past.turns.map(Turns::reached))),
                PackedSteps.unionOf(parts.stream().map(Turns::steps).toList()),
                parts.stream().anyMatch(Turns::mayHoldRecords),
                parts.stream().mapToLong(Turns::aheadMillis).max().orElseThrow()));
    }

    private static List<TurnFloors.Part> floorsOf(
            List<Checkpoint> predecessors, Function<BroadcastPast, Optional<TurnFloors>> which) {
        return predecessors.stream()
                .flatMap(part -> part
                        .broadcastPast()
                        .flatMap(which)
                        .map(floors -> new TurnFloors.Part(part.range().slice(), floors))
                        .stream())
                .toList();
    }

    private static Stream<Lead> leadsOf(Checkpoint part) {
        BroadcastPast past = part.broadcastPast().orElseThrow();
        return Stream.concat(Stream.of(new Lead(part.range().slice(), past.reachedMillis)), past.leads.stream());
    }
}
