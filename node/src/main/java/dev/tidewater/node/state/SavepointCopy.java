package dev.tidewater.node.state;

import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.PackedLayers;
import dev.tidewater.engine.storage.checkpoint.SstName;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.FilePool;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.storage.sst.WholeFileCheck;
import dev.tidewater.node.problem.ProblemException;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;

/**
 * Copies a savepoint to another store, through this process. There it shares files with the copies of its job's other savepoints,
 * under the same rules as if it had been taken there.
 */
final class SavepointCopy {
    private final Savepoint savepoint;
    private final SavepointId id;
    private final ObjectStore source;
    private final ObjectStore target;
    private final Catalog catalog;

    SavepointCopy(Savepoint savepoint, ObjectStore source, ObjectStore target) {
        this.savepoint = savepoint;
        this.id = savepoint.id();
        this.source = source;
        this.target = target;
        this.catalog = new Catalog(target);
    }

    /** Returns how many bytes it sent. After a failure it can be run again, and keeps the files that had arrived. */
    long run() throws IOException {
        if (catalog.wasDeleted(id) || catalog.isMarkedForDeletion(id)) {
            throw new ProblemException("savepoint " + id + " has been deleted from " + target.location()
                    + ", and an id cannot be used there again. Copy it to another store, or take another savepoint");
        }
        Optional<Savepoint> present = catalog.find(id).flatMap(Catalog.Entry::manifest);
        catalog.takeCopyNotesFrom(source);
        long sent = present.isPresent() ? mend(present.get()) : create();
        if (catalog.find(id)
                .filter(entry -> entry.condition() == Catalog.Condition.COMPLETE)
                .isEmpty()) {
            throw new ProblemException("something has deleted objects of savepoint " + id + " from " + target.location()
                    + " while it was copied. Check who deletes there, and copy it again");
        }
        return sent;
    }

    /** Keeps the names that the target has for the files, since jobs read them by those. */
    private long mend(Savepoint present) throws IOException {
        if (present.takenMillis() != savepoint.takenMillis()
                || !runsById(present).keySet().equals(runsById(savepoint).keySet())) {
            throw new ProblemException(target.location() + " has another savepoint with the id " + id
                    + ". Copy this one to another store");
        }
        return sendFilesOf(present);
    }

    private long create() throws IOException {
        Map<String, SstFile> copiesById = new HashMap<>();
        if (savepoint.isPooled()) {
            List<SavepointId> newestFirst =
                    catalog.list().reversed().stream().map(Catalog.Entry::id).toList();
            catalog.noteCopiedIn(id);
            catalog.keepOriginal(savepoint);
            copiesById.putAll(new FilePool(target, id).join(newestFirst));
            copiesById.putAll(filesThatJobsRead());
        }
        List<SstFile> runs = savepoint.runs();
        for (int number = 0; number < runs.size(); number++) {
            copiesById.putIfAbsent(runs.get(number).id(), copyOf(runs.get(number), number));
        }
        Savepoint copy = savepoint.withParts(
                savepoint.parts().stream().map(part -> over(copiesById, part)).toList());
        long sent = sendFilesOf(copy);
        catalog.publish(copy);
        return sent;
    }

    /** If the target has lost the manifest of a savepoint that is in use, only this copy's note still has the names that are read. */
    private Map<String, SstFile> filesThatJobsRead() throws IOException {
        boolean isInUse =
                catalog.find(id).filter(entry -> !entry.usedBy().isEmpty()).isPresent();
        return isInUse
                ? new Catalog(source)
                        .findOriginalOf(id)
                        .map(SavepointCopy::runsById)
                        .orElse(Map.of())
                : Map.of();
    }

    /** Also reads those that are there already, since no controller may ever check this store. */
    private long sendFilesOf(Savepoint copy) throws IOException {
        Map<String, SstFile> originals = runsById(savepoint);
        List<Long> sent =
                SideBySide.map(copy.runs(), file -> send(Objects.requireNonNull(originals.get(file.id())), file));
        return sent.stream().mapToLong(Long::longValue).sum();
    }

    private static Map<String, SstFile> runsById(Savepoint savepoint) {
        return savepoint.runs().stream().collect(Collectors.toMap(SstFile::id, run -> run, (first, _) -> first));
    }

    /** A file that the source shares is named after this savepoint, since the one that added it may have been deleted from the target. */
    private SstFile copyOf(SstFile run, int number) {
        return run.name().startsWith(id.instance() + ".")
                ? run
                : run.copiedAs(new SstName(id.instanceInPool(), new Term(0), number).scattered());
    }

    private long send(SstFile run, SstFile copy) throws IOException {
        if (target.size(copy.name()).equals(OptionalLong.of(copy.size()))) {
            if (isSound(copy)) {
                return 0;
            }
            // The two may be damaged in different blocks, and a job may be reading the target's sound ones.
            if (WholeFileCheck.findDamage(run, source::read).isPresent()) {
                throw damaged(run);
            }
        }
        target.copyFrom(source, run.name(), copy.name(), run.size());
        if (!isSound(copy)) {
            throw damaged(run);
        }
        return run.size();
    }

    private ProblemException damaged(SstFile run) {
        return new ProblemException("the copy of " + run.name() + " is damaged. Run 'tidewater savepoint verify " + id
                + "' on the original, and copy it again if that is sound");
    }

    private boolean isSound(SstFile copy) throws IOException {
        return WholeFileCheck.findDamage(copy, target::read).isEmpty();
    }

    private static Checkpoint over(Map<String, SstFile> copiesById, Checkpoint part) {
        List<SstView> layers = part.layers().stream()
                .map(layer -> new SstView(
                        Objects.requireNonNull(copiesById.get(layer.run().id())), layer.slice()))
                .toList();
        return part.withLineage(PackedLayers.like(part.layers(), layers), List.of());
    }
}
