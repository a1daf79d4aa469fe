package dev.tidewater.engine.worker.join;

import dev.tidewater.api.KeyState;
import dev.tidewater.api.MapState;
import dev.tidewater.api.spi.SourceMark;
import java.nio.ByteBuffer;
import java.util.Map;

/**
 * Keeps an input's key from going back to an earlier row in a join by arrival, where a {@code keyBy} has merged it with others. Their events
 * reach the join in no order, so each has a floor of its own, under the origin in its events' {@link SourceMark}.
 *
 * <p>Only an event that has seen a change with a later stamp than its own leaves a floor, so sound senders have none.
 */
record SenderFloors(MapState<Integer, Floor> floors) {
    /** The events that its key sends after the one at this place see the changes with stamps up to this. */
    record Floor(int generation, long offset, long stampMillis) {
        /** An event may have been overtaken on its way, if it has passed two {@code keyBy}s. */
        boolean binds(SourceMark event) {
            return generation < event.generation() || (generation == event.generation() && offset <= event.offset());
        }

        byte[] toBytes() {
            return ByteBuffer.allocate(Integer.BYTES + 2 * Long.BYTES)
                    .putInt(generation)
                    .putLong(offset)
                    .putLong(stampMillis)
                    .array();
        }

        static Floor read(ByteBuffer in) {
            return new Floor(in.getInt(), in.getLong(), in.getLong());
        }
    }

    private static final int MAX_SWEPT = 1024;

    static SenderFloors of(KeyState state) {
        return new SenderFloors(state.state(JoinState.FLOORS));
    }

    /** It is negative if the event has no floor. */
    long stampFor(SourceMark event) {
        Floor floor = floors.get(event.origin());
        return floor != null && floor.binds(event) ? floor.stampMillis() : -1;
    }

    void raise(SourceMark event, long stampMillis) {
        Floor floor = floors.get(event.origin());
        if (floor == null || floor.stampMillis() < stampMillis) {
            floors.put(event.origin(), new Floor(event.generation(), event.offset(), stampMillis));
        }
    }

    /** Deletes one call's worth of those that every event is above by now. */
    void sweep(long passedStampMillis) {
        floors.scan().stream()
                .limit(MAX_SWEPT)
                .filter(entry -> entry.getValue().stampMillis() <= passedStampMillis)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(floors::remove);
    }

    /** Deletes them all. Most keys have none, and are spared the write. */
    void clear() {
        if (floors.scan().first().isPresent()) {
            floors.clear();
        }
    }
}
