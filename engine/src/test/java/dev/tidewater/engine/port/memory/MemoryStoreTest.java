package dev.tidewater.engine.port.memory;

import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.StoreContract;

class MemoryStoreTest extends StoreContract {
    private final MemoryStore shared = new MemoryStore();

    @Override
    protected ObjectStore connect() {
        return shared;
    }
}
