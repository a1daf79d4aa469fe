package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.wire.Field;
import dev.tidewater.engine.wire.WireFormat;
import java.util.Optional;

/**
 * Which version of the broadcast tables a call is to see, and its place among the calls that see other versions. The range that reads
 * a record from the job's input gives it one, and it travels with all that the record causes.
 *
 * @param dueMillis every record with an earlier cut had reached Kafka by this time of the {@link dev.tidewater.engine.time.ProgressClock}.
 *     It never falls from one record of a key to the next
 * @param cut a table that it lacks is looked at by timestamps
 * @param upTo present if nobody saw the record arrive. The cut is then the least that the call sees, and this is the most. Below
 *     {@link dev.tidewater.engine.protocol.Feature#TIMERS_BY_STAMPS}, a timer in event time sees the most
 */
public record Turn(
        @Field(1) long dueMillis,
        @Field(2) TableCut cut,
        @Field(3) Optional<TableCut> upTo) {
    public static final Turn NONE = new Turn(Long.MIN_VALUE, TableCut.NONE);

    /** As envelopes and held records have it. */
    public static final WireFormat<Turn> FORMAT = new WireFormat<>(Turn.class, 1);

    public Turn(long dueMillis, TableCut cut) {
        this(dueMillis, cut, Optional.empty());
    }

    /** The latest version that a call may see of the tables in its cut. */
    public TableCut latestCut() {
        return upTo.isEmpty() ? cut : cut.laterOf(upTo.get()).onlyTablesOf(cut);
    }

    /** As if the timestamp that chose its cut were known to be right. */
    public Turn withoutDoubt() {
        return upTo.isEmpty() ? this : new Turn(dueMillis, cut);
    }

    /** Whether its calls see, or may see, a change that the other's do not. */
    public boolean seesMoreThan(Turn other) {
        return !other.cut.includes(cut)
                || (upTo.isPresent() && !other.latestCut().includes(latestCut()));
    }

    public boolean seesTheSameAs(Turn other) {
        return cut.equals(other.cut) && upTo.equals(other.upTo);
    }

    public Turn dueAt(long millis) {
        return millis == dueMillis ? this : new Turn(millis, cut, upTo);
    }

    /** With a cut that is no earlier than another, in the tables that it has. */
    public Turn seeingAtLeast(TableCut least) {
        return cut.includes(least)
                ? this
                : new Turn(dueMillis, cut.laterOf(least).onlyTablesOf(cut), upTo);
    }

    /** The first turn that comes before neither. It is this very one if the other adds nothing. */
    public Turn raisedTo(Turn other) {
        if (other.dueMillis <= dueMillis && !other.seesMoreThan(this)) {
            return this;
        }
        TableCut least = other.cut.laterOf(cut);
        TableCut most = upTo.isEmpty() && other.upTo.isEmpty()
                ? least
                : other.latestCut().laterOf(latestCut());
        return between(Math.max(dueMillis, other.dueMillis), least, most);
    }

    /** As {@link #raisedTo}, but without the tables that the later of the two lacks, which may have changed. On a tie, the other is later. */
    public Turn followedBy(Turn other) {
        if (other.dueMillis >= dueMillis && upTo.isEmpty() && other.upTo.isEmpty() && other.cut.includes(cut)) {
            return other;
        }
        return raisedTo(other).onlyTablesOf(other.dueMillis >= dueMillis ? other.cut : cut);
    }

    /** Without the tables that a cut lacks. */
    public Turn onlyTablesOf(TableCut other) {
        TableCut known = cut.onlyTablesOf(other);
        return known.equals(cut) ? this : between(dueMillis, known, latestCut().onlyTablesOf(other));
    }

    private static Turn between(long dueMillis, TableCut least, TableCut most) {
        return new Turn(dueMillis, least, least.includes(most) ? Optional.empty() : Optional.of(most));
    }
}
