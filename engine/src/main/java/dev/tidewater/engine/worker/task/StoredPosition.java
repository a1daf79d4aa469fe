package dev.tidewater.engine.worker.task;

import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.PackedLayers;
import dev.tidewater.engine.storage.checkpoint.Span;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.worker.lsm.RangeManifest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Knows how far into the input a range's runs reach: to where it stood before its oldest change that is only in the journal. */
final class StoredPosition {
    private record Before(long commit, Checkpoint position) {}

    private final Deque<Before> unsaved = new ArrayDeque<>();
    private long parkedThrough;

    void onChange(long commit, Checkpoint before, RangeManifest lineage) {
        unsaved.add(new Before(commit, before));
        forgetSaved(lineage);
    }

    Optional<Checkpoint> find(Checkpoint sealed, RangeManifest lineage) {
        if (lineage.hasInheritedSpans()) {
            return Optional.empty();
        }
        forgetSaved(lineage);
        Checkpoint position = unsaved.isEmpty() ? sealed : unsaved.getFirst().position();
        // A working set may hold later writes than the runs do.
        List<SstView> layers = lineage.layers().stream()
                .filter(layer -> layer.run().family() != ColumnFamily.WORKING_SET)
                .toList();
        return Optional.of(position.withLineage(PackedLayers.like(lineage.layers(), layers), List.of()));
    }

    private void forgetSaved(RangeManifest lineage) {
        List<Span> parked = lineage.parkedSpans();
        if (!parked.isEmpty() && parked.getLast().lastCommit() > parkedThrough) {
            // The store gets a parked span whole, so only the position at its start can still be needed.
            parkedThrough = parked.getLast().lastCommit();
            Set<Long> starts = parked.stream().map(Span::firstCommit).collect(Collectors.toSet());
            unsaved.removeIf(before -> before.commit() <= parkedThrough && !starts.contains(before.commit()));
        }
        long oldest = lineage.oldestUnsavedCommit();
        while (!unsaved.isEmpty() && unsaved.getFirst().commit() < oldest) {
            unsaved.removeFirst();
        }
    }
}
