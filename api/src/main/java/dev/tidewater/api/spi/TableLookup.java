package dev.tidewater.api.spi;

import dev.tidewater.api.Context;
import dev.tidewater.api.KeyState;
import java.util.List;

/**
 * For the engine, not for jobs: the join with a table that a stage begins with. Its internal topic holds both the stream's events and
 * the table's changes, and the engine decides which version of a row each event sees. Jobs use {@code KeyedFlow.join}.
 */
public interface TableLookup<K, V> {
    /**
     * Where the two sides come from, by the names of stages.
     *
     * @param stream those that send the events
     * @param table those that send the changes
     * @param waiting the stream's sources that wait for this table in a new job
     * @param sharesKeyOrder whether a key's events and changes all come from that same key of one stage, so that they arrive in order
     */
    record Sides(List<String> stream, List<String> table, List<String> waiting, boolean sharesKeyOrder) {}

    Sides sides();

    TableLookup<K, V> withSides(Sides others);

    /** Whether all of a key's events come from that same key of one input, and so reach the join in the order in which they reached Kafka. */
    default boolean keepsArrivalOrder() {
        return false;
    }

    /** Whether a row's changes come from an input with no state in between, so that the last to reach Kafka is the row. */
    default boolean hasRowsAsSent() {
        return false;
    }

    /** Whether a row's changes come straight from an input that can have its key in different bytes, and so in several partitions. */
    default boolean hasRowsWithSeveralSpellings() {
        return false;
    }

    /** Whether both sides come from one such key, so that they arrive in order only within each spelling. */
    default boolean joinsSpellingsOfOneKey() {
        return sides().sharesKeyOrder() && hasRowsWithSeveralSpellings();
    }

    /** Whether an encoded value of the stage's input is a change of the table. */
    boolean isChange(byte[] bytes, int offset, int length);

    /** The change that would make the key's row what it is now. */
    V currentRow(KeyState state);

    boolean hasRow(KeyState state);

    /** Whether a change leaves its key with no row. */
    default boolean isDeletion(V change) {
        return false;
    }

    /** Joins an event with the row that a change would make, and leaves the stored row alone. */
    void join(K key, V event, V row, Context context);
}
