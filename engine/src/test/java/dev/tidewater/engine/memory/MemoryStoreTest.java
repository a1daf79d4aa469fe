package dev.tidewater.engine.memory;

import dev.tidewater.engine.port.Store;
import dev.tidewater.engine.port.StoreContract;

class MemoryStoreTest extends StoreContract {
    private final MemoryStore shared = new MemoryStore();

    @Override
    protected Store connect() {
        return shared;
    }
}
