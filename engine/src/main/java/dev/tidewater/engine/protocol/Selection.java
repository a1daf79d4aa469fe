package dev.tidewater.engine.protocol;

import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.wire.Field;

/**
 * Which of a key's cells a read wants. Its answer is those cells, encoded as usual; if there are more than it could hold,
 * the name of the next follows them as a deletion.
 *
 * @param from a name of the state; {@code until} is a later one, or the state's end
 * @param reader what the asker can decode, since in the middle of an upgrade it may be older than the owner
 */
public record Selection(
        @Field(1) byte[] from,
        @Field(2) byte[] until,
        @Field(3) int limit,
        @Field(4) JobSchema.Formats reader) {
    public static final int MAX_CELLS = 10_000;

    public Selection {
        if (limit < 1 || limit > MAX_CELLS) {
            throw new IllegalArgumentException("the limit must be from 1 to " + MAX_CELLS + ", not " + limit);
        }
        if (CellNames.stateOf(from, from.length).isEmpty()
                || CellNames.compare(until, CellNames.endOfState(from)) > 0) {
            throw new IllegalArgumentException("a read must keep within one state");
        }
    }

    /** @param stored a state under the name by which it is stored */
    public static Selection allOf(StateSpec stored, int limit) {
        byte[] start = CellNames.startOf(stored.name());
        JobSchema.Formats formats = JobSchema.formatsOf(stored);
        return switch (stored) {
            case ValueSpec<?> _ -> new Selection(start, CellNames.after(start), limit, formats);
            case MapSpec<?, ?> _ -> new Selection(start, CellNames.endOfState(start), limit, formats);
            // A list's first cell is its length.
            case ListSpec<?> _ -> new Selection(CellNames.after(start), CellNames.endOfState(start), limit, formats);
        };
    }

    public String state() {
        return CellNames.stateOf(from, from.length);
    }
}
