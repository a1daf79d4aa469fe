package dev.tidewater.engine.worker.processing;

import dev.tidewater.engine.checkpoint.Checkpoint;
import dev.tidewater.engine.lineage.Lineage;
import dev.tidewater.engine.run.Family;
import dev.tidewater.engine.run.Layer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** Knows how far into the input a range's runs reach: to where it stood before its oldest change that is only in the journal. */
final class StoredPosition {
    private record Before(long commit, Checkpoint position) {}

    private final Deque<Before> unsaved = new ArrayDeque<>();

    void onChange(long commit, Checkpoint before, Lineage lineage) {
        unsaved.add(new Before(commit, before));
        forgetSaved(lineage);
    }

    Optional<Checkpoint> find(Checkpoint sealed, Lineage lineage) {
        if (lineage.hasInheritedSpans()) {
            return Optional.empty();
        }
        forgetSaved(lineage);
        Checkpoint position = unsaved.isEmpty() ? sealed : unsaved.getFirst().position();
        // A working set may hold later writes than the runs do.
        List<Layer> layers = lineage.layers().stream()
                .filter(layer -> layer.run().family() != Family.WORKING_SET)
                .toList();
        return Optional.of(position.withLineage(layers, List.of()));
    }

    private void forgetSaved(Lineage lineage) {
        long oldest = lineage.recent().isEmpty()
                ? Long.MAX_VALUE
                : lineage.recent().iterator().next().commit();
        while (!unsaved.isEmpty() && unsaved.getFirst().commit() < oldest) {
            unsaved.removeFirst();
        }
    }
}
