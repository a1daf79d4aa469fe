package dev.tidewater.engine.worker.lsm;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.PackedLayers;
import dev.tidewater.engine.storage.checkpoint.Span;
import dev.tidewater.engine.storage.checkpoint.WayBack;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.storage.sst.SstViews;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where one epoch's committed state is. From the top: its own recent commits, the spans that it inherited, and runs.
 *
 * <p>Recent commits are kept as the very sections that went into the journal. A snapshot folds them into a run away
 * from the loop, and a new owner is sent them as they are, so neither has to walk the cache. Inherited spans become a
 * run before any snapshot is taken, so spans never lie beneath runs.
 */
public final class RangeManifest {
    /**
     * One commit's changes to this epoch.
     *
     * @param journalBytes how much the term had journaled before that commit
     */
    public record Change(long commit, long seekOffset, long journalBytes, long nanos, byte[] groups) {}

    private final Epoch epoch;
    private final Slice slice;
    private final Admission admission;
    private final LocalSstFiles localFiles;
    private final WayBackKeeper wayBack;
    private final Deque<Change> recent = new ArrayDeque<>();
    private long recentBytes;
    private List<Span> inherited;
    private List<SstView> layers = List.of();

    /** The inherited spans as local runs that the store does not have yet; null until they have been folded. */
    private @Nullable List<SstView> folded;

    /** Of a frozen epoch, which saves nothing: the oldest inherited spans as local runs, while the others have yet to be folded. */
    private List<SstView> foldedFirst = List.of();

    private final LocalBacklog backlog = new LocalBacklog();

    private List<SstView> readable = List.of();
    private List<SstView> readableState = List.of();
    private List<List<SstView>> byFamily = List.of();
    private int[] depths = {};

    /** While a working set is being saved: the layers that have been added since that began, and will lie above it. */
    private @Nullable List<SstView> aboveNextWorkingSet;

    /** By a run's name, one of this epoch's commits before which it has no cell. It is 0 or absent if that is not known. */
    private final Map<String, Long> firstCommits = new HashMap<>();

    private boolean goesBack;

    public RangeManifest(Checkpoint start, Admission admission, LocalSstFiles localFiles) {
        this.epoch = start.epoch();
        this.slice = start.range().slice();
        this.admission = admission;
        this.localFiles = localFiles;
        this.inherited = start.spans();
        this.wayBack = new WayBackKeeper(start, localFiles, admission.journalId());
        update(inherited.isEmpty() ? List.of() : null, start.layers());
    }

    public Slice slice() {
        return slice;
    }

    /** The runs that are in the store, newest first. */
    public List<SstView> layers() {
        return layers;
    }

    public List<SstView> layers(ColumnFamily family) {
        return byFamily.get(family.ordinal());
    }

    /** The layers of entries that are newer than some key's working set. None, if no working set is saved. */
    public List<SstView> entriesAboveWorkingSet() {
        List<SstView> files = layers(ColumnFamily.WORKING_SET);
        return files.isEmpty()
                ? List.of()
                : layers.subList(0, layers.indexOf(files.getLast())).stream()
                        .filter(layer -> layer.run().family() == ColumnFamily.ENTRIES
                                && files.stream().anyMatch(file -> isAbove(layer, file)))
                        .toList();
    }

    /** Fixes the place of the next working set: above all that the lineage has now. */
    public void reserveWorkingSet() {
        aboveNextWorkingSet = new ArrayList<>();
    }

    public void releaseWorkingSet() {
        aboveNextWorkingSet = null;
    }

    /** One family's layers, with the working sets that lie among them. */
    List<SstView> layersToCompact(ColumnFamily family) {
        return family == ColumnFamily.VALUES
                ? layers(family)
                : layers.stream()
                        .filter(layer -> layer.run().family() != ColumnFamily.VALUES)
                        .toList();
    }

    /**
     * A working set must stay between the entries that it stands for and those that change it, and so must the place of the next.
     * Otherwise a merge could drop a deletion, and the working set bring the cell back.
     */
    boolean barsMerges(SstView layer) {
        return layer.run().family() == ColumnFamily.WORKING_SET || isAboveNextWorkingSet(layer);
    }

    /** The most layers of a family that any key has. */
    public int depth(ColumnFamily family) {
        return depths[family.ordinal()];
    }

    public List<Span> spans() {
        List<Span> spans = new ArrayList<>(inherited);
        spans.addAll(parkedSpans());
        if (!recent.isEmpty()) {
            spans.add(spanOf(recent.getFirst(), recent.getLast()));
        }
        return spans;
    }

    private Span spanOf(Change first, Change last) {
        return new Span(
                admission.term(), epoch, slice, admission.journal(), first.seekOffset(), first.commit(), last.commit());
    }

    /** Gives a checkpoint of this epoch's latest commit its lineage. */
    public Checkpoint describe(Checkpoint position) {
        Checkpoint checkpoint = position.withLineage(layers, spans(), wayBack.find(layers));
        return goesBack ? checkpoint.goneBack() : checkpoint;
    }

