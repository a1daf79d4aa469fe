package dev.tidewater.engine.worker.task;

import dev.tidewater.api.Timer;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.storage.schema.UndeclaredStates;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.time.SourcePlace;
import dev.tidewater.engine.time.Watermark;
import dev.tidewater.engine.worker.broadcast.RangeLookups;
import dev.tidewater.engine.worker.call.JobCall;
import dev.tidewater.engine.worker.call.Outcome;
import dev.tidewater.engine.worker.call.RunningCall;
import dev.tidewater.engine.worker.input.InputBatch;
import dev.tidewater.engine.worker.input.RangeInput;
import dev.tidewater.engine.worker.metrics.LatencyLog;
import dev.tidewater.engine.worker.order.DueTimes;
import dev.tidewater.engine.worker.order.StartedCalls;
import dev.tidewater.engine.worker.order.TableGate;
import dev.tidewater.engine.worker.order.TimerClock;
import dev.tidewater.engine.worker.state.KeyHandle;
import dev.tidewater.engine.worker.state.StateBackend;
import dev.tidewater.engine.worker.task.PendingCall.OfTimer;
import dev.tidewater.engine.worker.task.PendingCall.Phase;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs one range's calls out of order, and hands them back in order.
 *
 * <p>The {@link RangeProcessor} asks for the outcome of the event or timer whose turn it is: the <em>head</em>. Usually that call
 * runs at once and nothing here is used. If it has to wait, later calls are started meanwhile. At its own turn a call's outcome
 * is taken if no other call of its key has retired since it began. If one has, it is <em>stale</em>, and is run again.
 *
 * <p>A request to a service cannot be taken back, and the job's code may never end on state that it would not see in its turn. So a call
 * that can still become stale makes no request, and is shown state only in a {@link Rehearsal}. Until that is possible it only
 * <em>peeks</em>: it is run up to its first read, to load that page.
 */
final class CallWindow implements StartedCalls {
    private static final int MAX_PENDING_TIMERS = 512;
    private static final int EVENTS_PER_SEARCH = 16;

    private final TaskContext taskContext;
    private final int partition;
    private final RunningCall running;
    private final Loop loop;
    private final RangeInput input;
    private final StateBackend backend;
    private final @Nullable RangeTimers timers;
    private final @Nullable TimerForesight foresight;
    private final boolean mayHoldBack;
    private final TimerClock clock;
    private final RangeKeys keys;
    private final TableGate tables;
    private final @Nullable RangeLookups lookups;
    private final UndeclaredStates.OfRange undeclared;
    private final PendingCalls calls;
    private final KeysAhead keysAhead;
    private final CallRunner runner;
    private final SourcePlace.Finder places;
    private final int[] nextHashes = new int[EVENTS_PER_SEARCH];

    private final Deque<PendingCall> woken = new ArrayDeque<>();
    private final Deque<PendingCall> timersToStart = new ArrayDeque<>();
    private final Deque<PendingCall> eventsToStart = new ArrayDeque<>();

    /** For a head that has not been started ahead. */
    private JobCall<?, ?> spare;

    private @Nullable PendingCall head;
    private long headSinceNanos;
    private long headWaitsSinceNanos;
    private int timerTurnsUntilSearch;
    /** Since the last search for timers. */
    private boolean haveEventsAdvanced;

    private boolean spareHoldsEvent;

