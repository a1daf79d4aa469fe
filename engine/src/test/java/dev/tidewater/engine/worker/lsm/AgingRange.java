package dev.tidewater.engine.worker.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.OutputDoubt.Kind;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.worker.migration.ManualLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One range of meters whose history slides, with real files and the real compactor, at a small scale. Each step is a quarter hour: every
 * meter gains a slot and loses its oldest, one in ten corrects a slot of the last day, and a flush follows.
 *
 * <p>As a program it takes METERS SLOTS FILE_BYTES STEPS, and prints the figures of journal/decisions/small-files.md.
 */
final class AgingRange implements Tasks {
    private static final int SLOTS_PER_DAY = 96;
    private static final byte[] STATE = CellNames.startOf("slots");

    final DoubleSummaryStatistics space = new DoubleSummaryStatistics();
    final IntSummaryStatistics depth = new IntSummaryStatistics();
    final LongSummaryStatistics uploads = new LongSummaryStatistics();

    /** For each hour, the share of the files' bytes that a savepoint of an hour before would lack. */
    final DoubleSummaryStatistics newInAnHour = new DoubleSummaryStatistics();

    private final Set<SstFile> anHourAgo = new HashSet<>();
    private final ManualLoop loop = new ManualLoop();
    private final MemoryDisk disk = new MemoryDisk();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Random random = new Random(1);
    private final List<NavigableMap<Integer, byte[]>> meters = new ArrayList<>();
    private final Ports ports;
    private final Settings settings;
    private final LocalSstFiles localFiles;
    private final int slots;
    private final long liveBytes;
    private RangeManifest lineage;
    private Compactor compactor;
    private int nextSlot;
    private int flushes;

    AgingRange(int meterCount, int slots, long fileBytes) throws IOException {
        MemoryStore store = new MemoryStore() {
            @Override
            public synchronized void upload(String name, Disk from, long size) {
                uploads.accept(size);
            }
        };
        this.ports = new Ports(loop, null, null, this, disk, store, new Random(1));
        this.settings = withFilesOf(fileBytes);
        this.localFiles = new LocalSstFiles(ports, settings, "job", new Term(1));
        this.slots = slots;
        begin(Checkpoint.empty(new Epoch(1), Range.whole(0), 0));
        IntStream.range(0, meterCount).forEach(_ -> meters.add(new TreeMap<>()));
        this.liveBytes = flush(slots);
    }

    public static void main(String[] arguments) throws IOException {
        int[] numbers = Stream.of(arguments).mapToInt(Integer::parseInt).toArray();
        AgingRange range = new AgingRange(numbers[0], numbers[1], numbers[2]);
        range.age(numbers[3]);
        System.out.printf(
                "live %d; disk %.2f, at most %.2f; depth %.1f, at most %d; written %.1f; %d files, largest %d%n",
                range.liveBytes,
                range.space.getAverage(),
                range.space.getMax(),
                range.depth.getAverage(),
                range.depth.getMax(),
                range.writtenPerNewByte(),
                range.lineage.layers().size(),
                range.uploads.getMax());
        System.out.printf(
                "new in an hour %.3f, at most %.3f%n", range.newInAnHour.getAverage(), range.newInAnHour.getMax());
    }

    /** The disk is measured after every task, once the first file, which is as large as the range, has gone. */
    void age(int steps) throws IOException {
        for (int step = 0; step < steps; step++) {
            uploads.accept(flush(1));
            loop.runFor(Duration.ofMinutes(15).toNanos());
            for (compactor.startIfDue(); !tasks.isEmpty(); compactor.startIfDue()) {
                tasks.remove().run();
                measureDisk();
            }
            depth.accept(lineage.depth(ColumnFamily.ENTRIES));
            if (nextSlot % 4 == 0) {
                measureHour();
            }
        }
    }

    private void measureHour() {
        List<SstFile> files =
                lineage.layers().stream().map(SstView::run).distinct().toList();
        if (!anHourAgo.isEmpty()
                && anHourAgo.stream().noneMatch(file -> file.name().equals("flush-0"))) {
            long added = files.stream()
                    .filter(file -> !anHourAgo.contains(file))
                    .mapToLong(SstFile::size)
                    .sum();
            newInAnHour.accept(
                    (double) added / files.stream().mapToLong(SstFile::size).sum());
        }
        anHourAgo.clear();
        anHourAgo.addAll(files);
    }

