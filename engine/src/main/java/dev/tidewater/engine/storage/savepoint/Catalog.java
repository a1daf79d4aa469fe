package dev.tidewater.engine.storage.savepoint;

import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.checkpoint.SstName;
import dev.tidewater.engine.storage.sst.Damage;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The savepoints in a store, whichever jobs they were taken of.
 *
 * <p>A store has no locks. So a job that starts from a savepoint leaves its claim and then looks for a deletion, while a
 * deletion leaves its mark and then looks for claims. At least one of the two sees the other, and gives way.
 */
public final class Catalog {
    /** Whether a savepoint can be used. */
    public enum Condition {
        COMPLETE,
        /** It has no manifest: it is being taken or imported, or that was stopped for good meanwhile. */
        INCOMPLETE,
        /** A run is missing or known to be damaged, or this build cannot read its manifest. */
        UNREADABLE,
        DELETING
    }

    /**
     * @param problem why it cannot be used, unless it is complete
     * @param usedBy the instances of the jobs that still read its runs
     * @param unfinishedCopy the name of a note that {@link #beginCopy} has left
     */
    public record Entry(
            SavepointId id,
            Condition condition,
            Optional<Savepoint> manifest,
            String problem,
            List<String> usedBy,
            Optional<String> unfinishedCopy) {}

    /** Outside the savepoints' prefix, so that no build lists it as one. */
    static final String TOMBSTONE = "deleted-savepoint.";

    static final String MANIFEST = "manifest";
    private static final String DELETING = "deleting";
    private static final String DETACH = "detach";
    private static final String COPIED = "copied";
    private static final String ORIGINAL = "original";
    private static final String CLAIM = ".claim";
    private static final String HEIR = ".heir";
    private static final Pattern DAMAGE = Pattern.compile("(.+)\\.p(\\d{1,18})\\.n(\\d{1,9})\\.damaged");
    private static final int MAX_MANIFEST_BYTES = 256 << 20;

    private final ObjectStore store;

    public Catalog(ObjectStore store) {
        this.store = store;
    }

    /** Oldest first. */
    public List<Entry> list() throws IOException {
        Map<String, Map<String, Long>> objectsById = new TreeMap<>();
        store.sizes(SavepointId.PREFIX)
                .forEach((name, size) -> objectsById
                        .computeIfAbsent(name.split("\\.", 3)[1], _ -> new TreeMap<>())
                        .put(name, size));
        // The pool is listed again, since a file may have been added after the listing had passed it, and before its
        // manifest.
        objectsById.remove(SavepointId.POOL);
        Map<String, Long> pool = store.sizes(SavepointId.PREFIX + SavepointId.POOL + ".");
        List<Entry> entries = new ArrayList<>();
        for (Map.Entry<String, Map<String, Long>> objects : objectsById.entrySet()) {
            entries.add(entryOf(new SavepointId(objects.getKey()), objects.getValue(), _ -> pool));
        }
        entries.sort(Comparator.comparingLong(entry -> entry.manifest()
                .map(it -> Savepoint.rank(it.sequence(), it.takenMillis()))
                .orElse(Long.MAX_VALUE)));
        return entries;
    }

    public Optional<Entry> find(SavepointId id) throws IOException {
        Map<String, Long> objects = store.sizes(id.prefix());
        return objects.isEmpty() ? Optional.empty() : Optional.of(entryOf(id, objects));
    }

    /** The name of a run that the store lacks, or has only a part of. */
    public Optional<String> findLostRun(Savepoint savepoint) throws IOException {
        return lostRunOf(savepoint, objectsOf(savepoint.id()));
    }

    /** Its own objects and those of its pool, with their lengths. */
    public Map<String, Long> objectsOf(SavepointId id) throws IOException {
        Map<String, Long> objects = new TreeMap<>(store.sizes(id.prefix()));
        objects.putAll(store.sizes(id.poolPrefix()));
        return objects;
    }

    private Map<String, Long> poolOf(Savepoint savepoint) throws IOException {
        return savepoint.isPooled() ? store.sizes(savepoint.id().poolPrefix()) : Map.of();
    }

    /** The run that a note of damage is about. Any other name stands for itself. */
    static String runOf(String name) {
        Matcher note = DAMAGE.matcher(name);
        return note.matches() ? note.group(1) : name;
    }

    private static Optional<String> lostRunOf(Savepoint savepoint, Map<String, Long> objects) {
        return savepoint.runs().stream()
                .filter(run -> objects.getOrDefault(run.name(), -1L) != run.size())
                .map(SstFile::name)
                .findFirst();
    }

    /** Has every later look at a savepoint read this block of its run, so that it is not called complete until that is mended. */
    public void noteDamage(Damage damage) throws IOException {
        put(damage.run().name() + ".p" + damage.position() + ".n" + damage.length() + ".damaged", new byte[1]);
    }

