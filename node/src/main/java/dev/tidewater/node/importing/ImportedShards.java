package dev.tidewater.node.importing;

import dev.tidewater.adapters.snapshots.AtOnce;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.OneFile;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.node.problem.ProblemException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;

/** The shards of one import that are whole in the store. Each is a manifest with only its own parts. */
public final class ImportedShards {
    /** What a shard was given, whether or not it was its own: how many keys or lines, the sum of their hashes, and the watermark. */
    record Given(long count, long hashes, long watermark) {}

    private static final String SHARD = "shard-";
    private static final String GIVEN = "given-";
    private static final int GIVEN_BYTES = 3 * Long.BYTES;

    private final ObjectStore store;
    private final Catalog catalog;
    private final SavepointId id;

    public ImportedShards(ObjectStore store, SavepointId id) {
        this.store = store;
        this.catalog = new Catalog(store);
        this.id = id;
    }

    void requireUnwritten(int shard, int shards) throws IOException {
        requireNeverDeleted();
        if (catalog.find(id)
                .filter(entry -> entry.condition() != Catalog.Condition.INCOMPLETE)
                .isPresent()) {
            throw new ProblemException("the store has a savepoint " + id + " already; give another --id");
        }
        if (written().contains(nameOf(shard, shards))) {
            throw new ProblemException(
                    "shard %d/%d of %s is in the store already. Run 'tidewater savepoint finish-import', or start over with another --id"
                            .formatted(shard, shards, id));
        }
    }

    private void requireNeverDeleted() throws IOException {
        if (catalog.wasDeleted(id)) {
            throw new ProblemException(
                    "a savepoint " + id
                            + " has been deleted, and a late request of that deletion could destroy a new one; give another --id");
        }
    }

    void add(int shard, int shards, Savepoint share, Given given) throws IOException {
        byte[] note = ByteBuffer.allocate(GIVEN_BYTES)
                .putLong(given.count())
                .putLong(given.hashes())
                .putLong(given.watermark())
                .array();
        store.upload(noteOf(shard, shards), new OneFile(note), note.length);
        catalog.putManifest(nameOf(shard, shards), share);
    }

    /** Makes the savepoint exist, if all its shards do. It does no harm to call this again. */
    public Savepoint publish() throws IOException {
        Catalog.Entry entry =
                catalog.find(id).orElseThrow(() -> new ProblemException("no shard of " + id + " is in the store"));
        Savepoint whole = switch (entry.condition()) {
            case COMPLETE -> entry.manifest().orElseThrow();
            case UNREADABLE, DELETING -> throw new ProblemException(entry.problem());
            case INCOMPLETE -> {
                Savepoint joined = join();
                requireNeverDeleted();
                catalog.publish(joined);
                yield joined;
            }
        };
        store.deleteAll(written());
        store.deleteAll(store.list(id.instance() + "." + GIVEN));
        catalog.sweep(id, false);
        return whole;
    }

    private Savepoint join() throws IOException {
        List<Savepoint> shares = readAll();
        Savepoint first = shares.getFirst();
        if (shares.stream()
                .anyMatch(share -> !share.inputs().equals(first.inputs())
                        || !share.writers().equals(first.writers()))) {
            throw new ProblemException(
                    "the shards of " + id
                            + " were written for different jobs, topics or numbers of partitions. Delete it with --force, and give all shards the same options");
        }
        requireSameInput(shares.size());
        List<Checkpoint> parts = shares.stream()
                .flatMap(share -> share.parts().stream())
                .sorted(Comparator.comparing(Checkpoint::range))
                .toList();
        Savepoint whole = first.withParts(parts);
        Optional<String> lost = catalog.findLostRun(whole);
        if (lost.isPresent()) {
            throw new ProblemException("the store has lost " + lost.get() + ". Delete " + id
                    + " with --force, and import it again with another --id");
        }
        return whole;
    }

    /** A shard skips the keys of the others, which are lost unless those were given them too. */
    private void requireSameInput(int shards) throws IOException {
        Map<Integer, Optional<Given>> given = new ConcurrentHashMap<>();
        AtOnce.ask(IntStream.range(0, shards).boxed().toList(), shard -> given.put(shard, givenTo(shard, shards)));
        for (int shard = 1; shard < shards; shard++) {
            if (!Objects.equals(given.get(shard), given.get(0))) {
                throw new ProblemException(
                        "shards 0 and %d of %s were given different keys, lines, offsets or watermarks, or were written by different builds. Delete it with --force, and give every shard all the input and another --id"
                                .formatted(shard, id));
            }
        }
    }

    /** Earlier builds left no such note. */
    private Optional<Given> givenTo(int shard, int shards) throws IOException {
        if (store.size(noteOf(shard, shards)).isEmpty()) {
            return Optional.empty();
        }
        ByteBuffer note = ByteBuffer.wrap(store.read(noteOf(shard, shards), 0, GIVEN_BYTES));
        return Optional.of(new Given(note.getLong(), note.getLong(), note.getLong()));
    }

    private String noteOf(int shard, int shards) {
        return id.instance() + "." + GIVEN + shard + "-of-" + shards;
    }

    private List<Savepoint> readAll() throws IOException {
        List<String> names = written();
        List<Integer> counts = names.stream()
                .map(name -> Integer.valueOf(name.substring(name.lastIndexOf('-') + 1)))
                .distinct()
                .toList();
        if (counts.size() != 1) {
            throw new ProblemException(
                    counts.isEmpty()
                            ? "no shard of " + id + " has finished"
                            : "the shards of " + id + " disagree on how many they are: " + counts
                                    + ". Delete it with --force");
        }
        int shards = counts.getFirst();
        List<String> missing = IntStream.range(0, shards)
                .filter(shard -> !names.contains(nameOf(shard, shards)))
                .mapToObj(shard -> shard + "/" + shards)
                .toList();
        if (!missing.isEmpty()) {
            throw new ProblemException("these shards of " + id + " have not finished: " + String.join(", ", missing));
        }
        Map<String, Savepoint> shares = new ConcurrentSkipListMap<>();
        AtOnce.ask(names, name -> shares.put(name, catalog.readManifest(name)));
        return List.copyOf(shares.values());
    }

    private List<String> written() throws IOException {
        return store.list(id.instance() + "." + SHARD);
    }

    private String nameOf(int shard, int shards) {
        return id.instance() + "." + SHARD + shard + "-of-" + shards;
    }
}
