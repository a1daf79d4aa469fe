package dev.tidewater.engine.storage.savepoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.SstName;
import dev.tidewater.engine.storage.savepoint.Catalog.Condition;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.wire.WireFormat;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CatalogTest {
    private static final SavepointId ID = new SavepointId("job-1");
    private static final String RUN = new SstName(ID.instance(), new Term(1), 0).toString();
    private static final String TOMBSTONE = "deleted-savepoint.job-1";
    private static final String STRAY = new SstName(ID.instance(), new Term(2), 0).toString();

    private final Interruptible store = new Interruptible();
    private final Catalog catalog = new Catalog(store);

    private interface Action {
        void run() throws IOException;
    }

    /** Runs an action just before one of its calls. */
    private static final class Interruptible implements ObjectStore {
        final TreeMap<String, byte[]> objects = new TreeMap<>();
        TreeMap<String, byte[]> listed = objects;
        int callsUntilAction = -1;
        Action action = () -> {};

        @Override
        public void upload(String name, Disk disk, long size) throws IOException {
            call();
            objects.put(name, disk.read(name, 0, (int) size));
        }

        @Override
        public byte[] read(String name, long position, int length) throws IOException {
            call();
            if (!objects.containsKey(name)) {
                throw new IOException("no " + name);
            }
            return Arrays.copyOfRange(objects.get(name), (int) position, (int) position + length);
        }

        @Override
        public void delete(String name) throws IOException {
            call();
            objects.remove(name);
        }

        @Override
        public SortedMap<String, Long> sizes(String prefix) throws IOException {
            call();
            SortedMap<String, Long> sizes = new TreeMap<>();
            listed.subMap(prefix, prefix + '~').forEach((name, bytes) -> sizes.put(name, (long) bytes.length));
            return sizes;
        }

        @Override
        public OptionalLong size(String name) throws IOException {
            call();
            return objects.containsKey(name) ? OptionalLong.of(objects.get(name).length) : OptionalLong.empty();
        }

        @Override
        public String location() {
            return "in memory";
        }

        private void call() throws IOException {
            if (callsUntilAction-- == 0) {
                action.run();
            }
        }
    }

    @Test
    void aClaimAndADeletionNeverBothSucceedHoweverTheyInterleave() throws IOException {
        for (int call = 0; call < 5; call++) {
            Catalog.Entry entry = publish();
            AtomicBoolean claimed = new AtomicBoolean();
            store.action = () -> claimed.set(catalog.claim(ID, "heir", 1).isEmpty());
            store.callsUntilAction = call;

            boolean deleted = catalog.delete(entry, false).isEmpty();

            assertThat(claimed.get())
                    .as("claimed before call %d", call)
                    .isEqualTo(call == 0)
                    .isNotEqualTo(deleted);
            assertThat(store.objects.containsKey(RUN)).isEqualTo(claimed.get());
        }
    }

    @Test
    void aDeletionThatWasCutShortLeavesNothingThatLooksUsableAndCanBeRepeated() throws IOException {
        for (int call = 1; call < 5; call++) {
            Catalog.Entry entry = publish();
            store.action = () -> {
                throw new IOException("the store is down");
            };
            store.callsUntilAction = call;
            assertThatThrownBy(() -> catalog.delete(entry, false)).hasMessage("the store is down");

            assertThat(entry().condition()).isEqualTo(Condition.DELETING);
            assertThat(catalog.delete(entry(), false)).isEmpty();
            assertThat(store.objects).containsOnlyKeys(TOMBSTONE);
        }
    }

    @Test
    void aDeletionDoesNotTakeTheNoteOfAnUnfinishedCopyAwayInSilence() throws IOException {
        TopicId target = new TopicId(1, 2);
        publish();
        catalog.beginCopy(ID, target);
        String note = catalog.findUnfinishedCopy(target).orElseThrow();

        assertThat(catalog.delete(entry(), false)).get().asString().contains("has failed, or still runs", note);
        assertThat(entry().condition()).isEqualTo(Condition.COMPLETE);
        assertThat(catalog.findUnfinishedCopy(target)).contains(note);

        store.objects.remove(note);
        assertThat(catalog.delete(entry(), false)).isEmpty();
    }

    @Test
    void theNotesOfCopiesOutliveTheSavepointSinceItsImportNeedsThem() throws IOException {
        TopicId finished = new TopicId(1, 2);
        TopicId unfinished = new TopicId(3, 4);
        publish();
        new FinishedCopies(store).add(ID, finished, 7);
        catalog.beginCopy(ID, unfinished);

        assertThat(catalog.delete(entry(), true)).isEmpty();

        assertThat(catalog.list()).isEmpty();
        assertThat(new FinishedCopies(store).findBegunMillis(finished)).contains(7L);
        assertThat(catalog.findUnfinishedCopy(unfinished)).isPresent();
        catalog.finishCopy(ID, unfinished);
        assertThat(catalog.findUnfinishedCopy(unfinished)).isEmpty();
    }

    @Test
    void oneThatIsClaimedOrHasNoManifestYetIsDeletedOnlyByForce() throws IOException {
        publish();
        assertThat(catalog.claim(ID, "heir", 1)).isEmpty();
        assertThat(catalog.delete(entry(), false).orElseThrow()).contains("still read by heir");
        assertThat(entry().condition()).isEqualTo(Condition.COMPLETE);

        catalog.release(ID, "heir");
        store.objects.remove(ID.prefix() + "manifest");
        assertThat(catalog.delete(entry(), false).orElseThrow()).contains("is not complete");
        assertThat(catalog.delete(entry(), true)).isEmpty();
        assertThat(store.objects).containsOnlyKeys(TOMBSTONE);
    }

    @Test
    void aDeletionWhoseListingLagsLeavesASavepointThatHasJustBeenClaimed() throws IOException {
        Catalog.Entry entry = publish();
        TreeMap<String, byte[]> before = new TreeMap<>(store.objects);
        assertThat(catalog.claim(ID, "heir", 1)).isEmpty();
        store.listed = before;

        assertThat(catalog.delete(entry, false)).get().asString().contains("listings lag");
        assertThat(store.objects).containsKey(RUN);
    }

    @Test
    void aClaimWhoseListingLagsDoesNotMissADeletion() throws IOException {
        Catalog.Entry entry = publish();
        TreeMap<String, byte[]> before = new TreeMap<>(store.objects);
        store.action = () -> {
            store.listed = before;
            assertThatThrownBy(() -> catalog.claim(ID, "heir", 1)).hasMessageContaining("does not list the claim");
        };
        store.callsUntilAction = 2;

        assertThat(catalog.delete(entry, false)).isEmpty();
    }

    @Test
    void aMissingRunOrAnotherFormatIsSaidAndStopsAClaim() throws IOException {
        Savepoint savepoint = publish().manifest().orElseThrow();
        store.objects.remove(RUN);
        assertThat(catalog.claim(ID, "heir", 1).orElseThrow()).contains("has lost its run " + RUN);

        byte[] later = new WireFormat<>(Savepoint.class, 99).encode(savepoint);
        store.objects.put(
                ID.prefix() + "manifest",
                new ByteWriter(4).writeInt(later.length).write(later).toArray());
        assertThat(entry().problem())
                .contains("has format 99, which is feature level 97, but this build supports levels 1 to 4");
    }

    @Test
    void aDeposedControllerThatIsRefusedLeavesItsSuccessorsClaim() throws IOException {
        Action damageTheManifest = () -> store.objects.get(ID.prefix() + "manifest")[4] ^= 1;
        Action markForDeletion = () -> store.objects.put(ID.prefix() + "deleting", new byte[1]);
        for (Action mishap : List.of(damageTheManifest, markForDeletion)) {
            publish();
            assertThat(catalog.claim(ID, "heir", 2)).isEmpty();
            mishap.run();

            assertThat(catalog.claim(ID, "heir", 1)).isPresent();

            assertThat(catalog.delete(entry(), false)).get().asString().contains("still read by heir");
            assertThat(store.objects).containsKey(RUN);
        }
    }

    @Test
    void aJobLetsGoOfAllItsControllersClaimsAndOfNoOtherJobs() throws IOException {
        publish();
        assertThat(catalog.claim(ID, "heir", 1)).isEmpty();
        assertThat(catalog.claim(ID, "heir", 2)).isEmpty();
        assertThat(catalog.claim(ID, "heir.1", 1)).isEmpty();
        assertThat(entry().usedBy()).containsExactlyInAnyOrder("heir", "heir.1");

        catalog.release(ID, "heir");

        assertThat(entry().usedBy()).containsExactly("heir.1");
    }

    @Test
    void aSweepTakesOnlyRunsThatTheManifestDoesNotName() throws IOException {
        publish();
        store.objects.put(STRAY, new byte[1]);

        catalog.sweep(ID, false);

        assertThat(store.objects).containsOnlyKeys(RUN, ID.prefix() + "manifest");
    }

    @Test
    void aSavepointIsCompleteOnlyIfItCoversEveryKeyOfEveryStage() throws IOException {
        Output<String, String> between = Output.internal("between", Codecs.STRING, Codecs.STRING);
        Job job = Job.reading("in", Codecs.STRING, Codecs.STRING)
                .writing(between)
                .process((_, _, _) -> {})
                .then(Job.reading(between).process((_, _, _) -> {}));
        List<JobSchema> writers = List.of(JobSchema.of(job, List.of()));
        Savepoint.Input first = new Savepoint.Input("in", "in", false, 1);
        List<Savepoint.Input> both = List.of(first, new Savepoint.Input("between", "between", true, 1));
        Range front = new Range(1, new Slice(0, 100));
        Range back = new Range(1, new Slice(100, Slice.ALL.until()));

        assertThat(conditionOf(both, writers, Range.whole(0), back, front)).isEqualTo(Catalog.Condition.COMPLETE);
        assertThat(conditionOf(List.of(first), writers, Range.whole(0))).isEqualTo(Catalog.Condition.UNREADABLE);
        assertThat(conditionOf(both, writers, Range.whole(0))).isEqualTo(Catalog.Condition.UNREADABLE);
        assertThat(conditionOf(both, writers, Range.whole(0), front)).isEqualTo(Catalog.Condition.UNREADABLE);
        assertThat(conditionOf(both, writers, Range.whole(0), back)).isEqualTo(Catalog.Condition.UNREADABLE);
    }

    private Catalog.Condition conditionOf(List<Savepoint.Input> inputs, List<JobSchema> writers, Range... ranges)
            throws IOException {
        List<Checkpoint> parts = Stream.of(ranges)
                .map(range -> Checkpoint.empty(new Epoch(1), range, 0))
                .toList();
        store.objects.clear();
        catalog.publish(new Savepoint(ID, "job", "", 0, inputs, writers, parts));
        return entry().condition();
    }

    private Catalog.Entry publish() throws IOException {
        store.objects.clear();
        store.objects.put(RUN, new byte[1]);
        SstView layer = new SstView(new SstFile(RUN, 1, 1, Slice.ALL, ColumnFamily.VALUES), Slice.ALL);
        Checkpoint part = Checkpoint.empty(new Epoch(1), Range.whole(0), 0).withLineage(List.of(layer), List.of());
        catalog.publish(new Savepoint(ID, "job", "", 0, List.of(), List.of(), List.of(part)));
        return entry();
    }

    private Catalog.Entry entry() throws IOException {
        return catalog.find(ID).orElseThrow();
    }
}
