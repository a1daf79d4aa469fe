package dev.tidewater.api.flow;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.spi.RowChange;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Places the changes of a table whose time is a field in a {@link TimeOrder}. A tombstone's time is by another clock, its Kafka record's. Comparing
 * the two could put a deletion after the insertion that followed it, so between a tombstone and its row's other changes the topic's order decides.
 *
 * <p>That is the order of arrival, unless the row's key has several spellings. Each change then has a {@linkplain RowChange note} under its place,
 * which outlasts its wait. One that arrives after some that <em>follow</em> it in Kafka takes the place that it would have had before them.
 */
final class HeldChanges<V> {
    /** The place of a change that no record can see. */
    private static final Position NOWHERE = Position.firstOf(Long.MIN_VALUE);

    /** Names the note of the last change, which spares most changes a look at the others. */
    private static final byte[] LAST = {0};

    private static final int POSITION_BYTES = 2 * Long.BYTES;

    private record Placed(Position position, boolean deletes) {
        static Placed of(Map.Entry<Position, Boolean> entry) {
            return new Placed(entry.getKey(), entry.getValue());
        }

        static Placed named(byte[] name) {
            return new Placed(Position.CODEC.decode(name, 0, POSITION_BYTES), name[POSITION_BYTES] != 0);
        }

        /** Savepoints keep these. */
        byte[] name() {
            return ByteBuffer.allocate(POSITION_BYTES + 1)
                    .put(Position.CODEC.encode(position))
                    .put((byte) (deletes ? 1 : 0))
                    .array();
        }

        /** Whether a change that came before this one can never be seen, if it is a row of that time. */
        boolean hidesEarlierRowOf(long millis) {
            return position.millis() == millis || (deletes && position.millis() < millis);
        }
    }

    /** The changes that are held back, and whether each is a deletion. */
    private final MapSpec<Position, Boolean> held;

    private final V deletion;
    private final List<String> speltBy;

    /** @param speltBy the stages that send the changes, if a row's may lie in several partitions */
    HeldChanges(Name name, V deletion, List<String> speltBy) {
        this.held = new MapSpec<>(name.state("held-changes"), Position.CODEC, Codecs.BOOLEAN);
        this.deletion = deletion;
        this.speltBy = speltBy;
    }

    MapSpec<Position, Boolean> spec() {
        return held;
    }

    /** See {@link Operator#ordersRowsFrom}. */
    List<String> senders() {
        return speltBy;
    }

    /** Is told of each change that takes effect. */
    void onReleased(Context context) {
        context.state(held).removeRange(null, Position.firstOf(context.timestampMillis() + 1));
    }

    /** See {@link LateChanges.Placer}. What waits behind the vacated position arrived after the change. */
    Position place(V change, boolean deletes, long millis, Position vacated, TimeOrder<?, V> order, Context context) {
        Optional<RowChange> notes = speltBy.isEmpty() ? Optional.empty() : RowChange.of(context, deletes);
        Placing placing = new Placing(order, notes, context);
        return vacated.equals(Position.END)
                ? placing.add(change, deletes, millis)
                : placing.move(change, new Placed(vacated, deletes), millis);
    }

    /** The work of one call. */
    private final class Placing {
        private final TimeOrder<?, V> order;
        private final Optional<RowChange> notes;
        private final Context context;
        private final MapState<Position, Boolean> waiting;

        Placing(TimeOrder<?, V> order, Optional<RowChange> notes, Context context) {
            this.order = order;
            this.notes = notes;
            this.context = context;
            this.waiting = context.state(held);
        }

        Position move(V change, Placed from, long millis) {
            waiting.remove(from.position);
            undoLater(from.deletes, millis, from.position, List.of());
            return holdInPlaceOf(from, change, millis);
        }

        Position add(V change, boolean deletes, long ownMillis) {
            List<Placed> followers = notes.map(this::findFollowers).orElse(List.of());
            if (!deletes && followers.stream().anyMatch(follower -> follower.hidesEarlierRowOf(ownMillis))) {
                return NOWHERE;
            }
            long millis = deletes && !followers.isEmpty()
                    ? Math.min(ownMillis, followers.get(0).position.millis())
                    : ownMillis;
            undoLater(deletes, millis, Position.END, followers);
            if (millis < ownMillis && context.timers().isLate(millis)) {
                // What followed this deletion has taken effect. It must still hide the rows that came before it.
                byte[] name = new Placed(new Position(millis, -1), true).name();
                notes.filter(call -> !call.isOvertakenBy(name)).ifPresent(call -> call.note(name));
                return NOWHERE;
            }
            Placed placed = hold(change, deletes, millis);
            notes.ifPresent(call -> call.note(placed.name()));
            followers.stream()
                    .filter(follower -> follower.position.millis() == millis)
                    .forEach(follower -> order.take(follower.position, context).ifPresent(value -> {
                        waiting.remove(follower.position);
                        holdInPlaceOf(follower, value, millis);
                    }));
            return placed.position;
        }

        /** In the order of their places. */
        private List<Placed> findFollowers(RowChange call) {
            if (!call.isOvertakenBy(LAST)) {
                call.note(LAST);
                return List.of();
            }
            return call.overtakers().stream()
                    .filter(name -> name.length > POSITION_BYTES)
                    .map(Placed::named)
                    .toList();
        }

        /** A deletion undoes all that came before it. One that is held for later must take effect before a row that came after it. */
        private void undoLater(boolean deletes, long millis, Position end, List<Placed> followers) {
            Set<Placed> spared = Set.copyOf(followers);
            List<Placed> later = waiting.entries(Position.firstOf(millis + 1), end).stream()
                    .map(Placed::of)
                    .filter(change -> !spared.contains(change))
                    .toList();
            int undone = later.size();
            while (!deletes && undone > 0 && !later.get(undone - 1).deletes) {
                undone--;
            }
            if (!deletes && undone > 0) {
                holdInPlaceOf(later.get(undone - 1), deletion, millis);
            }
            for (Placed change : later.subList(0, undone)) {
                waiting.remove(change.position);
                order.drop(change.position, context);
                notes.ifPresent(call -> call.forget(change.name()));
            }
        }

        private Position holdInPlaceOf(Placed from, V change, long millis) {
            Placed to = hold(change, from.deletes, millis);
            notes.ifPresent(call -> call.rename(from.name(), to.name()));
            return to.position;
        }

        private Placed hold(V change, boolean deletes, long millis) {
            Position position = order.hold(change, millis, context);
            waiting.put(position, deletes);
            return new Placed(position, deletes);
        }
    }
}
