package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Topics;
import java.util.function.LongSupplier;

/**
 * Gathers the reads at the end of the log into rounds, which makes for fewer, fuller fetches.
 *
 * <p>Rounds that are <em>aligned</em> begin at the same times of day on all workers. Their commits then reach a broker together, and its followers
 * copy them in one fetch. See journal/decisions/broker-cpu.md.
 */
final class ReadRounds {
    /** A larger job's requests would queue at the brokers if they all came at once, and already share their replication. */
    private static final int MAX_ALIGNED_PARTITIONS = 64;

    private final Loop loop;
    private final LongSupplier intervalNanos;
    private final boolean isAligned;
    private final Runnable onDue;
    private long startNanos;

    /** How long after its proper time the latest round began. */
    private long lateNanos;

    private int readsLeft;
    private boolean isDue;
    private boolean isScheduled;

    ReadRounds(Loop loop, LongSupplier intervalNanos, boolean isAligned, Runnable onDue) {
        this.isAligned = isAligned;
        this.loop = loop;
        this.intervalNanos = intervalNanos;
        this.onDue = onDue;
        this.startNanos = loop.nanos();
    }

    /** Not with a topic between stages, since what one stage sends would always just miss the next one's round. */
    static boolean suitAlignment(JobTopology layout, Topics topics) {
        return layout.inputs().stream().allMatch(input -> topics.useOf(input.topic()) == TopicUse.EXTERNAL)
                && layout.inputs().stream()
                                .mapToInt(JobTopology.Input::partitions)
                                .sum()
                        <= MAX_ALIGNED_PARTITIONS;
    }

    long intervalNanos() {
        return intervalNanos.getAsLong();
    }

    /** Comes before each pass over the queues. */
    void checkTime(long nowNanos) {
        isDue = nanosUntilNext(nowNanos) <= 0;
    }

    /** Returns whether this pass makes a round. The round begins with the first queue that asks. */
    boolean joinIfDue(long nowNanos) {
        if (isDue && startNanos != nowNanos) {
            startNanos = nowNanos;
            lateNanos = isAligned && intervalNanos() > 0 ? lateness(intervalNanos()) : 0;
            readsLeft = 0;
        }
        return isDue;
    }

    void awaitNext(long nowNanos) {
        if (!isScheduled) {
            isScheduled = true;
            loop.schedule(nanosUntilNext(nowNanos), () -> {
                isScheduled = false;
                onDue.run();
            });
        }
    }

    /** Counts a read in the latest round, and returns what {@link #onAnswered} needs. */
    long onRead() {
        readsLeft++;
        return startNanos;
    }

    void onAnswered(long round) {
        readsLeft -= round == startNanos ? 1 : 0;
    }

    /** Whether the latest round has reads in flight. */
    boolean isUnfinished() {
        return readsLeft > 0;
    }

    boolean isInFirstQuarter() {
        return loop.nanos() - startNanos < intervalNanos() / 4;
    }

    private long nanosUntilNext(long nowNanos) {
        return startNanos - lateNanos + intervalNanos() - nowNanos;
    }

    /** A round that is far out of step comes back over several, since commits cannot follow each other much sooner. */
    private long lateness(long periodNanos) {
        long phaseNanos = loop.phaseNanos(periodNanos);
        // The two clocks drift, so a round can also be slightly early.
        return phaseNanos > periodNanos - periodNanos / 16
                ? phaseNanos - periodNanos
                : Math.min(phaseNanos, periodNanos / 4);
    }
}
