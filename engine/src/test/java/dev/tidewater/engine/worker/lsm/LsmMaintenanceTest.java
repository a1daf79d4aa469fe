package dev.tidewater.engine.worker.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.TermCounters;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class LsmMaintenanceTest implements Loop, Tasks, LsmMaintenance.Listener {
    private static final Settings SETTINGS = new Settings(
            Duration.ZERO,
            1 << 20,
            1 << 20,
            10_000,
            Duration.ZERO,
            1024,
            1024,
            0,
            Duration.ofSeconds(1),
            Duration.ofSeconds(1),
            Duration.ofSeconds(1),
            Settings.DEFAULTS.callTimeout());

    private final Deque<Runnable> ready = new ArrayDeque<>();
    private final List<Runnable> longMerges = new ArrayList<>();
    private final TermCounters counters = new TermCounters();
    private final Ports ports = new Ports(this, null, null, this, new MemoryDisk(), new MemoryStore(), new Random(1));
    private final LocalSstFiles localFiles = new LocalSstFiles(ports, SETTINGS, "job", new Term(1));
    private final RangeManifest lineage = new RangeManifest(
            Checkpoint.empty(new Epoch(1), Range.whole(0), 0),
            new Admission(new Term(1), 0, null, 0, 0, 0, TopicId.UNKNOWN),
            localFiles);
    private final LsmMaintenance upkeep = new LsmMaintenance(ports, SETTINGS, lineage, localFiles, counters, this);
    private long commit;
    private boolean nextTaskFails;

    @Test
    void shortMergesKeepARangeGoingWhileALongOneTakesItsTime() throws IOException {
        while (longMerges.isEmpty()) {
            snapshot("history-" + commit, 10_000);
        }
        long mergesBefore = counters.merges;
        for (int i = 0; i < 200; i++) {
            snapshot("hot", 100);
            assertThat(upkeep.isFarBehind()).isFalse();
        }
        assertThat(counters.merges).isGreaterThan(mergesBefore);
        assertThat(longMerges).hasSize(1);

        int layersBefore = lineage.layers().size();
        longMerges.getFirst().run();
        runReady();
        longMerges.getLast().run();
        runReady();

        assertThat(lineage.layers().size()).isLessThan(layersBefore);
        assertThat(valueOf("history-0")).hasSize(10_000);
        assertThat(valueOf("hot")).isEqualTo(valueOfCommit(commit, 100));
    }

    @Test
    void aSnapshotThatIsUploadedBeforeAnEarlierOneWaitsForIt() throws IOException {
        long unsettled = localFiles.settledBelow();
        Runnable earlier = startTwoSnapshotsAndUploadTheLater();
        assertThat(lineage.layers()).isEmpty();
        assertThat(localFiles.settledBelow()).isEqualTo(unsettled);

        earlier.run();
        runReady();
        assertBothAreSavedInOrder();
    }

    @Test
    void aSnapshotThatFailsIsWrittenAgainBeneathTheLaterOne() throws IOException {
        Runnable earlier = startTwoSnapshotsAndUploadTheLater();
        nextTaskFails = true;
        earlier.run();
        runReady();
        assertBothAreSavedInOrder();
    }

    @Test
    void aHandoverAbandonsASnapshotThatWaitsForOneThatFails() {
        Runnable earlier = startTwoSnapshotsAndUploadTheLater();
        upkeep.freeze();
        nextTaskFails = true;
        earlier.run();
        runReady();
        assertThat(lineage.layers()).isEmpty();
        assertThat(lineage.recent()).hasSize(3);
        assertThat(localFiles.settledBelow())
                .isEqualTo(2L * ColumnFamily.ofState().size());
    }

    @Test
    void aReadThatNeedsOnlyEarlyCommitsPassesOverLaterSnapshots() {
        snapshot("cold", 100);
        List<SstView> first = lineage.layers();
        snapshot("hot", 100);

        assertThat(lineage.readableStateThrough(0)).isEmpty();
        assertThat(lineage.readableStateThrough(1)).isEqualTo(first);
        assertThat(lineage.readableStateThrough(2)).hasSize(2);
    }

    /** A purge may drop the repeated cells from the snapshot. */
    @Test
    void itDoesNotPassOverASpillThatRepeatsAnEarlierSnapshot() {
        write("cold", 100);
        assertThat(upkeep.snapshotIfDue(commit, true, false)).isTrue();
        write("hot", 100);
        upkeep.spill(commit, true);
        runReady();
        upkeep.parkSpilled();
        assertThat(upkeep.flushParked((_, _) -> {}, false)).isTrue();
        runReady();

        assertThat(lineage.spilledRuns()).isEmpty();
        assertThat(lineage.readableStateThrough(1)).hasSize(2).isEqualTo(lineage.layers());
    }

    /** Returns the task that writes the earlier one. */
    private Runnable startTwoSnapshotsAndUploadTheLater() {
        write("cold", 100);
        write("hot", 100);
        assertThat(upkeep.snapshotIfDue(commit, true, true)).isTrue();
        Runnable earlier = ready.removeFirst();
        write("hot", 100);
        assertThat(upkeep.overlapSnapshot(commit - 1)).isFalse();
        assertThat(upkeep.overlapSnapshot(commit)).isTrue();
        runReady();
        return earlier;
    }

    private void assertBothAreSavedInOrder() throws IOException {
        assertThat(upkeep.isSnapshotting()).isFalse();
        assertThat(lineage.recent()).isEmpty();
        assertThat(valueOf("cold")).isEqualTo(valueOfCommit(1, 100));
        assertThat(valueOf("hot")).isEqualTo(valueOfCommit(3, 100));
    }

    private void snapshot(String key, int bytes) {
        write(key, bytes);
        assertThat(upkeep.snapshotIfDue(commit, true, false)).isTrue();
        runReady();
        upkeep.mergeIfDue();
        runReady();
    }

    private void write(String key, int bytes) {
        byte[] name = CellNames.startOf("value");
        CellWriter cells = new CellWriter();
        cells.add(name, name.length, valueOfCommit(++commit, bytes), 0, bytes);
        ByteWriter groups = new ByteWriter(bytes);
        byte[] keyBytes = key.getBytes(StandardCharsets.UTF_8);
        Groups.write(groups, Keys.hash(keyBytes), keyBytes, cells);
        lineage.add(new RangeManifest.Change(commit, commit, 0, 0, groups.toArray()));
    }

    private byte[] valueOf(String key) throws IOException {
        byte[] name = CellNames.startOf("value");
        Page page = localFiles
                .files()
                .read(
                        lineage.layers(),
                        new PageQuery(key.getBytes(StandardCharsets.UTF_8), name, CellNames.after(name), 1));
        CellReader cell = new CellReader().reset(page.cells());
        assertThat(cell.next()).isTrue();
        return Arrays.copyOfRange(cell.array(), cell.valueStart(), cell.valueStart() + cell.valueLength());
    }

    private static byte[] valueOfCommit(long commit, int bytes) {
        byte[] value = new byte[bytes];
        new Random(commit).nextBytes(value);
        return value;
    }

    private void runReady() {
        while (!ready.isEmpty()) {
            ready.removeFirst().run();
        }
    }

    @Override
    public <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then) {
        Runnable run = () -> {
            boolean fails = nextTaskFails;
            nextTaskFails = false;
            try {
                then.accept(fails ? Result.failed(Result.Fault.UNAVAILABLE, "disk full") : Result.ok(task.run()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
        (kind == Kind.LONG_MERGE ? longMerges : ready).add(run);
    }

    @Override
    public long nanos() {
        return 0;
    }

    @Override
    public long wallMillis() {
        return 0;
    }

    @Override
    public void schedule(long delayNanos, Runnable action) {
        ready.add(action);
    }

    @Override
    public void onSnapshot(long throughCommit) {}

    @Override
    public void onLineageChanged() {}
}
