package dev.tidewater.verify.chaos.check;

import dev.tidewater.verify.chaos.record.Entry;
import java.time.Duration;
import java.util.List;

/** P14: the job is never called healthy while it is stalled with input waiting. */
public final class HealthCheck {
    /** For so long a partition may give no result before the status must say so. */
    public static final Duration MAX_STALL = Duration.ofSeconds(30);

    /** A job that has just got going again is healthy a moment before its results reach the consumer. */
    private static final Duration HEAD_START = Duration.ofSeconds(5);

    private HealthCheck() {}

    static void run(List<Entry.Health> samples, Findings findings) {
        int partitions = samples.isEmpty() ? 0 : samples.getFirst().done().size();
        for (int partition = 0; partition < partitions; partition++) {
            checkPartition(samples, partition, findings);
        }
    }

    private static void checkPartition(List<Entry.Health> samples, int partition, Findings findings) {
        Entry.Health stalledSince = samples.getFirst();
        Entry.Health healthySince = samples.getFirst();
        Entry.Health previous = samples.getFirst();
        for (Entry.Health sample : samples) {
            if (previous.waiting().get(partition) <= 0
                    || !sample.done().get(partition).equals(previous.done().get(partition))) {
                stalledSince = sample;
            }
            // While no node gives a status, none calls the job healthy.
            if (!previous.healthy() || sample.nanos() - previous.nanos() > HEAD_START.toNanos()) {
                healthySince = sample;
            }
            previous = sample;
            long stalledNanos = sample.nanos() - stalledSince.nanos();
            boolean excused = !sample.healthy() || sample.nanos() - healthySince.nanos() <= HEAD_START.toNanos();
            findings.require(
                    excused || stalledNanos <= MAX_STALL.toNanos(),
                    "partition ",
                    partition,
                    " had given no result for ",
                    stalledNanos / 1_000_000_000,
                    " s at ",
                    sample);
        }
    }
}
