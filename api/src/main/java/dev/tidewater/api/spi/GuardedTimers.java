package dev.tidewater.api.spi;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Timers;

/**
 * What a function is given where operators or a time to live keep timers beside its own. Theirs are told by how their tags begin, so
 * one of the function's with such a tag would never reach it. A job has no need of this class.
 */
public record GuardedTimers(Timers plain, String reservedStart) implements Timers {
    @Override
    public long watermarkMillis() {
        return plain.watermarkMillis();
    }

    @Override
    public boolean isLate(long millis) {
        return plain.isLate(millis);
    }

    @Override
    public long nowMillis() {
        return plain.nowMillis();
    }

    @Override
    public long latestNowMillis() {
        return plain.latestNowMillis();
    }

    /** A tag is often taken from a record, which is then the one to blame. */
    @Override
    public void set(Timer timer) {
        if (timer.tag().startsWith(reservedStart)) {
            throw new BadRecordException(
                    "a timer's tag may not begin with U+%04X".formatted(reservedStart.codePointAt(0)));
        }
        plain.set(timer);
    }

    @Override
    public void cancel(Timer timer) {
        if (!timer.tag().startsWith(reservedStart)) {
            plain.cancel(timer);
        }
    }
}
