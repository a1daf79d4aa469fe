package dev.tidewater.engine.time;

import dev.tidewater.engine.port.ClockGap;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Moment;
import dev.tidewater.engine.port.Result;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Compares a term's clock with those of all the brokers: when the term begins, when its clock has jumped, while it is disputed, and
 * once an hour. One broker may share the worker's machine, and with it a wrong clock, and that may be the journal's. So it takes two
 * to vouch for the worker, and they must be most of those that answer.
 */
public final class ClockPoll {
    private static final int MIN_MAJORITY = 2;
    private static final long FIRST_PAUSE_NANOS = Duration.ofMillis(250).toNanos();

    /** A question is a record in other workers' journals, which they read back. */
    private static final long DISPUTED_PAUSE_NANOS = Duration.ofSeconds(15).toNanos();

    /** A machine's clocks can also drift away together. */
    private static final long USUAL_PAUSE_NANOS = Duration.ofHours(1).toNanos();

    public interface Brokers {
        void compareClocks(Consumer<Result<List<ClockGap>>> then);
    }

    private final Loop loop;
    private final JobClock clock;
    private final Brokers brokers;
    private final Runnable onAnswered;
    private long disputedPauseNanos;
    private long usualPauseNanos = DISPUTED_PAUSE_NANOS;
    private long endedNanos;
    private boolean busy;

    public ClockPoll(Loop loop, JobClock clock, Brokers brokers, Runnable onAnswered) {
        this.loop = loop;
        this.clock = clock;
        this.brokers = brokers;
        this.onAnswered = onAnswered;
        this.endedNanos = loop.nanos();
    }

    public void tick() {
        if (busy || !isDue()) {
            return;
        }
        busy = true;
        Moment asked = Moment.now(loop);
        brokers.compareClocks(result -> {
            busy = false;
            endedNanos = loop.nanos();
            if (result instanceof Result.Ok<List<ClockGap>>(List<ClockGap> gaps)
                    && !gaps.isEmpty()
                    && !Moment.now(loop).clockJumpedSince(asked)) {
                judge(gaps, asked);
                onAnswered.run();
            }
            disputedPauseNanos = Math.clamp(2 * disputedPauseNanos, FIRST_PAUSE_NANOS, DISPUTED_PAUSE_NANOS);
        });
    }

    private boolean isDue() {
        if (clock.isUnpolled()) {
            disputedPauseNanos = 0;
            return true;
        }
        long pauseNanos = clock.isDisputed() ? disputedPauseNanos : usualPauseNanos;
        return clock.isUsed() && loop.nanos() - endedNanos >= pauseNanos;
    }

    private void judge(List<ClockGap> gaps, Moment asked) {
        if (isMajority(gaps, ClockGap::isSmall)) {
            usualPauseNanos = USUAL_PAUSE_NANOS;
            clock.onOwnClockConfirmed(asked);
            return;
        }
        // A broker that would have objected may be down just now.
        usualPauseNanos = clock.isUnpolled() || clock.isDisputed()
                ? DISPUTED_PAUSE_NANOS
                : Math.min(2 * usualPauseNanos, USUAL_PAUSE_NANOS);
        long dissentMillis = gaps.stream()
                .filter(ClockGap::isLarge)
                .map(ClockGap::provenMillis)
                .max(Comparator.comparingLong(Math::abs))
                .orElse(0L);
        clock.onOwnClockUnconfirmed(asked, dissentMillis, isMajority(gaps, ClockGap::isLarge));
    }

    private static boolean isMajority(List<ClockGap> gaps, Predicate<ClockGap> kind) {
        long count = gaps.stream().filter(kind).count();
        return count >= MIN_MAJORITY && 2 * count > gaps.size();
    }
}
