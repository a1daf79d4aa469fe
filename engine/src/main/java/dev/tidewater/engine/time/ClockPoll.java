package dev.tidewater.engine.time;

import dev.tidewater.engine.port.BrokerClock;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Moment;
import dev.tidewater.engine.port.Result;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Asks the other brokers when a term's clock has never agreed with that of its journal's broker. One of them may share the worker's
 * machine, and with it a wrong clock. So it takes two to vouch for the worker, and they must be most of those that answer.
 */
public final class ClockPoll {
    private static final int LEAST_WITNESSES = 2;
    private static final Duration FIRST_PAUSE = Duration.ofMillis(250);

    /** A question is a record in other workers' journals, which they read back. */
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(15);

    /** Answers, for each broker, with how far its clock can be from this machine's. */
    public interface Brokers {
        void compareClocks(Consumer<Result<List<Long>>> then);
    }

    private final Loop loop;
    private final JobClock clock;
    private final Brokers brokers;
    private long pauseNanos = FIRST_PAUSE.toNanos();
    private boolean busy;

    public ClockPoll(Loop loop, JobClock clock, Brokers brokers) {
        this.loop = loop;
        this.clock = clock;
        this.brokers = brokers;
    }

    public void tick() {
        if (busy || !clock.isDisputed()) {
            return;
        }
        busy = true;
        Moment asked = Moment.now(loop);
        brokers.compareClocks(result -> {
            if (result instanceof Result.Ok<List<Long>>(List<Long> distances)
                    && vouch(distances)
                    && !Moment.now(loop).clockJumpedSince(asked)) {
                clock.onOwnClockConfirmed(asked);
            }
            loop.schedule(pauseNanos, () -> busy = false);
            pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE.toNanos());
        });
    }

    private static boolean vouch(List<Long> distancesMillis) {
        long witnesses = distancesMillis.stream()
                .filter(millis -> millis < BrokerClock.TOLERANCE_MILLIS)
                .count();
        return witnesses >= LEAST_WITNESSES && 2 * witnesses > distancesMillis.size();
    }
}
