package dev.tidewater.engine.worker.lsm;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.sst.SstFiles;
import dev.tidewater.engine.storage.sst.SstView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads pages from runs away from the loop. Local reads are so short that they cross between threads in batches. Only a
 * read that turns out to need the store joins the queue for it.
 */
public final class SstLoads {
    /** A batch's reads are in flight together. Its answers also come together, which this many delay by about a millisecond. */
    private static final int BATCH = 32;

    /** A load whose key lies this near that of the one before is likely to share its blocks, and does not count as a read. */
    private static final int NEAR_BYTES = 8 << 10;

    private static final int MAX_LOADS_PER_BATCH = 64;

    /**
     * Nothing tells a load's size beforehand. A batch that has read this much hands it to the loop, which can evict it, and only then goes on.
     */
    private static final int MAX_BYTES_PER_BATCH = 1 << 20;

    /** @param pages in the order of the loads. They are empty for one that needs the store, and for those that are {@code unread} */
    private record Answers(List<List<Page>> pages, BitSet unread) {}

    private record Load(
            List<SstView> layers,
            int hash,
            PageQuery query,
            Consumer<Result<List<Page>>> then,
            @Nullable Runnable elsewhere) {}

    private final Ports ports;
    private final SstFiles files;
    private List<Load> gathered = new ArrayList<>();
    private int gatheredReads;
    private int waitingForStore;

    public SstLoads(Ports ports, SstFiles files) {
        this.ports = ports;
        this.files = files;
    }

    /** @param elsewhere if given, it is run in place of a read of the store, and {@code then} is not */
    public void read(
            List<SstView> layers, PageQuery query, Consumer<Result<List<Page>>> then, @Nullable Runnable elsewhere) {
        Load load = new Load(layers, Keys.hash(query.key()), query, then, elsewhere);
        gatheredReads += gathered.isEmpty() || !areNear(gathered.getLast(), load) ? 1 : 0;
        gathered.add(load);
        if (gatheredReads == BATCH || gathered.size() == MAX_LOADS_PER_BATCH) {
            flush();
        } else if (gathered.size() == 1) {
            ports.loop().schedule(0, this::flush);
        }
    }

    public int waitingForStore() {
        return waitingForStore;
    }

    private static boolean areNear(Load before, Load load) {
        if (load.hash() == before.hash()) {
            return true;
        }
        if (!load.layers().equals(before.layers())) {
            return false;
        }
        double bytesPerHash = 0;
        for (SstView layer : load.layers()) {
            if (layer.slice().contains(load.hash())) {
                bytesPerHash +=
                        (double) layer.run().size() / layer.run().slice().width();
            }
        }
        return bytesPerHash * Math.abs(load.hash() - before.hash()) < NEAR_BYTES;
    }

    private void flush() {
        List<Load> loads = gathered;
        if (loads.isEmpty()) {
            return;
        }
        gathered = new ArrayList<>();
        gatheredReads = 0;
        submit(loads);
    }

    private void submit(List<Load> loads) {
        ports.tasks().submit(Tasks.Kind.LOCAL_READ, () -> readNearby(loads), result -> {
            if (!(result instanceof Result.Ok<Answers>(Answers answers))) {
                loads.forEach(this::readFurtherOff);
                return;
            }
            List<Load> rest = new ArrayList<>();
            for (int i = 0; i < loads.size(); i++) {
                if (answers.unread().get(i)) {
                    rest.add(loads.get(i));
                } else if (answers.pages().get(i).isEmpty()) {
                    readFurtherOff(loads.get(i));
                } else {
                    loads.get(i).then().accept(Result.ok(answers.pages().get(i)));
                }
            }
            if (!rest.isEmpty()) {
                submit(rest);
            }
        });
    }

    private void readFurtherOff(Load load) {
        if (load.elsewhere() != null) {
            load.elsewhere().run();
        } else {
            readAnywhere(load);
        }
    }

    /** A read that fails is made again by itself, so that its failure is its own. */
    private void readAnywhere(Load load) {
        waitingForStore++;
        ports.tasks()
                .submit(
                        Tasks.Kind.REMOTE_READ,
                        () -> files.loadSideBySide(load.layers(), load.query(), ports.tasks()),
                        result -> {
                            waitingForStore--;
                            load.then().accept(result);
                        });
    }

    /** It reads in the order of the files, since a batch remembers only the last block of each. */
    private Answers readNearby(List<Load> loads) throws IOException {
        long[] order = new long[loads.size()];
        Arrays.setAll(order, i -> (long) loads.get(i).hash() << Integer.SIZE | i);
        Arrays.sort(order);
        List<List<Page>> pages = new ArrayList<>(Collections.nCopies(loads.size(), List.of()));
        SstFiles.LoadBatch batch = files.newBatch();
        if (loads.size() > 1) {
            loads.forEach(load -> batch.announce(load.layers(), load.query()));
        }
        BitSet unread = new BitSet();
        long bytes = 0;
        for (long hashAndIndex : order) {
            int index = (int) hashAndIndex;
            if (bytes >= MAX_BYTES_PER_BATCH) {
                unread.set(index);
                continue;
            }
            pages.set(
                    index,
                    batch.load(loads.get(index).layers(), loads.get(index).query()));
            for (Page page : pages.get(index)) {
                bytes += page.cells().length;
            }
        }
        return new Answers(pages, unread);
    }
}
