package dev.tidewater.engine.worker;

import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.Selection;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.schema.ReadersBytes;
import dev.tidewater.engine.worker.call.JobCall;
import dev.tidewater.engine.worker.call.Outcome;
import dev.tidewater.engine.worker.state.CellFilter;
import dev.tidewater.engine.worker.state.KeyHandle;
import dev.tidewater.engine.worker.state.Pins;
import dev.tidewater.engine.worker.state.StateBackend;
import dev.tidewater.engine.worker.task.RangeProcessor;
import dev.tidewater.engine.worker.task.RangeTask;
import dev.tidewater.engine.worker.task.TaskContext;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Answers reads by key. A read sees the current state, and its answer is held until a commit sealed after that counts.
 * By then what it saw is committed, and the term cannot have been fenced before the read came.
 *
 * <p>Readers choose how much is asked, so all that reads hold has a limit: their number, their loads, the pages that they
 * pin, and the answers that wait.
 */
final class QueryHandler {
    private static final int MAX_WAITING = 10_000;
    private static final long MAX_WAITING_BYTES = 32 << 20;
    private static final long MIN_PINNED_LIMIT = 64 << 20;

    /** Nobody knows the size of a value before it is loaded, and it may be megabytes. */
    private static final int MAX_LOADS = 8;

    /** A load that takes longer gives up its place, so that one range's trouble does not stop the reads of the others. */
    private static final Duration LOAD_TURN = Duration.ofMillis(250);

    /** By then the reader has given up. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /** A view that has lately been too large gets this long to show that it no longer is. */
    private static final Duration SECOND_CHANCE = Duration.ofMillis(500);

    /** A read that has not been evaluated to its end. It starts again after each miss, since its key may have changed. */
    private final class Reading {
        final Request.Read request;
        final Consumer<Response> reply;
        final Pins pins = taskContext.termContext().memory().newPins();

        /** Its share of {@link QueryHandler#pinnedBytes}. */
        long pinnedBytes;

        boolean hasMissed;
        boolean hasEnded;

        /** Whether its reader has had a reply, and it goes on only to find out if the view is too large. */
        boolean isAlone;

        Reading(Request.Read request, Consumer<Response> reply) {
            this.request = request;
            this.reply = reply;
        }
    }

    private final TaskContext taskContext;
    private final Loop loop;
    private final Collection<RangeTask> ranges;
    private final long mostPinnedBytes;
    private final LargeViews largeViews;
    private final Set<Reading> awaitingTurn = new LinkedHashSet<>();
    private final Set<Object> loads = new HashSet<>();
    private int waiting;
    private long waitingBytes;
    private long pinnedBytes;

    QueryHandler(TaskContext taskContext, Collection<RangeTask> ranges) {
        this.taskContext = taskContext;
        this.loop = taskContext.termContext().ports().loop();
        this.ranges = ranges;
        this.largeViews = new LargeViews(loop);
        this.mostPinnedBytes =
                Math.max(MIN_PINNED_LIMIT, taskContext.termContext().settings().cacheBytes() / 4);
    }

    void serve(Request.Read read, Consumer<Response> reply) {
        attempt(new Reading(read, reply));
    }

    /** Ownership is looked up afresh each time, since the range may have been released meanwhile. */
    private void attempt(Reading reading) {
        if (reading.hasEnded) {
            return;
        }
        Request.Read read = reading.request;
        int partition = taskContext
                .stages()
                .named(read.stage())
                .map(call -> call.partitionOf(read.key()))
                .orElse(-1);
        Optional<RangeProcessor> owner = RangeTask.ownerAmong(ranges, partition, Keys.hash(read.key()));
        if (owner.isEmpty()) {
            decline(reading, "the key's range is changing hands");
        } else if (waiting >= MAX_WAITING
                || waitingBytes >= MAX_WAITING_BYTES
                || owner.get().state().backend().loadsInFlight() >= MAX_WAITING) {
            decline(reading, "too many reads are waiting");
        } else {
            // It pins again what it still needs, before anything can be evicted.
            unpin(reading);
            reading.pins.removeLimit();
            evaluate(owner.get(), taskContext.stages().of(partition), reading);
        }
    }

