package dev.tidewater.engine.worker.task;

import dev.tidewater.api.FencingToken;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.CoverageSink;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.worker.call.JobCall;
import dev.tidewater.engine.worker.call.Outcome;
import dev.tidewater.engine.worker.call.ServiceRequests;
import dev.tidewater.engine.worker.call.Stages;
import dev.tidewater.engine.worker.state.KeyHandle;
import dev.tidewater.engine.worker.state.ParkedCopies;
import dev.tidewater.engine.worker.state.StateBackend;
import dev.tidewater.engine.worker.state.WriteSet;
import dev.tidewater.engine.worker.task.PendingCall.OfEvent;
import dev.tidewater.engine.worker.task.PendingCall.OfTimer;
import dev.tidewater.engine.worker.task.PendingCall.Phase;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Takes one {@link PendingCall} at a time as far as it can go, and starts whatever it then waits for. */
final class CallRunner {
    private static final long ASK_AGAIN_NANOS = Duration.ofMillis(20).toNanos();

    private final TaskContext taskContext;
    private final Stages stages;
    private final CoverageSink witness;
    private final StateBackend backend;
    private final ParkedCopies copies;
    private final int partition;
    private final PartitionParts parts;
    private final Epoch epoch;
    private final Supplier<JobCall<?, ?>> newCall;
    private final Predicate<PendingCall> isHead;
    private final Predicate<PendingCall> isNextOfItsKey;
    private final Predicate<PendingCall> followsOnlyEvents;
    private final Predicate<PendingCall> isEarly;
    private final Consumer<PendingCall> onWoken;
    private final KeysAhead keysAhead;
    private long requestCount;

    /** @param isNextOfItsKey whether nothing else can run on a call's key before its turn */
    CallRunner(
            TaskContext taskContext,
            StateBackend backend,
            KeysAhead keysAhead,
            int partition,
            Epoch epoch,
            Supplier<JobCall<?, ?>> newCall,
            Predicate<PendingCall> isHead,
            Predicate<PendingCall> isNextOfItsKey,
            Predicate<PendingCall> followsOnlyEvents,
            Predicate<PendingCall> isEarly,
            Consumer<PendingCall> onWoken) {
        this.taskContext = taskContext;
        this.stages = taskContext.stages();
        this.witness = taskContext.termContext().ports().witness();
        this.backend = backend;
        this.keysAhead = keysAhead;
        this.copies = taskContext.termContext().memory().parkedCopies();
        this.partition = partition;
        this.parts = new PartitionParts(taskContext);
        this.epoch = epoch;
        this.newCall = newCall;
        this.isHead = isHead;
        this.isNextOfItsKey = isNextOfItsKey;
        this.followsOnlyEvents = followsOnlyEvents;
        this.isEarly = isEarly;
        this.onWoken = onWoken;
    }

    /** Starts or resumes a call, unless it is waiting or done and what it has read still holds. */
    void advance(PendingCall pending, boolean hot) {
        if (pending.isStale()) {
            witness.saw(CoverageMark.STALE_CALL_DISCARDED);
            reset(pending);
        }
        if (pending.rehearses && pending.earlier == null) {
            // The call before it was skipped, and so the writes that it was run over will never be made.
            reset(pending);
        }
        if (pending.phase == Phase.WAITING || pending.phase == Phase.DONE) {
            return;
        }
        boolean isNext = isNextOfItsKey.test(pending);
        if (pending.attempts == 0) {
            pending.phase = Phase.IDLE;
            if (isNext && loadsBeforeStart(pending)) {
                return;
            }
        }
        WriteSet earlierWrites = null;
        if (pending.peeks || pending.call == null || !pending.call.isParked()) {
            if (pending.peeks) {
                reset(pending);
            }
            earlierWrites = isNext || !followsOnlyEvents.test(pending) ? null : Rehearsal.writesBefore(pending);
            pending.peeks = !isNext && earlierWrites == null && (pending.phase == Phase.IDLE || pending.rehearses);
            pending.rehearses = earlierWrites != null;
        }
        if (pending.peeks && (pending.attempts > 0 || pending.key.peekCredit == 0)) {
            // It has loaded what it could, and the state is not yet what it will be in its turn.
            reset(pending);
            return;
        }
        JobCall<?, ?> call = pending.call == null ? newCall.get() : pending.call;
        pending.call = call;
        call.peek(pending.peeks);
        if (!call.isParked()) {
            if (isEarly.test(pending)) {
                call.lookups().beginEarly();
            }
            PendingCall setter = pending.peeks ? null : pending.setter;
            call.runOver(
                    setter == null
                            ? earlierWrites
                            : Objects.requireNonNull(setter.call).writes());
        }
        if (pending.peeks) {
            taskContext.running().markAhead();
        }
        if (pending.awaitsJudgement && pending.attempts == 0) {
            taskContext.running().markJudging(call);
        }
        enter(pending);
        onOutcome(pending, taskContext.running().leave(call.isParked() ? call.resume() : start(pending, call, hot)));
    }

