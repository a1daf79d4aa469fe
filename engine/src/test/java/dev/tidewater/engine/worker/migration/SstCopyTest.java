package dev.tidewater.engine.worker.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.Grant;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.RpcEndpoint;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstFiles;
import dev.tidewater.engine.storage.sst.SstVerifier;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.worker.lsm.RangeManifest;
import dev.tidewater.engine.worker.state.StateBackend;
import dev.tidewater.engine.worker.term.TermContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The test plays the tasks, and a network with the old owners on it. */
class SstCopyTest implements Tasks, Network {
    private static final byte[] KEY = {7};
    private static final byte[] NAME = CellNames.startOf("value");
    private static final PageQuery QUERY = new PageQuery(KEY, NAME, CellNames.after(NAME), 1);

    private final ManualLoop loop = new ManualLoop();
    private final Map<Address, Slice> held = new HashMap<>();
    private final List<Address> asked = new ArrayList<>();
    private final MemoryDisk sourceDisk = new MemoryDisk();
    private final MemoryDisk disk = new MemoryDisk();
    private final MemoryStore store = new MemoryStore();
    private Listener listener;
    private TermContext termContext;
    private MigrationContext migration;
    private RangeManifest lineage;
    private long landedAt;
    private int failedTasks;
    private int oldWorkers = Integer.MAX_VALUE;

    @Test
    void aWorkerThatLacksAFileIsAskedOnceHoweverManyOfTheEarlierEpochsItHad() throws IOException {
        oldWorkers = 2;
        SstCopy copy = copyOf(SstView.of(soundRun()), 30);
        held.replaceAll((_, _) -> new Slice(0, 1));

        finish(copy);

        assertThat(lineage.isLocal()).isTrue();
        assertThat(asked).hasSize(2).doesNotHaveDuplicates();
    }

    @Test
    void aFileOfASparedSourceComesFromTheStore() throws IOException {
        finishWithTheSourceSpared(copyOf(SstView.of(runOfManyKeys()), 1));

        assertThat(lineage.isLocal()).isTrue();
        assertThat(termContext.counters().twinReads).isPositive();
    }

    @Test
    void aSparedSourceStillSendsWhatTheStoreFailsToGive() throws IOException {
        SstCopy copy = copyOf(SstView.of(runOfManyKeys()), 1);
        store.delete("run");

        finishWithTheSourceSpared(copy);

        assertThat(failedTasks).isPositive();
        assertThat(lineage.isLocal()).isTrue();
        assertThat(copy.problem()).isEmpty();
    }

    @Test
    void aSourceIsSparedOnlyForAWhile() {
        SourceRelief relief = new SourceRelief(0);
        Address source = new Address("old:1");
        assertThat(relief.spare(source)).isTrue();

        relief.tick(Duration.ofSeconds(4).toNanos());
        assertThat(relief.isSpared(source)).isFalse();
    }

    @Test
    void aRunThatArrivedDamagedIsCopiedAgainFromTheStoreAndNotFromItsSource() throws IOException {
        SstView layer = runDamagedAtTheSource(false);
        SstCopy copy = copyOf(layer, 1);
        SstFiles files = termContext.localFiles().files();

        finish(copy);
        assertThat(termContext.counters().twinReads).isZero();
        files.read(List.of(layer), QUERY);
        assertThat(lineage.isLocal()).isFalse();

        finish(copy);
        assertThat(files.read(List.of(layer), QUERY).cells()).isNotEmpty();
        assertThat(failedTasks).isZero();
        assertThat(lineage.isLocal()).isTrue();
    }

    @Test
    void aDamagedRootCostsNoPauseForEachEpochThatOffersIt() throws IOException {
        finish(copyOf(runDamagedAtTheSource(true), 30));
        assertThat(lineage.isLocal()).isTrue();
        assertThat(landedAt).isLessThan(Duration.ofMillis(100).toNanos());
    }

    @Test
    void aRunThatASplitHadPartedComesFromTheOwnersOfItsPartsAndNotFromTheStore() throws IOException {
        int cut = Keys.HASH_LIMIT / 3;
        List<Slice> parts = List.of(new Slice(0, cut), new Slice(cut, Keys.HASH_LIMIT));
        finish(copyOf(new SstView(soundRun(), Slice.ALL), parts));
        assertThat(lineage.isLocal()).isTrue();
        assertThat(termContext.counters().twinReads).isZero();
        assertThat(termContext
                        .localFiles()
                        .files()
                        .read(lineage.layers(), QUERY)
                        .cells())
                .isNotEmpty();
    }

