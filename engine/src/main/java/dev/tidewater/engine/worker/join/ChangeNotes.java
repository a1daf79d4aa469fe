package dev.tidewater.engine.worker.join;

import dev.tidewater.api.Context;
import dev.tidewater.api.MapState;
import dev.tidewater.api.spi.RowChange;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.TimeOfDay;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Gives a {@link RowOrder} to the operators that keep a table and have no {@link AlignedJoin}, and keeps their notes. A note that is not for good
 * is deleted once the senders' progress has passed its change, so nothing stays of a deleted row.
 *
 * <p>Such a stage's timers go by the time of day, so a timer only looks at the progress. When it does so changes no answer.
 */
public final class ChangeNotes {
    private static final long FIRST_PAUSE_MILLIS = 1_000;
    private static final int MAX_SWEPT_NOTES = 1_000;

    record Note(RowOrder.Change change, boolean isForGood) {
        byte[] toBytes() {
            ByteBuffer out = ByteBuffer.allocate(1 + RowOrder.Change.BYTES).put((byte) (isForGood ? 1 : 0));
            return change.writeTo(out).array();
        }

        static Note read(ByteBuffer in) {
            boolean isForGood = in.get() != 0;
            return new Note(RowOrder.Change.readFrom(in), isForGood);
        }
    }

    private final class OfCall implements RowChange {
        private final RowOrder order;
        private final SenderProgress senders;

        OfCall(RowOrder order, SenderProgress senders) {
            this.order = order;
            this.senders = senders;
        }

        @Override
        public boolean isOvertakenBy(byte[] name) {
            Note note = notes().get(name);
            return note != null && order.isOvertakenBy(note.change);
        }

        @Override
        public List<byte[]> overtakers() {
            return notes().scan().stream()
                    .filter(note -> order.isOvertakenBy(note.getValue().change))
                    .map(Map.Entry::getKey)
                    .toList();
        }

        @Override
        public void noteForGood(byte[] name) {
            notes().put(name, new Note(order.change(), true));
        }

        @Override
        public void note(byte[] name) {
            notes().put(name, new Note(order.change(), false));
            if (senders.admitsTimers()) {
                sweepAfter(timeOfDay.nowMillis(), FIRST_PAUSE_MILLIS);
            }
        }

        @Override
        public void rename(byte[] name, byte[] newName) {
            Note note = notes().get(name);
            if (note != null) {
                notes().remove(name);
                notes().put(newName, note);
            }
        }

        @Override
        public void forget(byte[] name) {
            notes().remove(name);
        }
    }

    private final Context context;
    private final JoinRule rule;
    private final TimeOfDay timeOfDay;

    ChangeNotes(Context context, JoinRule rule, TimeOfDay timeOfDay) {
        this.context = context;
        this.rule = rule;
        this.timeOfDay = timeOfDay;
    }

    /** See {@link RowChange#of}. */
    public Optional<RowChange> changeOf(SenderProgress senders, SourceTime source, boolean isDeletion) {
        return source.equals(SourceTime.UNKNOWN)
                ? Optional.empty()
                : RowOrder.of(context, rule, senders.onThisClock(source), isDeletion)
                        .map(order -> new OfCall(order, senders));
    }

    /** @param range null if the stage has its timers from a savepoint, and orders no changes any more */
    public void onTimer(@Nullable InputProgress range, JoinTimer timer) {
        long deliveredMillis = range instanceof SenderProgress senders ? senders.deliveredMillis() : Long.MAX_VALUE;
        List<byte[]> settled = notes().scan().stream()
                .filter(note -> !note.getValue().isForGood)
                .filter(note -> note.getValue().change.arrivedByMillis() < deliveredMillis)
                .limit(MAX_SWEPT_NOTES)
                .map(Map.Entry::getKey)
                .toList();
        settled.forEach(notes()::remove);
        if (settled.size() == MAX_SWEPT_NOTES) {
            context.timers().set(timer.toTimer());
        } else if (notes().scan().stream().anyMatch(note -> !note.getValue().isForGood)) {
            // The pauses double while the senders are behind, so that hours of that cost a few calls for each row.
            sweepAfter(Math.max(timeOfDay.nowMillis(), timer.atMillis()), 2 * timer.number());
        }
    }

    /** The time is rounded down to whole pauses, so that a busy key's timers coincide. */
    private void sweepAfter(long millis, long pauseMillis) {
        long atMillis = millis - millis % pauseMillis + pauseMillis;
        context.timers().set(new JoinTimer(JoinTimer.Kind.FORGET, atMillis, pauseMillis).toTimer());
    }

    private MapState<byte[], Note> notes() {
        return context.state(JoinState.NOTES);
    }
}
