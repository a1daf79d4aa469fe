package dev.tidewater.engine.port;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** Runs blocking or heavy work away from the loop. Tasks run in any order, and side by side. */
public interface Tasks {
    /** What a task is for, which decides what it may wait behind. */
    enum Kind {
        /** Short local reads that an event is waiting for. */
        LOCAL_READ,
        /** Reads that an event is waiting for and that may go to the store, many at a time. */
        REMOTE_READ,
        /** Heavy work that many events are waiting for: bringing back a lost owner's newest state, or an urgent flush. */
        RECOVERY,
        /** Work that needs no store, and so must not wait behind tasks that a hung store holds. */
        LOCAL_WORK,
        /** Snapshots, downloads and clean-up. */
        UPKEEP,
        /** Reading, packing and writing the pieces of files that go between workers. It needs no store, so few run at once. */
        COPY,
        /** Timing the disk, which must wait behind nothing else. */
        CHECKUP,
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

    /** Called from within a task, to wait for several reads of the store together. It returns once all have ended. */
    default void runSideBySide(List<Runnable> reads) throws IOException {
        reads.forEach(Runnable::run);
    }

    /** An {@link IOException} becomes a failed result. Any other exception is a bug, and ends the node. */
    <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then);

    /**
     * Makes a job's request to another system, with no limit on how many run together. At the timeout the request is
     * interrupted and the reply is a failure. Where time is not real, there need be no timeout.
     */
    default void callService(Callable<?> request, Duration timeout, Consumer<ServiceReply> then) {
        submit(
                Kind.REMOTE_READ,
                () -> ServiceReply.of(request),
                result -> then.accept(
                        switch (result) {
                            case Result.Ok<ServiceReply>(ServiceReply reply) -> reply;
                            case Result.Failed<ServiceReply> failed ->
                                ServiceReply.failed(new IOException(failed.detail()));
                        }));
    }

    /**
     * The same, for a caller that must know when the request has really ended, since it may ignore its interrupt.
     *
     * @param onEnded runs after {@code then}, once the request has returned, which may be never
     */
    default void callService(Callable<?> request, Duration timeout, Consumer<ServiceReply> then, Runnable onEnded) {
        callService(request, timeout, reply -> {
            then.accept(reply);
            onEnded.run();
        });
    }
}
