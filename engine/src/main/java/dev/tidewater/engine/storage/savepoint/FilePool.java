package dev.tidewater.engine.storage.savepoint;

import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.wire.MalformedException;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The files that the savepoints of one job share. Each is named after the savepoint that added it, so no name is used twice.
 *
 * <p>A savepoint {@linkplain #join joins} by leaving a marker, and only then takes files over from one that has no tombstone. A
 * {@linkplain #collect collection} reads the tombstones, and only then looks for markers. So if a new savepoint relies on one that the
 * collection takes for deleted, the collection sees its marker, and waits for its manifest. The model is {@code pool.pml}.
 */
public final class FilePool {
    static final String MARKER = "pooled";

    private final ObjectStore store;
    private final Catalog catalog;
    private final SavepointId id;

    /** @param id the savepoint that is being taken or deleted */
    public FilePool(ObjectStore store, SavepointId id) {
        this.store = store;
        this.catalog = new Catalog(store);
        this.id = id;
    }

    /**
     * Returns the files that the savepoint need not copy, by {@link SstFile#id}. They stay until it is deleted or has failed.
     *
     * @param bases the first of these that is complete gives the files
     */
    public Map<String, SstFile> join(List<SavepointId> bases) throws IOException {
        store.upload(id.prefix() + MARKER, new OneFile(new byte[1]), 1);
        for (SavepointId base : bases) {
            Optional<Savepoint> manifest = Optional.empty();
            if (id.isOfSameJobAs(base)) {
                manifest = catalog.find(base)
                        .filter(entry -> entry.condition() == Catalog.Condition.COMPLETE)
                        .flatMap(Catalog.Entry::manifest);
            }
            if (manifest.isPresent() && !catalog.wasDeleted(base)) {
                return manifest.get().runs().stream()
                        .filter(id::isInItsPool)
                        .collect(Collectors.toMap(SstFile::id, run -> run, (first, _) -> first));
            }
        }
        return Map.of();
    }

    /**
     * Deletes the files that deleted savepoints added and no manifest names. It does nothing while the needs of some savepoint are not
     * known, because it is being taken or its manifest cannot be read. The end or the deletion of that one collects again.
     */
    public void collect() throws IOException {
        Set<SavepointId> deleted = deleted();
        List<String> candidates = deleted.isEmpty()
                ? List.of()
                : store.list(id.poolPrefix()).stream()
                        .filter(name -> SavepointId.inName(name, 2)
                                .filter(deleted::contains)
                                .isPresent())
                        .toList();
        if (candidates.isEmpty()) {
            return;
        }
        Optional<Set<String>> needed = neededRuns(deleted);
        // A listing is no snapshot. It can miss both a savepoint that began during it, and its base that was deleted
        // during it.
        if (!deleted().equals(deleted)) {
            collect();
        } else if (needed.isPresent()) {
            store.deleteAll(candidates.stream()
                    .filter(name -> !needed.get().contains(Catalog.runOf(name)))
                    .toList());
        }
    }

    private Optional<Set<String>> neededRuns(Set<SavepointId> deleted) throws IOException {
        Map<String, Long> objects = store.sizes(SavepointId.PREFIX + id.family());
        Set<String> names = objects.keySet();
        Set<String> needed = new HashSet<>();
        for (SavepointId other : familyAmong(names)) {
            boolean hasJoined = names.contains(other.prefix() + MARKER) && !deleted.contains(other);
            Long size = objects.get(other.prefix() + Catalog.MANIFEST);
            Optional<Savepoint> manifest = size == null ? Optional.empty() : readIfSound(other, size);
            if (hasJoined && manifest.isEmpty()) {
                return Optional.empty();
            }
            manifest.ifPresent(it -> it.runs().forEach(run -> needed.add(run.name())));
            if (manifest.isPresent() && Catalog.isCopiedInAndClaimed(other, names)) {
                needed.addAll(possibleOriginalsOf(manifest.get(), store.sizes(id.poolPrefix())));
            }
        }
        return Optional.of(needed);
    }

    /**
     * A job goes on reading files by the names in the manifest that it started from. If a copy has replaced that, the names are lost,
     * but each such file is exactly as long as one of the copy's.
     */
    private static List<String> possibleOriginalsOf(Savepoint copy, Map<String, Long> objects) {
        Set<Long> sizes = copy.runs().stream().map(SstFile::size).collect(Collectors.toSet());
        return objects.entrySet().stream()
                .filter(object -> sizes.contains(object.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private Optional<Savepoint> readIfSound(SavepointId other, long manifestBytes) throws IOException {
        try {
            return Optional.of(catalog.readManifest(other.prefix() + Catalog.MANIFEST, manifestBytes));
        } catch (MalformedException _) {
            return Optional.empty();
        } catch (IOException e) {
            if (catalog.wasDeleted(other)) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private Set<SavepointId> deleted() throws IOException {
        return familyAmong(store.list(Catalog.TOMBSTONE + id.family()));
    }

    private Set<SavepointId> familyAmong(Collection<String> names) {
        return names.stream()
                .flatMap(name -> SavepointId.inName(name, 1).stream())
                .filter(id::isOfSameJobAs)
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }
}
