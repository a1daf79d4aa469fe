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

/** Reads pages from runs away from the loop. Local reads are so short that they cross between threads in batches. */
public final class RunLoads {
    /** Small, because a batch's reads follow one another, and a disk needs many at once to be quick. */
    private static final int BATCH = 8;

    private record Load(List<Layer> layers, PageQuery query, Consumer<Result<Page>> then) {}

    private final Ports ports;
    private final RunFiles files;
    private List<Load> gathered = new ArrayList<>();

    public RunLoads(Ports ports, RunFiles files) {
        this.ports = ports;
        this.files = files;
    }

    public void read(List<Layer> layers, boolean local, PageQuery query, Consumer<Result<Page>> then) {
        if (!local) {
            ports.tasks().submit(Tasks.Kind.REMOTE_READ, () -> files.read(layers, query), then);
            return;
        }
        gathered.add(new Load(layers, query, then));
        if (gathered.size() == BATCH) {
            flush();
        } else if (gathered.size() == 1) {
            ports.loop().schedule(0, this::flush);
        }
    }

    private void flush() {
        List<Load> loads = gathered;
        if (loads.isEmpty()) {
            return;
        }
        gathered = new ArrayList<>();
        ports.tasks().submit(Tasks.Kind.LOCAL_READ, () -> readAll(loads), results -> {
            for (int i = 0; i < loads.size(); i++) {
                loads.get(i)
                        .then()
                        .accept(
                                switch (results) {
                                    case Result.Ok<List<Result<Page>>>(List<Result<Page>> each) -> each.get(i);
                                    case Result.Failed<List<Result<Page>>>(Result.Fault fault, String detail) ->
                                        Result.failed(fault, detail);
                                });
            }
        });
    }

    private List<Result<Page>> readAll(List<Load> loads) {
        List<Result<Page>> results = new ArrayList<>();
        for (Load load : loads) {
            try {
                results.add(Result.ok(files.read(load.layers(), load.query())));
            } catch (IOException e) {
                results.add(Result.failed(Result.Fault.UNAVAILABLE, String.valueOf(e.getMessage())));
            }
        }
        return results;
    }
}
