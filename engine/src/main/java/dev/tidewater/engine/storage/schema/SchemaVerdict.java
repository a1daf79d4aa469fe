package dev.tidewater.engine.storage.schema;

import dev.tidewater.engine.wire.Case;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An operator's decision that some records of unknown schemas go to a stage's dead letters.
 *
 * <p>With event time, every range of a partition must give a record the same answer, whatever its build knows. So the verdict covers a
 * stretch of each partition. Its start, and later its end, is fixed in three phases, beyond all that any range has read by then:
 *
 * <pre>
 * ASKING  → STORING   every range has said how far it has read, and reads past no record that the verdict picks
 * STORING → SETTLED   the store's copy of the control state has the bound, so no recovery can move it
 * SETTLED → ASKING    it is lifted, which happens once
 * </pre>
 *
 * @param phase that of its end if it is lifted, and otherwise of its start
 * @param from for each partition, the first offset that it covers. It is empty once every range has passed them
 * @param until for each partition, the first offset that it does not cover, once that is fixed
 */
public record SchemaVerdict(
        @Field(1) long id,
        @Field(2) SchemaSelector selector,
        @Field(3) boolean lifted,
        @Field(4) Phase phase,
        @Field(5) List<Long> from,
        @Field(6) List<Long> until) {
    /** How far a bound is on its way to being in force. */
    public enum Phase {
        @Case(1)
        ASKING,
        @Case(2)
        STORING,
        @Case(3)
        SETTLED
    }

    /** One whose start is still to be fixed. */
    public static SchemaVerdict proposed(long id, SchemaSelector selector) {
        return new SchemaVerdict(id, selector, false, Phase.ASKING, List.of(), List.of());
    }

    /** One that covers its whole topic at once. */
    public static SchemaVerdict unbounded(long id, SchemaSelector selector) {
        return new SchemaVerdict(id, selector, false, Phase.SETTLED, List.of(), List.of());
    }

    /** What is left of some verdicts where their offsets mean nothing. */
    public static List<SchemaVerdict> inAnotherTopic(List<SchemaVerdict> verdicts) {
        return verdicts.stream()
                .filter(verdict -> !verdict.lifted)
                .map(verdict -> unbounded(verdict.id, verdict.selector))
                .toList();
    }

    /** Whether it is in force and has no end. */
    public boolean isStanding() {
        return !lifted && phase == Phase.SETTLED;
    }

    /** Whether a record that it picks is rejected, given that a range has read past that. */
    public boolean covers(int partition, long offset) {
        if (phase == Phase.ASKING) {
            return lifted && offset >= at(from, partition);
        }
        return offset >= at(from, partition) && (!lifted || offset < at(until, partition));
    }

    /** The last of its bounds in a partition. */
    public long boundIn(int partition) {
        return at(lifted ? until : from, partition);
    }

    public SchemaVerdict boundedAt(List<Long> offsets) {
        return new SchemaVerdict(
                id, selector, lifted, Phase.STORING, lifted ? from : offsets, lifted ? offsets : until);
    }

    public SchemaVerdict settled() {
        return new SchemaVerdict(id, selector, lifted, Phase.SETTLED, from, until);
    }

    public SchemaVerdict beingLifted() {
        return new SchemaVerdict(id, selector, true, Phase.ASKING, from, List.of());
    }

    /** After a partition has been reset to an offset, from where it holds other records than those that its bounds were fixed by. */
    public SchemaVerdict rewound(int partition, long offset) {
        return new SchemaVerdict(
                id, selector, lifted, phase, atMost(from, partition, offset), atMost(until, partition, offset));
    }

    private static List<Long> atMost(List<Long> offsets, int partition, long limit) {
        return IntStream.range(0, offsets.size())
                .mapToObj(i -> i == partition ? Math.min(offsets.get(i), limit) : offsets.get(i))
                .toList();
    }

    private static long at(List<Long> offsets, int partition) {
        return partition < offsets.size() ? offsets.get(partition) : Long.MIN_VALUE;
    }
}
