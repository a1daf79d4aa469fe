package dev.tidewater.engine.worker.lsm;

import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.storage.sst.SstFile;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Asks the store about files whose other copy is about to go. */
public final class StoredFiles {
    private StoredFiles() {}

    /** Gives those that the store says it has, at their full length. */
    public static void among(List<SstFile> files, Ports ports, Consumer<List<SstFile>> then) {
        Set<SstFile> found = ConcurrentHashMap.newKeySet();
        List<Runnable> lookUps = files.stream()
                .<Runnable>map(file -> () -> lookUp(file, ports.store(), found))
                .toList();
        Tasks.Task<Result.Done> all = () -> {
            ports.tasks().runSideBySide(lookUps);
            return Result.Done.DONE;
        };
        ports.tasks()
                .submit(
                        Tasks.Kind.UPKEEP,
                        all,
                        _ -> then.accept(files.stream().filter(found::contains).toList()));
    }

    private static void lookUp(SstFile file, ObjectStore store, Set<SstFile> found) {
        try {
            store.requireSize(file.name(), file.size());
            found.add(file);
        } catch (IOException _) {
            // Its other copy stays. Whoever uploads or audits reports a store that is away or has lost a file.
        }
    }
}
