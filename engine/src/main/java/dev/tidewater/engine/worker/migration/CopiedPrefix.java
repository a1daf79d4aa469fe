package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.sst.SstFiles;
import dev.tidewater.engine.storage.sst.SstFiles.Extent;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.TreeMap;

/** Knows which keys a layer can serve while it is being copied. A file is sorted by hash, and its pieces arrive roughly in order. */
final class CopiedPrefix {
    private final Deque<SstFiles.Milestone> milestones;

    /** The ends of the pieces that have arrived before an earlier one, by their starts. */
    private final TreeMap<Long, Long> early = new TreeMap<>();

    private long end;

    CopiedPrefix(SstFiles.CopyPlan plan) {
        this.milestones = new ArrayDeque<>(plan.milestones());
        this.end = plan.pieces().isEmpty() ? 0 : plan.pieces().getFirst().position();
    }

    /** Returns all that the layer can serve now, if that has grown. */
    Optional<Slice> onWritten(Extent piece) {
        early.put(piece.position(), piece.position() + piece.length());
        while (early.containsKey(end)) {
            end = early.remove(end);
        }
        Optional<Slice> served = Optional.empty();
        while (!milestones.isEmpty() && milestones.element().position() <= end) {
            served = Optional.of(milestones.remove().served());
        }
        return served;
    }
}
