package dev.tidewater.engine.port;

import java.io.IOException;
import java.util.function.Consumer;

/** Runs blocking or heavy work away from the loop. Tasks run in any order, and side by side. */
public interface Tasks {
    /** What a task is for, which decides what it may wait behind. */
    enum Kind {
        /** Short local reads that an event is waiting for. */
        LOCAL_READ,
        /** Reads that an event is waiting for and that may go to the store, many at a time. */
        REMOTE_READ,
        /** Bringing back a lost owner's newest state, which many events are waiting for. */
        RECOVERY,

        /** Snapshots, transfers and clean-up. */
        UPKEEP,
        /** Merging small runs: never urgent. */
        MERGE,
        /** Merging big runs, which can take minutes. */
        LONG_MERGE
    }

    /** Work that shares nothing mutable with the loop, unless that is thread-safe. */
    interface Task<T> {
        T run() throws IOException;
    }

    /** Called from within a task, to spread its work over time. Where time is not real, it need not wait. */
    default void pause(long nanos) throws IOException {}

    /** An {@link IOException} becomes a failed result. Any other exception is a bug, and ends the node. */
    <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then);
}
