package dev.tidewater.bench.engine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/** A store that holds only an imported history, and outlives the run. Later runs link its files, which never change, into their own stores. */
final class KeptHistory {
    static final String SAVEPOINT = "history";

    interface Importer {
        void importTo(Path store) throws InterruptedException;
    }

    private KeptHistory() {}

    /** @param recipe all that decides what the history holds, so that one directory can keep several */
    static void provide(Path directory, List<String> recipe, Path store, Importer importer)
            throws InterruptedException {
        Path kept = directory.resolve(Integer.toHexString(recipe.hashCode()));
        if (!Files.exists(kept)) {
            Path draft = directory.resolve("draft-" + UUID.randomUUID());
            try {
                importer.importTo(Files.createDirectories(draft));
                Files.move(draft, kept);
            } catch (IOException e) {
                throw new BenchException("cannot keep the history in " + kept + ": " + e, e);
            } finally {
                Processes.deleteTree(draft);
            }
        }
        Processes.run(List.of("cp", "-al", "--", kept.toString(), store.toString()));
    }
}