    CallWindow(
            TaskContext taskContext,
            Epoch epoch,
            RangeInput input,
            StateBackend backend,
            @Nullable RangeTimers timers,
            TimerClock clock,
            RangeKeys keys,
            UndeclaredStates.OfRange undeclared,
            TableGate tables,
            @Nullable RangeLookups lookups) {
        this.lookups = lookups;
        this.tables = tables;
        this.undeclared = undeclared;
        this.partition = input.range().partition();
        this.running = taskContext.running();
        this.taskContext = taskContext;
        this.loop = taskContext.termContext().ports().loop();
        this.input = input;
        this.backend = backend;
        this.timers = timers;
        // Behind another stage, lookups can hold the watermark back while events go on, so the log does not say when a
        // timer fires.
        this.mayHoldBack =
                lookups != null && taskContext.stages().of(partition).stage().isInternal();
        this.foresight = timers == null || mayHoldBack ? null : new TimerForesight(timers, keys);
        this.clock = clock;
        this.keys = keys;
        this.calls = new PendingCalls(taskContext, input, timers, tables::cap);
        this.keysAhead = new KeysAhead(taskContext, input, backend, keys, calls.eventShare);
        this.runner = new CallRunner(
                taskContext,
                backend,
                keysAhead,
                partition,
                epoch,
                this::borrowCall,
                pending -> pending == head,
                this::isNextOfItsKey,
                calls::followsOnlyEvents,
                this::isEarly,
                this::onWoken);
        this.places = (records, index, watermark) ->
                taskContext.termContext().features().has(Feature.SOURCE_MARKS)
                        ? input.placeOf(records, index, watermark)
                        : SourcePlace.UNKNOWN;
        this.spare = borrowCall();
    }

    @Override
    public @Nullable Wait headWaitsFor() {
        if (head == null || head.phase != Phase.WAITING) {
            return null;
        }
        return head.outcome instanceof Outcome.Asks ? Wait.SERVICE : Wait.STATE;
    }

    @Override
    public @Nullable KeyedTimer startedTimer() {
        return head != null && head.work instanceof OfTimer ofTimer ? ofTimer.timer() : null;
    }

    @Override
    public boolean hasStartedEvent() {
        return head != null && head.work instanceof PendingCall.OfEvent;
    }

    /** The head, if it has been going from one wait to the next for longer than a call should take. */
    Optional<LoopingCall> looping() {
        if (head == null
                || head.call == null
                || loop.nanos() - headSinceNanos
                        < taskContext.termContext().settings().callTimeout().toNanos()) {
            return Optional.empty();
        }
        CallSite site = runner.siteOf(head);
        return head.call.placeOfManyWaits().map(place -> new LoopingCall(site, place));
    }

    @Override
    public long watermark() {
        return calls.watermark();
    }

    @Override
    public @Nullable DueTimes fixedTimes() {
        return calls.fixedTimes();
    }

    boolean isEmpty() {
        return calls.isEmpty();
    }

    /** The outcome of the event at the head of the input. Unless it waits, {@link #endTurn} or {@link #onBlocked} follows. */
    Outcome runEvent(KeyHandle key, DueTimes times, boolean hot) {
        PendingCall pending = calls.ofNextEvent();
        requireNoOtherHead(pending);
        if (pending != null) {
            if (mayHoldBack && pending != head) {
                lowerWatermarkIfHeldBack(pending, key);
            }
            return takeTurn(pending, hot);
        }
        InputBatch batch = input.headBatch();
        Watermark watermark = keys.watermarkForEventOf(key, tables.headWatermark());
        if (keysAhead.shouldAwait(key)) {
            pending = calls.addEvent(key, batch, input.headIndex(), input.headRank(), watermark, times);
            pending.awaitsJudgement = input.headAwaitsJudgement();
            return takeTurn(pending, hot);
        }
        if (input.headAwaitsJudgement()) {
            running.markJudging(spare);
        }
        running.enter(batch.partition(), batch.records().offsets()[input.headIndex()]);
        spareHoldsEvent = true;
        Outcome outcome =
                running.leave(spare.run(key, batch.partition(), batch.records(), input.headIndex(), watermark, hot));
        return outcome instanceof Outcome.Waits
                ? park(calls.addEvent(key, batch, input.headIndex(), input.headRank(), watermark, times), outcome)
                : outcome;
    }

