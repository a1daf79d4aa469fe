package dev.tidewater.adapters.disk;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.sst.SstFile;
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
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Prints what scans, flushes and compactions cost in processor time, with the collector and the kernel. It is a benchmark, and no test. Run it with
 * the options in conf/worker.options, an empty directory with room for 1 GB, and the names of some cases. See journal/decisions/cost-of-a-scan.md.
 */
final class CostOfAScan {
    private record Slot(long wh, long seal) {}

    private interface Work {
        void run(int next) throws IOException;
    }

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

    private static final MapSpec<Long, Slot> SLOTS = new MapSpec<>("slots", Codecs.LONG, SLOT);
    private static final MapSpec<String, Slot> BY_NAME = new MapSpec<>("names", Codecs.STRING, SLOT);
    private static final ListSpec<Slot> LIST = new ListSpec<>("list", SLOT);
    private static final int METERS = 6_000;
    private static final int DAY = 96;
    private static final int WEEK = 672;
    private static final int KEPT = Integer.getInteger("kept", 3_360);

    /** How far apart the numbers of two entries are. Times in milliseconds have far more. */
    private static final long STEP = Long.getLong("step", 1);

    private static final long NOW = 1_998_624;
    private static final int NEWER_RUNS = 3;
    private static final int BATCH = 16;
    private static final int ROUNDS = Integer.getInteger("rounds", 7);

    private final Path directory;
    private final LocalDisk disk;
    private final SstFiles files;
    private final List<SstView> layers = new ArrayList<>();
    private final byte[][] keys = new byte[METERS][];
    private final SplittableRandom random = new SplittableRandom(1);
    private long seals;

    private CostOfAScan(Path directory) throws IOException {
        this.directory = directory;
        this.disk = new LocalDisk(directory);
        this.files = new SstFiles(disk, new MemoryStore(), 4096, 64 << 20);
        if (!Boolean.getBoolean("plain")) {
            files.allowDenseBlocks();
        }
        Arrays.setAll(keys, meter -> Codecs.STRING.encode("m" + (10_000_000 + meter)));
        for (int part = 0; part < 8; part++) {
            int width = Slice.ALL.width() / 8;
            Slice slice = new Slice(part * width, (part + 1) * width);
            fold("old" + part, slice, List.of(section(slice, NOW - KEPT, NOW - NEWER_RUNS)))
                    .forEach(run -> layers.addFirst(SstView.of(run)));
        }
        for (long slot = NOW - NEWER_RUNS; slot < NOW; slot++) {
            fold("new" + slot, Slice.ALL, List.of(section(Slice.ALL, slot, slot + 1)))
                    .forEach(run -> layers.addFirst(SstView.of(run)));
        }
    }

    static void main(String[] arguments) throws IOException {
        CostOfAScan bench = new CostOfAScan(Path.of(arguments[0]));
        System.out.printf(
                "%.1f KB of files for each key%n",
                bench.layers.stream().mapToLong(SstView::bytes).sum() / 1e3 / METERS);
        for (int i = 1; i < arguments.length; i++) {
            bench.run(arguments[i]);
        }
    }

    private void run(String name) throws IOException {
        Owner owner = new Owner(this::load);
        for (int next = 0; next < 10 * METERS; next++) {
            owner.read(next);
        }
        switch (name) {
            case "bill" ->
                time(
                        name,
                        METERS,
                        next -> owner.call(next, state -> sum(slotsOf(state).entries())));
            case "walk" ->
                time(
                        name,
                        METERS,
                        next -> owner.call(next, state -> sum(slotsOf(state).scan())));
            case "back" ->
                time(
                        name,
                        METERS,
                        next -> owner.call(
                                next, state -> sum(slotsOf(state).scan().descending())));
            case "readers" -> time(name, METERS, this::loadInBatches);
            case "device" ->
                time(name, METERS / 4, next -> {
                    dropPageCacheIf(next == 0);
                    loadInBatches(next);
                });
            case "alone" ->
                time(name, METERS / 4, next -> {
                    dropPageCacheIf(next == 0);
                    seals += files.load(layers, wholeHistoryOf(next), true).size();
                });
            case "serve" ->
                time(
                        name,
                        METERS,
                        next -> seals += owner.serve(wholeHistoryOf(next)).pages().length);
            case "move" -> timeAMove(owner);
            case "small" -> timeSmallStates(owner);
            case "flush" -> timeFlushes();
            case "merge" -> timeMerges();
            default -> throw new IllegalArgumentException("there is no case " + name);
        }
        owner.cache.close();
    }

