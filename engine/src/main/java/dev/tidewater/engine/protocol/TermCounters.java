package dev.tidewater.engine.protocol;

import java.util.Map;
import java.util.TreeMap;

/** A term's {@link Counters} while they are being counted. */
public final class TermCounters {
    public long events;
    public long deadLetters;
    public long commits;
    public long journalBytes;
    public long snapshots;
    public long merges;
    public long misses;
    public long stoppingMisses;
    public long firstTouchFetches;
    public long commitsBeforeLanding;
    public long movedBytes;
    public long twinReads;
    public long rangesLackingWorkingSet;
    public long unsavedKeys;

    /** The job's own metrics, as the calls of the next commit have changed them. */
    public final MetricChanges draftMetrics = new MetricChanges();

    /** The same for all commits that count. */
    public final MetricChanges committedMetrics = new MetricChanges();

    private final Map<String, Long> lateByStage = new TreeMap<>();

    public void countLate(String stage) {
        lateByStage.merge(stage, 1L, Long::sum);
    }

    public Counters toCounters(long cacheBytes, long diskCapacityBytes, long storeOnlyBytes) {
        return new Counters(
                events,
                deadLetters,
                commits,
                journalBytes,
                snapshots,
                merges,
                misses,
                firstTouchFetches,
                commitsBeforeLanding,
                movedBytes,
                twinReads,
                cacheBytes,
                lateByStage.entrySet().stream()
                        .map(stage -> new Counters.Late(stage.getKey(), stage.getValue()))
                        .toList(),
                stoppingMisses,
                diskCapacityBytes,
                storeOnlyBytes,
                rangesLackingWorkingSet,
                unsavedKeys);
    }
}
