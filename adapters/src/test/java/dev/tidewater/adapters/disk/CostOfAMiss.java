package dev.tidewater.adapters.disk;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.sst.SstFiles;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.worker.cache.CacheBudget;
import dev.tidewater.engine.worker.cache.StateAccess;
import dev.tidewater.engine.worker.state.KeyHandle;
import dev.tidewater.engine.worker.state.Loaded;
import dev.tidewater.engine.worker.state.PageSource;
import dev.tidewater.engine.worker.state.StateBackend;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Prints what the metering job's misses cost on one thread, with a real cache and real files. It is a benchmark, and no test. Run it with
 * the options in conf/worker.options and an empty directory with room for 1 GB, and read the last round. See journal/decisions/local-misses.md.
 */
final class CostOfAMiss implements PageSource {
    private record Slot(long wh, long seal) {}

    private static final Codec<Slot> SLOT = new Codec<>() {
        @Override
        public byte[] encode(Slot slot) {
            return ByteBuffer.allocate(16).putLong(slot.wh).putLong(slot.seal).array();
        }

        @Override
        public Slot decode(byte[] bytes, int offset, int length) {
            ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
            return new Slot(in.getLong(), in.getLong());
        }
    };

    private static final ValueSpec<byte[]> METER = new ValueSpec<>("meter", Codecs.BYTES);
    private static final MapSpec<Long, Slot> SLOTS = new MapSpec<>("slots", Codecs.LONG, SLOT);
    private static final int METERS = 12_000;
    private static final int DAY = 96;
    private static final int WEEK = 672;
    private static final int KEPT = 3_360;
    private static final long NOW = 1_998_624;

    /** In each of them one meter in a hundred has a late reading. */
    private static final int NEW_RUNS = Integer.getInteger("runs", 6);

    private static final int SLOTS_PER_FAST_READING = 3;
    private static final int BURST = 28;
    private static final int BATCH = Integer.getInteger("batch", 32);

    private final Path directory;
    private final SstFiles files;
    private final List<SstView> layers = new ArrayList<>();
    private final byte[][] keys = new byte[METERS][];
    private final SplittableRandom random = new SplittableRandom(1);
    private final StateAccess access = new StateAccess(new StateAccess.Shared(), this::await);
    private CacheBudget memory = new CacheBudget(1);
    private StateBackend cache = memory.newBackend(this);
    private long commit = 1;
    private long loads;
    private long events;
    private long seals;

    private CostOfAMiss(Path directory) throws IOException {
        this.directory = directory;
        this.files = new SstFiles(new LocalDisk(directory), new MemoryStore(), 4096, 64 << 20);
        files.allowDenseBlocks();
        Arrays.setAll(keys, meter -> Codecs.STRING.encode("m" + (10_000_000 + meter)));
        for (int part = 0; part < 8; part++) {
            int width = Slice.ALL.width() / 8;
            write("old" + part, new Slice(part * width, (part + 1) * width), NOW - KEPT, NOW - NEW_RUNS);
        }
        for (long slot = NOW - NEW_RUNS; slot < NOW; slot++) {
            write("new" + slot, Slice.ALL, slot, slot + 1);
        }
    }

    static void main(String[] arguments) throws Exception {
        CostOfAMiss bench = new CostOfAMiss(Path.of(arguments[0]));
        for (int round = 0; round < Integer.getInteger("rounds", 5); round++) {
            bench.warmRound();
        }
        for (int round = 0; round < Integer.getInteger("cold", 2); round++) {
            bench.coldRound();
        }
    }

    private void warmRound() {
        cache.close();
        memory = new CacheBudget(METERS * 3_300L);
        cache = memory.newBackend(this);
        time("first event", METERS, next -> read(next, NOW, 1));
        time("next quarter", 4 * METERS, next -> read(next, NOW + 1 + next / METERS, 1));
        time("usual", 4 * METERS, next -> read(next, NOW + 4, 0));
        time("fast clock", 20 * METERS, this::readOnAFastClock);
        time("bill", METERS / 2, this::bill);
        time("late reading", 2 * METERS, next -> read(next, NOW - random.nextInt(800, 2_500), 0));
        time("burst", METERS, next -> read(next / BURST, NOW - 2_500 + next % BURST * 60L, 0));
        System.out.println();
    }

    private void coldRound() throws Exception {
        dropPageCache();
        time("cold read", METERS / BATCH, _ -> readCold(nameOf(NOW - random.nextInt(800, 2_500)), false), BATCH);
        dropPageCache();
        time("cold history", METERS / BATCH / 8, _ -> readCold(CellNames.startOf(SLOTS.name()), true), BATCH);
        System.out.println();
    }

    private void dropPageCache() throws Exception {
        String script = "for f in old*; do sync $f; dd if=$f iflag=nocache count=0 status=none; done";
        new ProcessBuilder("sh", "-c", script)
                .directory(directory.toFile())
                .start()
                .waitFor();
    }

