package dev.tidewater.engine.worker.lsm;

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

    private static final class Spill {
        final long throughCommit;

        /** Set once all that remains is to wait for the spills before it. */
        @Nullable
        Runnable finish;

        Spill(long throughCommit) {
            this.throughCommit = throughCommit;
        }
    }

    private final RangeManifest lineage;
    private final LocalSstFiles shelf;
    private final LongConsumer onReadable;
    private final Deque<Spill> writing = new ArrayDeque<>();
    private long begunThrough;

    /** No spill may lie above a gap, so after one has failed there are none until snapshots have passed all that had begun. */
    private boolean failed;

    private boolean stopped;

    Spills(RangeManifest lineage, LocalSstFiles shelf, LongConsumer onReadable) {
        this.lineage = lineage;
        this.shelf = shelf;
        this.onReadable = onReadable;
    }

    int writing() {
        return writing.size();
    }

    void start(long countedCommit) {
        failed = failed && (!writing.isEmpty() || isUnsaved(begunThrough));
        if (failed
                || stopped
                || lineage.hasInheritedSpans()
                || writing.size() == MOST_WRITING
                || lineage.spillCount() + writing.size() >= MOST_KEPT) {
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
        }
    }

    private boolean isUnsaved(long commit) {
        RangeManifest.Change oldest = lineage.oldestChange();
        return oldest != null && oldest.commit() <= commit;
    }

    private void finishInOrder(Spill spill, Runnable finish) {
        spill.finish = finish;
        while (!writing.isEmpty() && writing.getFirst().finish != null) {
            Objects.requireNonNull(writing.removeFirst().finish).run();
        }
    }
}