    @Test
    void allOldOwnersOfAJoinedRangeSendAtTheSameTime() throws IOException {
        int cut = Keys.HASH_LIMIT / 2;
        List<Slice> parts = List.of(new Slice(0, cut), new Slice(cut, Keys.HASH_LIMIT));
        List<SstView> layers = new ArrayList<>();
        for (Slice part : parts) {
            for (int layer = 0; layer < 8; layer++) {
                layers.add(new SstView(runOfKeys("run" + layers.size(), 100), part));
            }
        }

        finish(copyOf(layers, parts));

        assertThat(lineage.isLocal()).isTrue();
        assertThat(asked.subList(0, 4)).containsAll(held.keySet());
        assertThat(asked.reversed().subList(0, 4)).containsAll(held.keySet());
    }

    @Test
    void ofAFileThatTheDiskHasInPartOnlyTheRestIsSent() throws IOException {
        SstFile run = runOfManyKeys();
        finish(copyOf(new SstView(run, new Slice(0, Keys.HASH_LIMIT / 4 * 3)), 1));

        SstCopy ofTheWhole = copyOf(new SstView(run, Slice.ALL), 1);
        termContext.localFiles().leftovers().add("run");
        finish(ofTheWhole);

        assertThat(lineage.isLocal()).isTrue();
        assertThat(termContext.counters().movedBytes).isBetween(1L, run.size() / 3);
    }

    @Test
    void keysAreReadFromTheDiskAsSoonAsTheirPartOfAFileIsThere() throws IOException {
        List<SstView> layers = List.of(new SstView(runOfManyKeys(), Slice.ALL));
        SstCopy copy = copyOf(layers.getFirst(), 1);
        SstFiles files = termContext.localFiles().files();
        copy.resume();
        while (!files.mayHaveLocally(layers, Keys.HASH_LIMIT / 4)) {
            assertThat(loop.runNext()).isTrue();
        }

        int served = 0;
        for (int number = 0; number < 50_000; number++) {
            byte[] key = ByteBuffer.allocate(4).putInt(number).array();
            if (files.mayHaveLocally(layers, Keys.hash(key))) {
                assertThat(files.read(layers, QUERY.withKey(key)).cells()).endsWith(key);
                served++;
            }
        }

        assertThat(served).isBetween(12_000, 40_000);
        assertThat(files.storeReads()).isZero();
        assertThat(lineage.isLocal()).isFalse();
    }

    @Test
    void aFileOfAnEarlierTermServesWhatItHasBeforeItIsChecked() throws IOException {
        SstFile run = runOfManyKeys();
        finish(copyOf(new SstView(run, new Slice(0, Keys.HASH_LIMIT / 2)), 1));
        List<SstView> layers = List.of(SstView.of(run));
        SstFiles files = new SstFiles(disk, store, 1024, 1 << 20);
        files.markUnchecked("run");

        int lacking = 0;
        for (int number = 0; number < 1_000; number++) {
            byte[] key = ByteBuffer.allocate(4).putInt(number).array();
            List<Page> nearby = files.load(layers, QUERY.withKey(key), true);
            if (nearby.isEmpty()) {
                assertThat(Keys.hash(key)).isGreaterThanOrEqualTo(Keys.HASH_LIMIT / 2);
                lacking++;
            } else {
                assertThat(nearby.getFirst().cells()).containsSequence(key);
            }
        }

        assertThat(lacking).isPositive();
        assertThat(files.storeReads()).isZero();
        assertThat(files.isLocal(layers.getFirst())).isFalse();
    }

    @Test
    void missesWaitForEntriesFromTheStoreOnceTheyWouldCostMoreThanTheWholeCopy() throws IOException {
        byte[] entry = new ByteWriter(16).write(NAME).write(KEY).toArray();
        SstCopy copy = copyOf(new SstView(runOfOneCell(ColumnFamily.ENTRIES, entry), Slice.ALL), 0);
        copy.resume();
        migration.throttle().tick(100 << 20, 0);
        assertThat(copy.isAboutToHaveWorkingSet()).isFalse();
        assertThat(migration.throttle().isCheaperToCopy(20)).isFalse();
        assertThat(migration.throttle().isCheaperToCopy(200)).isTrue();

        copy.awaitAll();
        assertThat(copy.isAboutToHaveWorkingSet()).isTrue();

        finish(copy);
        assertThat(copy.isAboutToHaveWorkingSet()).isFalse();
    }

