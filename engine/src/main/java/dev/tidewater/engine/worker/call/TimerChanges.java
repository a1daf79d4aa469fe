package dev.tidewater.engine.worker.call;

import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Timers;
import dev.tidewater.engine.time.TimeOfDay;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** The timers that one call set and cancelled, kept apart until it has returned. */
public final class TimerChanges implements Timers {
    private static final int OVERHEAD_BYTES = 32;

    private final Stage<?, ?> stage;
    private final boolean hasEventTime;
    private final TimeOfDay clock;
    private final Runnable checkThread;

    /** Whether each is to be set. */
    private final Map<Timer, Boolean> changes = new LinkedHashMap<>();

    private long watermark;
    private long leastNowMillis;

    TimerChanges(Stage<?, ?> stage, boolean hasEventTime, TimeOfDay clock, Runnable checkThread) {
        this.checkThread = checkThread;
        this.stage = stage;
        this.hasEventTime = hasEventTime;
        this.clock = clock;
    }

    void begin(long newWatermark, long newLeastNowMillis) {
        leastNowMillis = newLeastNowMillis;
        watermark = newWatermark;
        if (!changes.isEmpty()) {
            changes.clear();
        }
    }

    public boolean isEmpty() {
        return changes.isEmpty();
    }

    public void forEach(BiConsumer<Timer, Boolean> action) {
        changes.forEach(action);
    }

    /** No less than their cells take. */
    long bytes(int keyLength) {
        if (changes.isEmpty()) {
            return 0;
        }
        long bytes = 0;
        for (Timer timer : changes.keySet()) {
            bytes += OVERHEAD_BYTES + keyLength + 3L * timer.tag().length();
        }
        return bytes;
    }

    @Override
    public long watermarkMillis() {
        return watermark;
    }

    @Override
    public long nowMillis() {
        return Math.max(clock.nowMillis(), leastNowMillis);
    }

    @Override
    public long latestNowMillis() {
        return Math.max(clock.latestMillis(), leastNowMillis);
    }

    @Override
    public void set(Timer timer) {
        changes.put(usable(timer), true);
    }

    @Override
    public void cancel(Timer timer) {
        changes.put(usable(timer), false);
    }

    private Timer usable(Timer timer) {
        checkThread.run();
        if (stage.onTimer() == null) {
            throw new IllegalStateException("stage " + stage.name() + " uses a timer but has no onTimer(...)");
        }
        if (timer.domain() == Timer.Domain.EVENT_TIME && !hasEventTime) {
            throw new IllegalStateException("stage " + stage.name() + " uses an event-time timer, which would never"
                    + " fire; give eventTime(...) to each stage that reads a Kafka topic on the way to it");
        }
        return timer;
    }
}
