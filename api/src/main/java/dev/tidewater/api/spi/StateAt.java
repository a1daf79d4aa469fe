package dev.tidewater.api.spi;

import dev.tidewater.api.KeyState;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.ListState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;

/**
 * For the engine, not for jobs: a key's state as it is stored, with the times by which a read judges what has expired.
 *
 * @param watermarkMillis the key's, as last committed
 */
public record StateAt(KeyState stored, long nowMillis, long watermarkMillis) implements KeyState {
    /** What ends at or before this has expired. */
    public long millisIn(Timer.Domain domain) {
        return domain == Timer.Domain.EVENT_TIME ? watermarkMillis : nowMillis;
    }

    @Override
    public <T> ValueState<T> state(ValueSpec<T> spec) {
        return stored.state(spec);
    }

    @Override
    public <K, V> MapState<K, V> state(MapSpec<K, V> spec) {
        return stored.state(spec);
    }

    @Override
    public <T> ListState<T> state(ListSpec<T> spec) {
        return stored.state(spec);
    }
}
