package dev.tidewater.engine.port;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** How far a broker's clock is ahead of this machine's. It is known only to within the round trip that told it. */
public record ClockGap(long leastMillis, long mostMillis) {
    public static final ClockGap NONE = new ClockGap(0, 0);

    /** Of a broker that answered, but did not tell its time. */
    public static final ClockGap UNKNOWN = new ClockGap(-Long.MAX_VALUE, Long.MAX_VALUE);

    /** Whether the clocks surely agree. */
    public boolean isSmall() {
        return leastMillis > -BrokerClock.TOLERANCE_MILLIS && mostMillis < BrokerClock.TOLERANCE_MILLIS;
    }

    /** Whether they surely differ. After a slow answer, neither may be sure. */
    public boolean isLarge() {
        return Math.abs(provenMillis()) >= BrokerClock.TOLERANCE_MILLIS;
    }

    /** The possible gap that is nearest to none. */
    public long provenMillis() {
        return Math.max(leastMillis, Math.min(0, mostMillis));
    }

    /** Collects the brokers' answers. Once most of them agree with this machine, it does not wait for one that hangs. */
    public static final class Tally {
        private final int brokers;
        private final Consumer<Result<List<ClockGap>>> then;
        private final List<ClockGap> gaps = new ArrayList<>();
        private int unanswered;

        public Tally(int brokers, Consumer<Result<List<ClockGap>>> then) {
            this.brokers = brokers;
            this.then = then;
            this.unanswered = brokers;
            if (brokers == 0) {
                then.accept(Result.ok(List.of()));
            }
        }

        /** @param gap empty if the request failed */
        public void add(Optional<ClockGap> gap) {
            if (unanswered == 0) {
                return;
            }
            gap.ifPresent(gaps::add);
            boolean isDecided = 2 * gaps.stream().filter(ClockGap::isSmall).count() > brokers;
            unanswered = isDecided ? 0 : unanswered - 1;
            if (unanswered == 0) {
                then.accept(Result.ok(List.copyOf(gaps)));
            }
        }
    }
}
