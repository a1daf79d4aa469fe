package dev.tidewater.adapters.snapshots;

import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.StoreContract;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** The contract, for a store that is opened by its location. */
abstract class OpenStoreContract extends StoreContract {
    private final List<OpenStore> opened = new ArrayList<>();

    @TempDir
    Path directory;

    /** Where this test's store is: empty at first, and the same on each call. */
    abstract String location();

    @Override
    protected ObjectStore connect() throws IOException {
        opened.add(Stores.open(location()));
        return opened.getLast();
    }

    @AfterEach
    void closeAll() {
        opened.forEach(OpenStore::close);
    }
}
