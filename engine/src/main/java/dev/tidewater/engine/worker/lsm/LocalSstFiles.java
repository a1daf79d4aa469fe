package dev.tidewater.engine.worker.lsm;

import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.checkpoint.SstName;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.DraftDisk;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstFiles;
import dev.tidewater.engine.storage.sst.SstView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/** The runs on one term's disk. It names new ones, and deletes each file when nothing holds it any more. */
public final class LocalSstFiles {
    private static final long INDEX_CACHE_SHARE = 4;

    private final Ports ports;
    private final String instance;
    private final Term term;

    private final UploadPace uploadPace;
    private final DraftDisk disk;
    private final SstFiles files;
    private final DiskCache cache;
    private final Map<String, Integer> holds = new HashMap<>();
    private final Set<String> deleting = new HashSet<>();
    private final TreeSet<Long> unsettled = new TreeSet<>();
    private final Set<String> toRewrite = new HashSet<>();
    private final Set<String> leftovers = new TreeSet<>();
    private final PriorityQueue<Long> sparedFrom = new PriorityQueue<>();
    private final long snapshotBytes;
    private final DownloadCheck downloads;
    private long nextNumber;
    private boolean detachesSavepoint;
    private boolean closed;

    public LocalSstFiles(Ports ports, Settings settings, String instance, Term term) {

        this.ports = ports;
        this.instance = instance;
        this.term = term;
        this.snapshotBytes = settings.snapshotJournalBytes();
        this.cache = new DiskCache(ports, settings, this::deleteCopy);
        this.uploadPace = new UploadPace(ports);
        this.disk = new DraftDisk(ports.disk(), uploadPace::await);
        this.files =
                new SstFiles(disk, ports.store(), settings.blockBytes(), settings.cacheBytes() / INDEX_CACHE_SHARE);
        this.downloads = new DownloadCheck(ports, files, settings.collectionInterval(), holds::containsKey);
    }

    public DownloadCheck downloads() {
        return downloads;
    }

    public UploadPace uploadPace() {
        return uploadPace;
    }

    public SstFiles files() {
        return files;
    }

    public DiskCache cache() {
        return cache;
    }

    /** Whether a layer is where it is going to stay: on the disk, or for want of room only in the store. */
    public boolean isInPlace(SstView layer) {
        return files.isLocal(layer) || cache.isEvicted(layer);
    }

    /** No run with a lower number will be added to a lineage or its way back from now on. */
    public long settledBelow() {
        return Math.min(firstUnfinished(), sparedFrom.isEmpty() ? Long.MAX_VALUE : sparedFrom.element());
    }

    long firstUnfinished() {
        return unsettled.isEmpty() ? nextNumber : unsettled.first();
    }

    /** Keeps the collector from this term's runs, from a number on that is not settled yet. */
    void spareFrom(long number) {
        sparedFrom.add(number);
    }

    void stopSparing(long number) {
        sparedFrom.remove(number);
    }

    boolean isOwnFrom(long number, SstFile run) {
        return SstName.parse(run.name())
                .filter(name -> name.writer().equals(term) && name.number() >= number)
                .isPresent();
    }

    long snapshotBytes() {
        return snapshotBytes;
    }

    /** Keeps a file until it has been released as often as it was held. */
    public void hold(String name) {
        holds.merge(name, 1, Integer::sum);
    }

    /** Holds the files of some layers until the result is run. */
    Runnable holdAll(List<SstView> layers) {
        layers.forEach(layer -> hold(layer.run().name()));
        return () -> layers.forEach(layer -> release(layer.run().name()));
    }

    public void release(String name) {
        if (holds.merge(name, -1, Integer::sum) == 0) {
            holds.remove(name);
            deleteCopy(name);
        }
    }

    private void deleteCopy(String name) {
        files.forget(name);
        if (!closed && deleting.add(name)) {
            delete(name);
        }
    }

