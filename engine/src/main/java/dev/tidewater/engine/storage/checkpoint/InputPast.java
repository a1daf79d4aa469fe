package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.Optional;

/**
 * What is recorded about a join, one of its sides, or a table, because Kafka cannot tell it later. It is kept in the control log, in
 * savepoints and in exports. A part that is empty was never recorded, as by commit d85756c7, or below feature level 2.
 *
 * @param hasBegun for a stream that starts after tables, whether their first load has ended. It is also false for a table in event time
 *     that an import has added to an export
 * @param loadStartMillis for a stage that such a stream waits for, when that load began. Earlier events are a backfill
 * @param retention for a stage that takes tombstones
 * @param acceptedGaps for such a stage, those that an operator has said to pass
 * @param joinOrder for the stage of a join, what an operator has told it to go by
 */
public record InputPast(
        @Field(1) Optional<Boolean> hasBegun,
        @Field(2) Optional<Long> loadStartMillis,
        @Field(3) Optional<TombstoneRetention> retention,
        @Field(4) Optional<AcceptedGaps> acceptedGaps,
        @Field(170) Optional<JoinOrder> joinOrder) {
    public static final InputPast UNKNOWN =
            new InputPast(Optional.empty(), Optional.empty(), Optional.empty(), Optional.empty(), Optional.empty());

    /**
     * All gaps before the ends that a topic had at one time.
     *
     * @param ends by partition
     * @param askedMillis whatever lies beyond them was appended after this time
     */
    public record AcceptedGaps(
            @Field(1) List<Long> ends, @Field(2) long askedMillis) {
        public boolean include(int partition, long gapUntil) {
            return partition < ends.size() && gapUntil <= ends.get(partition);
        }
    }

    public InputPast withBegun(boolean begun) {
        return new InputPast(Optional.of(begun), loadStartMillis, retention, acceptedGaps, joinOrder);
    }

    public InputPast withoutBegun() {
        return new InputPast(Optional.empty(), loadStartMillis, retention, acceptedGaps, joinOrder);
    }

    public InputPast withLoadStart(long millis) {
        return new InputPast(hasBegun, Optional.of(millis), retention, acceptedGaps, joinOrder);
    }

    public InputPast withRetention(Optional<TombstoneRetention> seen) {
        return new InputPast(hasBegun, loadStartMillis, seen, acceptedGaps, joinOrder);
    }

    public InputPast withAcceptedGaps(Optional<AcceptedGaps> gaps) {
        return new InputPast(hasBegun, loadStartMillis, retention, gaps, joinOrder);
    }

    public InputPast withJoinOrder(Optional<JoinOrder> order) {
        return new InputPast(hasBegun, loadStartMillis, retention, acceptedGaps, order);
    }

    /** The retention of tombstones, given the value that the topic has now. */
    public TombstoneRetention retentionSeenAs(long keptMillis, long nowMillis) {
        return retention.map(seen -> seen.seenAs(keptMillis, nowMillis)).orElse(new TombstoneRetention(keptMillis, 0));
    }

    /** As it is stored, so that other inputs take no room for it. */
    public Optional<InputPast> ifAny() {
        return equals(UNKNOWN) ? Optional.empty() : Optional.of(this);
    }
}
