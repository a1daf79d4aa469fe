package dev.tidewater.adapters.kafka;

import dev.tidewater.adapters.kafka.FetchedRecords.Decoded;
import dev.tidewater.adapters.kafka.FetchedRecords.Wanted;
import dev.tidewater.engine.port.Result;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Unpacks what has been fetched, away from the I/O thread, which carries the commits too. Each kind of read has a thread, so
 * that none waits for a slower kind. It is called on the I/O thread, and answers there. A worker that keeps up mostly
 * fetches too little to be worth the crossing.
 */
final class Unpackers implements AutoCloseable {
    /** The kinds of read, each with how many fetched bytes may wait for its thread before no more are fetched. */
    enum Kind {
        /** Not a worker's input, but mostly journals and the control log. Their readers ask for little at a time. */
        LOG(Long.MAX_VALUE),
        /** Input that is not known to be behind, as in a new owner's first read. */
        FRESH(8 << 20),
        /** Input whose last read did not reach the end. */
        BACKLOG(8 << 20),
        /** A read of any kind that must pass over much of a very large batch. */
        DEEP(16 << 20);

        private final long maxWaitingBytes;

        Kind(long maxWaitingBytes) {
            this.maxWaitingBytes = maxWaitingBytes;
        }
    }

    private static final long TURNED_AWAY_MILLIS = 1000;

    private final Executor io;
    private final Timers timers;
    private final Map<Kind, ExecutorService> threads = new EnumMap<>(Kind.class);
    private final long[] waitingBytes = new long[Kind.values().length];

    /** Belongs to the thread of {@link Kind#DEEP}. */
    private final OpenBatches open = new OpenBatches();

    private boolean wentDeep;

    Unpackers(Executor io, Timers timers) {
        this.io = io;
        this.timers = timers;
        for (Kind kind : Kind.values()) {
            String name = "unpack-" + kind.name().toLowerCase(Locale.ROOT);
            threads.put(
                    kind,
                    new ThreadPoolExecutor(
                            1,
                            1,
                            0,
                            TimeUnit.SECONDS,
                            new LinkedBlockingQueue<>(),
                            Thread.ofPlatform().name(name).daemon().factory(),
                            new ThreadPoolExecutor.DiscardPolicy()));
        }
    }

    boolean hasRoom(Kind kind) {
        return waitingBytes[kind.ordinal()] < kind.maxWaitingBytes;
    }

    void unpack(Kind kind, Wanted wanted, PartitionData share, Consumer<Decoded> then) {
        if (kind == Kind.DEEP) {
            unpackPatiently(wanted, share, then);
            return;
        }
        Consumer<Optional<Decoded>> onDecoded =
                decoded -> decoded.ifPresentOrElse(then, () -> unpackPatiently(wanted, share, then));
        if (kind == Kind.FRESH && FetchedRecords.isSmallAndUncompressed(share)) {
            onDecoded.accept(FetchedRecords.decodeQuickly(wanted, share));
        } else {
            run(kind, share, () -> FetchedRecords.decodeQuickly(wanted, share), onDecoded);
        }
    }

    /** The I/O thread must have ended. */
    @Override
    public void close() {
        if (wentDeep) {
            threadOf(Kind.DEEP).execute(open::close);
        }
        threads.values().forEach(ExecutorService::shutdown);
    }

    private void unpackPatiently(Wanted wanted, PartitionData share, Consumer<Decoded> then) {
        if (!hasRoom(Kind.DEEP)) {
            answer(FetchedRecords.turnedAway(wanted), then);
            return;
        }
        wentDeep = true;
        PartitionData own = FetchedRecords.detach(share);
        run(Kind.DEEP, own, () -> FetchedRecords.decodePatiently(wanted, own, open), decoded -> answer(decoded, then));
    }

    /** A read that is turned away would otherwise fetch its batch again at once. */
    private void answer(Decoded decoded, Consumer<Decoded> then) {
        if (decoded.result() instanceof Result.Failed<?> failed && failed.fault() == Result.Fault.UNAVAILABLE) {
            timers.after(TURNED_AWAY_MILLIS, () -> then.accept(decoded));
        } else {
            then.accept(decoded);
        }
    }

    private <T> void run(Kind kind, PartitionData share, Supplier<T> work, Consumer<T> then) {
        int bytes = FetchResponse.recordsSize(share);
        waitingBytes[kind.ordinal()] += bytes;
        threadOf(kind).execute(() -> {
            try {
                T result = work.get();
                io.execute(() -> {
                    waitingBytes[kind.ordinal()] -= bytes;
                    then.accept(result);
                });
            } catch (RuntimeException | Error failure) {
                // The read would go unanswered, so the node must not outlive this.
                io.execute(() -> {
                    throw new IllegalStateException("Unpacking fetched records failed", failure);
                });
            }
        });
    }

    private ExecutorService threadOf(Kind kind) {
        return Objects.requireNonNull(threads.get(kind));
    }
}
