package dev.tidewater.engine.worker.lsm;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.TermCounters;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.checkpoint.Span;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps one lineage short: folds what it inherited, takes its snapshots and merges its runs. */
public final class LsmMaintenance {
    /** Hears that the lineage has changed, so that the next commit can say so. */
    public interface Listener {
        /** Reads now find all commits up to this one in runs. */
        void onSnapshot(long throughCommit);

        void onLineageChanged();
    }

    /** The changes of an inherited span, oldest first. */
    public record Inherited(Slice slice, List<byte[]> sections) {}

    /** A snapshot under way, of the commits after those of the one before it. */
    private static final class Flush {
        final long firstCommit;
        final long throughCommit;
        final List<byte[]> sections;
        final Tasks.Kind kind;

        /** Set once all that remains is to wait for the flushes before it. */
        @Nullable
        Runnable finish;

        Flush(long firstCommit, long throughCommit, List<byte[]> sections, Tasks.Kind kind) {
            this.firstCommit = firstCommit;
            this.throughCommit = throughCommit;
            this.sections = sections;
            this.kind = kind;
        }
    }

    private static final int MAX_FLUSHES = 4;

    /** Every restatement lists them. */
    private static final int MAX_PARKED_SPANS = 256;

    private final Ports ports;
    private final Settings settings;
    private final RangeManifest lineage;
    private final LocalSstFiles localFiles;
    private final TermCounters counters;
    private final Listener listener;
    private final Backoff snapshotBackoff;
    private final List<Compactor> merges;
    private final Spills spills;

    /** Oldest first. They join the lineage in this order, in whichever they are uploaded. */
    private final Deque<Flush> flushes = new ArrayDeque<>();

    private boolean closed;

    /** Set when the lineage may no longer change. A merge reads it from its own thread. */
    private volatile boolean frozen;

    public LsmMaintenance(
            Ports ports,
            Settings settings,
            RangeManifest lineage,
            LocalSstFiles localFiles,
            TermCounters counters,
            Listener listener) {
        this.ports = ports;
        this.settings = settings;
        this.lineage = lineage;
        this.localFiles = localFiles;
        this.counters = counters;
        this.listener = listener;
        this.snapshotBackoff = new Backoff(ports.loop());
        this.spills = new Spills(ports.loop(), lineage, localFiles, throughCommit -> {
            ports.witness().saw(CoverageMark.COMMITS_SPILLED);
            listener.onSnapshot(throughCommit);
        });
        this.merges = ColumnFamily.ofState().stream()
                .map(family -> new Compactor(family, ports, settings, lineage, localFiles, () -> frozen, () -> {
                    counters.merges++;
                    listener.onLineageChanged();
                }))
                .toList();
    }

    /** Makes the inherited spans readable, and then replaces them in the lineage. A frozen epoch does only the first. */
    public void foldInheritance(List<Inherited> spans, Tasks.Kind kind, Runnable onReadable) {
        if (closed) {
            return;
        }
        localFiles
                .draft(ColumnFamily.ofState(), kind, snapshotBackoff, () -> !frozen)
                .writtenApartFromUploads()
                .onWritten(runs -> {
                    if (!closed) {
                        lineage.inheritanceFolded(runs);
                        onReadable.run();
                    }
                })
                .onSaved(runs -> {
                    lineage.inheritanceSaved(runs);
                    listener.onLineageChanged();
                })
                .onFailed(() -> foldInheritance(spans, kind, onReadable))
                .writeJointly(recipeOf(spans));
    }

    /** Replaces the oldest of the inherited spans with runs, so that they can leave memory before the others come. */
    public void foldOldestSpans(List<Inherited> spans, Tasks.Kind kind, Runnable then) {
        if (closed) {
            return;
        }
        List<SstView> written = new ArrayList<>();
        localFiles
                .draft(ColumnFamily.ofState(), kind, snapshotBackoff, () -> !frozen)
                .onWritten(written::addAll)
                .onSaved(runs -> {
                    lineage.oldestSpansSaved(spans.size(), runs);
                    listener.onLineageChanged();
                })
                .finishVia(finish -> {
                    if (frozen && !closed) {
                        lineage.oldestSpansFolded(written);
                    }
                    finish.run();
                    then.run();
                })
                .onFailed(() -> foldOldestSpans(spans, kind, then))
                .writeJointly(recipeOf(spans));
    }

    private SstDraft.JointRecipe recipeOf(List<Inherited> spans) {
        return recipeOfSections(
                () -> spans.stream().flatMap(LsmMaintenance::withinSlice).toList());
    }

