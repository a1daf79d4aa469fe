package dev.tidewater.engine.worker;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.TermCounters;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.sst.WorkingSetFile;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.worker.commit.Committer;
import dev.tidewater.engine.worker.migration.MigrationThrottle;
import dev.tidewater.engine.worker.migration.RangeState;
import dev.tidewater.engine.worker.state.WorkingSetPart;
import dev.tidewater.engine.worker.task.RangeTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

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
    private static final int BYTES_PER_STEP = 256 << 10;
    private static final Duration PAUSE = Duration.ofMillis(10);

    /** A step takes some milliseconds, which at the usual pause is a fifth of the loop. A busy worker must still save in the end. */
    private static final Duration PAUSE_WHEN_BUSY = Duration.ofMillis(100);

    /** Until a busy worker has saved most of a range's keys, a failover would send their events to the store. */
    private static final Duration PAUSE_WHEN_BUSY_AND_MOST_ARE_UNSAVED = Duration.ofMillis(25);

    /** Writing and uploading a set takes twice as long as its pass, so the next may begin while so little of the cache's size is on its way. */
    private static final int UPLOADING_SHARE_OF_CACHE = 64;

    /** A store that hangs must not be given all the threads for upkeep. */
    private static final int MAX_UPLOADS = 3;

    /** A worker cannot always keep up with all its ranges, and then none must wait for ever. */
    private static final Comparator<WorkingSetWatch> URGENCY = Comparator.<WorkingSetWatch, Boolean>comparing(
                    watch -> !watch.isMissing())
            .thenComparingLong(WorkingSetWatch::dueNanos);

    private final Loop loop;
    private final Settings settings;
    private final Committer committer;
    private final MigrationThrottle throttle;
    private final TermCounters counters;
    private final Map<Epoch, RangeTask> ranges;
    private final Map<Epoch, WorkingSetWatch> watches = new TreeMap<>();
    private final Map<Epoch, Long> uploadingBytes = new TreeMap<>();
    private boolean copying;
    private boolean wasMoving;

    WorkingSetSaver(
            Loop loop,
            Settings settings,
            Committer committer,
            MigrationThrottle throttle,
            TermCounters counters,
            Map<Epoch, RangeTask> ranges) {
        this.loop = loop;
        this.settings = settings;
        this.committer = committer;
        this.throttle = throttle;
        this.counters = counters;
        this.ranges = ranges;
    }

    /** @param isMoving whether this worker sends or receives state. Then it saves only what is lacking, in the time that events leave */
    void tick(boolean isMoving) {
        wasMoving = isMoving;
        long now = loop.nanos();
        watches.keySet()
                .removeIf(epoch -> !ranges.containsKey(epoch)
                        || ranges.get(epoch).whileOpen().isEmpty());
        ranges.forEach((epoch, range) -> range.whileOpen()
                .ifPresent(open -> watches.computeIfAbsent(epoch, _ -> new WorkingSetWatch(settings, open.state(), now))
                        .tick(now)));
        counters.rangesLackingWorkingSet =
                watches.values().stream().filter(WorkingSetWatch::isLacking).count();
        counters.unsavedKeys = watches.values().stream()
                .mapToLong(WorkingSetWatch::unsavedKeys)
                .sum();
        long uploading =
                uploadingBytes.values().stream().mapToLong(Long::longValue).sum();
        if (copying
                || uploadingBytes.size() >= MAX_UPLOADS
                || uploading > settings.cacheBytes() / UPLOADING_SHARE_OF_CACHE
                || (isMoving && !throttle.hasTimeToSpare())) {
            return;
        }
        boolean onlyLacking = isMoving || !uploadingBytes.isEmpty();
        watches.entrySet().stream()
                .filter(next -> next.getValue().isDue(now)
                        && !uploadingBytes.containsKey(next.getKey())
                        && (!onlyLacking || next.getValue().isLacking()))
                .min(Map.Entry.comparingByValue(URGENCY))
                .ifPresent(
                        next -> new Pass(Objects.requireNonNull(ranges.get(next.getKey())), next.getValue()).start());
    }

    /** One walk through a range's cache, and the file that it makes. */
    private final class Pass {
        private final RangeTask range;
        private final RangeState state;
        private final WorkingSetWatch watch;
        private final List<byte[]> sections = new ArrayList<>();
        private long keys;
        private long bytes;

        Pass(RangeTask range, WorkingSetWatch watch) {
            this.range = range;
            this.state = range.whileOpen().orElseThrow().state();
            this.watch = watch;
        }

        void start() {
            copying = true;
            watch.onPassBegun(loop.nanos());
            state.lineage().reserveWorkingSet();
            copy(0);
        }

        private void copy(int position) {
            if (range.whileOpen().isEmpty()) {
                copying = false;
                end();
            } else if (position < 0 || bytes > settings.cacheBytes() / 2) {
                committer.afterNextCommit(this::save);
            } else {
                List<PackedKey> found = new ArrayList<>();
                int next = state.backend()
                        .exportWorkingSet(
                                range.range().slice(),
                                position,
                                BYTES_PER_STEP,
                                WorkingSetSaver::bytesOfKey,
                                WorkingSetPart.ENTRIES,
                                found);
                ByteWriter section = new ByteWriter(BYTES_PER_STEP);
                found.forEach(key -> WorkingSetFile.write(section, key));
                sections.add(section.toArray());
                keys += found.size();
                bytes += section.size();
                loop.schedule(pause(), () -> copy(next));
            }
        }

        private Duration pause() {
            if (wasMoving) {
                return PAUSE_WHEN_BUSY;
            } else if (throttle.hasTimeToSpare()) {
                return PAUSE;
            }
            return watch.lacksMostKeys() ? PAUSE_WHEN_BUSY_AND_MOST_ARE_UNSAVED : PAUSE_WHEN_BUSY;
        }

        private void save() {
            copying = false;
            uploadingBytes.put(range.epoch(), bytes);
            boolean isWorthSaving = watch.isWorthSaving(bytes);
            state.upkeep().saveWorkingSet(isWorthSaving ? sections : List.of(), () -> {
                watch.onPassEnded(keys, bytes, isWorthSaving);
                end();
            });
        }

        private void end() {
            state.lineage().releaseWorkingSet();
            uploadingBytes.remove(range.epoch());
        }
    }

    /** Keys get different amounts, or after a failover they would all run out together. */
    private static int bytesOfKey(int hash) {
        return MIN_BYTES_PER_KEY + hash % SPREAD_BYTES_PER_KEY;
    }
}