    /** Both owners, and no messages. */
    private void timeAMove(Owner old) throws IOException {
        Owner heir = new Owner(query -> old.serve(query).unpack());
        for (int next = 0; next < METERS; next++) {
            heir.read(next);
        }
        time("move", METERS, next -> heir.call(next, state -> sum(slotsOf(state).entries())));
    }

    /** These keys stay open, since to open one costs more than such a scan. */
    private void timeSmallStates(Owner owner) throws IOException {
        owner.flattens = false;
        for (int size : new int[] {1, 10, 300}) {
            for (int next = 0; next < 100; next++) {
                owner.call(next, state -> fill(state, size));
            }
            int times = 6_000_000 / (size + 10);
            long until = (NOW + size) * STEP;
            time(
                    size + " numbered",
                    times,
                    next -> owner.call(next % 100, state -> sum(slotsOf(state).entries(NOW * STEP, until))));
            time(
                    size + " named",
                    times,
                    next -> owner.call(
                            next % 100, state -> sum(state.state(BY_NAME).entries())));
            time(
                    size + " walked",
                    times,
                    next -> owner.call(
                            next % 100, state -> sum(state.state(BY_NAME).scan())));
            time(
                    size + " listed",
                    times,
                    next -> owner.call(
                            next % 100,
                            state -> seals += state.state(LIST).get().size()));
        }
    }

    private void fill(StateAccess state, int size) {
        for (long i = state.state(LIST).size(); i < size; i++) {
            slotsOf(state).put((NOW + i) * STEP, newSlot());
            state.state(BY_NAME).put("item-" + random.nextInt(1 << 30), newSlot());
            state.state(LIST).add(newSlot());
        }
    }

    /** For each key that a section has. */
    private void timeFlushes() throws IOException {
        List<byte[]> sections = new ArrayList<>();
        for (int commit = 0; commit < 8; commit++) {
            sections.add(section(Slice.ALL, NOW + commit / 3, NOW + commit / 3 + 1));
        }
        int each = sections.size() * METERS;
        time("flush", 40 * each, next -> {
            if (next % each == 0) {
                for (SstFile run : fold("flushed", Slice.ALL, sections)) {
                    disk.delete(run.name());
                }
            }
        });
    }

    /** For each key. */
    private void timeMerges() throws IOException {
        time("merge", METERS, next -> {
            if (next == 0) {
                files.merge("merged", layers, true, () -> false);
                disk.delete("merged");
            }
        });
        time("merge of new runs", 50 * METERS, next -> {
            if (next % METERS == 0) {
                files.merge("merged", layers.subList(0, NEWER_RUNS), false, () -> false);
                disk.delete("merged");
            }
        });
    }

    private static MapState<Long, Slot> slotsOf(StateAccess state) {
        return state.state(SLOTS);
    }

    private void sum(Iterable<? extends Map.Entry<?, Slot>> entries) {
        long seal = 0;
        for (Map.Entry<?, Slot> entry : entries) {
            seal ^= entry.getValue().seal();
        }
        seals += seal;
    }

    private byte[] keyOf(int next) {
        return keys[(int) (next * 7_919L % METERS)];
    }

    private PageQuery wholeHistoryOf(int next) {
        byte[] start = CellNames.startOf(SLOTS.name());
        return new PageQuery(keyOf(next), start, CellNames.endOfState(start), 256 << 10, 1);
    }

