package dev.tidewater.engine.worker;

import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.storage.sst.SstViews;
import dev.tidewater.engine.worker.lsm.RangeManifest;
import dev.tidewater.engine.worker.migration.RangeState;
import java.util.List;

/** Knows what one range's saved working set lacks, and so when the next is due. */
final class WorkingSetWatch {
    /** The file is worth having only if the entries are this many times as large. */
    private static final int MIN_SAVING = 3;

    /** A file is stale once keys have had to load this part of it. */
    private static final int LOADED_SHARE_WHEN_STALE = 32;

    private static final long NEVER = Long.MAX_VALUE;

    /** What the range had loaded at some time. A pass is judged by its start, since a key that loads behind it is not in its file. */
    private record Mark(long nanos, long loadedKeys, long loadedBytes) {}

    /** @param isWorthSaving if not, the range has no file, and a failover copies its runs instead */
    private record Pass(Mark start, long keys, long bytes, long entriesBytes, boolean isWorthSaving) {}

    private final Settings settings;
    private final RangeState state;
    private final RangeManifest lineage;

    /** Before the first, it stands for the start of the epoch. Nothing is known of an inherited file's age. */
    private Pass last;

    private Mark running;
    private boolean hasPassed;
    private long dueNanos = NEVER;

    WorkingSetWatch(Settings settings, RangeState state, long nowNanos) {
        this.settings = settings;
        this.state = state;
        this.lineage = state.lineage();
        this.running = mark(nowNanos);
        this.last = new Pass(running, 0, 0, 0, true);
    }

    /** Whether some of its keys should have a file, and have none. */
    boolean isMissing() {
        long width = files().stream().mapToLong(file -> file.slice().width()).sum();
        return width < lineage.slice().width() && last.isWorthSaving() && hasManyEntries();
    }

    /** Whether a failover would now find many of the keys in use cold. */
    boolean isLacking() {
        return isMissing() || unsavedKeys() * LOADED_SHARE_WHEN_STALE > last.keys();
    }

    boolean lacksMostKeys() {
        return unsavedKeys() > last.keys();
    }

    /** The keys that have come into memory since its file was begun. */
    long unsavedKeys() {
        boolean isNeeded = (last.isWorthSaving() || last.keys() == 0) && hasManyEntries();
        return isNeeded && (hasPassed || isMissing())
                ? state.loadedKeys() - last.start().loadedKeys()
                : 0;
    }

    /** A file goes stale in a burst of loads. Saving it later keeps out of that burst's way, and takes in more of it. */
    void tick(long nowNanos) {
        long ageNanos = nowNanos - last.start().nanos();
        long leastAgeNanos = settings.snapshotAge().toNanos();
        if (isMissing() && (!hasPassed || ageNanos >= leastAgeNanos)) {
            dueNanos = Math.min(dueNanos, nowNanos);
        } else if (dueNanos == NEVER && ageNanos >= leastAgeNanos && isStale((double) ageNanos / leastAgeNanos)) {
            dueNanos = nowNanos + leastAgeNanos / 2;
        }
    }

    long dueNanos() {
        return dueNanos;
    }

    /** A pass over a cache that is still filling would replace the file with a poorer one. */
    boolean isDue(long nowNanos) {
        return nowNanos >= dueNanos
                && state.isWarm()
                && !lineage.hasInheritedSpans()
                && !state.upkeep().isSnapshotting();
    }

    void onPassBegun(long nowNanos) {
        running = mark(nowNanos);
    }

    boolean isWorthSaving(long bytes) {
        return bytes > 0 && MIN_SAVING * bytes < entriesBytes();
    }

    void onPassEnded(long keys, long bytes, boolean wasWorthSaving) {
        last = new Pass(running, keys, bytes, entriesBytes(), wasWorthSaving);
        hasPassed = true;
        dueNanos = NEVER;
    }

    /** @param ages the longer that keys have been lacking, the fewer of them it takes, so that none is lacking for good */
    private boolean isStale(double ages) {
        List<SstView> files = files();
        if (files.isEmpty() && !hasManyEntries()) {
            return false;
        }
        long newerBytes = files.isEmpty()
                ? entriesBytes() - last.entriesBytes()
                : SstViews.bytes(lineage.entriesAboveWorkingSet());
        long loadedBytes = state.backend().loadedBytes() - last.start().loadedBytes();
        return !hasPassed
                || files.size() > 1
                || newerBytes > last.bytes() / 2
                || loadedBytes > last.bytes() / LOADED_SHARE_WHEN_STALE
                || unsavedKeys() * ages * LOADED_SHARE_WHEN_STALE > last.keys();
    }

    /** Fewer are soon copied whole. */
    private boolean hasManyEntries() {
        return entriesBytes() >= settings.snapshotJournalBytes() / 4;
    }

    private Mark mark(long nowNanos) {
        return new Mark(nowNanos, state.loadedKeys(), state.backend().loadedBytes());
    }

    private List<SstView> files() {
        return lineage.layers(ColumnFamily.WORKING_SET);
    }

    private long entriesBytes() {
        return SstViews.bytes(lineage.layers(ColumnFamily.ENTRIES));
    }
}
