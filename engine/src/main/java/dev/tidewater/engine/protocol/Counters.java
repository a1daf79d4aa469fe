package dev.tidewater.engine.protocol;

import dev.tidewater.engine.wire.Field;
import java.util.List;

/**
 * What a worker has done in its term.
 *
 * @param firstTouchFetches pages that events asked an old owner for
 * @param commitsBeforeLanding commits of new events by ranges whose state had not all arrived
 * @param movedBytes state received in the background, from old owners or their twins
 * @param twinReads journal spans and pieces of runs read from Kafka or the store because no old owner could give them
 * @param late for each stage that has had any
 * @param stoppingMisses the misses for which a whole range had to wait
 * @param diskCapacityBytes how much state its disk can hold; zero if that is not known
 * @param storeOnlyBytes the state for which its disk has no room
 * @param rangesLackingWorkingSet those whose saved working set is missing, or lacks many of the keys in use
 * @param unsavedKeys keys in use that no saved working set has yet
 */
public record Counters(
        @Field(1) long events,
        @Field(2) long deadLetters,
        @Field(3) long commits,
        @Field(4) long journalBytes,
        @Field(5) long snapshots,
        @Field(6) long merges,
        @Field(7) long misses,
        @Field(8) long firstTouchFetches,
        @Field(9) long commitsBeforeLanding,
        @Field(10) long movedBytes,
        @Field(11) long twinReads,
        @Field(12) long cacheBytes,
        @Field(13) List<Late> late,
        @Field(value = 280, optional = true) long stoppingMisses,
        @Field(value = 331, optional = true) long diskCapacityBytes,
        @Field(value = 332, optional = true) long storeOnlyBytes,
        @Field(value = 1030, optional = true) long rangesLackingWorkingSet,
        @Field(value = 1031, optional = true) long unsavedKeys) {
    public static final Counters ZERO = new Counters(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, List.of(), 0, 0, 0, 0, 0);

    /** How many events a stage has sent to its topic for late ones. */
    public record Late(@Field(1) String stage, @Field(2) long events) {}

    public long lateIn(String stage) {
        return late.stream()
                .filter(it -> it.stage().equals(stage))
                .mapToLong(Late::events)
                .sum();
    }
}
