package dev.tidewater.broker;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import java.time.Duration;

/** Kafka logs two errors for each connection that {@link LeaseGate} closes, which would fill a disk in a long outage. */
public final class FewerRefusals extends Filter<ILoggingEvent> {
    private static final Duration QUIET = Duration.ofSeconds(10);

    private long quietUntil = System.nanoTime();

    @Override
    public FilterReply decide(ILoggingEvent event) {
        boolean isRefusal = event.getThrowableProxy() instanceof ThrowableProxy cause
                && cause.getThrowable() instanceof LeaseGate.OutOfTouchException;
        return isRefusal && !isDue() ? FilterReply.DENY : FilterReply.NEUTRAL;
    }

    private synchronized boolean isDue() {
        long now = System.nanoTime();
        if (now - quietUntil < 0) {
            return false;
        }
        quietUntil = now + QUIET.toNanos();
        return true;
    }
}