    /** The same for the first timer that is due. */
    Outcome fire(KeyHandle key, KeyedTimer due, DueTimes times) {
        PendingCall pending = calls.of(due);
        requireNoOtherHead(pending);
        boolean wasStarted = pending != null && pending.phase != Phase.IDLE && !pending.awaitsItsTime();
        long watermark = Math.max(watermark(), keys.leastWatermarkOf(key));
        long nowMillis = Objects.requireNonNull(timers).foundDueMillis(key, due, times);
        if (keysAhead.shouldAwait(key, due) && pending == null) {
            pending = calls.addTimer(key, due, watermark, times);
        }
        running.enter(partition, due);
        Outcome outcome =
                running.leave(pending != null ? takeTurn(pending, false) : spare.fire(key, due, watermark, nowMillis));
        if (foresight != null && outcome instanceof Outcome.Asks) {
            foresight.onTimerAsked();
        }
        if (!(outcome instanceof Outcome.Waits)) {
            keysAhead.onFired(due);
        } else if (!wasStarted) {
            timerTurnsUntilSearch = 0;
        }
        return outcome instanceof Outcome.Waits && pending == null
                ? park(calls.addTimer(key, due, watermark, times), outcome)
                : outcome;
    }

    /** Holds the head's writes, outputs and timers. */
    JobCall<?, ?> headCall() {
        return head == null ? spare : Objects.requireNonNull(head.call);
    }

    /** Says that the head has taken effect on a key, or has been set aside. It must still be at the head of the input. */
    void endTurn(KeyHandle key, boolean wasTimer) {
        headCall().onTurnEnded();
        if (calls.isEmpty()) {
            return;
        }
        timerTurnsUntilSearch -= wasTimer ? 1 : 0;
        List<PendingCall> cancelled = cancelledByHead(key);
        PendingCall retired = head;
        if (retired != null && retired.foreseen != null) {
            retired.foreseen.onSetterRetiring();
            retired.foreseen = null;
        }
        discard(retired);
        if (!cancelled.isEmpty()) {
            cancelled.forEach(this::discard);
        }
        PendingCall next = calls.onKeyChanged(key, retired);
        if (next != null && !next.hasEnded) {
            enqueue(next, eventsToStart);
        }
    }

    /** Lets go of the last event's key and batch, which no budget counts any more. */
    void forgetLastEvent() {
        if (spareHoldsEvent) {
            spareHoldsEvent = false;
            spare.clear();
        }
    }

    /** Says that the head cannot take effect. It will be run afresh, and ask its services again. */
    void onBlocked() {
        if (head != null) {
            beginAgain(head);
            head = null;
        }
        // An outage fails many calls at once, and each would otherwise block the range again when its turn came.
        for (PendingCall pending : calls.all()) {
            if (pending.phase != Phase.IDLE && !pending.predatesBlock) {
                pending.predatesBlock = true;
                if (pending.hasFailed()) {
                    woken.add(pending);
                }
            }
        }
    }

    /** Whether a call of a key has made a request to a service, and has yet to retire. */
    boolean hasAskedFor(KeyHandle key) {
        return calls.allOf(key).stream().anyMatch(pending -> pending.hasAsked);
    }

    /** Says that a key's state changes between two calls. Those that have been started on it begin again. */
    void onMended(KeyHandle key) {
        for (PendingCall pending : calls.allOf(key)) {
            if (pending.phase != Phase.RETIRED) {
                beginAgain(pending);
            }
        }
        var _ = calls.onKeyChanged(key, null);
    }

    /** Says that the event at the head of the input is not to be run. */
    void skipEvent() {
        discard(calls.ofNextEvent());
    }

    void skip(KeyedTimer timer) {
        discard(calls.of(timer));
    }

