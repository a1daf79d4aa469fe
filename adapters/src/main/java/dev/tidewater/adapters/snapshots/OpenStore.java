package dev.tidewater.adapters.snapshots;

import dev.tidewater.engine.port.Store;

/** A store that holds files or connections until it is closed. Thread-safe. */
public interface OpenStore extends Store, AutoCloseable {
    @Override
    void close();
}