    private Optional<String> damagedRunOf(Savepoint savepoint, Set<String> names) throws IOException {
        for (String name : names) {
            Matcher note = DAMAGE.matcher(name);
            for (SstFile run : note.matches() ? savepoint.runs() : List.<SstFile>of()) {
                if (run.name().equals(note.group(1))
                        && new Damage(run, Long.parseLong(note.group(2)), Integer.parseInt(note.group(3)))
                                .isIn(store::read)) {
                    return Optional.of(run.name());
                }
            }
        }
        return Optional.empty();
    }

    /** Notes that a savepoint comes from another store. It may replace a damaged original, whose files others still share, so it is not swept. */
    public void noteCopiedIn(SavepointId id) throws IOException {
        put(id.prefix() + COPIED, new byte[1]);
    }

    /** Keeps, beside a copy, the manifest that it was made from. That has other names for the shared files. */
    public void keepOriginal(Savepoint original) throws IOException {
        putManifest(original.id().prefix() + ORIGINAL, original);
    }

    /** Empty if the savepoint is no copy, if an earlier build made it, or if that manifest is damaged. */
    public Optional<Savepoint> findOriginalOf(SavepointId id) throws IOException {
        String name = id.prefix() + ORIGINAL;
        try {
            return store.size(name).isPresent() ? Optional.of(readManifest(name)) : Optional.empty();
        } catch (MalformedException _) {
            return Optional.empty();
        }
    }

    /** Whether, by a listing, a job may be reading a savepoint by a manifest that a copy has since replaced. */
    static boolean isCopiedInAndClaimed(SavepointId id, Set<String> names) {
        return names.contains(id.prefix() + COPIED)
                && names.stream().anyMatch(name -> name.startsWith(id.prefix()) && name.endsWith(CLAIM));
    }

    /** Makes a savepoint exist. All its runs must be in the store. */
    public void publish(Savepoint savepoint) throws IOException {
        putManifest(savepoint.id().prefix() + MANIFEST, savepoint);
    }

    /** Stores a manifest under any name, as an import does with each shard's share of one. */
    public void putManifest(String name, Savepoint savepoint) throws IOException {
        byte[] body = Savepoint.FORMAT.encodeAt(savepoint.featureLevel(), savepoint);
        put(
                name,
                new ByteWriter(body.length + 4)
                        .writeInt(body.length)
                        .write(body)
                        .toArray());
    }

    /**
     * Keeps a savepoint from being deleted. Returns why that came too late, if it did.
     *
     * @param generation the controller's, so that one which has been deposed cannot withdraw its successor's claim
     */
    public Optional<String> claim(SavepointId id, String instance, long generation) throws IOException {
        String claim = id.prefix() + instance + "." + generation + CLAIM;
        put(claim, new byte[1]);
        Map<String, Long> objects = store.sizes(id.prefix());
        // A listing that is older than the claim may lack a deletion's mark.
        if (!objects.containsKey(claim)) {
            throw new IOException("the store does not list the claim on " + id);
        }
        Entry entry = entryOf(id, objects);
        if (entry.condition() == Condition.COMPLETE) {
            return Optional.empty();
        }
        store.delete(claim);
        return Optional.of(entry.problem());
    }

    /** Leaves a job's claim again if a listing has the savepoint without it, as after the store was restored from a backup. */
    public void renewClaim(SavepointId id, String instance, long generation, Set<String> listing) throws IOException {
        List<String> own =
                listing.stream().filter(name -> name.startsWith(id.prefix())).toList();
        if (own.contains(id.prefix() + MANIFEST) && !claimsAmong(id, own).contains(instance)) {
            put(id.prefix() + instance + "." + generation + CLAIM, new byte[1]);
        }
    }

    /**
     * Notes, for as long as the savepoint exists, that a job publishes what follows it to an output.
     *
     * @param output stands for the topic, and has no dots
     */
    public void addHeir(SavepointId id, String instance, String output) throws IOException {
        put(id.prefix() + instance + "." + output + HEIR, new byte[1]);
    }

    /** The instances of the jobs that {@link #addHeir} has noted for any of these outputs. */
    public List<String> heirsOf(SavepointId id, Collection<String> outputs) throws IOException {
        return store.list(id.prefix()).stream()
                .filter(name -> outputs.stream().anyMatch(output -> name.endsWith("." + output + HEIR)))
                .map(name -> name.substring(id.prefix().length()).split("\\.", 2)[0])
                .distinct()
                .toList();
    }

    /** Notes that a topic is to get a savepoint's unread input, and lacks some of it until {@link #finishCopy}. */
    public void beginCopy(SavepointId id, TopicId target) throws IOException {
        put(CopyNotes.UNFINISHED.nameBeside(id, target), new byte[1]);
    }