    private void evaluate(RangeProcessor owner, JobCall<?, ?> call, Reading reading) {
        Request.Read read = reading.request;
        StateBackend backend = owner.state().backend();
        KeyHandle key = backend.open(read.key());
        if (read.cells().isPresent()) {
            long nowMillis = taskContext.stages().clock().nowMillis();
            long watermark = owner.marks().watermarkOf(key.hash(), isAnsweredAtOnce(owner, key, reading));
            Selection cells = read.cells().get();
            Optional<String> objection = NamedCells.objectionTo(call, cells);
            if (objection.isPresent()) {
                decline(reading, objection.get());
                return;
            }
            backend.readCells(
                            key,
                            cells.from(),
                            cells.until(),
                            cells.limit(),
                            livingIn(call.stage(), cells, nowMillis, watermark),
                            reading.pins,
                            found -> answer(owner, key, Optional.of(found), reading))
                    .ifPresent(query -> onMiss(reading, backend, key, query));
            return;
        }
        int partition = call.partitionOf(read.key());
        Optional<String> objection = taskContext.skips().isEmpty()
                ? Optional.empty()
                : taskContext.skips().objectionToView(taskContext.stages().siteOfView(partition, read.key()));
        if (objection.isPresent()) {
            decline(reading, objection.get());
            return;
        }
        if (call.stage().view() == null
                || key.plainlyHasState()
                || ReadersBytes.areSafeFor(call.stage().keyCodec())) {
            view(owner, call, key, reading);
            return;
        }
        // The job's own codec is given only keys that it has had from the input before.
        Consumer<byte[]> onFirstCell = found -> {
            if (found.length == 0) {
                answer(owner, key, Optional.empty(), reading);
            } else {
                view(owner, call, key, reading);
            }
        };
        backend.readCells(key, CellNames.FIRST, CellNames.LAST, 0, CellFilter.ALL, reading.pins, onFirstCell)
                .ifPresent(query -> onMiss(reading, backend, key, query));
    }

    private void view(RangeProcessor owner, JobCall<?, ?> call, KeyHandle key, Reading reading) {
        StateBackend backend = owner.state().backend();
        long nowMillis = taskContext.stages().clock().nowMillis();
        long watermark = owner.marks().watermarkOf(key.hash(), isAnsweredAtOnce(owner, key, reading));
        int partition = call.partitionOf(key.bytes());
        call.serve(owner.undeclared());
        taskContext.running().enterView(partition, key.bytes());
        switch (taskContext
                .running()
                .leave(call.view(key, nowMillis, watermark, reading.pins, view -> answer(owner, key, view, reading)))) {
            case Outcome.Missed(PageQuery query) -> onMiss(reading, backend, key, query);
            case Outcome.Failed(Throwable error) -> decline(reading, "the job's view threw " + error);
            case Outcome.Done _,
                    Outcome.Rejected _,
                    Outcome.Late _,
                    Outcome.Asks _,
                    Outcome.AwaitsItsTime _,
                    Outcome.Peeked _ -> {}
        }
    }

    private static CellFilter livingIn(Stage<?, ?> stage, Selection cells, long nowMillis, long watermark) {
        return NamedCells.expiryOf(stage, cells)
                .map(expiry -> expiry.hidesThrough(expiry.domain() == Timer.Domain.EVENT_TIME ? watermark : nowMillis))
                .<CellFilter>map(millis -> (bytes, start, length) -> NamedCells.outlives(millis, bytes, start, length))
                .orElse(CellFilter.ALL);
    }

