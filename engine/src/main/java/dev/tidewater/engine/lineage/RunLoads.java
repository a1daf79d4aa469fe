package dev.tidewater.engine.lineage;

import dev.tidewater.engine.cell.Page;
import dev.tidewater.engine.cell.PageQuery;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.run.Layer;
import dev.tidewater.engine.run.RunFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads pages from runs away from the loop. Local reads are so short that they cross between threads in batches. Only a
 * read that turns out to need the store joins the queue for it.
 */
public final class RunLoads {
    /** Small, because a batch's reads follow one another, and a disk needs many at once to be quick. */
    private static final int BATCH = 8;

    private record Load(List<Layer> layers, PageQuery query, Consumer<Result<List<Page>>> then) {}

    private final Ports ports;
    private final RunFiles files;
    private List<Load> gathered = new ArrayList<>();
    private int waitingForStore;

    public RunLoads(Ports ports, RunFiles files) {
        this.ports = ports;
        this.files = files;
    }

    public void read(List<Layer> layers, PageQuery query, Consumer<Result<List<Page>>> then) {
        gathered.add(new Load(layers, query, then));
        if (gathered.size() == BATCH) {
            flush();
        } else if (gathered.size() == 1) {
            ports.loop().schedule(0, this::flush);
        }
    }

    public int waitingForStore() {
        return waitingForStore;
    }

    private void flush() {
        List<Load> loads = gathered;
        if (loads.isEmpty()) {
            return;
        }
        gathered = new ArrayList<>();
        ports.tasks().submit(Tasks.Kind.LOCAL_READ, () -> readNearby(loads), results -> {
            for (int i = 0; i < loads.size(); i++) {
                Load load = loads.get(i);
                if (results instanceof Result.Ok<List<List<Page>>>(List<List<Page>> pages)
                        && !pages.get(i).isEmpty()) {
                    load.then().accept(Result.ok(pages.get(i)));
                } else {
                    readAnywhere(load);
                }
            }
        });
    }

    /** A read that fails is made again by itself, so that its failure is its own. */
    private void readAnywhere(Load load) {
        waitingForStore++;
        ports.tasks().submit(Tasks.Kind.REMOTE_READ, () -> files.load(load.layers(), load.query(), false), result -> {
            waitingForStore--;
            load.then().accept(result);
        });
    }

    private List<List<Page>> readNearby(List<Load> loads) throws IOException {
        List<List<Page>> pages = new ArrayList<>();
        RunFiles.LoadBatch batch = files.newBatch();
        for (Load load : loads) {
            pages.add(batch.load(load.layers(), load.query()));
        }
        return pages;
    }
}
