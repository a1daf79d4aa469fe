package dev.tidewater.engine.worker.lsm;

import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.CompactionPolicy;
import dev.tidewater.engine.storage.sst.SstView;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Merges one lineage's runs of one family. A merge of big runs can take minutes, and snapshots keep coming meanwhile, so long merges
 * have a queue of their own and short ones go on above them.
 */
final class Compactor {
    /** Processing waits for a merge when a range has this many runs. */
    private static final int MOST_LAYERS = 48;

    /** A merge is long if it rewrites as much as this many full snapshots would. */
    private static final int SNAPSHOTS_PER_LONG_MERGE = 4;

    /** What a deletion hides is dropped after about this long at the latest, unless the range keeps changing owners. */
    private static final Duration LONGEST_DELETION = Duration.ofDays(1);

    private final Loop loop;
    private final ColumnFamily family;
    private final RangeManifest lineage;
    private final LocalSstFiles shelf;
    private final Backoff backoff;
    private final long longBytes;
    private final BooleanSupplier frozen;
    private final Runnable onMerged;

    /** When there last were no deletions, or a merge began that dropped them all. */
    private long cleanNanos;

    private boolean shortIsRunning;
    private List<SstView> inLongMerge = List.of();

    /** @param frozen is also asked from a merge's own thread */
    Compactor(
            ColumnFamily family,
            Loop loop,
            Settings settings,
            RangeManifest lineage,
            LocalSstFiles shelf,
            BooleanSupplier frozen,
            Runnable onMerged) {
        this.loop = loop;
        this.cleanNanos = loop.nanos();
        this.family = family;
        this.lineage = lineage;
        this.shelf = shelf;
        this.backoff = new Backoff(loop);
        this.longBytes = SNAPSHOTS_PER_LONG_MERGE * settings.snapshotJournalBytes();
        this.frozen = frozen;
        this.onMerged = onMerged;
    }

    void startIfDue() {
        if (shortIsRunning || frozen.getAsBoolean()) {
            return;
        }
        List<SstView> layers = lineage.layers(family);
        if (inLongMerge.isEmpty()) {
            toRewrite(layers)
                    .or(() -> CompactionPolicy.choose(layers, shelf.files()::isLocal, this::mayJoinNewer))
                    .or(() -> toReclaim(layers))
                    .ifPresentOrElse(this::merge, backoff::succeeded);
        } else {
            List<SstView> above = layers.subList(0, Collections.indexOfSubList(layers, inLongMerge));
            CompactionPolicy.choose(
                            above,
                            layer -> layer.bytes() < longBytes && shelf.files().isLocal(layer),
                            this::mayJoinNewer)
                    .ifPresent(this::merge);
        }
    }

    boolean isFarBehind() {
        return (shortIsRunning || !inLongMerge.isEmpty())
                && lineage.layers(family).size() - inLongMerge.size() >= MOST_LAYERS;
    }

    Optional<String> problem() {
        return backoff.problem().map(why -> "cannot merge runs: " + why);
    }

    /** Lost runs are rewritten as soon as they are here, and so are those of a savepoint that is being detached. */
    private Optional<CompactionPolicy.Choice> toRewrite(List<SstView> layers) {
        return IntStream.range(0, layers.size())
                .filter(i -> ((shelf.detachesSavepoint()
                                        && SavepointId.anyOwns(layers.get(i).run()))
                                || shelf.toRewrite()
                                        .contains(layers.get(i).run().name()))
                        && shelf.files().isLocal(layers.get(i)))
                .mapToObj(i -> new CompactionPolicy.Choice(i, i + 1))
                .findFirst();
    }

    private Optional<CompactionPolicy.Choice> toReclaim(List<SstView> layers) {
        if (layers.stream().noneMatch(Compactor::hasDeletions)) {
            cleanNanos = loop.nanos();
            return Optional.empty();
        }
        boolean overdue = loop.nanos() - cleanNanos > LONGEST_DELETION.toNanos();
        if (overdue && family == ColumnFamily.ENTRIES && isWorkingSetInTheWay(layers)) {
            lineage.renewWorkingSet();
        }
        return CompactionPolicy.chooseForDeletions(layers, shelf.files()::isLocal, this::mayJoinNewer, overdue)
                .filter(choice -> lineage.hasNothingBeneath(layers.subList(choice.from(), choice.until())));
    }

    /** No merge crosses a working set, which may also have the deleted entries itself. */
    private boolean isWorkingSetInTheWay(List<SstView> layers) {
        return lineage.entriesAboveWorkingSet().stream().anyMatch(Compactor::hasDeletions)
                && layers.stream().allMatch(shelf.files()::isLocal)
                && CompactionPolicy.chooseForDeletions(layers, _ -> true, _ -> true, true)
                        .isPresent();
    }

    private static boolean hasDeletions(SstView layer) {
        return layer.run().deletions() > 0;
    }

    /** Reads have become dear and processing will soon wait, so the merge must not give way to other work any more. */
    private boolean isUrgent() {
        return lineage.layers(family).size() - inLongMerge.size() >= MOST_LAYERS / 2;
    }

    private boolean mayJoinNewer(SstView layer) {
        return family == ColumnFamily.VALUES || lineage.mayMergeWithNewer(layer);
    }

    private void merge(CompactionPolicy.Choice choice) {
        List<SstView> inputs = lineage.layers(family).subList(choice.from(), choice.until());
        boolean nothingBeneath = lineage.hasNothingBeneath(inputs);
        boolean dropsAll = nothingBeneath
                && lineage.layers(family).stream()
                        .filter(Compactor::hasDeletions)
                        .allMatch(inputs::contains);
        long startNanos = loop.nanos();
        boolean isLong = inLongMerge.isEmpty()
                && inputs.stream().mapToLong(SstView::bytes).sum() >= longBytes;
        Runnable ended = isLong ? () -> inLongMerge = List.of() : () -> shortIsRunning = false;
        if (isLong) {
            inLongMerge = inputs;
        } else {
            shortIsRunning = true;
        }
        shelf.draft(
                        Set.of(family),
                        isLong ? Tasks.Kind.LONG_MERGE : isUrgent() ? Tasks.Kind.RECOVERY : Tasks.Kind.MERGE,
                        backoff,
                        () -> !frozen.getAsBoolean())
                .onSaved(run -> {
                    ended.run();
                    if (dropsAll) {
                        cleanNanos = startNanos;
                    }
                    lineage.mergeSaved(inputs, run);
                    onMerged.run();
                })
                .onFailed(ended)
                .write((name, _) -> shelf.files().merge(name, inputs, nothingBeneath, frozen));
    }
}