    /** Keeps the loads of cold keys ahead of their calls, and uses the head's wait. Returns whether it stopped for want of time. */
    boolean runAhead(long deadlineNanos) {
        // The calls behind it have their keys by the time that it has its own, and are then cheapest to run in order.
        boolean awaitsKey = head != null && head.awaitsItsKey();
        boolean eventAwaitsKey = awaitsKey && hasStartedEvent() && calls.size() == 1;
        boolean hasMoreToScan = (eventAwaitsKey || keysAhead.isAhead()) && keysAhead.scan();
        hasMoreToScan |= keysAhead.scanTimers();
        boolean timerAwaitsKey = awaitsKey && !hasStartedEvent() && keysAhead.isAheadOfTimers();
        if (eventAwaitsKey || timerAwaitsKey || headWaitsFor() == null) {
            return hasMoreToScan;
        }
        searchTimersIfDue();
        do {
            if (!(runNext(woken)
                    || runNext(timersToStart)
                    || runNext(eventsToStart)
                    || searchEvents()
                    || foreseeTimers())) {
                return false;
            }
        } while (loop.nanos() <= deadlineNanos);
        return true;
    }

    /** Discards every call that has not retired. Whoever reads their records again makes them again. */
    void close() {
        calls.all().forEach(this::discard);
        calls.forgetLastEventRank();
        keysAhead.clear();
    }

    /** Its caller would take that one's writes and outputs for this call's. */
    private void requireNoOtherHead(@Nullable PendingCall next) {
        if (head != null && head != next) {
            throw new IllegalStateException(
                    input.range() + " made a call while " + runner.siteOf(head) + " had its turn");
        }
    }

    private Outcome takeTurn(PendingCall pending, boolean hot) {
        if (pending != head && pending.phase == Phase.DONE && !pending.isStale()) {
            taskContext.termContext().ports().witness().saw(CoverageMark.READY_EVENT_WAITED_ITS_TURN);
        }
        headSinceNanos = pending == head ? headSinceNanos : loop.nanos();
        head = pending;
        pending.onDue();
        advance(pending, hot);
        headWaitsSinceNanos = pending.phase == Phase.WAITING ? loop.nanos() : 0;
        return pending.outcome;
    }

    /** An event that was found ahead has the watermark it was read with. A step that came later may hold the timers below that. */
    private void lowerWatermarkIfHeldBack(PendingCall pending, KeyHandle key) {
        Watermark allowed = keys.watermarkForEventOf(key, tables.headWatermark());
        if (allowed.atMost() < pending.watermark.atLeast()) {
            pending.watermark = allowed;
            beginAgain(pending);
        }
    }

    private JobCall<?, ?> borrowCall() {
        JobCall<?, ?> call = taskContext.stages().borrow(partition, undeclared, places);
        call.lookups().serve(lookups);
        call.gateBy(taskContext.termContext().features());
        return call;
    }

    private Outcome park(PendingCall pending, Outcome outcome) {
        head = pending;
        runner.adopt(pending, spare, outcome);
        spare = borrowCall();
        headSinceNanos = loop.nanos();
        headWaitsSinceNanos = headSinceNanos;
        prefetchIfMissed(pending);
        return outcome;
    }

    private void advance(PendingCall pending, boolean hot) {
        if (pending.work instanceof OfTimer && (pending.phase == Phase.IDLE || pending.isStale())) {
            // The key's last call may have seen a higher one than was foreseen, and it must not go back.
            pending.watermark = pending.watermark.raisedTo(watermark());
        }
        runner.advance(pending, hot);
        if (pending.predatesBlock && pending.hasFailed()) {
            taskContext.termContext().ports().witness().saw(CoverageMark.FAILED_CALL_RETRIED_EARLY);
            beginAgain(pending);
            advance(pending, hot);
        }
        prefetchIfMissed(pending);
    }

    private void beginAgain(PendingCall pending) {
        taskContext.termContext().ports().witness().sawCallBeginAgain(pending.key.cached.bytes());
        discard(pending.foreseen);
        pending.foreseen = null;
        runner.reset(pending);
    }

    private void prefetchIfMissed(PendingCall pending) {
        if (!pending.key.misses && pending.outcome instanceof Outcome.Missed) {
            pending.key.misses = true;
            pending.key.events.stream()
                    .filter(later -> later.attempts == 0)
                    .forEach(later -> enqueue(later, eventsToStart));
        }
    }

