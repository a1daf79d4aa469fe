package dev.tidewater.engine.worker.lsm;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.storage.sst.SstView;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes recent commits to the disk alone, so that their pages can leave a full cache without waiting for the store. The journal
 * is still their twin. The next snapshot takes their place, or after an outage of the store they are uploaded themselves.
 */
final class Spills {
    /** Each makes a miss dearer. */
    private static final int MAX_KEPT = 32;

    private static final int MAX_WRITING = 2;
    private static final int SPILLS_PER_MERGE = 4;
    private static final long RETRY_NANOS = Duration.ofSeconds(1).toNanos();

    private static final class Spill {
        final long throughCommit;

        /** Set once all that remains is to wait for the spills before it. */
        @Nullable
        Runnable finish;

        Spill(long throughCommit) {
            this.throughCommit = throughCommit;
        }
    }

    private final Loop loop;
    private final RangeManifest lineage;
    private final LocalSstFiles localFiles;
    private final LongConsumer onReadable;
    private final Deque<Spill> writing = new ArrayDeque<>();
    private long begunThrough;

    /** No spill may lie above a gap, so one that fails voids those that have begun since. The next then covers them all. */
    private boolean failed;

    private long failedNanos;

    private boolean merging;

    /** A merge reads it from its own thread. */
    private volatile boolean stopped;

    Spills(Loop loop, RangeManifest lineage, LocalSstFiles localFiles, LongConsumer onReadable) {
        this.loop = loop;
        this.lineage = lineage;
        this.localFiles = localFiles;
        this.onReadable = onReadable;
    }

    int writing() {
        return writing.size();
    }

    /** @param storeIsAway whether inherited spans will not be saved soon, so that it is enough to have them on the disk */
    void start(long countedCommit, boolean storeIsAway) {
        if (failed && writing.isEmpty() && (!isUnsaved(begunThrough) || loop.nanos() - failedNanos >= RETRY_NANOS)) {
            failed = false;
            begunThrough =
                    lineage.spills().isEmpty() ? 0 : lineage.spills().getFirst().throughCommit();
        }
        if (failed
                || stopped
                || (lineage.hasInheritedSpans() && !(storeIsAway && lineage.isLocal()))
                || writing.size() == MAX_WRITING
                || lineage.spills().size() + writing.size() >= MAX_KEPT) {
            return;
        }
        List<RangeManifest.Change> changes = lineage.recent().stream()
                .filter(change -> change.commit() > begunThrough && change.commit() <= countedCommit)
                .toList();
        if (changes.isEmpty()) {
            return;
        }
        begunThrough = changes.getLast().commit();
        Spill spill = new Spill(begunThrough);
        writing.add(spill);
        List<byte[]> sections =
                changes.stream().map(RangeManifest.Change::groups).toList();
        localFiles.spill(
                (name, family) -> localFiles.files().fold(name, family, lineage.slice(), sections),
                (runs, files) -> finishInOrder(spill, () -> {
                    take(spill, runs, files);
                    files.release();
                }));
    }

    void stop() {
        stopped = true;
    }

    private void take(Spill spill, Optional<List<SstView>> runs, DraftFiles files) {
        if (runs.isEmpty()) {
            failed = true;
            failedNanos = loop.nanos();
        }
        if (!failed && !stopped && isUnsaved(spill.throughCommit)) {
            lineage.spilled(runs.orElseThrow(), files, spill.throughCommit);
            onReadable.accept(spill.throughCommit);
            mergeIfDue();
        }
    }

    /** Only in a long outage of the store are there enough for a merge to pay. */
    private void mergeIfDue() {
        if (merging || stopped || lineage.parkedBytes() == 0) {
            return;
        }
        List<LocalBacklog.Spill> all = lineage.spills();
        for (int first = all.size() - SPILLS_PER_MERGE; first >= 0; first--) {
            List<LocalBacklog.Spill> inputs = List.copyOf(all.subList(first, first + SPILLS_PER_MERGE));
            if (inputs.getFirst().merges() == inputs.getLast().merges()
                    && inputs.stream().allMatch(this::isIntact)
                    && leavesRoomForSpills(inputs)) {
                merge(inputs);
                return;
            }
        }
    }

    /** A merge needs its inputs' room twice over for a while, and is never worth a spill that fails. */
    private boolean leavesRoomForSpills(List<LocalBacklog.Spill> inputs) {
        long bytes =
                LocalBacklog.runsOf(inputs).stream().mapToLong(SstView::bytes).sum();
        return localFiles.cache().hasRoomFor(bytes + MAX_WRITING * localFiles.snapshotBytes());
    }

    private void merge(List<LocalBacklog.Spill> inputs) {
        merging = true;
        Runnable releaseInputs = localFiles.holdAll(LocalBacklog.runsOf(inputs));
        localFiles.spill(recipeOf(inputs), (runs, files) -> {
            merging = false;
            if (runs.isPresent() && !stopped) {
                lineage.spillsMerged(inputs, runs.get(), files);
                mergeIfDue();
            }
            files.release();
            releaseInputs.run();
        });
    }

    /** Until a read or an upload has found it damaged. */
    boolean isIntact(LocalBacklog.Spill spill) {
        return !spill.files().isAnyDamaged() && spill.runs().stream().allMatch(localFiles.files()::isLocal);
    }

    private SstDraft.Recipe recipeOf(List<LocalBacklog.Spill> inputs) {
        return (name, family) -> {
            List<SstView> layers = LocalBacklog.runsOf(inputs).stream()
                    .filter(layer -> layer.run().family() == family)
                    .toList();
            return layers.isEmpty() ? Optional.empty() : localFiles.files().merge(name, layers, false, () -> stopped);
        };
    }

    private boolean isUnsaved(long commit) {
        return lineage.oldestUnsavedCommit() <= commit;
    }

    private void finishInOrder(Spill spill, Runnable finish) {
        spill.finish = finish;
        while (!writing.isEmpty() && writing.getFirst().finish != null) {
            Objects.requireNonNull(writing.removeFirst().finish).run();
        }
    }
}
