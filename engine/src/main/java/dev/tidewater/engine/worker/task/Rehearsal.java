package dev.tidewater.engine.worker.task;

import dev.tidewater.api.Timer;
import dev.tidewater.engine.worker.call.JobCall;
import dev.tidewater.engine.worker.call.Outcome;
import dev.tidewater.engine.worker.state.WriteSet;
import dev.tidewater.engine.worker.task.PendingCall.OfEvent;
import dev.tidewater.engine.worker.task.PendingCall.Phase;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a key's first few pending events will have done to it once they have retired.
 *
 * <p>The event that follows them can be <em>rehearsed</em>: it is run over these writes, so it sees the state that it will see in its
 * turn, and misses where it would miss then. Its outcome is never taken. Many keys thus wait for their pages side by side, and not one
 * after another at the head of the range. A call that hangs in rehearsal would hang in its turn too, so it is blamed like any other.
 */
final class Rehearsal {
    /** Each rehearsed event is run twice, which is a waste once its key has stopped missing. */
    private static final int MAX_CALLS_WITHOUT_MISS = 8;

    /** They are copied for each call. */
    private static final int MAX_WRITE_BYTES = 256 << 10;

    private final WriteSet writes = new WriteSet();
    private final int version;
    private PendingCall last;
    private long firstEventTimerMillis = Long.MAX_VALUE;
    private long firstProcessingTimerMillis = Long.MAX_VALUE;
    private int callsWithoutMiss;

    private Rehearsal(PendingCall first) {
        version = first.key.version;
        last = first;
        add(first);
    }

    /** The writes to run an event over. Null if it is not known yet what it will see in its turn, or it is unlikely to miss. */
    static @Nullable WriteSet writesBefore(PendingCall pending) {
        PendingCall earlier = pending.earlier;
        if (earlier == null || pending.hasEnded) {
            return null;
        }
        if (earlier.phase == Phase.DONE && !earlier.peeks && !earlier.isStale() && takesEffect(earlier.outcome)) {
            pending.key.setRehearsal(new Rehearsal(earlier));
        }
        Rehearsal rehearsal = pending.key.rehearsal;
        return rehearsal != null && rehearsal.leadsUpTo(pending) ? rehearsal.writes : null;
    }

    /** Goes on past a rehearsed call that has ended. */
    static void onEnded(PendingCall pending) {
        Rehearsal rehearsal = pending.key.rehearsal;
        pending.key.setRehearsal(null);
        if (rehearsal != null && rehearsal.last == pending.earlier && takesEffect(pending.outcome)) {
            rehearsal.add(pending);
            pending.key.setRehearsal(rehearsal);
        }
    }

    long bytes() {
        return writes.bytes();
    }

    private static boolean takesEffect(Outcome outcome) {
        return outcome instanceof Outcome.Done || outcome instanceof Outcome.Late;
    }

    private boolean leadsUpTo(PendingCall pending) {
        return last == pending.earlier
                && version == pending.key.version
                && firstEventTimerMillis > pending.watermark.atMost()
                && firstProcessingTimerMillis > ((OfEvent) pending.work).times().nowMillis()
                && callsWithoutMiss < MAX_CALLS_WITHOUT_MISS
                && writes.bytes() < MAX_WRITE_BYTES;
    }

    /** The call's writes include those that it was run over. */
    private void add(PendingCall pending) {
        JobCall<?, ?> call = Objects.requireNonNull(pending.call);
        writes.setTo(call.writes());
        call.timers().forEach((timer, set) -> {
            if (set && timer.domain() == Timer.Domain.EVENT_TIME) {
                firstEventTimerMillis = Math.min(firstEventTimerMillis, timer.atMillis());
            } else if (set) {
                firstProcessingTimerMillis = Math.min(
                        firstProcessingTimerMillis,
                        call.timers().wasDueWhenSet(timer) ? Long.MIN_VALUE : timer.atMillis());
            }
        });
        callsWithoutMiss = pending.hasMissed ? 0 : callsWithoutMiss + 1;
        last = pending;
    }
}
