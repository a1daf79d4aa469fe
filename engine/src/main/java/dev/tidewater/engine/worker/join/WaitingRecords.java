package dev.tidewater.engine.worker.join;

import dev.tidewater.api.Context;
import dev.tidewater.engine.worker.join.JoinState.HeldEvent;
import dev.tidewater.engine.worker.join.JoinState.Waiting;
import java.util.Optional;

/**
 * One key's records that wait for their turns before a broadcast lookup. They are held as a join's events are, each with a timer and so a
 * call of its own. But they go on in the order of their turns, and only those with one turn in the order of their arrival.
 */
public final class WaitingRecords {
    private final Context context;

    public WaitingRecords(Context context) {
        this.context = context;
    }

    /** When the key's last record is due, if it has any. */
    public Optional<Long> lastDueMillis() {
        return Optional.ofNullable(context.state(JoinState.WAITING).get()).map(Waiting::lastDueMillis);
    }

    /** No record may pass one that has no turn, since its sender is not known. Empty unless the key has had one since it began to hold. */
    public Optional<Long> barrierMillis() {
        return Optional.ofNullable(context.state(JoinState.WAITING).get())
                .map(Waiting::barrierMillis)
                .filter(millis -> millis != Waiting.NONE.barrierMillis());
    }

    public void hold(HeldEvent record, long dueMillis) {
        Waiting waiting = context.state(JoinState.WAITING).orElse(Waiting.NONE);
        context.state(JoinState.WAITING_RECORDS).put(waiting.next(), record);
        context.timers().set(new JoinTimer(JoinTimer.Kind.TURN, dueMillis, waiting.next()).toTimer());
        context.state(JoinState.WAITING)
                .set(new Waiting(
                        waiting.next() + 1,
                        waiting.count() + 1,
                        Math.max(waiting.lastDueMillis(), dueMillis),
                        record.turn().isEmpty() ? dueMillis : waiting.barrierMillis()));
    }

    /** A record is missing only if somebody has removed it from an export. */
    Optional<HeldEvent> release(long number) {
        HeldEvent record = context.state(JoinState.WAITING_RECORDS).get(number);
        Waiting waiting = context.state(JoinState.WAITING).orElse(Waiting.NONE);
        context.state(JoinState.WAITING_RECORDS).remove(number);
        if (waiting.count() > 1) {
            context.state(JoinState.WAITING)
                    .set(new Waiting(
                            waiting.next(), waiting.count() - 1, waiting.lastDueMillis(), waiting.barrierMillis()));
        } else {
            context.state(JoinState.WAITING).clear();
        }
        return Optional.ofNullable(record);
    }
}