    private void delete(String name) {
        Tasks.Task<Result.Done> deletion = () -> {
            disk.delete(name);
            return Result.Done.DONE;
        };
        new Backoff(ports.loop())
                .<Result.Done>persist(
                        then -> ports.tasks().submit(Tasks.Kind.LOCAL_WORK, deletion, then),
                        _ -> deleting.remove(name));
    }

    /** Leaves the files to the next term, since one of them may be the last copy of a run. */
    public void close() {
        closed = true;
    }

    /** The runs that the store has lost, and of which this disk has only a part. Each range writes its part as a new run. */
    public Set<String> toRewrite() {
        return toRewrite;
    }

    /** The files of earlier terms that are still kept. Any part of one may be missing or damaged. */
    public Set<String> leftovers() {
        return leftovers;
    }

    /** Whether the disk may have some part of a run, from this term or an earlier one. */
    public boolean mayHave(String name) {
        return leftovers.contains(name) || files.isUnchecked(name) || disk.hasWritten(name);
    }

    /** Writes a piece of a run that is being copied here. It blocks. */
    public void write(String name, long position, byte[] bytes) throws IOException {
        disk.write(name, position, bytes, bytes.length);
    }

    /** The same, straight from the store. */
    public void download(String name, SstFiles.Extent piece) throws IOException {
        ports.store().download(name, piece.position(), piece.length(), disk);
    }

    public long refusedWrites() {
        return disk.refusals();
    }

    /** From now on a savepoint's runs are rewritten as soon as they are here. Until then they wait for an ordinary merge. */
    public void detachSavepoint() {
        detachesSavepoint = true;
    }

    /** Whether the store has lost its file, or that belongs to a savepoint which is being detached. */
    boolean mustBeReplaced(SstView layer) {
        return (detachesSavepoint && SavepointId.anyOwns(layer.run()))
                || toRewrite.contains(layer.run().name());
    }

    public boolean isHeld(String name) {
        return holds.containsKey(name);
    }

    /** A new copy of a file must wait until the old one is gone. */
    public boolean isBeingDeleted(String name) {
        return deleting.contains(name);
    }

    /** A name that nobody else uses. */
    public String newName(String owner) {
        SstName next = new SstName(owner, term, nextNumber++);
        return next.scattered();
    }

    /** Deletes a file that only the calling task knows of. */
    void discard(String name) throws IOException {
        files.forget(name);
        disk.delete(name);
    }

    /** @see SstDraft#writeLocally */
    void spill(SstDraft.Recipe recipe, BiConsumer<Optional<List<SstView>>, DraftFiles> then) {
        draft(ColumnFamily.ofState(), Tasks.Kind.LOCAL_WORK, new Backoff(ports.loop()), () -> false)
                .writeLocally(recipe, then);
    }

    /** A draft of files that are written already, and so need only be uploaded. */
    SstDraft draftOf(DraftFiles written, Tasks.Kind kind, Backoff backoff, BooleanSupplier wanted) {
        written.retain();
        return new SstDraft(ports, kind, written, backoff, wanted);
    }

    SstDraft draft(Collection<ColumnFamily> families, Tasks.Kind kind, Backoff backoff, BooleanSupplier wanted) {
        return draft(instance, families, kind, backoff, wanted);
    }

    SstDraft draft(
            String owner, Collection<ColumnFamily> families, Tasks.Kind kind, Backoff backoff, BooleanSupplier wanted) {

        long first = nextNumber;
        unsettled.add(first);
        List<SstDraft.File> drafts = new ArrayList<>();
        for (ColumnFamily family : families) {
            String name = newName(owner);
            hold(name);
            drafts.add(new SstDraft.File(name, family, disk.track(name)));
        }
        DraftFiles begun = new DraftFiles(drafts, () -> {
            unsettled.remove(first);
            for (SstDraft.File file : drafts) {
                disk.untrack(file.name());
                release(file.name());
            }
        });
        return new SstDraft(ports, kind, begun, backoff, wanted);
    }
}