    /** Returns whether a call that has not been started now waits for the pages that it is likely to need. */
    private boolean loadsBeforeStart(PendingCall pending) {
        KeyHandle key = pending.key.cached;
        if (pending.startsCold || !key.isCold()) {
            return false;
        }
        pending.startsCold = true;
        UsualMisses usual = keysAhead.missesOf(pending.work);
        if (usual.queries().isEmpty() || (!key.isLoading() && usual.wantsSample())) {
            pending.sample = usual.newSample();
            return false;
        }
        pending.version = pending.key.version;
        pending.outcome = new Outcome.Missed(usual.queries().getFirst().withKey(key.bytes()));
        pending.phase = Phase.WAITING;
        keysAhead.load(key, usual, () -> {
            if (isStillWaiting(pending, 0)) {
                pending.phase = Phase.WOKEN;
                onWoken.accept(pending);
            }
        });
        return true;
    }

    private void enter(PendingCall pending) {
        switch (pending.work) {
            case OfEvent event -> taskContext.running().enter(event.batch().partition(), event.offset());
            case OfTimer timer -> taskContext.running().enter(partition, timer.timer());
        }
    }

    /** Unwinding a parked call runs the job's code too, and one that catches everything in a loop never ends. */
    private void abandon(PendingCall pending, JobCall<?, ?> call) {
        enter(pending);
        call.abandon();
        copies.release(pending);
        taskContext.running().leave();
    }

    private static Outcome start(PendingCall pending, JobCall<?, ?> call, boolean hot) {
        pending.attempts++;
        pending.version = pending.key.version;
        // Pinning opens a flat key, which costs more than most calls do. A first attempt is seldom repeated.
        if (pending.attempts > 1 || pending.peeks || pending.rehearses || pending.startsCold) {
            call.pinWhatItReads();
        }
        return switch (pending.work) {
            case OfEvent event ->
                call.run(
                        pending.key.cached,
                        event.batch().partition(),
                        event.batch().records(),
                        event.index(),
                        pending.watermark,
                        hot);
            case OfTimer timer ->
                call.fire(pending.key.cached, timer.timer(), pending.watermark.millis(), timer.nowMillis());
        };
    }

    /** Takes over a call that began in its turn, and has found that it must wait. */
    void adopt(PendingCall pending, JobCall<?, ?> call, Outcome outcome) {
        pending.call = call;
        pending.attempts++;
        pending.version = pending.key.version;
        onOutcome(pending, outcome);
    }

    /** Whether it has hung, or an operator has said not to run it. Then it is not run ahead either. */
    boolean isForbidden(PendingCall pending) {
        return (!taskContext.skips().isEmpty() && taskContext.skips().forbidsAhead(siteOf(pending)))
                || (pending.work instanceof OfEvent event
                        && parts.verdictsOn(event.batch().partition())
                                .rejectsUnread(event.batch().records(), event.index()));
    }

    CallSite siteOf(PendingCall pending) {
        return switch (pending.work) {
            case OfEvent event -> stages.siteOf(event.batch().partition(), event.offset());
            case OfTimer timer -> stages.siteOf(partition, timer.timer());
        };
    }

    /** Forgets what a call has done, but keeps its pages pinned for its next attempt. */
    void reset(PendingCall pending) {
        if (pending.call != null) {
            abandon(pending, pending.call);
        }
        pending.phase = Phase.IDLE;
        pending.rehearses = false;
        pending.hasAsked = false;
        pending.wasPaused = false;
        pending.predatesBlock = false;
    }

    void retire(PendingCall pending) {
        if (pending.call != null) {
            abandon(pending, pending.call);
            stages.giveBack(partition, pending.call);
            pending.call = null;
        }
        pending.phase = Phase.RETIRED;
        pending.share.add(-1, -pending.chargedBytes);
    }

    private void onOutcome(PendingCall pending, Outcome outcome) {
        JobCall<?, ?> call = Objects.requireNonNull(pending.call);
        pending.outcome = outcome;
        pending.phase = outcome instanceof Outcome.Waits ? Phase.WAITING : Phase.DONE;
        if (pending.phase == Phase.WAITING && !pending.peeks) {
            witness.saw(call.isParked() ? CoverageMark.CALL_PARKED : CoverageMark.CALL_COULD_NOT_PARK);
        }
        switch (outcome) {
            case Outcome.Missed(PageQuery query) -> load(pending, call, query);
            case Outcome.Asks asks when isNextOfItsKey.test(pending) -> ask(pending, call, asks);
            // The request may rest on state that an earlier call is about to change, and it cannot be taken back.
            case Outcome.Asks _ -> reset(pending);
            case Outcome.AwaitsItsTime _ -> {
                if (pending.peeks) {
                    reset(pending);
                }
            }
            case Outcome.Peeked _ -> {
                pending.key.peekCredit--;
                reset(pending);
            }
            case Outcome.Done _, Outcome.Late _, Outcome.Rejected _, Outcome.Failed _ -> {
                pending.hasEnded = true;
                call.dropReplies();
                if (pending.sample != null) {
                    pending.sample.onEnded();
                    pending.sample = null;
                }
                if (pending.rehearses) {
                    endRehearsal(pending, call);
                }
            }
        }
        charge(pending, call);
    }

