package dev.tidewater.engine.worker;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.storage.sst.WorkingSetFile;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.worker.commit.Committer;
import dev.tidewater.engine.worker.lsm.RangeManifest;
import dev.tidewater.engine.worker.migration.MigrationThrottle;
import dev.tidewater.engine.worker.migration.RangeState;
import dev.tidewater.engine.worker.state.WorkingSetPart;
import dev.tidewater.engine.worker.task.RangeTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Now and then saves what each range's keys are reading of their maps and lists, as a {@link WorkingSetFile}. After a
 * failover that is what the new owner fetches first. Without it, every event would cost several requests to the store.
 *
 * <p>The pages are copied from the cache a little at a time, while events go on. They may hold any writes that came after the
 * file's place in the lineage, since the layers above it hold those too. They leave the worker only once those writes count.
 */
final class WorkingSetSaver {
    private static final int MIN_BYTES_PER_KEY = 512;
    private static final int SPREAD_BYTES_PER_KEY = 384;
    private static final int BYTES_PER_STEP = 128 << 10;
    private static final Duration PAUSE = Duration.ofMillis(10);

    /** A step takes some milliseconds, which at the usual pause is a fifth of the loop. A busy worker must still save in the end. */
    private static final Duration PAUSE_WHEN_BUSY = Duration.ofMillis(100);

    /** The file is worth having only if the entries are this many times as large. */
    private static final int MIN_SAVING = 3;

    /** Keys that have had to load this part of a file's size have moved on in their maps, and it would soon be of no use. */
    private static final int LOADED_SHARE_WHEN_STALE = 32;

    /** A range as it was when its working set was last copied, or when it began. Nothing is known of an inherited file's age. */
    private record Last(long nanos, long fileBytes, long loadedBytes, long entriesBytes) {}

    private final Loop loop;
    private final Settings settings;
    private final Committer committer;
    private final MigrationThrottle throttle;
    private final Map<Epoch, RangeTask> ranges;
    private final Map<Epoch, Last> last = new HashMap<>();
    private final Map<Epoch, Long> dueNanos = new HashMap<>();
    private boolean saving;
    private boolean wasMoving;

    WorkingSetSaver(
            Loop loop,
            Settings settings,
            Committer committer,
            MigrationThrottle throttle,
            Map<Epoch, RangeTask> ranges) {
        this.loop = loop;
        this.settings = settings;
        this.committer = committer;
        this.throttle = throttle;
        this.ranges = ranges;
    }

    /** @param isMoving whether this worker sends or receives state, and so has no time to spare */
    void tick(boolean isMoving) {
        wasMoving = isMoving;
        last.keySet().retainAll(ranges.keySet());
        dueNanos.keySet().retainAll(ranges.keySet());
        for (RangeTask range : ranges.values()) {
            range.whileOpen().ifPresent(open -> {
                if (isDue(range.epoch(), open.state()) && !saving && !isMoving) {
                    saving = true;
                    open.state().lineage().reserveWorkingSet();
                    copy(range, open.state(), 0, new ArrayList<>(), 0);
                }
            });
        }
    }

    /** A file goes stale in a burst of loads. Saving it later keeps out of that burst's way, and takes in more of it. */
    private boolean isDue(Epoch epoch, RangeState state) {
        if (!dueNanos.containsKey(epoch) && isStale(epoch, state)) {
            dueNanos.put(epoch, loop.nanos() + settings.snapshotAge().toNanos() / 2);
        }
        return loop.nanos() >= dueNanos.getOrDefault(epoch, Long.MAX_VALUE)
                && !state.upkeep().isSnapshotting();
    }

    private boolean isStale(Epoch epoch, RangeState state) {
        RangeManifest lineage = state.lineage();
        List<SstView> files = lineage.layers(ColumnFamily.WORKING_SET);
        Last before = last.computeIfAbsent(epoch, _ -> new Last(loop.nanos(), 0, 0, 0));
        if (loop.nanos() - before.nanos() < settings.snapshotAge().toNanos()
                || !state.hasLanded()
                || lineage.hasInheritedSpans()) {
            return false;
        }
        long entriesBytes = bytesOf(lineage.layers(ColumnFamily.ENTRIES));
        if (files.isEmpty() && entriesBytes < settings.snapshotJournalBytes() / 4) {
            return false;
        }
        long newerBytes =
                files.isEmpty() ? entriesBytes - before.entriesBytes() : bytesOf(lineage.entriesAboveWorkingSet());
        return files.size() > 1
                || lineage.wantsWorkingSet()
                || newerBytes > before.fileBytes() / 2
                || state.backend().loadedBytes() - before.loadedBytes() > before.fileBytes() / LOADED_SHARE_WHEN_STALE;
    }

    private void copy(RangeTask range, RangeState state, int position, List<byte[]> sections, long bytes) {
        if (range.whileOpen().isEmpty()) {
            end(range, state);
        } else if (position < 0 || bytes > settings.cacheBytes() / 2) {
            committer.afterNextCommit(() -> save(range, state, sections, bytes));
        } else {
            List<PackedKey> keys = new ArrayList<>();
            int next = state.backend()
                    .exportWorkingSet(
                            range.range().slice(),
                            position,
                            BYTES_PER_STEP,
                            WorkingSetSaver::bytesOfKey,
                            WorkingSetPart.ENTRIES,
                            keys);
            ByteWriter section = new ByteWriter(BYTES_PER_STEP);
            keys.forEach(key -> WorkingSetFile.write(section, key));
            sections.add(section.toArray());
            loop.schedule(
                    throttle.hasTimeToSpare() && !wasMoving ? PAUSE : PAUSE_WHEN_BUSY,
                    () -> copy(range, state, next, sections, bytes + section.size()));
        }
    }

    private void save(RangeTask range, RangeState state, List<byte[]> sections, long bytes) {
        long entriesBytes = bytesOf(state.lineage().layers(ColumnFamily.ENTRIES));
        last.put(range.epoch(), new Last(loop.nanos(), bytes, state.backend().loadedBytes(), entriesBytes));
        state.upkeep()
                .saveWorkingSet(MIN_SAVING * bytes < entriesBytes ? sections : List.of(), () -> end(range, state));
    }

    private void end(RangeTask range, RangeState state) {
        dueNanos.remove(range.epoch());
        state.lineage().releaseWorkingSet();
        saving = false;
    }

    /** Keys get different amounts, or after a failover they would all run out together. */
    private static int bytesOfKey(int hash) {
        return MIN_BYTES_PER_KEY + hash % SPREAD_BYTES_PER_KEY;
    }

    private static long bytesOf(List<SstView> layers) {
        return layers.stream().mapToLong(SstView::bytes).sum();
    }
}
