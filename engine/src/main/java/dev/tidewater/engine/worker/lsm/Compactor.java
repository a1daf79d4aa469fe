package dev.tidewater.engine.worker.lsm;

import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.CompactionPlanner;
import dev.tidewater.engine.storage.sst.Purge;
import dev.tidewater.engine.storage.sst.Purge.Replacement;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.storage.sst.SstViews;
import dev.tidewater.engine.worker.lsm.Compaction.Piece;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to compact one lineage's runs of one family. Merges keep its depth down, and purges its dead bytes. Compacting big runs can
 * take minutes, and snapshots keep coming meanwhile, so long compactions have a queue of their own and short ones go on above them.
 */
final class Compactor {
    /** Processing waits for a merge when some key has this many layers. */
    private static final int MAX_DEPTH = 48;

    /** All that a plan depends on. */
    private record Situation(List<SstView> layers, List<SstView> mergeable) {}

    private final Ports ports;
    private final ColumnFamily family;
    private final RangeManifest lineage;
    private final LocalSstFiles localFiles;
    private final Backoff backoff;
    private final DeadBytesWatch deadBytes;
    private final long fileBytes;
    private final BooleanSupplier frozen;
    private final Runnable onMerged;

    private @Nullable Compaction shortOne;
    private @Nullable Compaction longOne;
    private @Nullable Situation withNoMergeDue;

    /** @param frozen is also asked from a merge's own thread */
    Compactor(
            ColumnFamily family,
            Ports ports,
            Settings settings,
            RangeManifest lineage,
            LocalSstFiles localFiles,
            BooleanSupplier frozen,
            Runnable onMerged) {
        this.ports = ports;
        this.family = family;
        this.lineage = lineage;
        this.localFiles = localFiles;
        this.backoff = new Backoff(ports.loop());
        this.deadBytes = new DeadBytesWatch(ports, settings, localFiles);
        this.fileBytes = settings.sstFileBytes();
        this.frozen = frozen;
        this.onMerged = onMerged;
    }

    void startIfDue() {
        if (frozen.getAsBoolean()) {
            return;
        }
        shortOne = continued(shortOne);
        longOne = continued(longOne);
        if (shortOne != null) {
            return;
        }
        List<Piece> pieces = longOne == null ? nextPieces() : mergesAbove(longOne);
        if (!pieces.isEmpty()) {
            start(pieces);
        } else if (longOne == null) {
            backoff.succeeded();
        }
    }

    /** Lets go of the files that it would have read. */
    void stop() {
        Stream.of(shortOne, longOne).filter(Objects::nonNull).forEach(Compaction::abandon);
    }

    boolean isFarBehind() {
        return (shortOne != null || longOne != null) && waitingDepth() >= MAX_DEPTH;
    }

    Optional<String> problem() {
        return backoff.problem().map(why -> "cannot merge runs: " + why);
    }

    private static @Nullable Compaction continued(@Nullable Compaction compaction) {
        if (compaction == null || compaction.hasEnded()) {
            return null;
        }
        compaction.startMore();
        return compaction;
    }

    private int waitingDepth() {
        return lineage.depth(family) - (longOne == null ? 0 : longOne.depth());
    }

    private List<Piece> nextPieces() {
        Optional<SstView> toRewrite =
                lineage.layers(family).stream().filter(this::mustBeRewritten).findFirst();
        if (toRewrite.isPresent()) {
            return planner().rewritesOf(toRewrite.get()).stream()
                    .map(this::mergeOf)
                    .toList();
        }
        List<Piece> purges = purgesIfDue();
        return purges.isEmpty() ? merges(lineage.layersToCompact(family), this::mayMerge) : purges;
    }

    private List<Piece> mergesAbove(Compaction compaction) {
        List<SstView> above = lineage.layersToCompact(family).stream()
                .takeWhile(layer -> !compaction.involves(layer.run()))
                .toList();
        return merges(above, layer -> layer.bytes() < fileBytes / 2 && mayMerge(layer));
    }

