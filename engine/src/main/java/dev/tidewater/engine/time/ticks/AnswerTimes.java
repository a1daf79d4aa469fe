package dev.tidewater.engine.time.ticks;

import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.time.SourceTime;
import java.time.Duration;

/**
 * Tells a Kafka that is slow from one that is out of reach, by how long it has lately taken to answer. It may be far away, have a quota, or
 * list thousands of partitions in each answer. A node that waits for such answers still watches the input, and only sees less sharply.
 */
public final class AnswerTimes {
    private static final long LEAST_PATIENCE_NANOS =
            Duration.ofMillis(SourceTime.PROMPT_MILLIS / 2).toNanos();

    /** Before the first answer, nothing says how far away Kafka is. */
    private static final long FIRST_PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

    /** A request quota pauses each request for up to a second. An answer takes three, and others' may be ahead of it. */
    private static final long THROTTLED_NANOS = Duration.ofSeconds(6).toNanos();

    /** By this much a timer may be late on a node that has not been paused. */
    private static final long LATE_TIMER_NANOS = Duration.ofMillis(50).toNanos();

    private static final long PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

    /** Times questions that were asked together. */
    public final class Stopwatch {
        private final long startNanos = ports.loop().nanos();
        private final long patienceNanos = learntNanos();

        private Stopwatch() {}

        /** Says that Kafka has answered, however late. One stall teaches little, but a lasting delay is learnt in a few rounds. */
        public void onAnswer() {
            learn(Math.min(elapsedNanos(), 2 * patienceNanos));
        }

        /** How much longer an answer is worth waiting for. A quota counts from the moment at which a broker announces it. */
        public long nanosLeft() {
            long leftNanos = patienceNanos - elapsedNanos();
            boolean isThrottled = leftNanos <= 0 && ports.log().throttling().isPresent();
            return leftNanos + (isThrottled ? THROTTLED_NANOS : 0);
        }

        /** The time so far, if a slow Kafka explains it. After an outage, or a pause of this node, it is 0. */
        public long waitedMillis() {
            return nanosLeft() < -LATE_TIMER_NANOS
                    ? 0
                    : Duration.ofNanos(elapsedNanos()).toMillis();
        }

        private long elapsedNanos() {
            return ports.loop().nanos() - startNanos;
        }
    }

    private final Ports ports;
    private boolean hasLearnt;

    /** The slowest answers of this period and of the last that had any. */
    private long slowestNanos;

    private long earlierSlowestNanos;
    private long periodStartNanos;

    public AnswerTimes(Ports ports) {
        this.ports = ports;
    }

    public Stopwatch start() {
        return new Stopwatch();
    }

    /** By how much more than a near Kafka's an answer may be late. */
    public long slownessMillis() {
        return Duration.ofNanos(learntNanos() - LEAST_PATIENCE_NANOS).toMillis();
    }

    private long learntNanos() {
        return hasLearnt
                ? Math.max(LEAST_PATIENCE_NANOS, 2 * Math.max(slowestNanos, earlierSlowestNanos))
                : FIRST_PATIENCE_NANOS;
    }

    private void learn(long nanos) {
        long now = ports.loop().nanos();
        if (!hasLearnt || now - periodStartNanos >= PERIOD_NANOS) {
            earlierSlowestNanos = slowestNanos;
            slowestNanos = 0;
            periodStartNanos = now;
        }
        hasLearnt = true;
        slowestNanos = Math.max(slowestNanos, nanos);
    }
}