    @Test
    void theGoodPartOfAnOldFileIsNotOverwrittenFromADamagedStore() throws IOException {
        SstFile run = runOfManyKeys();
        SstView part = new SstView(run, new Slice(0, Keys.HASH_LIMIT / 2));
        finish(copyOf(part, 0));
        assertThat(damageOnTheDisk(part)).isEmpty();
        SstView whole = new SstView(run, Slice.ALL);
        assertThat(damageOnTheDisk(whole)).isPresent();
        sourceDisk.write("run", 5, new byte[] {(byte) ~sourceDisk.read("run", 5, 1)[0]}, 1);
        store.delete("run");
        store.upload("run", sourceDisk, run.size());

        SstCopy ofTheNextTerm = copyOf(whole, 0);
        termContext.localFiles().leftovers().add("run");
        finish(ofTheNextTerm);

        assertThat(damageOnTheDisk(part)).isEmpty();
        assertThat(damageOnTheDisk(whole)).isEmpty();
    }

    @Test
    void twoCopiesThatAreDamagedInDifferentBlocksMakeAGoodOne() throws IOException {
        SstFile run = runOfManyKeys();
        SstView whole = new SstView(run, Slice.ALL);
        SstCopy copy = copyOf(whole, 0);
        finish(copy);
        flip(sourceDisk, 5);
        store.delete("run");
        store.upload("run", sourceDisk, run.size());
        flip(disk, 3000);
        flip(disk, run.size() - 1);
        termContext.localFiles().files().forget("run");

        finish(copy);

        assertThat(lineage.isLocal()).isTrue();
        assertThat(damageOnTheDisk(whole)).isEmpty();
    }

    private static void flip(MemoryDisk where, long position) throws IOException {
        where.write("run", position, new byte[] {(byte) ~where.read("run", position, 1)[0]}, 1);
    }

    private Optional<?> damageOnTheDisk(SstView layer) throws IOException {
        SstVerifier check = new SstVerifier(layer, disk::read);
        Optional<?> damage = Optional.empty();
        while (damage.isEmpty() && !check.isDone()) {
            damage = check.step();
        }
        return damage;
    }

    private SstFile runOfManyKeys() throws IOException {
        return runOfKeys("run", 50_000);
    }

    private SstFile runOfKeys(String name, int keys) throws IOException {
        ByteWriter groups = new ByteWriter(64);
        IntStream.range(0, keys)
                .mapToObj(key -> ByteBuffer.allocate(4).putInt(key).array())
                .sorted(Comparator.<byte[]>comparingInt(Keys::hash).thenComparing(Arrays::compareUnsigned))
                .forEach(key -> {
                    CellWriter cells = new CellWriter();
                    cells.add(NAME, NAME.length, key, 0, key.length);
                    Groups.write(groups, Keys.hash(key), key, cells);
                });
        SstFile run = new SstFiles(sourceDisk, store, 1024, 0)
                .fold(name, ColumnFamily.VALUES, Slice.ALL, List.of(groups.toArray()))
                .orElseThrow();
        store.upload(name, sourceDisk, run.size());
        return run;
    }

    private SstCopy copyOf(SstView layer, int earlierEpochs) {
        return copyOf(layer, Collections.nCopies(earlierEpochs, Slice.ALL));
    }

    private SstCopy copyOf(SstView layer, List<Slice> earlierSlices) {
        return copyOf(List.of(layer), earlierSlices);
    }

