package dev.tidewater.engine.worker.lsm;

import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstView;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes recent commits to the disk alone, so that their pages can leave a full cache without waiting for the store. Such runs are
 * only for reading. The journal is still their twin, and the next snapshot takes their place.
 */
final class Spills {
    /** Each makes a miss dearer. */
    private static final int MOST_KEPT = 32;

    private static final int MOST_WRITING = 2;
    private static final int SPILLS_PER_MERGE = 4;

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
    private final LocalSstFiles shelf;
    private final LongConsumer onReadable;
    private final Deque<Spill> writing = new ArrayDeque<>();
    private long begunThrough;

    /** No spill may lie above a gap, so after one has failed there are none until snapshots have passed all that had begun. */
    private boolean failed;

    private boolean merging;

    /** A merge reads it from its own thread. */
    private volatile boolean stopped;

    Spills(Loop loop, RangeManifest lineage, LocalSstFiles shelf, LongConsumer onReadable) {
        this.loop = loop;
        this.lineage = lineage;
        this.shelf = shelf;
        this.onReadable = onReadable;
    }

    int writing() {
        return writing.size();
    }

    /** @param storeIsAway whether inherited spans will not be saved soon, so that it is enough to have them on the disk */
    void start(long countedCommit, boolean storeIsAway) {
        failed = failed && (!writing.isEmpty() || isUnsaved(begunThrough));
        if (failed
                || stopped
                || (lineage.hasInheritedSpans() && !(storeIsAway && lineage.isLocal()))
                || writing.size() == MOST_WRITING
                || lineage.spills().size() + writing.size() >= MOST_KEPT) {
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
        shelf.spill(
                (name, family) -> shelf.files().fold(name, family, lineage.slice(), sections),
                (runs, settle) -> finishInOrder(spill, () -> {
                    take(spill, runs);
                    settle.run();
                }));
    }

    void stop() {
        stopped = true;
    }

    private void take(Spill spill, Optional<List<SstView>> runs) {
        failed |= runs.isEmpty();
        if (!failed && !stopped && isUnsaved(spill.throughCommit)) {
            lineage.spilled(runs.orElseThrow(), spill.throughCommit);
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
                    && inputs.stream().allMatch(this::isIntact)) {
                merge(inputs);
                return;
            }
        }
    }

    private void merge(List<LocalBacklog.Spill> inputs) {
        merging = true;
        draftFrom(inputs, Tasks.Kind.UPKEEP, new Backoff(loop)).writeLocally(recipeOf(inputs), (runs, settle) -> {
            merging = false;
            if (runs.isPresent() && !stopped) {
                lineage.spillsMerged(inputs, runs.get());
                mergeIfDue();
            }
            settle.run();
        });
    }

    /** Until a read has found it damaged. */
    boolean isIntact(LocalBacklog.Spill spill) {
        return spill.runs().stream().allMatch(shelf.files()::isLocal);
    }

    /** A draft that keeps the files of these spills until it is settled. */
    SstDraft draftFrom(List<LocalBacklog.Spill> inputs, Tasks.Kind kind, Backoff backoff) {
        List<String> names = LocalBacklog.runsOf(inputs).stream()
                .map(layer -> layer.run().name())
                .toList();
        names.forEach(shelf::hold);
        return shelf.draft(ColumnFamily.ofState(), kind, backoff, () -> !stopped)
                .onSettled(() -> names.forEach(shelf::release));
    }

    SstDraft.Recipe recipeOf(List<LocalBacklog.Spill> inputs) {
        return (name, family) -> {
            List<SstView> layers = LocalBacklog.runsOf(inputs).stream()
                    .filter(layer -> layer.run().family() == family)
                    .toList();
            return layers.isEmpty() ? Optional.empty() : shelf.files().merge(name, layers, false, () -> stopped);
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