    private void endRehearsal(PendingCall pending, JobCall<?, ?> call) {
        witness.saw(CoverageMark.CALL_REHEARSED);
        Rehearsal.onEnded(pending);
        call.writes().clear();
        reset(pending);
    }

    private void load(PendingCall pending, JobCall<?, ?> call, PageQuery query) {
        int attempt = pending.attempts;
        Loop loop = taskContext.termContext().ports().loop();
        // Calls that run ahead have a budget of their own, and a head must never wait for one of them.
        if (call.copiedBytes() > ParkedCopies.LARGE_BYTES
                && isHead.test(pending)
                && !copies.mayGrow(pending, call.copiedBytes(), loop.nanos())) {
            loop.schedule(ASK_AGAIN_NANOS, () -> {
                if (isStillWaiting(pending, attempt)) {
                    load(pending, call, query);
                }
            });
            return;
        }
        taskContext.termContext().counters().misses++;
        if (pending.sample == null) {
            keysAhead.missesOf(pending.work).onUnforeseenMiss();
        }
        boolean readsOnce = call.takesLoadedPages() && !pending.peeks && !pending.rehearses;
        backend.load(pending.key.cached, query, !readsOnce, pages -> {
            if (isStillWaiting(pending, attempt)) {
                if (pending.sample != null) {
                    pending.sample.onMissAnswered(query, pages);
                }
                call.onLoaded(query, pages);
                wake(pending, call);
            }
        });
        if (pending.peeks) {
            pending.key.peekCredit += PendingCall.Key.PEEK_CREDIT;
        } else {
            pending.key.missedCalls += pending.hasMissed ? 0 : 1;
            pending.hasMissed = true;
            if (pending.key.missedCalls > 1 && backend.loadInBulk(pending.key.cached, query, pending.key.calls)) {
                witness.saw(CoverageMark.MAP_LOADED_IN_BULK);
            }
        }
    }

    private void ask(PendingCall pending, JobCall<?, ?> call, Outcome.Asks asks) {
        pending.hasAsked = true;
        int attempt = pending.attempts;
        Object asker = askerOf(pending, call);
        BooleanSupplier isWanted = () -> isStillWaiting(pending, attempt) && !putOffIfFull(pending, call);
        taskContext.services().send(asks, nextToken(), asker, pending.rank, isWanted, reply -> {
            if (isStillWaiting(pending, attempt)) {
                // The whole call is run again, since the handler may have used up its request.
                if (reply.paused()) {
                    pending.wasPaused = true;
                } else {
                    call.onReply(reply);
                }
                wake(pending, call);
            }
        });
    }

    /** A key has one call that asks at a time, so its requests begin in the order of their tokens. */
    private FencingToken nextToken() {
        return new FencingToken(taskContext.inputs().layout().createdMillis(), epoch.number(), ++requestCount);
    }

    /** Only records with no key have no order to keep. */
    private Object askerOf(PendingCall pending, JobCall<?, ?> call) {
        if (!call.isKeyed() && pending.work instanceof OfEvent event) {
            return event.recordKey()
                    .<Object>map(key ->
                            new ServiceRequests.Key(partition, event.batch().hashes()[event.index()], key))
                    .orElse(pending);
        }
        return new ServiceRequests.Key(
                partition, pending.key.cached.hash(), ByteBuffer.wrap(pending.key.cached.bytes()));
    }

    /** A reply would only wait in memory. The call asks again when it is resumed, which needs room or its turn. */
    private boolean putOffIfFull(PendingCall pending, JobCall<?, ?> call) {
        boolean isFull = !isHead.test(pending) && !pending.share.hasRoomToResume();
        if (isFull) {
            wake(pending, call);
        }
        return isFull;
    }

    private static boolean isStillWaiting(PendingCall pending, int attempt) {
        return pending.phase == Phase.WAITING && pending.attempts == attempt;
    }

    /** The job's code runs only in the range's own steps, which have a deadline. */
    private void wake(PendingCall pending, JobCall<?, ?> call) {
        pending.phase = Phase.WOKEN;
        charge(pending, call);
        onWoken.accept(pending);
    }

    private static void charge(PendingCall pending, JobCall<?, ?> call) {
        long bytes = call.heldBytes();
        pending.share.add(0, bytes - pending.chargedBytes);
        pending.chargedBytes = bytes;
    }
}