    /** For a draft of the state's families. The sections are asked for away from the loop. */
    private SstDraft.JointRecipe recipeOfSections(Supplier<List<byte[]>> sections) {
        return names -> localFiles.files().foldState(names.get(0), names.get(1), lineage.slice(), sections.get());
    }

    /** When the oldest change that a snapshot could take was made. */
    public long oldestChangeNanos() {
        RangeManifest.Change oldest = lineage.oldestChange();
        return oldest == null ? Long.MAX_VALUE : oldest.nanos();
    }

    public boolean isSnapshotting() {
        return runningSnapshots() > 0;
    }

    public int runningSnapshots() {
        return frozen ? 0 : flushes.size();
    }

    /**
     * Starts a snapshot of the commits that count, if one is due or wanted early. Returns whether it did.
     *
     * @param urgent whether processing will soon wait for it, so that it must not give way to other work on a busy machine
     */
    public boolean snapshotIfDue(long countedCommit, boolean early, boolean urgent) {
        RangeManifest.Change oldest = lineage.oldestChange();
        if (!mayFlush() || lineage.parkedBytes() > 0 || oldest == null || oldest.commit() > countedCommit) {
            return false;
        }
        if (!early
                && lineage.spills().isEmpty()
                && counters.journalBytes - oldest.journalBytes() < settings.snapshotJournalBytes()) {
            if (ports.loop().nanos() - oldest.nanos() < settings.snapshotAge().toNanos()) {
                return false;
            }
            ports.witness().saw(CoverageMark.IDLE_RANGE_SNAPSHOT);
        }
        return snapshot(0, countedCommit, urgent ? Tasks.Kind.RECOVERY : Tasks.Kind.UPKEEP);
    }

    /** Starts a snapshot of the commits that have come to count since the running ones began. Returns whether it did. */
    public boolean overlapSnapshot(long countedCommit) {
        return isSnapshotting()
                && lineage.parkedBytes() == 0
                && flushes.size() < MAX_FLUSHES
                && snapshot(flushes.getLast().throughCommit, countedCommit, Tasks.Kind.RECOVERY);
    }

    public int runningSpills() {
        return spills.writing();
    }

    /** Lets the pages of the commits that count leave memory as soon as the disk has them. */
    public void spill(long countedCommit, boolean storeIsAway) {
        spills.start(countedCommit, storeIsAway);
    }

    /** Takes the sections of spilled commits out of memory; see {@link LocalBacklog}. */
    public void parkSpilled() {
        RangeManifest.Change oldest = lineage.oldestChange();
        if (frozen
                || oldest == null
                || lineage.spills().isEmpty()
                || lineage.parkedSpans().size() >= MAX_PARKED_SPANS) {
            return;
        }
        long spilledThrough = lineage.spills().getFirst().throughCommit();
        if (oldest.commit() <= spilledThrough) {
            Stream.concat(
                            lineage.spills().stream().map(LocalBacklog.Spill::throughCommit),
                            flushes.stream().map(flush -> flush.throughCommit))
                    .filter(commit -> commit <= spilledThrough)
                    .sorted()
                    .forEach(lineage::park);
            ports.witness().saw(CoverageMark.COMMITS_PARKED);
            listener.onLineageChanged();
        }
    }

    /**
     * Starts a snapshot of the oldest parked commits, and returns whether it did. Their spill is uploaded as it is, since the backlog
     * may have left no room for a copy.
     *
     * @param journal gives the sections of a span whose spill is damaged
     */
    public boolean flushParked(BiConsumer<Span, Consumer<List<byte[]>>> journal, boolean urgent) {
        if (!mayFlush() || lineage.parkedBytes() == 0) {
            return false;
        }
        Tasks.Kind kind = urgent ? Tasks.Kind.RECOVERY : Tasks.Kind.UPKEEP;
        LocalBacklog.Spill oldest = lineage.spills().getLast();
        if (spills.isIntact(oldest)) {
            // It may repeat any of the commits that earlier snapshots have.
            Flush flush = new Flush(0, oldest.throughCommit(), List.of(), kind);
            flushes.add(flush);
            // It is the only flush, and the next call begins it afresh.
            asFlush(localFiles.draftOf(oldest.files(), kind, snapshotBackoff, () -> !frozen), flush)
                    .onFailed(flushes::clear)
                    .upload(oldest.runs());
        } else {
            Span span = lineage.parkedSpans().getFirst();
            Flush flush = new Flush(span.firstCommit(), span.lastCommit(), new ArrayList<>(), kind);
            flushes.add(flush);
            journal.accept(span, sections -> {
                flush.sections.addAll(sections);
                write(flush);
            });
        }
        return true;
    }

