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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;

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
        List<Catalog.Entry> present = catalog.list();
        if (present.stream()
                .anyMatch(entry -> entry.id().equals(id) && entry.condition() == Catalog.Condition.COMPLETE)) {
            return 0;
        }
        Map<String, SstFile> copiesById = new HashMap<>();
        if (savepoint.isPooled()) {
            catalog.noteCopiedIn(id);
            copiesById.putAll(new FilePool(target, id)
                    .join(present.reversed().stream().map(Catalog.Entry::id).toList()));
        }
        List<SstFile> runs = savepoint.runs();
        List<SstFile> missing = new ArrayList<>();
        for (int number = 0; number < runs.size(); number++) {
            SstFile run = runs.get(number);
            if (copiesById.putIfAbsent(run.id(), copyOf(run, number)) == null) {
                missing.add(run);
            }
        }
        List<Long> sent = SideBySide.map(missing, run -> send(run, Objects.requireNonNull(copiesById.get(run.id()))));
        catalog.publish(savepoint.withParts(
                savepoint.parts().stream().map(part -> over(copiesById, part)).toList()));
        return sent.stream().mapToLong(Long::longValue).sum();
    }

    /** A file that the source shares is named after this savepoint, since the one that added it may have been deleted from the target. */
    private SstFile copyOf(SstFile run, int number) {
        return run.name().startsWith(id.instance() + ".")
                ? run
                : run.copiedAs(new SstName(id.instanceInPool(), new Term(0), number).scattered());
    }

    private long send(SstFile run, SstFile copy) throws IOException {
        if (target.size(copy.name()).equals(OptionalLong.of(copy.size())) && isSound(copy)) {
            return 0;
        }
        target.copyFrom(source, run.name(), copy.name(), run.size());
        if (!isSound(copy)) {
            throw new ProblemException("the copy of " + run.name() + " is damaged. Run 'tidewater savepoint verify "
                    + id + "' on the original, and copy it again if that is sound");
        }
        return run.size();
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
