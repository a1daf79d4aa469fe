package dev.tidewater.engine.time;

import dev.tidewater.api.BroadcastTable;
import java.util.function.Consumer;

/** The broadcast tables that a stage's {@link DryCall}s may look at. */
public interface BroadcastRows {
    /** @param onRefusal is given each exception before it is thrown. None is the fault of the call's record */
    <K, V> BroadcastTable.Rows<K, V> of(BroadcastTable<K, V> table, Consumer<RuntimeException> onRefusal);
}