    private List<Page> load(PageQuery query) {
        try {
            List<Page> pages = files.loadAtOnce(layers, query);
            return pages.isEmpty() ? files.load(layers, query, true) : pages;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void loadInBatches(int next) throws IOException {
        if (next % BATCH == 0) {
            SstFiles.LoadBatch batch = files.newBatch();
            for (int i = next; i < next + BATCH; i++) {
                batch.announce(layers, wholeHistoryOf(i));
            }
            for (int i = next; i < next + BATCH; i++) {
                seals += batch.load(layers, wholeHistoryOf(i)).size();
            }
        }
    }

    private void dropPageCacheIf(boolean isDue) throws IOException {
        if (isDue) {
            String script = "for f in old*; do sync $f; dd if=$f iflag=nocache count=0 status=none; done";
            new ProcessBuilder("sh", "-c", script)
                    .directory(directory.toFile())
                    .start()
                    .onExit()
                    .join();
        }
    }

    private List<SstFile> fold(String name, Slice slice, List<byte[]> sections) throws IOException {
        return files.foldState(name + ".values", name + ".entries", slice, sections);
    }

    private byte[] section(Slice slice, long from, long until) {
        ByteWriter groups = new ByteWriter(1 << 20);
        CellWriter cells = new CellWriter();
        byte[] start = CellNames.startOf(SLOTS.name());
        for (byte[] key : keys) {
            if (slice.contains(Keys.hash(key))) {
                cells.clear();
                for (long slot = from; slot < until; slot++) {
                    byte[] name = new ByteWriter(32)
                            .write(start)
                            .write(Codecs.LONG.encode(slot * STEP))
                            .toArray();
                    cells.add(name, name.length, SLOT.encode(newSlot()), 0, 16);
                }
                Groups.write(groups, Keys.hash(key), key, cells);
            }
        }
        return groups.toArray();
    }

    private Slot newSlot() {
        return new Slot(random.nextInt(100, 500), random.nextLong());
    }

    /** Prints the median round, and the worst but for the first two, which are the compiler's. */
    private static void time(String what, int times, Work work) throws IOException {
        var process = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        double[] micros = new double[ROUNDS];
        long bytes = 0;
        long deviceBytes = 0;
        for (int round = -2; round < ROUNDS; round++) {
            deviceBytes = bytesFromDevice();
            long nanos = process.getProcessCpuTime();
            bytes = threads.getCurrentThreadAllocatedBytes();
            for (int next = 0; next < times; next++) {
                work.run(next);
            }
            micros[Math.max(round, 0)] = (process.getProcessCpuTime() - nanos) / 1e3 / times;
            bytes = threads.getCurrentThreadAllocatedBytes() - bytes;
            deviceBytes = bytesFromDevice() - deviceBytes;
        }
        Arrays.sort(micros);
        System.out.printf(
                "%-18s %8.2f us, at worst %8.2f; %7.2f KB new, %4.0f KB read%n",
                what, micros[ROUNDS / 2], micros[ROUNDS - 1], bytes / 1e3 / times, deviceBytes / 1e3 / times);
    }

    private static long bytesFromDevice() throws IOException {
        return Files.readAllLines(Path.of("/proc/thread-self/io")).stream()
                .filter(line -> line.startsWith("read_bytes: "))
                .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
                .sum();
    }

    /** A range's cache, which is nearly full. */
    private final class Owner implements PageSource {
        private final Function<PageQuery, List<Page>> source;
        private final CacheBudget memory = new CacheBudget(METERS * 4_000L);
        private final StateBackend cache = memory.newBackend(this);
        private final StateAccess access = new StateAccess(new StateAccess.Shared(), this::await);
        private boolean flattens = true;

        Owner(Function<PageQuery, List<Page>> source) {
            this.source = source;
        }

        /** Leaves the pages that a meter's readings leave, and shows the compiler their short scans. */
        void read(int next) {
            call(next, state -> {
                MapState<Long, Slot> slots = slotsOf(state);
                sum(slots.entries((NOW - DAY) * STEP, (NOW - DAY + 1) * STEP));
                sum(slots.entries((NOW - KEPT) * STEP, (NOW - KEPT + 1) * STEP));
                slots.get((NOW - WEEK) * STEP);
                slots.get(NOW * STEP);
                slots.put(NOW * STEP, newSlot());
            });
        }

        void call(int next, Consumer<StateAccess> function) {
            KeyHandle key = cache.open(keyOf(next));
            access.begin(key, null, false);
            function.accept(access);
            cache.apply(key, access.writes(), 1);
            if (flattens && next % 32 == 0) {
                memory.sweep();
            }
        }

        /** As an old owner answers a fetch. */
        PackedKey serve(PageQuery query) {
            KeyHandle key = cache.open(query.key());
            Loaded loaded = cache.restOf(key, query).map(this::await).orElse(Loaded.NONE);
            PackedKey answer = PackedKey.of(query.key(), cache.answer(key, loaded, query, 0));
            memory.sweep();
            return answer;
        }

        @Override
        public void load(PageQuery query, int hash, boolean firstTouch, Consumer<List<Page>> then) {
            then.accept(source.apply(query));
        }

        private Loaded await(PageQuery query) {
            List<Loaded> loaded = new ArrayList<>();
            cache.load(cache.open(query.key()), query, false, loaded::add);
            return loaded.getFirst();
        }
    }
}