    private void onWoken(PendingCall pending) {
        if (pending == head) {
            taskContext.latencyLog().waited(LatencyLog.Stage.MISS, loop.nanos() - headWaitsSinceNanos);
        } else {
            woken.add(pending);
        }
        taskContext.wake().run();
    }

    /** Returns whether it took one from the queue. */
    private boolean runNext(Deque<PendingCall> queue) {
        PendingCall pending = queue.peekFirst();
        if (pending == null || !hasRoomFor(pending)) {
            return false;
        }
        queue.removeFirst();
        pending.isQueued &= queue == woken;
        if (pending == head || pending.phase == Phase.RETIRED || runner.isForbidden(pending)) {
            return true;
        }
        advance(pending, false);
        haveEventsAdvanced |= pending.work instanceof PendingCall.OfEvent;
        if (pending.hasEnded && pending.key.misses && pending.later != null && !pending.later.hasEnded) {
            // Not behind the events that have yet to start, since a key's misses follow one another.
            woken.addFirst(pending.later);
        }
        return true;
    }

    private boolean hasRoomFor(PendingCall pending) {
        return switch (pending.phase) {
            case RETIRED -> true;
            case IDLE -> backend.hasRoomForLoad() && pending.share.hasRoomToStart(backend.expectedBytes());
            case WAITING, WOKEN, DONE -> backend.hasRoomForLoad() && pending.share.hasRoomToResume();
        };
    }

    /** Returns whether it found any. A key's later events are started only if they are likely to miss. */
    private boolean searchEvents() {
        long before = calls.lastEventRank();
        if (eventsToStart.isEmpty() && calls.eventShare.hasRoomForCall()) {
            input.lookAhead(
                    RangeInput.Seeker.CALLS, this::admitsAhead, (batch, index, rank, watermark, awaitsJudgement) -> {
                        if (rank > before && calls.lastEventRank() == before) {
                            warmFrom(batch, index);
                        }
                        KeyHandle key = rank > before ? keys.keyIfCallable(batch, index) : null;
                        if (key != null) {
                            PendingCall pending = calls.addEvent(
                                    key,
                                    batch,
                                    index,
                                    rank,
                                    keys.watermarkForEventOf(key, watermark),
                                    clock.before(batch, index));
                            pending.awaitsJudgement = awaitsJudgement;
                            if (foresight != null) {
                                foresight.onEventFound(pending, watermark);
                            }
                            if (pending.key.events.size() == 1 || pending.key.misses) {
                                enqueue(pending, eventsToStart);
                            }
                        }
                        return eventsToStart.size() < EVENTS_PER_SEARCH && calls.eventShare.hasRoomForCall();
                    });
        }
        return calls.lastEventRank() != before;
    }

    private boolean admitsAhead(InputBatch batch) {
        return tables.admitsAhead(batch) && clock.admits(batch, batch.records().count() - 1);
    }

    /** If the range has only a part of its partition, some of these keys are other ranges', which wastes a little. */
    private void warmFrom(InputBatch batch, int index) {
        int count = Math.min(nextHashes.length, batch.hashes().length - index);
        System.arraycopy(batch.hashes(), index, nextHashes, 0, count);
        backend.warm(nextHashes, count);
    }

