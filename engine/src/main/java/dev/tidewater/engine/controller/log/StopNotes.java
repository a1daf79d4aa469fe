package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.storage.savepoint.OneFile;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;

/**
 * The store's note that a job has stopped for good. It is there before another job can take over, so it binds a job whose
 * control log is recovered from an older copy.
 */
public final class StopNotes {
    private StopNotes() {}

    /** Only once the stop is final in the control log. */
    public static void leave(ObjectStore store, String instance, SavepointId savepoint) throws IOException {
        store.upload(prefixOf(instance) + savepoint, new OneFile(new byte[1]), 1);
    }

    public static Optional<SavepointId> find(ObjectStore store, String instance) throws IOException {
        String prefix = prefixOf(instance);
        return store.list(prefix).stream().findFirst().map(name -> new SavepointId(name.substring(prefix.length())));
    }

    public static boolean isAmong(Set<String> names, String instance) {
        return names.stream().anyMatch(name -> name.startsWith(prefixOf(instance)));
    }

    private static String prefixOf(String instance) {
        return instance + ".stopped.";
    }
}
