package dev.tidewater.engine.time;

import dev.tidewater.api.Codec;
import dev.tidewater.api.EventTime;
import dev.tidewater.engine.port.JobFailure;
import dev.tidewater.engine.port.Records;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/** The watermark of a topic that others write. Other ranges' records count too, so it does not depend on the cuts. */
public final class BoundedLateness<V> implements WatermarkRule {
    /** Gives a record's event time, or {@link #NONE}. */
    public interface Timestamps {
        long of(Records records, int index);
    }

    /** An idle partition's watermark moves in steps, since each may cost a commit. */
    private static final long IDLE_STEP_MILLIS = 100;

    private final EventTime<V> time;
    private final Codec<V> codec;
    private final boolean takesTombstones;
    private final long latenessMillis;
    private final Timestamps timestamps;
    private boolean quiet;
    private long quietSinceNanos;

    /** @param guard is put around {@link #timeOf} if that runs the job's code */
    public BoundedLateness(
            EventTime<V> time, Codec<V> codec, boolean takesTombstones, UnaryOperator<Timestamps> guard) {
        this.takesTombstones = takesTombstones;
        this.time = time;
        this.codec = codec;
        this.latenessMillis = Math.min(TimeUnit.MILLISECONDS.convert(time.lateness()), Long.MAX_VALUE / 2);
        this.timestamps = time.timestamp() == null ? this::timeOf : guard.apply(this::timeOf);
    }

    @Override
    public long after(Records records, int index) {
        quiet = false;
        return behind(timestamps.of(records, index));
    }

    /** A record's event time, or {@link #NONE} if it is a bad record. */
    public long timeOf(Records records, int index) {
        ToLongFunction<V> timestamp = time.timestamp();
        int length = records.valueLengths()[index];
        if (timestamp != null && length < 0 && !takesTombstones) {
            // It is a bad record, and its Kafka timestamp may be years ahead of the events that are being replayed.
            return NONE;
        }
        if (timestamp == null || length < 0) {
            return records.timestamps()[index];
        }
        try {
            V event = codec.decode(records.data(), records.valueStarts()[index], length);
            return time.millisOf(event, records.timestamps()[index]);
        } catch (Throwable e) {
            JobFailure.passOnIfFatal(e);
            // The range that owns the record meets the same error, and rejects it or holds at it.
            return NONE;
        }
    }

    @Override
    public long atEnd(long askedMillis, long answeredNanos) {
        Duration timeout = time.idleTimeout();
        quietSinceNanos = quiet ? quietSinceNanos : answeredNanos;
        quiet = true;
        return timeout == null || answeredNanos - quietSinceNanos < TimeUnit.NANOSECONDS.convert(timeout)
                ? NONE
                : behind(askedMillis - Math.floorMod(askedMillis, IDLE_STEP_MILLIS));
    }

    private long behind(long millis) {
        return millis <= NONE + latenessMillis ? NONE : millis - latenessMillis - 1;
    }
}
