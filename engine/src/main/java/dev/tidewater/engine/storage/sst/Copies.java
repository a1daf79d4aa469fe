package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.storage.sst.SstFiles.Extent;
import dev.tidewater.engine.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The two copies of each run: which slices of it the disk holds, and its twin in the store. Thread-safe. */
final class Copies {
    private static final Logger LOG = LoggerFactory.getLogger(Copies.class);

    private final Disk disk;
    private final ObjectStore store;

    /** The slices of one run neither overlap nor touch, and a list never changes once it is in the map. */
    private final Map<String, List<Slice>> localSlices = new ConcurrentHashMap<>();

    /** The files of earlier terms, of which any part may be missing or damaged. A block that passes its checksum is as good as any. */
    private final Set<String> unchecked = ConcurrentHashMap.newKeySet();

    private final AtomicLong storeReads = new AtomicLong();
    private final AtomicLong damagedReads = new AtomicLong();

    Copies(Disk disk, ObjectStore store) {
        this.disk = disk;
        this.store = store;
    }

    void markLocal(String name, Slice slice) {
        localSlices.merge(name, List.of(slice), (marked, _) -> union(marked, slice));
    }

    private static List<Slice> union(List<Slice> marked, Slice added) {
        List<Slice> union = new ArrayList<>();
        Slice joined = added;
        for (Slice slice : marked) {
            if (slice.until() < added.from() || added.until() < slice.from()) {
                union.add(slice);
            } else {
                joined = joined.hull(slice);
            }
        }
        union.add(joined);
        return union;
    }

    boolean isLocal(SstView layer) {
        for (Slice slice : localSlices.getOrDefault(layer.run().name(), List.of())) {
            if (slice.covers(layer.slice())) {
                return true;
            }
        }
        return false;
    }

    /** The widest local part of a layer that holds a hash, which the layer itself must hold. */
    Optional<SstView> localPartOf(SstView layer, int hash) {
        for (Slice slice : localSlices.getOrDefault(layer.run().name(), List.of())) {
            if (slice.contains(hash)) {
                return Optional.of(
                        slice.covers(layer.slice()) ? layer : new SstView(layer.run(), slice.intersect(layer.slice())));
            }
        }
        return Optional.empty();
    }

    void markUnchecked(String name) {
        unchecked.add(name);
    }

    boolean isUnchecked(String name) {
        return unchecked.contains(name);
    }

    void forget(String name) {
        unchecked.remove(name);
        localSlices.remove(name);
    }

    /** Empty if the disk is not known to have the layer and lacks these bytes, or if this read found the copy damaged. */
    <T> Optional<T> readLocal(SstView layer, Extent extent, Function<byte[], T> decoder) {
        String name = layer.run().name();
        boolean isExpected = isLocal(layer);
        if (!isExpected && !isUnchecked(name)) {
            return Optional.empty();
        }
        try {
            return Optional.of(decoder.apply(disk.read(name, extent.position(), extent.length())));
        } catch (IOException | MalformedException e) {
            // A copy that was forgotten and deleted under this read is not damage.
            if (isExpected && localSlices.remove(name) != null) {
                unchecked.remove(name);
                damagedReads.incrementAndGet();
                LOG.warn("The local copy of run {} is damaged, so the store serves it: {}", name, e.toString());
            }
            return Optional.empty();
        }
    }

    /** As {@link #readLocal}, but empty too if it would have to wait for the disk. It leaves any damage for that to find. */
    <T> Optional<T> readIfCached(SstView layer, Extent extent, Function<byte[], T> decoder) {
        byte[] bytes =
                isLocal(layer) ? disk.readIfCached(layer.run().name(), extent.position(), extent.length()) : null;
        try {
            return Optional.ofNullable(bytes).map(decoder);
        } catch (MalformedException e) {
            return Optional.empty();
        }
    }

    void announce(SstFile run, Extent extent) {
        disk.willRead(run.name(), extent.position(), extent.length());
    }

    <T> T readStored(SstFile run, Extent extent, Function<byte[], T> decoder) throws IOException {
        storeReads.incrementAndGet();
        try {
            return decoder.apply(store.read(run.name(), extent.position(), extent.length()));
        } catch (IOException e) {
            throw new IOException("run " + run.name() + " has no local copy, and the store did not give it: " + e, e);
        } catch (MalformedException e) {
            damagedReads.incrementAndGet();
            throw noGoodCopy(run, e);
        }
    }

    <T> T read(SstView layer, Extent extent, Function<byte[], T> decoder) throws IOException {
        Optional<T> local = readLocal(layer, extent, decoder);
        return local.isPresent() ? local.get() : readStored(layer.run(), extent, decoder);
    }

    static IOException noGoodCopy(SstFile run, MalformedException cause) {
        return new IOException(
                "run " + run.name() + " is damaged and no good copy is left (" + cause.getMessage()
                        + "); restore that object in the snapshot store from a backup",
                cause);
    }

    long storeReads() {
        return storeReads.get();
    }

    long damagedReads() {
        return damagedReads.get();
    }
}
