package dev.tidewater.engine.worker.state;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.sst.Shard;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** How what one {@link StateBackend} has in memory gets to the backend of a later epoch: over the network, by way of the store, or in place. */
public interface WorkingSet {
    /**
     * Copies out about {@code maxBytes} of a slice's keys, and returns where to go on from, or -1 at the end. The first position is 0.
     * Keys that come or go meanwhile may be missed or repeated. A key that is allowed no bytes is left out.
     */
    int exportWorkingSet(
            Slice slice,
            int position,
            int maxBytes,
            IntUnaryOperator bytesByHash,
            WorkingSetPart part,
            List<PackedKey> out);

    /** One key's {@linkplain WorkingSetPart#BRIEF brief}. Null if memory has none. */
    @Nullable
    PackedKey briefOf(byte[] key, int maxBytes);

    /** How much it has loaded and kept in all its life, which tells how stale an export has become. */
    long loadedBytes();

    /** Takes cells that the previous owner had in memory. It may ignore them. */
    void inherit(PackedKey inherited);

    /** The same for all the keys of a shard from a saved working set. The shard is then the backend's own. */
    void install(Shard shard);

    /** Takes more cells, for a key whose {@linkplain WorkingSetPart#BRIEF brief} has come. */
    void inheritRest(PackedKey inherited);

    /**
     * From now on a key that is not in memory starts with what an earlier epoch has of it.
     *
     * @param frozen a frozen backend of the same {@link StateMemory}
     * @param isUnchanged whether that epoch closed with the state that a key with this hash had when this one began
     */
    void takeUp(StateBackend frozen, IntPredicate isUnchanged);

    boolean isTakingUp();

    /** Takes over up to so many keys of those earlier backends that have been closed. Returns whether to go on. */
    boolean drainClosed(int keys);
}
