package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.sst.WorkingSetScan;
import dev.tidewater.engine.worker.state.SavedSet;
import dev.tidewater.engine.worker.state.WorkingSetPart;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/**
 * Prints what one meter costs to keep, to save, to restore and to move, on one thread. It is a benchmark, and no test. Run it with the
 * options in conf/worker.options, and read the last round. See journal/decisions/shards.md.
 */
final class CostOfAKey {
    private static final int METERS = 200_000;
    private static final int CACHE_BYTES_EACH = 3_300;
    private static final int PIECE_BYTES = 256 << 10;

    private CostOfAKey() {}

    static void main(String[] arguments) {
        if (arguments.length > 0) {
            List.of(arguments).forEach(bytes -> printMisses(Long.parseLong(bytes)));
            return;
        }
        Meters old = new Meters(METERS, CACHE_BYTES_EACH);
        old.passQuarterHour(2);
        old.passQuarterHour(2);
        for (int round = 0; round < 4; round++) {
            failOver(old);
            move(old);
        }
    }

    private static void printMisses(long cacheBytesEach) {
        Meters meters = new Meters(3_000, cacheBytesEach);
        meters.passQuarterHour(6);
        long firstBytes = meters.bytesEach();
        for (int quarter = 1; quarter < 40; quarter++) {
            meters.misses = quarter <= 8 ? 0 : meters.misses;
            meters.loads = quarter <= 8 ? 0 : meters.loads;
            meters.passQuarterHour(6);
        }
        System.out.printf(
                "cache %d: %d bytes at first, %d later; for 100 meters in a quarter hour %.1f misses, %.1f loads%n",
                cacheBytesEach, firstBytes, meters.bytesEach(), meters.misses / 960.0, meters.loads / 960.0);
    }

    /** Every meter has written since the set was saved, and a third of them in each of two more runs. */
    private static void failOver(Meters old) {
        SavedSet set = new SavedSet(4_096);
        List<byte[]> sections = new ArrayList<>();
        time("save", () -> sections.addAll(SavedSet.copyOf(old.cache, 700)));
        set.save(sections);
        sections.clear();
        old.journal = set;
        for (int meters : List.of(METERS, METERS / 3, METERS / 3)) {
            old.readAgain(meters);
            set.flush();
        }
        old.journal = null;
        Meters heir = heirOf(old);
        WorkingSetScan scan = set.scan(Slice.ALL);
        time("restore", () -> {
            while (SavedSet.restoreSome(scan, PIECE_BYTES, heir.cache)) {
                heir.memory.sweep();
            }
        });
        useFirst(heir);
    }

    private static void move(Meters old) {
        List<PackedKey> briefs = new ArrayList<>();
        time("brief", () -> export(old, WorkingSetPart.BRIEF, briefs));
        Meters heir = heirOf(old);
        time("inherit", () -> {
            for (PackedKey key : briefs) {
                heir.cache.inherit(new PackedKey(key.key().clone(), key.pages().clone()));
            }
        });
        briefs.clear();
        time("rest", () -> export(old, WorkingSetPart.REST, briefs));
        briefs.clear();
        useFirst(heir);
    }

    private static void export(Meters old, WorkingSetPart part, List<PackedKey> out) {
        for (int position = 0; position >= 0; ) {
            position = old.cache.exportWorkingSet(Slice.ALL, position, PIECE_BYTES, _ -> 3_072, part, out);
        }
    }

    private static Meters heirOf(Meters old) {
        Meters heir = new Meters(METERS, CACHE_BYTES_EACH);
        heir.slot = old.slot;
        // To make up their cells would take longer than what is being timed.
        heir.prefetches = false;
        return heir;
    }

    private static void useFirst(Meters heir) {
        long bytes = heir.bytesEach();
        time("first event", () -> heir.readAgain(METERS));
        time("second", () -> heir.readAgain(METERS));
        System.out.printf("%d misses; %d bytes, and then %d%n", heir.misses, bytes, heir.bytesEach());
    }

    private static void time(String what, Runnable work) {
        long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long pausedMillis = pausedMillis();
        work.run();
        System.out.printf(
                "%s %.2f + %.2f us in pauses; ",
                what,
                (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - nanos) / 1e3 / METERS,
                (pausedMillis() - pausedMillis) * 1e3 / METERS);
    }

    private static long pausedMillis() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
    }
}
