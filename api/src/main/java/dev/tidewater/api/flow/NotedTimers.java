package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Timers;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Notes a key's timers in its state. The engine keeps timers by their times, so nothing else can find all that one key has. */
record NotedTimers(Context context, MapSpec<Timer, Boolean> noted) implements Timers {
    static final Codec<Timer> CODEC = new Codec<>() {
        private static final int HEAD_BYTES = 1 + Long.BYTES;

        @Override
        public byte[] encode(Timer timer) {
            byte[] tag = timer.tag().getBytes(StandardCharsets.UTF_8);
            return ByteBuffer.allocate(HEAD_BYTES + tag.length)
                    .put((byte) (timer.domain() == Timer.Domain.EVENT_TIME ? 0 : 1))
                    .putLong(timer.atMillis())
                    .put(tag)
                    .array();
        }

        @Override
        public Timer decode(byte[] bytes, int offset, int length) {
            ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
            return new Timer(
                    in.get() == 0 ? Timer.Domain.EVENT_TIME : Timer.Domain.PROCESSING_TIME,
                    in.getLong(),
                    new String(bytes, offset + HEAD_BYTES, length - HEAD_BYTES, StandardCharsets.UTF_8));
        }
    };

    @Override
    public long watermarkMillis() {
        return context.timers().watermarkMillis();
    }

    @Override
    public boolean isLate(long millis) {
        return context.timers().isLate(millis);
    }

    @Override
    public long nowMillis() {
        return context.timers().nowMillis();
    }

    @Override
    public long latestNowMillis() {
        return context.timers().latestNowMillis();
    }

    @Override
    public void set(Timer timer) {
        context.timers().set(timer);
        context.state(noted).put(timer, true);
    }

    @Override
    public void cancel(Timer timer) {
        context.timers().cancel(timer);
        context.state(noted).remove(timer);
    }
}