    public boolean areFlushesFailing() {
        return snapshotBackoff.problem().isPresent();
    }

    private boolean mayFlush() {
        return flushes.isEmpty() && !frozen && !lineage.hasInheritedSpans();
    }

    /** Replaces the lineage's working set, or with no sections drops it. The sections must hold only writes that count. */
    public void saveWorkingSet(List<byte[]> sections, Runnable ended) {
        localFiles
                .draft(Set.of(ColumnFamily.WORKING_SET), Tasks.Kind.UPKEEP, new Backoff(ports.loop()), () -> !frozen)
                .onSaved(runs -> {
                    runs.forEach(_ -> ports.witness().saw(CoverageMark.WORKING_SET_SAVED));
                    lineage.workingSetSaved(runs);
                    listener.onLineageChanged();
                })
                .onSettled(ended)
                .write((name, family) -> localFiles.files().fold(name, family, lineage.slice(), sections));
    }

    /** For a working set that cannot be had, or that the store has lost. It is only a copy. */
    public void dropWorkingSets() {
        lineage.dropWorkingSets();
        listener.onLineageChanged();
    }

    public void mergeIfDue() {
        if (lineage.layers(ColumnFamily.WORKING_SET).stream().anyMatch(localFiles::mustBeReplaced)) {
            dropWorkingSets();
        }
        merges.forEach(Compactor::startIfDue);
    }

    public boolean isFarBehind() {
        // Asked at every turn of every range, so without a stream.
        for (Compactor each : merges) {
            if (each.isFarBehind()) {
                return true;
            }
        }
        return false;
    }

    public Optional<String> problem() {
        return snapshotBackoff
                .problem()
                .map(why -> "cannot take a snapshot: " + why)
                .or(() ->
                        merges.stream().flatMap(each -> each.problem().stream()).findFirst());
    }

    /** The lineage stays as it is from now on, because it is about to be handed over. */
    public void freeze() {
        frozen = true;
        merges.forEach(Compactor::stop);
        lineage.freeze();
        spills.stop();
    }

    public void close() {
        frozen = true;
        merges.forEach(Compactor::stop);
        closed = true;
        spills.stop();
    }

    private boolean snapshot(long afterCommit, long throughCommit, Tasks.Kind kind) {
        List<RangeManifest.Change> changes = lineage.recent().stream()
                .filter(change -> change.commit() > afterCommit && change.commit() <= throughCommit)
                .toList();
        if (changes.isEmpty()) {
            return false;
        }
        List<byte[]> sections =
                changes.stream().map(RangeManifest.Change::groups).toList();
        flushes.add(new Flush(changes.getFirst().commit(), throughCommit, sections, kind));
        write(flushes.getLast());
        return true;
    }

    /** A flush that fails keeps its place and is written again, since later ones hold none of its changes. */
    private void write(Flush flush) {
        if (frozen) {
            finishInOrder(flush, () -> {});
            return;
        }
        asFlush(localFiles.draft(ColumnFamily.ofState(), flush.kind, snapshotBackoff, () -> !frozen), flush)
                .onFailed(() -> write(flush))
                .writeJointly(recipeOfSections(() -> flush.sections));
    }

    private SstDraft asFlush(SstDraft draft, Flush flush) {
        return draft.finishVia(finish -> finishInOrder(flush, finish)).onSaved(runs -> {
            counters.snapshots++;
            lineage.snapshotSaved(runs, flush.firstCommit, flush.throughCommit);
            if (!lineage.isLocal()) {
                ports.witness().saw(CoverageMark.SNAPSHOT_OVER_REMOTE_RUNS);
            }
            listener.onSnapshot(flush.throughCommit);
            listener.onLineageChanged();
        });
    }

    private void finishInOrder(Flush flush, Runnable finish) {
        flush.finish = finish;
        while (!flushes.isEmpty() && flushes.getFirst().finish != null) {
            Objects.requireNonNull(flushes.removeFirst().finish).run();
        }
    }

    /** A joined range may have newer runs for the rest of a span's keys, so each span keeps strictly to its own slice. */
    static Stream<byte[]> withinSlice(Inherited span) {
        return span.sections().stream().map(section -> Groups.within(span.slice(), section));
    }
}
