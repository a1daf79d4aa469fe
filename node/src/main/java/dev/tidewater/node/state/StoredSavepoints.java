package dev.tidewater.node.state;

import dev.tidewater.adapters.kafka.KeyOrder;
import dev.tidewater.adapters.kafka.UnreadCopy;
import dev.tidewater.api.Job;
import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.FinishedCopies;
import dev.tidewater.engine.storage.savepoint.SavedPositions;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.sst.Damage;
import dev.tidewater.engine.storage.sst.WholeFileCheck;
import dev.tidewater.node.document.SavepointInfo;
import dev.tidewater.node.importing.ImportedShards;
import dev.tidewater.node.problem.ProblemException;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** What can be done with savepoints given only the store, so also when their job is gone. Every call blocks. */
public final class StoredSavepoints {
    /** Writes an export. */
    public interface Lines {
        void writeTo(OutputStream out) throws IOException;
    }

    private final ObjectStore store;
    private final Catalog catalog;

    public StoredSavepoints(ObjectStore store) {
        this.store = store;
        this.catalog = new Catalog(store);
    }

    public List<SavepointInfo> list() throws IOException {
        return catalog.list().stream().map(StoredSavepoints::describe).toList();
    }

    public Optional<SavepointInfo> find(SavepointId id) throws IOException {
        return catalog.find(id).map(StoredSavepoints::describe);
    }

    /** Throws a {@link ProblemException} if it may not be deleted. */
    public void delete(SavepointId id, boolean force) throws IOException {
        if (force && catalog.find(id).isEmpty()) {
            throw new ProblemException(giveUp(id));
        }
        Optional<String> refusal = catalog.delete(entryOf(id), force);
        if (refusal.isPresent()) {
            throw new ProblemException(refusal.get());
        }
    }

    /** For an id that the store lacks, which is misspelt or has been removed by somebody else. Returns what to say. */
    String giveUp(SavepointId id) throws IOException {
        catalog.leaveTombstone(id);
        return unknown(id) + ". So nothing was deleted, but a job that has reported it as gone will stop doing so";
    }

    /** Joins the shards of an import into a savepoint. Throws a {@link ProblemException} unless all are there. */
    public SavepointInfo finishImport(SavepointId id) throws IOException {
        new ImportedShards(store, id).publish();
        return describe(entryOf(id));
    }

    /** See {@link Catalog#detach}. Returns the savepoint as it was when that was asked. */
    public SavepointInfo detach(SavepointId id) throws IOException {
        Catalog.Entry entry = entryOf(id);
        if (entry.manifest().isEmpty()) {
            throw new ProblemException(entry.problem());
        }
        catalog.detach(id);
        return describe(entry);
    }

    /** Throws a {@link ProblemException} unless it is complete. */
    public Savepoint manifest(SavepointId id) throws IOException {
        Catalog.Entry entry = entryOf(id);
        return entry.manifest()
                .filter(_ -> entry.condition() == Catalog.Condition.COMPLETE)
                .orElseThrow(() -> new ProblemException(entry.problem()));
    }

    /** Reads all of it. Throws a {@link ProblemException} if it is damaged, and it is then listed as unreadable. */
    public SavepointInfo verify(SavepointId id) throws IOException {
        SideBySide.map(manifest(id).runs(), run -> {
            Optional<Damage> damage = WholeFileCheck.findDamage(run, store::read);
            if (damage.isPresent()) {
                catalog.noteDamage(damage.get());
                throw new ProblemException("savepoint " + id + " has a damaged run, " + run.name()
                        + ". Restore that object from a backup, or use another savepoint");
            }
            return run;
        });
        return describe(entryOf(id));
    }

    /** Returns how many bytes it sent. See {@link SavepointCopy}. */
    public long copy(SavepointId id, StoredSavepoints target) throws IOException {
        return new SavepointCopy(manifest(id), store, target.store).run();
    }

    /** @param job has the codecs */
    public Lines export(SavepointId id, Optional<Job> job, Excerpt excerpt) throws IOException {
        return Export.of(manifest(id), store, job, excerpt);
    }

    /** Returns how many records it copied. See {@link UnreadCopy}. */
    public long copyUnread(
            SavepointId id,
            Optional<String> stage,
            Map<String, String> kafkaConfig,
            String target,
            KeyOrder order,
            Consumer<List<String>> onLoss)
            throws IOException {
        Savepoint savepoint = manifest(id);
        List<Savepoint.Input> inputs =
                savepoint.inputs().stream().filter(input -> !input.isInternal()).toList();
        List<Savepoint.Input> named = inputs.stream()
                .filter(input -> stage.map(input.stage()::equals).orElse(true))
                .toList();
        if (named.size() != 1) {
            throw new ProblemException("give --stage, with one of "
                    + inputs.stream().map(Savepoint.Input::stage).toList());
        }
        Savepoint.Input input = named.getFirst();
        if (!input.growths().isEmpty()) {
            throw new ProblemException(
                    "stage " + input.stage() + " had followed topic " + input.topic()
                            + " to more partitions, and a job can start from this savepoint on that topic as it is. To move to another topic, stop the"
                            + " producers, wait until the job has no lag, and take a savepoint, which then leaves nothing to copy");
        }
        String hash = savepoint.writers().getLast().partitionerOf(input.stage()).orElseThrow();
        Partitioner partitioner = Stream.concat(Partitioner.known().stream(), Stream.of(Partitioner.NONE))
                .filter(known -> known.name().equals(hash))
                .findAny()
                .orElseThrow(
                        () -> new ProblemException(
                                "topic " + input.topic() + " is partitioned by " + hash
                                        + ", which only the job's code has. Copy its unread records with a producer that has that hash"));
        SavedPositions saved = new SavedPositions(savepoint, savepoint.inputs().indexOf(input));
        boolean timed = savepoint.writers().getLast().hasEventTimeIn(input.stage());
        long begunMillis = System.currentTimeMillis();
        return UnreadCopy.run(
                kafkaConfig, input, saved, partitioner, timed, target, order, onLoss, new UnreadCopy.Progress() {
                    @Override
                    public void onBegun(TopicId topic) throws IOException {
                        catalog.beginCopy(id, topic);
                    }

                    @Override
                    public void onFinished(TopicId topic) throws IOException {
                        new FinishedCopies(store).add(id, topic, begunMillis);
                        catalog.finishCopy(id, topic);
                    }
                });
    }

    private Catalog.Entry entryOf(SavepointId id) throws IOException {
        return catalog.find(id).orElseThrow(() -> new ProblemException(unknown(id)));
    }

    static String unknown(SavepointId id) {
        return "the store has no savepoint " + id + "; 'tidewater savepoint list' shows what it has";
    }

    private static SavepointInfo describe(Catalog.Entry entry) {
        Optional<Savepoint> manifest = entry.manifest();
        return new SavepointInfo(
                entry.id().text(),
                entry.condition().name().toLowerCase(Locale.ROOT),
                manifest.map(Savepoint::job),
                manifest.map(Savepoint::label).orElse(""),
                manifest.map(it -> Instant.ofEpochMilli(it.takenMillis()).toString()),
                manifest.map(Savepoint::bytes).orElse(0L),
                entry.usedBy(),
                Optional.of(entry.problem()).filter(problem -> !problem.isEmpty()));
    }
}
