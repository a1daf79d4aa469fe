package dev.tidewater.engine.worker.lsm;

import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Amounts;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which of a term's files the disk has room for. The coldest of the others are <b>left out</b>: they are not copied here, and are read
 * from the store. Once the store is seen to have such a file it is <b>evicted</b>: any local copy is deleted, and no range waits for it.
 */
public final class DiskCache {
    private static final Logger LOG = LoggerFactory.getLogger(DiskCache.class);

    /** Flushes and compactions get a fifth of the disk, but no less than a few files need and no more than many do. */
    private static final int RESERVED_PART = 5;

    private static final int MIN_RESERVED_FILES = 4;
    private static final int MAX_RESERVED_FILES = 16;

    /** A read is as likely to visit a thin layer as a thick one, so the thick ones give the least for their room. */
    private static final Comparator<SstFile> HOTTEST_FIRST = Comparator.<SstFile, Boolean>comparing(
                    file -> file.family() == ColumnFamily.ENTRIES)
            .thenComparingDouble(file -> (double) file.size() / file.slice().width())
            .thenComparing(SstFile::name);

    private final Ports ports;
    private final Settings settings;
    private final Consumer<String> deleteCopy;
    private final Set<String> evicted = new HashSet<>();
    private Set<String> leftOut = Set.of();
    private Predicate<String> isLost = _ -> false;
    private boolean isMeasuring;
    private boolean isEvicting;
    private long dueNanos = Long.MIN_VALUE;
    private long capacityBytes;
    private long leftOutBytes;
    private long freeBytes = Long.MAX_VALUE;

    DiskCache(Ports ports, Settings settings, Consumer<String> deleteCopy) {
        this.ports = ports;
        this.settings = settings;
        this.deleteCopy = deleteCopy;
    }

    /** A file that the store has lost or damaged always has room, since this disk may get or have the last copy. */
    public void alwaysKeep(Predicate<String> lost) {
        isLost = lost;
    }

    /** @param layers those of the term's open ranges that are in the store */
    public void tick(Supplier<List<SstView>> layers) {
        if (isMeasuring || ports.loop().nanos() < dueNanos) {
            return;
        }
        isMeasuring = true;
        ports.tasks().submit(Tasks.Kind.LOCAL_READ, ports.disk()::usage, result -> {
            isMeasuring = false;
            dueNanos = ports.loop().nanos() + 2 * settings.heartbeatInterval().toNanos();
            if (result instanceof Result.Ok<Optional<Disk.Usage>>(Optional<Disk.Usage> usage)) {
                usage.ifPresent(known -> choose(known, layers.get()));
            }
        });
    }

    public boolean isLeftOut(SstView layer) {
        return leftOut.contains(layer.run().name());
    }

    boolean isEvicted(SstView layer) {
        return evicted.contains(layer.run().name());
    }

    /** How much state the disk can hold, or zero if that is not known. */
    public long capacityBytes() {
        return capacityBytes;
    }

    /** As of the last measurement, if there has been one. */
    boolean hasRoomFor(long bytes) {
        return bytes <= freeBytes;
    }

    public long leftOutBytes() {
        return leftOutBytes;
    }

    /** A file may stay while it takes half of the reserve, but comes back only if it takes none. So it does not go to and fro. */
    private void choose(Disk.Usage usage, List<SstView> layers) {
        Map<SstFile, Long> needs = new TreeMap<>(HOTTEST_FIRST);
        layers.forEach(layer -> needs.merge(layer.run(), layer.bytes(), Long::sum));
        ToLongFunction<SstFile> taken = file -> usage.fileBytes().getOrDefault(file.name(), 0L);
        long diskBytes = usage.freeBytes()
                + usage.fileBytes().values().stream().mapToLong(Long::longValue).sum();
        long reserve = reserveOf(diskBytes);
        long room = usage.freeBytes() + needs.keySet().stream().mapToLong(taken).sum() - reserve;
        List<SstFile> excess = new ArrayList<>();
        for (Map.Entry<SstFile, Long> need : needs.entrySet()) {
            SstFile file = need.getKey();
            long bytes = Math.max(need.getValue(), taken.applyAsLong(file));
            if (bytes <= room + (leftOut.contains(file.name()) ? 0 : reserve / 2) || isLost.test(file.name())) {
                room -= bytes;
            } else {
                excess.add(file);
            }
        }
        capacityBytes = diskBytes - reserve;
        freeBytes = usage.freeBytes();
        leftOutBytes =
                excess.stream().mapToLong(file -> needs.getOrDefault(file, 0L)).sum();
        if (leftOut.isEmpty() && !excess.isEmpty()) {
            LOG.warn(
                    "The disk has no room for {} of state, which is read from the store at a higher latency. Add disk or workers to end that",
                    Amounts.bytes(leftOutBytes));
        }
        leftOut = excess.stream().map(SstFile::name).collect(Collectors.toSet());
        evicted.retainAll(leftOut);
        evict(excess.stream()
                .filter(file -> !evicted.contains(file.name()) || taken.applyAsLong(file) > 0)
                .toList());
    }

    private long reserveOf(long diskBytes) {
        long least = Math.min(diskBytes / 2, MIN_RESERVED_FILES * settings.sstFileBytes());
        return Math.clamp(diskBytes / RESERVED_PART, least, MAX_RESERVED_FILES * settings.sstFileBytes());
    }

    /** One batch at a time, so that a store that hangs takes few threads. */
    private void evict(List<SstFile> files) {
        if (isEvicting || files.isEmpty()) {
            return;
        }
        isEvicting = true;
        StoredFiles.among(files, ports, stored -> {
            isEvicting = false;
            for (SstFile file : stored) {
                if (leftOut.contains(file.name()) && !isLost.test(file.name())) {
                    ports.witness().saw(CoverageMark.FILE_EVICTED);
                    evicted.add(file.name());
                    deleteCopy.accept(file.name());
                }
            }
        });
    }
}