    /** Splits the range at some hash and joins it again, as a day's rescales do. */
    void splitAndJoin() {
        Checkpoint whole = Checkpoint.empty(new Epoch(1), Range.whole(0), 0).withLineage(lineage.layers(), List.of());
        int hash = random.nextInt(1, Keys.HASH_LIMIT);
        List<Checkpoint> parts = Stream.of(new Slice(0, hash), new Slice(hash, Keys.HASH_LIMIT))
                .map(slice -> Checkpoint.inherit(new Epoch(2), new Range(0, slice), List.of(whole)))
                .toList();
        RangeManifest old = lineage;
        begin(Checkpoint.inherit(new Epoch(3), Range.whole(0), parts));
        old.close();
    }

    double writtenPerNewByte() {
        return (double) uploads.getSum() / liveBytes * slots / (nextSlot - slots);
    }

    void assertEveryMeterIsRight() throws IOException {
        for (int meter = 0; meter < meters.size(); meter++) {
            PageQuery all = new PageQuery(keyOf(meter), STATE, CellNames.endOfState(STATE), Integer.MAX_VALUE);
            assertThat(localFiles.files().read(lineage.layers(), all).cells())
                    .isEqualTo(cellsOf(meters.get(meter)).toArray());
        }
    }

    @Override
    public <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then) {
        tasks.add(() -> {
            try {
                then.accept(Result.ok(task.run()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private void begin(Checkpoint start) {
        lineage = new RangeManifest(start, new Admission(new Term(1), 0, null, 0, 0, 0, TopicId.UNKNOWN), localFiles);
        compactor = new Compactor(ColumnFamily.ENTRIES, ports, settings, lineage, localFiles, () -> false, () -> {});
    }

    private long flush(int newSlots) throws IOException {
        ByteWriter groups = new ByteWriter(1024);
        nextSlot += newSlots;
        for (int meter = 0; meter < meters.size(); meter++) {
            NavigableMap<Integer, byte[]> changes = new TreeMap<>();
            IntStream.range(nextSlot - newSlots, nextSlot).forEach(slot -> changes.put(slot, someValue()));
            if (random.nextInt(10) == 0) {
                changes.put(nextSlot - 1 - random.nextInt(Math.min(SLOTS_PER_DAY, slots / 35)), someValue());
            }
            meters.get(meter).putAll(changes);
            while (meters.get(meter).size() > slots) {
                changes.put(meters.get(meter).pollFirstEntry().getKey(), null);
            }
            Groups.write(groups, Keys.hash(keyOf(meter)), keyOf(meter), cellsOf(changes));
        }
        SstFile file = localFiles
                .files()
                .fold("flush-" + flushes++, ColumnFamily.ENTRIES, Slice.ALL, List.of(groups.toArray()))
                .orElseThrow();
        lineage.snapshotSaved(List.of(SstView.of(file)), flushes, flushes);
        return file.size();
    }

    private void measureDisk() throws IOException {
        long bytes = 0;
        for (String name : disk.list()) {
            bytes += disk.bytesOf(name).length;
        }
        if (!disk.list().contains("flush-0")) {
            space.accept((double) bytes / liveBytes);
        }
    }

    private byte[] someValue() {
        byte[] value = new byte[10];
        random.nextBytes(value);
        return value;
    }

    private static byte[] keyOf(int meter) {
        return ("m" + meter).getBytes(StandardCharsets.UTF_8);
    }

    private static CellWriter cellsOf(NavigableMap<Integer, byte[]> slots) {
        CellWriter cells = new CellWriter();
        slots.forEach((slot, value) -> {
            byte[] name = ByteBuffer.allocate(STATE.length + Long.BYTES)
                    .put(STATE)
                    .putLong(slot)
                    .array();
            cells.add(name, name.length, value == null ? STATE : value, 0, value == null ? -1 : value.length);
        });
        return cells;
    }

    private static Settings withFilesOf(long bytes) {
        Settings usual = Settings.DEFAULTS;
        return new Settings(
                usual.commitInterval(),
                usual.commitBytes(),
                usual.cacheBytes(),
                bytes / 4,
                usual.snapshotAge(),
                usual.blockBytes(),
                usual.transferChunkBytes(),
                0,
                usual.moveDeadline(),
                usual.failureTimeout(),
                usual.collectionInterval(),
                usual.callTimeout());
    }
}