    /** This is asked at every tick, and the answer seldom changes. */
    private List<Piece> merges(List<SstView> stack, Predicate<SstView> mayMerge) {
        Situation situation =
                new Situation(stack, stack.stream().filter(mayMerge).toList());
        if (situation.equals(withNoMergeDue)) {
            return List.of();
        }
        List<List<SstView>> merges = new CompactionPlanner(stack, mayMerge, fileBytes).merges();
        withNoMergeDue = merges.isEmpty() ? situation : null;
        return merges.stream().map(this::mergeOf).toList();
    }

    private List<Piece> purgesIfDue() {
        List<SstView> layers = lineage.layers(family);
        if (!layers.stream().allMatch(localFiles::isInPlace)) {
            return List.of();
        }
        deadBytes.look(layers);
        boolean isOverdue = deadBytes.isOverdue(layers);
        if (!isOverdue && !deadBytes.hasManyDead()) {
            return List.of();
        }
        if (isOverdue && family == ColumnFamily.ENTRIES && isWorkingSetInTheWay()) {
            lineage.dropWorkingSets();
        }
        deadBytes.onPurged();
        return planner().purges(isOverdue).stream().map(this::pieceOf).toList();
    }

    private CompactionPlanner planner() {
        return new CompactionPlanner(lineage.layersToCompact(family), this::mayMerge, fileBytes);
    }

    private boolean mustBeRewritten(SstView layer) {
        return localFiles.mustBeReplaced(layer) && localFiles.isInPlace(layer);
    }

    /** No deletion is dropped above a working set, which may also have the deleted entries itself. */
    private boolean isWorkingSetInTheWay() {
        return lineage.entriesAboveWorkingSet().stream()
                .anyMatch(layer -> layer.run().deletions() > 0);
    }

    private boolean mayMerge(SstView layer) {
        return !lineage.barsMerges(layer) && localFiles.isInPlace(layer);
    }

    private Piece mergeOf(List<SstView> inputs) {
        boolean dropDeletions = lineage.hasNothingBeneath(inputs);
        return new Piece(
                inputs,
                inputs,
                1,
                names -> List.of(new Replacement(
                        inputs, localFiles.files().merge(names.getFirst(), inputs, dropDeletions, frozen))));
    }

    private Piece pieceOf(Purge purge) {
        return new Piece(
                purge.inputs(),
                purge.layers(),
                2,
                names -> purge.write(localFiles.files(), names.get(0), names.get(1), frozen));
    }

    private void start(List<Piece> pieces) {
        if (pieces.size() > 1) {
            ports.witness().saw(CoverageMark.COMPACTED_IN_PIECES);
        }
        long bytes =
                pieces.stream().map(Piece::inputs).mapToLong(SstViews::bytes).sum();
        if (longOne == null && bytes >= fileBytes) {
            longOne = start(pieces, Tasks.Kind.LONG_MERGE);
        } else {
            // Once processing will soon wait for it, a merge must not give way to other work.
            shortOne = start(pieces, waitingDepth() >= MAX_DEPTH / 2 ? Tasks.Kind.RECOVERY : Tasks.Kind.MERGE);
        }
    }

    private Compaction start(List<Piece> pieces, Tasks.Kind kind) {
        IntFunction<SstDraft> drafts = files ->
                localFiles.draft(Collections.nCopies(files, family), kind, backoff, () -> !frozen.getAsBoolean());
        Compaction compaction = new Compaction(pieces, localFiles, drafts, this::onSaved);
        compaction.startMore();
        return compaction;
    }

    private void onSaved(List<Replacement> replacements) {
        for (Replacement replacement : replacements) {
            lineage.mergeSaved(
                    replacement.inputs(),
                    replacement.output().map(SstView::of).stream().toList());
        }
        if (replacements.size() > 1) {
            ports.witness().saw(CoverageMark.PURGED_HEAD_AND_TAIL);
        }
        if (!replacements.isEmpty()) {
            onMerged.run();
        }
    }
}