    /** A leader's store has the runs of one of this epoch's checkpoints. Returns whether that shortens the way back. */
    public boolean onSeen(Checkpoint checkpoint) {
        return !goesBack && wayBack.onSeen(checkpoint, layers);
    }

    /** Those of these runs that it needs, and that the disk does not have. */
    public List<SstFile> lackedOf(List<SstFile> lost) {
        return readableState.stream()
                .filter(layer ->
                        lost.contains(layer.run()) && !localFiles.files().isLocal(layer))
                .map(SstView::run)
                .toList();
    }

    /** Whether it lacks one of these runs, and has a way back that needs none of them. */
    public boolean needsWayBack(List<SstFile> lost) {
        return !lackedOf(lost).isEmpty()
                && wayBack.find(layers)
                        .filter(way -> way.seenLayers(layers).stream()
                                .map(SstView::run)
                                .noneMatch(lost::contains))
                        .isPresent();
    }

    public List<Span> spansOfWayBack() {
        return wayBack.find(layers).map(WayBack::spans).orElse(List.of());
    }

    /** Whether to describe it by its way back. Its newer runs are then no roots, so the term must end. */
    public void goBack(boolean wanted) {
        goesBack = wanted;
    }

    void freeze() {
        wayBack.freeze();
    }

    /** Whether {@link #readableLayers} hold everything but this epoch's recent commits. */
    public boolean isReadable() {
        return folded != null;
    }

    public List<SstView> readableLayers() {
        return readable;
    }

    /** The same without the working sets, which are only copies. */
    public List<SstView> readableState() {
        return readableState;
    }

    /** The same without the runs that hold only later commits of this epoch. */
    public List<SstView> readableStateThrough(long commit) {
        List<SstView> needed = new ArrayList<>(readableState.size());
        for (SstView layer : readableState) {
            if (firstCommitOf(layer) <= commit) {
                needed.add(layer);
            }
        }
        return needed;
    }

    private long firstCommitOf(SstView layer) {
        return firstCommits.getOrDefault(layer.run().name(), 0L);
    }

    /** Whether the disk has all of it that there is room for. */
    public boolean isLocal() {
        return isReadable() && readable.stream().allMatch(localFiles::isInPlace);
    }

    public long bytes() {
        return recentBytes
                + parkedBytes()
                + (folded == null ? layers : stack(folded, layers))
                        .stream().mapToLong(SstView::bytes).sum();
    }

    public void add(Change change) {
        recent.add(change);
        recentBytes += change.groups().length;
    }

    /** Those that are in memory, oldest first. */
    public Collection<Change> recent() {
        return Collections.unmodifiableCollection(recent);
    }

    /** Whether a span's commits are among the {@link #recent} ones. A range that has gone back also needs some that are in runs by now. */
    public boolean hasInMemory(Span span) {
        return span.epoch().equals(epoch)
                && !recent.isEmpty()
                && recent.getFirst().commit() <= span.firstCommit();
    }

    public long recentBytes() {
        return recentBytes;
    }

    /** This epoch's commits before the {@link #recent} ones that the store does not have either; see {@link LocalBacklog}. */
    public List<Span> parkedSpans() {
        return backlog.parkedSpans();
    }

    public long parkedBytes() {
        return backlog.parkedBytes();
    }

    /** The first of this epoch's commits that the store lacks, or {@link Long#MAX_VALUE}. */
    public long oldestUnsavedCommit() {
        if (parkedBytes() > 0) {
            return parkedSpans().getFirst().firstCommit();
        }
        return recent.isEmpty() ? Long.MAX_VALUE : recent.getFirst().commit();
    }

    public void close() {
        freeze();
        var _ = backlog.dropThrough(Long.MAX_VALUE);
        update(null, List.of());
        releaseFoldedFirst();
    }

    @Nullable
    Change oldestChange() {
        return recent.peekFirst();
    }

    public boolean hasInheritedSpans() {
        return !inherited.isEmpty();
    }

    void oldestSpansSaved(int count, List<SstView> runs) {
        wayBack.beforeChange(layers, inherited.subList(0, count));
        inherited = List.copyOf(inherited.subList(count, inherited.size()));
        update(null, stack(runs, layers));
    }

    void oldestSpansFolded(List<SstView> runs) {
        runs.forEach(layer -> localFiles.hold(layer.run().name()));
        foldedFirst = stack(runs, foldedFirst);
    }

    private void releaseFoldedFirst() {
        foldedFirst.forEach(layer -> localFiles.release(layer.run().name()));
        foldedFirst = List.of();
    }

    void inheritanceFolded(List<SstView> runs) {
        update(stack(runs, foldedFirst), layers);
    }

    void inheritanceSaved(List<SstView> runs) {
        wayBack.beforeChange(layers, inherited);
        inherited = List.of();
        update(List.of(), stack(runs, layers));
    }

    /** Newest first. */
    List<LocalBacklog.Spill> spills() {
        return backlog.spills();
    }

