package dev.tidewater.engine.controller.ticks;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.ClockGap;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.RpcEndpoint;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.time.ProgressClock;
import dev.tidewater.engine.time.ticks.Tick;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The job's {@link ProgressClock}, as one controller knows it. The leader has the clock that the workers follow. A standby asks the
 * leader, and until one answers it goes by the brokers. So its own time of day can neither misdate a tick nor move the job's clock.
 *
 * <p>A standby may miss a leap. Its ticks stay true, since each says how far its clock was ahead of the time of day.
 */
final class TickClock {
    /** A standby has taken over by then, unless it is cut off from a leader that lives, and whose clock may leap. */
    private static final int TIMEOUTS_PER_ANSWER = 5;

    /** The clock shows a time between these. */
    record Reading(long earliestMillis, long latestMillis) {}

    /** The job's clock showed a time at some moment between two of this machine's. */
    private record Answer(long millis, long askedNanos, long answeredNanos, boolean isLeaders) {}

    private final Loop loop;
    private final RpcEndpoint exchange;
    private final List<Address> controllers;
    private final Duration timeout;
    private @Nullable ProgressClock own;
    private @Nullable Answer answer;
    private int likelyLeader;
    private boolean isAsking;

    TickClock(Loop loop, RpcEndpoint exchange, Settings settings, List<Address> controllers) {
        this.loop = loop;
        this.exchange = exchange;
        this.controllers = controllers;
        this.timeout = settings.failureTimeout();
    }

    /** The new leader's clock goes on from its predecessor's, unless its own time of day is later. */
    ProgressClock lead() {
        ProgressClock clock = new ProgressClock(loop::wallMillis, loop::nanos);
        read().ifPresent(inherited -> clock.observe(inherited.earliestMillis()));
        own = clock;
        answer = null;
        return clock;
    }

    /** Has the leader's clock go on from where it would be by now, had it run since a tick was written. */
    void recall(Tick last, long timeOfDayMillis) {
        if (own != null) {
            own.observe(clockAt(timeOfDayMillis, last));
        }
    }

    void standBy() {
        own = null;
    }

    /** Sets a clock that nobody has set yet, to where it would be had it run since a tick was written. A slow answer would widen every window. */
    void recall(Tick last, ClockGap toBrokers, long askedNanos) {
        if (read().isEmpty() && !toBrokers.equals(ClockGap.UNKNOWN) && isPrompt(askedNanos)) {
            long jobMillis = clockAt(loop.wallMillis() + toBrokers.leastMillis(), last);
            answer = new Answer(jobMillis, askedNanos, loop.nanos(), false);
        }
    }

    boolean hasHeardALeaderLately() {
        return answer != null
                && answer.isLeaders()
                && loop.nanos() - answer.askedNanos() <= TIMEOUTS_PER_ANSWER * timeout.toNanos();
    }

    /** Empty for a standby that has heard neither a leader nor the brokers. */
    Optional<Reading> read() {
        if (own != null) {
            long millis = own.earliestMillis();
            return Optional.of(new Reading(millis, millis));
        }
        if (answer == null) {
            return Optional.empty();
        }
        return Optional.of(new Reading(
                answer.millis() + millisSince(answer.answeredNanos()),
                answer.millis() + millisSince(answer.askedNanos()) + 1));
    }

    /** Does nothing for the leader, or while the last question is open. */
    void askLeader() {
        if (own != null || isAsking || controllers.isEmpty()) {
            return;
        }
        isAsking = true;
        long askedNanos = loop.nanos();
        exchange.call(
                controllers.get(likelyLeader),
                "",
                new Request.ReadProgressClock(),
                Response.ProgressTime.class,
                timeout,
                result -> {
                    isAsking = false;
                    if (!(result instanceof Result.Ok<Response.ProgressTime>(Response.ProgressTime(long millis)))) {
                        likelyLeader = (likelyLeader + 1) % controllers.size();
                    } else if (isPrompt(askedNanos)) {
                        answer = new Answer(millis, askedNanos, loop.nanos(), true);
                    }
                });
    }

    private static long clockAt(long timeOfDayMillis, Tick last) {
        return timeOfDayMillis + last.clockAheadMillis();
    }

    private boolean isPrompt(long askedNanos) {
        return loop.nanos() - askedNanos <= Tick.INTERVAL.toNanos();
    }

    private long millisSince(long nanos) {
        return Duration.ofNanos(loop.nanos() - nanos).toMillis();
    }
}
