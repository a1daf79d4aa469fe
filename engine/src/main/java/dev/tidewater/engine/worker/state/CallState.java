package dev.tidewater.engine.worker.state;

import dev.tidewater.api.KeyState;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.engine.storage.cell.PageQuery;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A job's view of one key for one call: its own writes, over what the backend has. It changes no cell, and is reused from call to call. */
public interface CallState extends KeyState {
    /** Where a call goes when it reads what memory lacks. */
    interface Misses {
        /** Returns once the load has ended, or throws if the call is to be abandoned. */
        Loaded await(PageQuery query);

        /** Throws, since a call that only {@linkplain CallState#peek peeks} has come to a read that memory could answer. */
        default void stopPeeking() {
            throw new IllegalStateException("this call cannot peek");
        }
    }

    /** Makes what the calls of one stage need. They may be for any backend of its {@link StateMemory}. */
    interface Factory {
        /**
         * @param checkThread throws if the job's code has come on a thread of its own
         * @param checkSpec throws if it must not touch that state
         * @param spelling that of the keys of maps
         */
        CallState newCall(Misses misses, Runnable checkThread, Consumer<StateSpec> checkSpec, KeySpelling spelling);

        Pins newPins();
    }

    /**
     * Forgets the last call's writes.
     *
     * @param pins is given what the call reads, unless it is null
     * @param hot whether more of the key's events are expected in this commit, so that a value may be left unencoded
     */
    void begin(KeyHandle key, @Nullable Pins pins, boolean hot);

    /** Follows {@link #begin}, and takes an earlier call's writes for its own. They may reach the backend while it is parked. */
    void beginOver(WriteSet earlier);

    /** Follows {@link #begin}, and takes what a load brought for this call's last attempt. The key must not have changed since. */
    void beginWith(Loaded pages);

    /** While this is set, the first read of stored state may miss, but is never answered. Such a call must not be resumed. */
    void peek(boolean onlyPeeks);

    WriteSet writes();

    /** The names at which the key is likely to miss in one of its next calls; see {@link StateBackend#prefetch}. */
    List<byte[]> prefetches();

    /** No less than a parked call can have made of what it has read. */
    long bytesRead();

    /** The part of that which it has asked for whole. What a lazy walk has passed is seldom kept. */
    long copiedBytes();

    /** Lets go of cells that memory may not have, when the call has ended. */
    void dropLoaded();

    /** Keeps nothing of the last call alive. */
    void clear();
}