    /** A search passes all the timers that are pending already, so it is repeated only when many have had their turn. */
    private void searchTimersIfDue() {
        if (timers == null || timerTurnsUntilSearch > 0) {
            return;
        }
        haveEventsAdvanced = false;
        // Timers in event time have no use for these.
        DueTimes times = Objects.requireNonNullElse(fixedTimes(), DueTimes.NONE);
        Timer.Domain domain = calls.hasProcessingTimers() ? Timer.Domain.PROCESSING_TIME : Timer.Domain.EVENT_TIME;
        Predicate<KeyedTimer> taker = timer -> calls.of(timer) != null || addTimer(timer, times);
        if (calls.hasProcessingTimers()) {
            timers.lookAhead(times, taker);
        } else {
            timers.lookAheadInEventTime(tables.readWatermark(), taker);
        }
        if (foresight != null && foresight.isInUse() && domain == Timer.Domain.EVENT_TIME) {
            for (PendingCall event : calls.events()) {
                foresight.timerAfter(event).ifPresent(timer -> addForeseen(event, timer, times));
            }
        }
        if (lookups != null && foresight != null) {
            calls.timers().stream()
                    .filter(pending -> !isEarly(pending) && pending.onDue())
                    .forEach(woken::add);
        }
        // Timers that were set since the last search can be due before those that it left waiting for room.
        timersToStart.forEach(left -> left.isQueued = false);
        timersToStart.clear();
        calls.idleTimers(domain, this::isForeseen).forEach(pending -> enqueue(pending, timersToStart));
        timerTurnsUntilSearch = calls.timerCount() / 4;
    }

    /** Returns whether the events that have run since the last search have let it find timers to start. */
    private boolean foreseeTimers() {
        if (foresight == null || !foresight.isInUse() || !haveEventsAdvanced) {
            return false;
        }
        timerTurnsUntilSearch = 0;
        searchTimersIfDue();
        return !timersToStart.isEmpty();
    }

    private void addForeseen(PendingCall setter, KeyedTimer timer, DueTimes times) {
        if (calls.of(timer) == null && addTimer(timer, times)) {
            setter.foreseen = Objects.requireNonNull(calls.of(timer));
            setter.foreseen.setter = setter;
        }
    }

    /** Returns whether there was room for it. */
    private boolean addTimer(KeyedTimer timer, DueTimes times) {
        if (calls.timerCount() >= MAX_PENDING_TIMERS || !calls.timerShare.hasRoomForCall()) {
            return false;
        }
        KeyHandle key = backend.open(timer.key());
        long watermark = PendingCalls.isInProcessingTime(timer)
                ? watermark()
                : input.watermarkReaching(timer.timer().atMillis());
        calls.addTimer(key, timer, Math.max(watermark, keys.leastWatermarkOf(key)), times);
        return true;
    }

    private List<PendingCall> cancelledByHead(KeyHandle key) {
        if (calls.timerCount() == 0 || headCall().timers().isEmpty()) {
            return List.of();
        }
        List<PendingCall> cancelled = new ArrayList<>();
        headCall().timers().forEach((timer, set) -> {
            PendingCall pending = set ? null : calls.of(new KeyedTimer(key.bytes(), timer));
            if (pending != null) {
                cancelled.add(pending);
            }
        });
        return cancelled;
    }

    private void discard(@Nullable PendingCall pending) {
        if (pending == null || pending.phase == Phase.RETIRED) {
            return;
        }
        head = pending == head ? null : head;
        discard(pending.foreseen);
        runner.retire(pending);
        calls.remove(pending);
        if (calls.isEmpty()) {
            List.of(woken, timersToStart, eventsToStart).forEach(Deque::clear);
            timerTurnsUntilSearch = 0;
            if (foresight != null) {
                foresight.forgetEvents();
            }
        }
    }

    private static void enqueue(PendingCall pending, Deque<PendingCall> queue) {
        if (!pending.isQueued) {
            pending.isQueued = true;
            queue.add(pending);
        }
    }

    private boolean isNextOfItsKey(PendingCall pending) {
        return pending == head || pending.hasAsked || calls.isNextOfItsKey(pending) || isForeseen(pending);
    }

    private boolean isEarly(PendingCall pending) {
        return foresight != null
                && pending != head
                && pending.work instanceof OfTimer work
                && !PendingCalls.isInProcessingTime(work.timer())
                && work.timer().timer().atMillis() > watermark();
    }

    private boolean isForeseen(PendingCall pending) {
        return foresight != null && foresight.isNextOfItsKey(pending);
    }
}