    private void onMiss(Reading reading, StateBackend backend, KeyHandle key, PageQuery query) {
        reading.pinnedBytes = reading.pins.bytes();
        pinnedBytes += reading.pinnedBytes;
        if (!reading.hasMissed) {
            reading.hasMissed = true;
            waiting++;
            loop.schedule(
                    largeViews.recentRefusal(reading.request).isPresent() ? SECOND_CHANCE : PATIENCE,
                    () -> onTimeUp(reading));
        }
        if (reading.pinnedBytes > mostPinnedBytes) {
            refuse(
                    reading,
                    "the view reads more than " + (mostPinnedBytes >> 20)
                            + " MiB of this key's state; read that by name, a page at a time");
        } else if (pinnedBytes > mostPinnedBytes) {
            decline(reading, largeViews.recentRefusal(reading.request).orElse("too many reads are waiting"));
        } else if (loads.size() >= MAX_LOADS) {
            awaitingTurn.add(reading);
        } else {
            Object load = new Object();
            loads.add(load);
            loop.schedule(LOAD_TURN, () -> endTurn(load));
            backend.load(key, query, () -> {
                // A read that has begun goes on before any other begins, so that few hold pages at a time.
                loads.remove(load);
                attempt(reading);
                endTurn(load);
                // Only a step evicts.
                taskContext.wake().run();
            });
        }
    }

    private void endTurn(Object load) {
        loads.remove(load);
        while (loads.size() < MAX_LOADS && !awaitingTurn.isEmpty()) {
            Reading next = awaitingTurn.iterator().next();
            awaitingTurn.remove(next);
            attempt(next);
        }
    }

    /** If so, it is as of the last commit that counts. Any other is as of now. */
    private boolean isAnsweredAtOnce(RangeProcessor owner, KeyHandle key, Reading reading) {
        return reading.request.allowStale()
                && owner.checkpoints().lastCommitOf(key)
                        <= taskContext.committer().counted();
    }

    private void answer(RangeProcessor owner, KeyHandle key, Optional<byte[]> view, Reading reading) {
        boolean atOnce = isAnsweredAtOnce(owner, key, reading);
        ReadAnswer answer =
                owner.checkpoints().answer(view, key, reading.request.asSent().orElse(reading.request.key()), atOnce);
        int bytes = answer.bytes();
        if (bytes > ReadAnswer.MAX_BYTES) {
            refuse(
                    reading,
                    "the view of this key has " + bytes + " bytes, and the limit is " + ReadAnswer.MAX_BYTES
                            + "; read its state by name, a page at a time");
            return;
        }
        largeViews.onAnswered(reading.request);
        end(reading);
        if (reading.isAlone) {
            return;
        }
        Consumer<Response> reply = reading.reply;
        if (atOnce) {
            reply.accept(new Response.Value(answer));
            if (bytes > ReadAnswer.SMALL_BYTES) {
                // The network holds it now.
                waitingBytes += bytes;
                loop.schedule(taskContext.termContext().settings().commitInterval(), () -> waitingBytes -= bytes);
            }
            return;
        }
        waiting++;
        waitingBytes += bytes;
        taskContext.committer().afterNextCommit(() -> {
            waiting--;
            waitingBytes -= bytes;
            reply.accept(new Response.Value(answer));
        });
        taskContext.wake().run();
    }

    private void onTimeUp(Reading reading) {
        String why = largeViews.recentRefusal(reading.request).orElse("the key's state was not loaded in time");
        if (reading.hasEnded || !largeViews.admit(reading.request)) {
            decline(reading, why);
            return;
        }
        reading.isAlone = true;
        loop.schedule(LargeViews.LIFETIME, () -> decline(reading, why));
        reading.reply.accept(new Response.Declined(why));
    }

    private void refuse(Reading reading, String why) {
        largeViews.onRefused(reading.request, ReadAnswer.TOO_LARGE + why);
        decline(reading, ReadAnswer.TOO_LARGE + why);
    }

    private void decline(Reading reading, String why) {
        if (!reading.hasEnded) {
            end(reading);
            if (!reading.isAlone) {
                reading.reply.accept(new Response.Declined(why));
            }
        }
    }

    private void end(Reading reading) {
        reading.hasEnded = true;
        if (reading.isAlone) {
            largeViews.onStopped(reading.request);
        }
        unpin(reading);
        if (reading.hasMissed) {
            waiting--;
            awaitingTurn.remove(reading);
        }
    }

    private void unpin(Reading reading) {
        reading.pins.release();
        pinnedBytes -= reading.pinnedBytes;
        reading.pinnedBytes = 0;
    }
}