    public void finishCopy(SavepointId id, TopicId target) throws IOException {
        store.delete(CopyNotes.UNFINISHED.nameBeside(id, target));
        store.delete(CopyNotes.UNFINISHED.keptName(target));
    }

    /** A job must find the notes of both kinds in whichever store it starts from, even if they were left for an import's original. */
    public void takeCopyNotesFrom(ObjectStore source) throws IOException {
        CopyNotes.carry(source, store);
    }

    /** The name of such a note, of whichever savepoint. Several can have the same offsets, such as one and the import of its export. */
    public Optional<String> findUnfinishedCopy(TopicId target) throws IOException {
        return CopyNotes.UNFINISHED.find(store, target);
    }

    /** Asks every job that reads a savepoint's runs, now or later, to rewrite them as its own without waiting for compaction. */
    public void detach(SavepointId id) throws IOException {
        put(id.prefix() + DETACH, new byte[1]);
    }

    /** Whether a listing of the store has the mark that {@link #detach} leaves. */
    public static boolean asksToDetach(SavepointId id, Set<String> names) {
        return names.contains(id.prefix() + DETACH);
    }

    /** Withdraws the claims of all the job's controllers. */
    public void release(SavepointId id, String instance) throws IOException {
        for (String name : store.list(id.prefix())) {
            if (claimsAmong(id, List.of(name)).contains(instance)) {
                store.delete(name);
            }
        }
    }

    /**
     * Returns why it was left alone, if it was.
     *
     * @param force whether to delete one that is claimed or incomplete, because its jobs are known to be gone
     */
    public Optional<String> delete(Entry entry, boolean force) throws IOException {
        SavepointId id = entry.id();
        if (!force && entry.condition() == Condition.INCOMPLETE) {
            return Optional.of(entry.problem() + ". Force the deletion if no job is still taking it");
        }
        if (!force && !entry.usedBy().isEmpty()) {
            return Optional.of(inUse(id, entry.usedBy()));
        }
        if (!force
                && entry.condition() != Condition.DELETING
                && entry.unfinishedCopy().isPresent()) {
            return Optional.of("a copy of the unread records of savepoint " + id
                    + " has failed, or still runs. Only its note keeps a job from starting on that topic from another savepoint."
                    + " Delete the unfinished topic, and then the object "
                    + entry.unfinishedCopy().get() + " from the store");
        }
        String mark = id.prefix() + DELETING;
        put(mark, new byte[1]);
        List<String> names = store.list(id.prefix());
        if (!force && !names.contains(mark)) {
            // Unless another deletion has just ended, this listing is older than the mark, and may lack a claim.
            return store.size(mark).isEmpty()
                    ? Optional.empty()
                    : Optional.of(
                            "the store's listings lag behind its writes, so a job may just have started from savepoint "
                                    + id
                                    + ". Delete it again in a moment. On NFS, mount the store with noac and lookupcache=none");
        }
        if (!force && !claimsAmong(id, names).isEmpty()) {
            // The mark stays, since another deletion may be relying on it.
            return Optional.of(inUse(id, claimsAmong(id, names)));
        }
        for (CopyNotes notes : CopyNotes.values()) {
            notes.keep(names, store, store);
        }
        leaveTombstone(id);
        store.delete(id.prefix() + MANIFEST);
        if (names.contains(id.prefix() + FilePool.MARKER)) {
            new FilePool(store, id).collect();
        }
        for (String name : names) {
            if (!name.equals(mark)) {
                store.delete(name);
            }
        }
        store.delete(mark);
        return Optional.empty();
    }

    /** Notes for ever that a savepoint is gone on purpose. */
    public void leaveTombstone(SavepointId id) throws IOException {
        put(TOMBSTONE + id, new byte[0]);
    }

    /** If so, its id must not be used again, since a request of that deletion may yet be carried out. */
    public boolean wasDeleted(SavepointId id) throws IOException {
        return store.size(TOMBSTONE + id).isPresent();
    }

    /** Whether a deletion has begun and not ended. One that finds a claim stops there. */
    public boolean isMarkedForDeletion(SavepointId id) throws IOException {
        return store.size(id.prefix() + DELETING).isPresent();
    }