    private void readCold(byte[] from, boolean isWhole) {
        List<PageQuery> queries = new ArrayList<>();
        for (int i = 0; i < BATCH; i++) {
            byte[] key = keys[random.nextInt(METERS)];
            queries.add(
                    isWhole
                            ? new PageQuery(key, from, CellNames.endOfState(from), 256 << 10)
                            : new PageQuery(key, from, CellNames.after(from), 1, 400));
        }
        try {
            SstFiles.LoadBatch batch = files.newBatch();
            queries.forEach(query -> batch.announce(layers, query));
            for (PageQuery query : queries) {
                loads += batch.load(layers, query).isEmpty() ? 0 : 1;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void readOnAFastClock(int next) {
        read(next, NOW + 4 + (1L + next / METERS) * SLOTS_PER_FAST_READING, SLOTS_PER_FAST_READING);
        if (next % (3 * METERS) == 0) {
            cache.onFlushed(commit++);
        }
    }

    private void read(int next, long slot, int newSlots) {
        KeyHandle key = begin(next);
        byte[] counters = Objects.requireNonNull(access.state(METER).get());
        MapState<Long, Slot> slots = access.state(SLOTS);
        if (newSlots > 0) {
            slots.entries(slot - DAY + 1 - newSlots, slot - DAY + 1);
            slots.entries(slot - KEPT + 1 - newSlots, slot - KEPT + 1).forEach(entry -> slots.remove(entry.getKey()));
        }
        slots.get(slot);
        slots.put(slot, new Slot(next, slot));
        Objects.requireNonNull(slots.get(slot - WEEK));
        access.state(METER).set(counters);
        end(key);
    }

    private void bill(int next) {
        KeyHandle key = begin(next);
        for (Map.Entry<Long, Slot> entry : access.state(SLOTS).entries()) {
            seals ^= entry.getValue().seal();
        }
        end(key);
    }

    private KeyHandle begin(int next) {
        KeyHandle key = cache.open(keys[(int) (next * 7_919L % METERS)]);
        access.begin(key, null, false);
        return key;
    }

    private void end(KeyHandle key) {
        cache.apply(key, access.writes(), commit);
        if (++events % 32 == 0) {
            memory.sweep();
        }
    }

    @Override
    public void load(PageQuery query, int hash, boolean firstTouch, Consumer<List<Page>> then) {
        loads++;
        try {
            then.accept(files.load(layers, query, true));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public List<Page> loadAtOnce(PageQuery query, int hash, boolean firstTouch) {
        List<Page> pages = files.loadAtOnce(layers, query);
        loads += pages.isEmpty() ? 0 : 1;
        return pages;
    }

    private Loaded await(PageQuery query) {
        List<Loaded> loaded = new ArrayList<>();
        cache.load(cache.open(query.key()), query, false, loaded::add);
        return loaded.getFirst();
    }

    private void write(String name, Slice slice, long from, long until) throws IOException {
        ByteWriter groups = new ByteWriter(1 << 20);
        CellWriter cells = new CellWriter();
        byte[] meter = CellNames.startOf(METER.name());
        for (byte[] key : keys) {
            if (slice.contains(Keys.hash(key))) {
                cells.clear();
                cells.add(meter, meter.length, new byte[80], 0, 80);
                if (until == from + 1 && random.nextInt(100) == 0) {
                    addSlot(from - random.nextInt(1, DAY), cells);
                }
                for (long slot = from; slot < until; slot++) {
                    addSlot(slot, cells);
                }
                Groups.write(groups, Keys.hash(key), key, cells);
            }
        }
        files.foldState(name + ".values", name + ".entries", slice, List.of(groups.toArray()))
                .forEach(run -> layers.addFirst(SstView.of(run)));
    }

    private void addSlot(long slot, CellWriter cells) {
        byte[] name = nameOf(slot);
        cells.add(name, name.length, SLOT.encode(new Slot(random.nextInt(100, 500), random.nextLong())), 0, 16);
    }

    private static byte[] nameOf(long slot) {
        return new ByteWriter(16)
                .write(CellNames.startOf(SLOTS.name()))
                .write(Codecs.LONG.encode(slot))
                .toArray();
    }

    private void time(String what, int times, IntConsumer work) {
        time(what, times, work, 1);
    }

    private void time(String what, int times, IntConsumer work, int each) {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long nanos = threads.getCurrentThreadCpuTime();
        long bytes = threads.getCurrentThreadAllocatedBytes();
        loads = 0;
        for (int next = 0; next < times; next++) {
            work.accept(next);
        }
        double count = (double) times * each;
        System.out.printf(
                "%s %.1f us, %.1f KB, %.2f loads; ",
                what,
                (threads.getCurrentThreadCpuTime() - nanos) / 1e3 / count,
                (threads.getCurrentThreadAllocatedBytes() - bytes) / 1e3 / count,
                loads / count);
    }
}
