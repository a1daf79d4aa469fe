package dev.tidewater.baselayer;

import com.sun.management.OperatingSystemMXBean;
import dev.tidewater.engine.cell.PageQuery;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** One run of one side. It prints lines of side, meters, figure and value. CPU time is the whole process's. */
public final class Trial {
    private static final int QUARTER_HOURS = 4;
    private static final int ROUNDS_PER_QUARTER_HOUR = 8;
    private static final int REMOTE_READS_AT_ONCE = 256;
    private static final Slice HALF = new Slice(0, Keys.HASH_LIMIT / 2);
    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    private final String side;
    private final int count;
    private final Path scratch;
    private final Meters meters;
    private final SlowStore store;
    private final BaseLayer layer;

    private Trial(String side, int count, Path scratch) throws Exception {
        this.side = side;
        this.count = count;
        this.scratch = scratch;
        this.meters = new Meters(count);
        this.store = new SlowStore(scratch.resolve("store"));
        Path disk = scratch.resolve("disk");
        this.layer = side.equals("runs")
                ? new Runs(disk, store)
                : Rocks.create(disk, new RocksTuning(side.contains("packed"), side.contains("leveled")), store);
    }

    public static void main(String[] arguments) throws Exception {
        Path scratch = Files.createTempDirectory(Path.of(arguments[2]), arguments[0]);
        try {
            new Trial(arguments[0], Integer.parseInt(arguments[1]), scratch).run();
        } finally {
            Directories.remove(scratch);
        }
    }

    private void run() throws Exception {
        try (layer) {
            write();
            read("head", 200_000, meters::head);
            read("slot", 60_000, meters::slot);
            read("exact-slot", 60_000, meters::exactSlot);
            read("history", 2_000, meters::history);
            failOver();
            split();
        }
    }

    private void write() throws Exception {
        Writes load = new Writes();
        while (!meters.isLoaded()) {
            load.add(meters.load());
        }
        load.report("load");
        Writes readings = new Writes();
        Writes crossings = new Writes();
        for (int quarter = 0; quarter < QUARTER_HOURS; quarter++) {
            crossings.add(meters.crossing());
            for (int round = 0; round < ROUNDS_PER_QUARTER_HOUR; round++) {
                readings.add(meters.readings());
            }
        }
        readings.report("readings");
        crossings.report("crossing");
        print("disk-MB", Directories.bytesIn(scratch.resolve("disk")) / 1e6);
    }

    /** The first pass is not timed: it warms the compiler and the caches. */
    private void read(String name, int reads, IntFunction<PageQuery> kind) throws Exception {
        digestOf(layer, anyQueries(reads / 2, kind));
        List<PageQuery> queries = anyQueries(reads, kind);
        long start = SYSTEM.getProcessCpuTime();
        long digest = digestOf(layer, queries);
        print(name + "-cpu-us", (SYSTEM.getProcessCpuTime() - start) / 1e3 / reads);
        print("digest-" + name, Long.toHexString(digest));
    }

    private void failOver() throws Exception {
        List<PageQuery> heads = IntStream.range(0, count).mapToObj(meters::head).toList();
        List<PageQuery> slots =
                IntStream.range(0, count / 10).mapToObj(meters::slot).toList();
        long start = System.nanoTime();
        long startCpu = SYSTEM.getProcessCpuTime();
        try (BaseLayer heir = layer.elsewhere(scratch.resolve("heir"))) {
            heir.openHeads();
            long digest = digestOf(heir, List.of(heads.get(count - 1)));
            print("first-head-s", (System.nanoTime() - start) / 1e9);
            digest += digestAtOnce(heir, heads.subList(0, count / 10));
            print("busy-heads-s", (System.nanoTime() - start) / 1e9);
            heir.openAll();
            digest += digestOf(heir, slots.subList(0, 1));
            print("first-slot-s", (System.nanoTime() - start) / 1e9);
            digest += digestAtOnce(heir, slots);
            print("busy-slots-s", (System.nanoTime() - start) / 1e9);
            digest += digestAtOnce(heir, heads);
            print("all-heads-s", (System.nanoTime() - start) / 1e9);
            heir.land();
            print("landed-s", (System.nanoTime() - start) / 1e9);
            print("failover-cpu-s", (SYSTEM.getProcessCpuTime() - startCpu) / 1e9);
            print("failover-requests", store.fetches.get());
            print("failover-fetched-MB", store.fetchedBytes.get() / 1e6);
            print("digest-failover", Long.toHexString(digest + digestOf(heir, anyQueries(200, meters::history))));
        }
        Directories.remove(scratch.resolve("heir"));
    }

    private void split() throws Exception {
        long start = System.nanoTime();
        layer.restrict(HALF);
        print("restrict-wall-ms", (System.nanoTime() - start) / 1e6);
        List<PageQuery> queries = anyQueries(200, meters::history);
        long digest = digestOf(layer, queries);
        long fetched = store.fetchedBytes.get();
        try (BaseLayer heir = layer.elsewhere(scratch.resolve("half"))) {
            heir.openHeads();
            heir.openAll();
            heir.land();
            digest += digestOf(heir, queries);
        }
        Directories.remove(scratch.resolve("half"));
        print("half-fetched-MB", (store.fetchedBytes.get() - fetched) / 1e6);
        long startCpu = SYSTEM.getProcessCpuTime();
        layer.compactFully();
        print("half-compaction-cpu-s", (SYSTEM.getProcessCpuTime() - startCpu) / 1e9);
        print("half-disk-MB", Directories.bytesIn(scratch.resolve("disk")) / 1e6);
        print("digest-split", Long.toHexString(digest + digestOf(layer, queries)));
    }

    private List<PageQuery> anyQueries(int reads, IntFunction<PageQuery> kind) {
        return IntStream.generate(meters::anyMeter).limit(reads).mapToObj(kind).toList();
    }

    private static long digestOf(BaseLayer source, List<PageQuery> queries) throws Exception {
        long digest = 0;
        for (PageQuery query : queries) {
            digest = digest * 31 + Keys.hash(source.read(query));
        }
        return digest;
    }

    private static long digestAtOnce(BaseLayer source, List<PageQuery> queries) throws Exception {
        LongAdder digest = new LongAdder();
        Parallel.forEach(queries, REMOTE_READS_AT_ONCE, query -> digest.add(Keys.hash(source.read(query))));
        return digest.sum();
    }

    private void print(String figure, Object value) {
        System.out.println(side + " " + count + " " + figure + " " + value);
    }

    /** The cost of some snapshots, with the compactions that they set off. */
    private final class Writes {
        private long cpuNanos;
        private long cells;
        private long bytes;
        private long objects;

        void add(Meters.Snapshot snapshot) throws Exception {
            bytes -= store.uploadedBytes.get();
            objects -= store.uploads.get();
            cpuNanos -= SYSTEM.getProcessCpuTime();
            layer.snapshot(snapshot.sections());
            cpuNanos += SYSTEM.getProcessCpuTime();
            bytes += store.uploadedBytes.get();
            objects += store.uploads.get();
            cells += snapshot.cells();
        }

        void report(String name) {
            print(name + "-cpu-ns", (double) cpuNanos / cells);
            print(name + "-uploaded-MB", bytes / 1e6);
            print(name + "-objects", objects);
        }
    }
}