    /**
     * Deletes what workers uploaded in vain for a savepoint that is no longer being taken.
     *
     * @param failed whether it will never have a manifest
     */
    public void sweep(SavepointId id, boolean failed) throws IOException {
        Map<String, Long> objects = store.sizes(id.prefix());
        Set<String> names = new TreeSet<>(objects.keySet());
        Optional<Savepoint> manifest = entryOf(id, objects).manifest();
        if (failed || manifest.isPresent()) {
            // Others may share the files of one that has ever had a manifest.
            boolean neverExisted = !names.contains(id.prefix() + MANIFEST) && !wasDeleted(id);
            if (neverExisted || (manifest.isPresent() && !names.contains(id.prefix() + COPIED))) {
                names.addAll(store.list(id.instanceInPool() + "."));
            }
            manifest.ifPresent(savepoint -> savepoint.runs().forEach(run -> names.remove(run.name())));
            for (String name : names) {
                if (SstName.parse(name).isPresent() || (neverExisted && name.equals(id.prefix() + FilePool.MARKER))) {
                    store.delete(name);
                }
            }
        }
    }

    private interface PoolListing {
        Map<String, Long> of(Savepoint savepoint) throws IOException;
    }

    private Entry entryOf(SavepointId id, Map<String, Long> objects) throws IOException {
        return entryOf(id, objects, this::poolOf);
    }

    private Entry entryOf(SavepointId id, Map<String, Long> objects, PoolListing pool) throws IOException {
        Set<String> names = objects.keySet();
        List<String> usedBy = claimsAmong(id, names);
        Optional<String> copy =
                names.stream().filter(CopyNotes.UNFINISHED::isNote).findFirst();
        String subject = "savepoint " + id;
        // A request to detach, or a note whose upload timed out, may land after the deletion.
        boolean hasLateMark = asksToDetach(id, names)
                || names.stream()
                        .anyMatch(name ->
                                name.endsWith(HEIR) || DAMAGE.matcher(name).matches());
        if (names.contains(id.prefix() + DELETING) || (hasLateMark && !names.contains(id.prefix() + MANIFEST))) {
            return new Entry(id, Condition.DELETING, Optional.empty(), subject + " is being deleted", usedBy, copy);
        }
        if (!names.contains(id.prefix() + MANIFEST)) {
            return new Entry(id, Condition.INCOMPLETE, Optional.empty(), subject + " is not complete", usedBy, copy);
        }
        try {
            String manifest = id.prefix() + MANIFEST;
            Savepoint savepoint = readManifest(manifest, Objects.requireNonNull(objects.get(manifest)));
            Map<String, Long> files = new TreeMap<>(pool.of(savepoint));
            files.putAll(objects);
            String problem = lostRunOf(savepoint, files)
                    .map(run -> subject + " has lost its run " + run)
                    .or(() -> savepoint.gap().map(gap -> subject + " does not cover its job: " + gap))
                    .orElse("");
            if (problem.isEmpty()) {
                problem = damagedRunOf(savepoint, files.keySet())
                        .map(run -> subject + " has a damaged run, " + run)
                        .orElse("");
            }
            Condition condition = problem.isEmpty() ? Condition.COMPLETE : Condition.UNREADABLE;
            return new Entry(id, condition, Optional.of(savepoint), problem, usedBy, copy);
        } catch (MalformedException e) {
            String problem = subject + " cannot be read: " + e.getMessage();
            return new Entry(id, Condition.UNREADABLE, Optional.empty(), problem, usedBy, copy);
        }
    }

    public Savepoint readManifest(String name) throws IOException {
        return readManifest(name, store.size(name).orElseThrow(() -> new IOException("the store has no " + name)));
    }

    /** A read past the object's end would look like a failure of the store, which callers wait out. */
    Savepoint readManifest(String name, long objectBytes) throws IOException {
        if (objectBytes < Integer.BYTES) {
            throw new MalformedException("its manifest has only " + objectBytes + " bytes");
        }
        int length = new ByteReader(store.read(name, 0, Integer.BYTES)).readInt();
        long bodyBytes = objectBytes - Integer.BYTES;
        if (length <= 0 || length > Math.min(bodyBytes, MAX_MANIFEST_BYTES)) {
            throw new MalformedException("its manifest claims to have " + length + " bytes, and has " + bodyBytes);
        }
        return Savepoint.FORMAT.decode(store.read(name, Integer.BYTES, length));
    }

    private void put(String name, byte[] content) throws IOException {
        store.upload(name, new OneFile(content), content.length);
    }

    private static List<String> claimsAmong(SavepointId id, Collection<String> names) {
        return names.stream()
                .filter(name -> name.endsWith(CLAIM))
                .map(name -> name.substring(id.prefix().length(), name.length() - CLAIM.length()))
                .map(claimant -> claimant.replaceFirst("\\.[0-9]+$", ""))
                .distinct()
                .toList();
    }

    private static String inUse(SavepointId id, List<String> instances) {
        return "savepoint " + id + " is still read by " + String.join(", ", instances)
                + ", which started from it. Run 'tidewater savepoint detach' to have that job make its own copy, or force the deletion if the job is gone for good";
    }
}
