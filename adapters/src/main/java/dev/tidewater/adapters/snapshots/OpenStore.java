package dev.tidewater.adapters.snapshots;

import dev.tidewater.engine.port.ObjectStore;

/** A store that holds files or connections until it is closed. Thread-safe. */
public interface OpenStore extends ObjectStore, AutoCloseable {
    @Override
    void close();
}