    /** No store has these, so a read must hold them until it ends. */
    public List<SstView> spilledRuns() {
        return backlog.runs();
    }

    void spilled(List<SstView> runs, DraftFiles files, long throughCommit) {
        backlog.add(new LocalBacklog.Spill(runs, files, throughCommit, 0));
        update(folded, layers);
    }

    void spillsMerged(List<LocalBacklog.Spill> inputs, List<SstView> runs, DraftFiles files) {
        backlog.replace(inputs, runs, files);
        update(folded, layers);
    }

    /** Takes the recent commits up to this one out of memory, as one span. */
    void park(long throughCommit) {
        List<Change> taken = new ArrayList<>();
        while (!recent.isEmpty() && recent.getFirst().commit() <= throughCommit) {
            taken.add(recent.removeFirst());
        }
        if (!taken.isEmpty()) {
            long bytes =
                    taken.stream().mapToLong(change -> change.groups().length).sum();
            recentBytes -= bytes;
            backlog.park(spanOf(taken.getFirst(), taken.getLast()), bytes);
        }
    }

    /** @param firstCommit the runs have no cell of an earlier one */
    void snapshotSaved(List<SstView> runs, long firstCommit, long throughCommit) {
        park(throughCommit);
        backlog.dropThrough(throughCommit)
                .forEach(saved -> wayBack.beforeSnapshot(layers, saved.span(), saved.bytes()));
        if (aboveNextWorkingSet != null) {
            aboveNextWorkingSet.addAll(runs);
        }
        runs.forEach(layer -> firstCommits.put(layer.run().name(), firstCommit));
        update(folded, stack(runs, layers));
    }

    void dropWorkingSets() {
        update(
                folded,
                layers.stream()
                        .filter(layer -> layer.run().family() != ColumnFamily.WORKING_SET)
                        .toList());
    }

    void workingSetSaved(List<SstView> runs) {
        List<SstView> all = new ArrayList<>(layers);
        all.removeAll(layers(ColumnFamily.WORKING_SET));
        int index = all.size();
        while (index > 0 && !isAboveNextWorkingSet(all.get(index - 1))) {
            index--;
        }
        all.addAll(index, runs);
        update(folded, List.copyOf(all));
    }

    /** Whether some layers of one family are the oldest that hold any of their cells. */
    boolean hasNothingBeneath(List<SstView> inputs) {
        SstView oldest = inputs.getLast();
        List<SstView> stack = layersToCompact(oldest.run().family());
        List<SstView> older = stack.subList(SstViews.indexOf(oldest, stack) + 1, stack.size());
        return !isAboveNextWorkingSet(oldest)
                && SstViews.within(SstViews.hull(inputs), older).isEmpty();
    }

    /** @see SstViews#replace */
    void mergeSaved(List<SstView> inputs, List<SstView> runs) {
        wayBack.beforeChange(layers, List.of());
        // A lost run is rewritten wherever it lies.
        if (aboveNextWorkingSet != null && isAboveNextWorkingSet(inputs.getLast())) {
            aboveNextWorkingSet.addAll(runs);
        }
        long firstCommit = inputs.stream().mapToLong(this::firstCommitOf).min().orElse(0);
        runs.forEach(layer -> firstCommits.put(layer.run().name(), firstCommit));
        update(folded, SstViews.replace(inputs, runs, layers));
    }

    private void update(@Nullable List<SstView> newFolded, List<SstView> newLayers) {
        List<SstView> before = readable;
        folded = newFolded;
        layers = PackedLayers.of(newLayers);
        byFamily = Stream.of(ColumnFamily.values())
                .map(family -> newLayers.stream()
                        .filter(layer -> layer.run().family() == family)
                        .toList())
                .toList();
        depths = byFamily.stream().mapToInt(SstViews::depth).toArray();
        readable = stack(spilledRuns(), newFolded == null ? newLayers : stack(newFolded, newLayers));
        readableState = readable.stream()
                .filter(layer -> layer.run().family() != ColumnFamily.WORKING_SET)
                .toList();
        firstCommits
                .keySet()
                .retainAll(newLayers.stream().map(layer -> layer.run().name()).collect(Collectors.toSet()));
        readable.forEach(layer -> localFiles.hold(layer.run().name()));
        before.forEach(layer -> localFiles.release(layer.run().name()));
    }

    private boolean isAboveNextWorkingSet(SstView layer) {
        return aboveNextWorkingSet != null
                && layer.run().family() == ColumnFamily.ENTRIES
                && aboveNextWorkingSet.stream().anyMatch(newer -> newer.run().equals(layer.run()));
    }

    private boolean isAbove(SstView layer, SstView other) {
        return layer.slice().overlaps(other.slice()) && layers.indexOf(layer) < layers.indexOf(other);
    }

    private static List<SstView> stack(List<SstView> newer, List<SstView> older) {
        return Stream.concat(newer.stream(), older.stream()).toList();
    }
}
