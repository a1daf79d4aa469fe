package dev.tidewater.api.spi;

import dev.tidewater.api.Context;
import org.jspecify.annotations.Nullable;

/**
 * For the engine, not for jobs: how the senders to a stage may turn several records of one key into one <em>partial aggregate</em>. The
 * stage must come to the same results with that as with the records.
 */
public interface Combiner<V, A> {
    long NO_PANE = Long.MIN_VALUE;

    /** If not, the stage only takes what another version of the job has combined. */
    boolean isEnabled();

    /** A partial aggregate is a piece of this state on its way, and an upgrade treats it so. */
    String stateName();

    /** Only records of one pane may be combined, and those of {@link #NO_PANE} never. The order between panes does not matter. */
    long paneOf(long timestampMillis);

    /** May change both of its arguments. */
    A add(@Nullable A soFar, V value);

    byte[] encode(A partial);

    /** Takes the place of the stage's function, for bytes that this or another version of the job has {@linkplain #encode encoded}. */
    void merge(byte[] partial, Context context);

    /** The same, for a stage that may pass a result on. The engine calls this one. */
    default void merge(Object key, byte[] partial, Context context) {
        merge(partial, context);
    }

    /**
     * Whether a record may give a result before its window closes. What such a record brings beside its time and its value then matters, so it
     * is combined only if it brings nothing.
     */
    default boolean passesResultsOn() {
        return false;
    }
}