    /** Each earlier owner has copied only its own slice of the runs. */
    private SstCopy copyOf(List<SstView> layers, List<Slice> earlierSlices) {
        Range range = Range.whole(0);
        Admission admission = new Admission(new Term(2), 0, null, 0, 0, 0, TopicId.UNKNOWN);
        Ports ports = new Ports(loop, null, this, this, disk, store, new Random(1));
        termContext = TermContext.open(
                ports,
                Settings.DEFAULTS,
                new JobTopology("job", List.of(), List.of()),
                admission,
                new RpcEndpoint(loop, this, ports.random()));
        migration = MigrationContext.open(termContext, new Topics("job"));
        List<Grant.Source> earlier = new ArrayList<>();
        List<Grant.Predecessor> predecessors = new ArrayList<>();
        for (Slice slice : earlierSlices) {
            Epoch epoch = new Epoch(earlier.size() + 1);
            Address owner = new Address("old:" + epoch.number() % oldWorkers);
            held.put(owner, slice);
            earlier.add(new Grant.Source(epoch, new Range(0, slice), owner));
            predecessors.add(new Grant.Predecessor(epoch, Optional.empty()));
        }
        Grant grant = new Grant(new Epoch(100), range, predecessors, -1, earlier, List.of(), false);
        PreviousOwners sources = new PreviousOwners(migration, grant, () -> {});
        lineage = new RangeManifest(
                Checkpoint.empty(new Epoch(100), range, 0).withLineage(layers, List.of()),
                admission,
                termContext.localFiles());
        StateBackend cache = termContext.memory().newBackend((_, _, _, _) -> {});
        WorkingSetCopy copy =
                new WorkingSetCopy(migration, sources, new Ancestry(grant, List.of()), lineage.slice(), cache);
        return new SstCopy(
                migration,
                sources,
                lineage,
                new WorkingSetRestore(
                        migration,
                        lineage,
                        cache,
                        copy,
                        new TakeoverLog(loop, Checkpoint.empty(grant.epoch(), range, 0), false),
                        () -> {}));
    }

    private SstFile soundRun() throws IOException {
        return runOfOneCell(ColumnFamily.VALUES, NAME);
    }

    private SstFile runOfOneCell(ColumnFamily family, byte[] name) throws IOException {
        CellWriter cells = new CellWriter();
        cells.add(name, name.length, KEY, 0, 1);
        ByteWriter groups = new ByteWriter(64);
        Groups.write(groups, Keys.hash(KEY), KEY, cells);
        SstFile run = new SstFiles(sourceDisk, store, 1024, 0)
                .fold("run", family, Slice.ALL, List.of(groups.toArray()))
                .orElseThrow();
        store.upload("run", sourceDisk, run.size());
        return run;
    }

    private SstView runDamagedAtTheSource(boolean inItsRoot) throws IOException {
        SstFile run = soundRun();
        long at = inItsRoot ? run.size() - 1 : 5;
        sourceDisk.write("run", at, new byte[] {(byte) ~sourceDisk.read("run", at, 1)[0]}, 1);
        return new SstView(run, Slice.ALL);
    }

    private void finishWithTheSourceSpared(SstCopy copy) {
        migration.throttle().tick(copy.bytesLeft(), 0);
        loop.runFor(Duration.ofSeconds(15).toNanos());
        migration.throttle().tick(copy.bytesLeft(), 0);
        held.keySet().forEach(migration.throttle().relief()::spare);
        finish(copy);
    }

    private void finish(SstCopy copy) {
        copy.resume();
        for (boolean landed = lineage.isLocal(); loop.runNext(); landed = lineage.isLocal()) {
            landedAt = landed ? landedAt : loop.nanos();
        }
    }

    @Override
    public void send(Address peer, Lane lane, byte[] message) {
        Message.Call call = (Message.Call) Message.FORMAT.decode(message);
        Request.ReadRun read = (Request.ReadRun) call.request();
        asked.add(peer);
        this.<Response>submit(
                Kind.UPKEEP,
                () -> held.get(peer).covers(read.layer().slice())
                        ? new Response.Bytes(
                                sourceDisk.read(read.layer().run().name(), read.position(), read.length()),
                                Optional.empty())
                        : new Response.Declined("no copy"),
                result -> listener.onMessage(
                        Message.FORMAT.encode(new Message.Reply(call.id(), ((Result.Ok<Response>) result).value()))));
    }

    @Override
    public <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then) {
        loop.schedule(0, () -> {
            try {
                then.accept(Result.ok(task.run()));
            } catch (IOException e) {
                failedTasks++;
                then.accept(Result.failed(Result.Fault.UNAVAILABLE, e.toString()));
            }
        });
    }

    @Override
    public Address address() {
        return new Address("new:1");
    }

    @Override
    public void listen(Listener newListener) {
        listener = newListener;
    }

    @Override
    public void connect(Address peer) {}
}
