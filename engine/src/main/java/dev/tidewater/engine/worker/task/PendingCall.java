package dev.tidewater.engine.worker.task;

import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.time.Watermark;
import dev.tidewater.engine.worker.call.JobCall;
import dev.tidewater.engine.worker.call.Outcome;
import dev.tidewater.engine.worker.input.InputBatch;
import dev.tidewater.engine.worker.order.DueTimes;
import dev.tidewater.engine.worker.state.KeyHandle;
import dev.tidewater.engine.worker.state.RunAheadBudget;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An event or a timer whose turn has not come, or whose call is waiting. Nothing that it has done is visible until it retires.
 *
 * <pre>
 * IDLE    → WAITING, DONE   it is started, or first waits for its key ({@link KeysAhead})
 * WAITING → WOKEN           its page, its reply or its time has come
 * WOKEN   → WAITING, DONE   it goes on
 * any     → IDLE            it has become stale, has ended a rehearsal, or wants state or a service before it is sure to be right
 * any     → RETIRED         its turn has ended, or it is discarded
 * </pre>
 */
final class PendingCall {
    enum Phase {
        IDLE,
        WAITING,
        WOKEN,
        DONE,
        RETIRED
    }

    /** What is to be run. */
    sealed interface Work {}

    /**
     * @param rank see {@link RangeInput#headRank}
     * @param times the processing-time timers that are due by these go before it, and no later ones
     */
    record OfEvent(InputBatch batch, int index, long rank, DueTimes times) implements Work {
        long offset() {
            return batch.records().offsets()[index];
        }

        /** A copy of the record's own key, which a stage that keeps no state has nowhere else. */
        Optional<ByteBuffer> recordKey() {
            int start = batch.records().keyStarts()[index];
            int length = batch.records().keyLengths()[index];
            return length < 0
                    ? Optional.empty()
                    : Optional.of(
                            ByteBuffer.wrap(Arrays.copyOfRange(batch.records().data(), start, start + length)));
        }
    }

    record OfTimer(KeyedTimer timer, long nowMillis) implements Work {}

    /** What the pending calls of one key share. */
    static final class Key {
        /** What a key starts with, and gains for each peek that misses. */
        static final int PEEK_CREDIT = 4;

        final KeyHandle cached;

        /** That of its first call, which is charged for keeping it in the cache. */
        final RunAheadBudget.Share share;

        /** In log order. */
        final Deque<PendingCall> events = new ArrayDeque<>(2);

        int calls;

        /** How many of its calls have retired. A call that began at a lower count has read the past. */
        int version;

        /** Whether one of its calls has missed, so that later ones are worth running just to load what they read. */
        boolean misses;

        /** How many of its calls have missed, other than in a peek. */
        int missedCalls;

        /** How many more of its peeks may load nothing. They all do so if the job begins by reading a value. */
        int peekCredit = PEEK_CREDIT;

        @Nullable
        Rehearsal rehearsal;

        Key(KeyHandle cached, RunAheadBudget.Share share) {
            this.cached = cached;
            this.share = share;
        }

        void setRehearsal(@Nullable Rehearsal next) {
            share.add(0, (next == null ? 0 : next.bytes()) - (rehearsal == null ? 0 : rehearsal.bytes()));
            rehearsal = next;
        }
    }

    final Key key;
    final Work work;
    final long rank;
    final RunAheadBudget.Share share;

    /** The one that the job sees. */
    Watermark watermark;

    /** See {@link RangeInput#headAwaitsJudgement}. */
    boolean awaitsJudgement;

    Phase phase = Phase.IDLE;

    @Nullable
    JobCall<?, ?> call;

    Outcome outcome = Outcome.DONE;

    /** The key's version when it was last started. */
    int version;

    /** How often it has been started. It also tells the answer to an earlier attempt from one to this. */
    int attempts;

    /** Whether it has yet to be next of its key, so that this attempt is shown no state. */
    boolean peeks;

    /** Whether this attempt is a {@link Rehearsal}, whose outcome must not be taken. */
    boolean rehearses;

    boolean hasMissed;

    /** Its neighbours among the pending events of its key. */
    @Nullable
    PendingCall earlier;

    @Nullable
    PendingCall later;

    /** For a timer, the event that sets it, until that has retired. See {@link TimerForesight}. */
    @Nullable
    PendingCall setter;

    /** For an event, the timer whose setter it is. */
    @Nullable
    PendingCall foreseen;

    /** Whether it has run to its end, so that its pages are loaded. */
    boolean hasEnded;

    /** Whether it has made a request. Nothing can then go before it, even if its range forgets how it knew that. */
    boolean hasAsked;

    /** Whether its range has been blocked since it began. If it throws, that may be for the same cause, which may be over. */
    boolean predatesBlock;

    /** Whether a request of this attempt has failed across a pause of the process, so that it must start afresh. */
    boolean wasPaused;

    /** Whether it waits to be started ahead of its turn. */
    boolean isQueued;

    /** Whether its key was cold when it was to start. It waits for that only once, so it starts however small the cache is. */
    boolean startsCold;

    UsualMisses.@Nullable Sample sample;

    long chargedBytes;

    PendingCall(Key key, Work work, Watermark watermark, long rank, RunAheadBudget.Share share) {
        this.key = key;
        this.work = work;
        this.watermark = watermark;
        this.rank = rank;
        this.share = share;
    }

    /** Says that its setter is taking effect. It was run over those writes, so they do not make it stale. */
    void onSetterRetiring() {
        setter = null;
        version++;
        if (call != null) {
            call.runOver(null);
        }
    }

    boolean awaitsItsKey() {
        return phase == Phase.WAITING && attempts == 0;
    }

    boolean awaitsItsTime() {
        return phase == Phase.WAITING && outcome instanceof Outcome.AwaitsItsTime;
    }

    /** Says that a timer which may have begun early is due. Returns whether it was waiting for that. */
    boolean onDue() {
        if (call != null && call.lookups().isEarly()) {
            call.lookups().onDue();
        }
        boolean wasWaiting = awaitsItsTime();
        phase = wasWaiting ? Phase.WOKEN : phase;
        return wasWaiting;
    }

    boolean hasFailed() {
        return phase == Phase.DONE && outcome instanceof Outcome.Failed;
    }

    boolean isStale() {
        return phase != Phase.IDLE && (wasPaused || version != key.version);
    }
}
