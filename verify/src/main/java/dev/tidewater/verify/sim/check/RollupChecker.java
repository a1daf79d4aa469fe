package dev.tidewater.verify.sim.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.verify.sim.jobs.Rollups;
import dev.tidewater.verify.sim.jobs.Rollups.Level;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Violation;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/** P1 for the {@link Rollups} job, none of whose events is late: each window gives its count once. */
public final class RollupChecker implements SimPartition.Observer {
    /** An event of this time only closes the windows of all others. */
    public static final long END_MILLIS = 1_000_000_000;

    private final Map<String, Long> due = new TreeMap<>();

    @Override
    public void onReplicated(Partition partition, long offset, Entry entry) {
        boolean isEvent = partition.topic().equals(Rollups.INPUT);
        if (isEvent || partition.topic().equals(Rollups.COUNTS.topic())) {
            String key = new String(Objects.requireNonNull(entry.key()), UTF_8);
            long value = Codecs.LONG.decode(Objects.requireNonNull(entry.value()), 0, Long.BYTES);
            if (!isEvent) {
                requireDue(key, value);
            } else if (value < END_MILLIS) {
                count(key, value);
            }
        }
    }

    public Optional<String> missing() {
        return due.keySet().stream().findFirst().map(window -> window + " has no result");
    }

    private void count(String key, long millis) {
        for (Level level : Level.values()) {
            long last = millis - millis % level.slideMillis;
            for (long start = last; start > millis - level.sizeMillis; start -= level.slideMillis) {
                due.merge(level.resultKey(level.keyOf(key), start), 1L, Long::sum);
            }
        }
    }

    private void requireDue(String window, long count) {
        Long expected = due.remove(window);
        if (expected == null || expected != count) {
            throw new Violation("P1", window + " has the result " + count + ", where " + expected + " is due");
        }
    }
}
