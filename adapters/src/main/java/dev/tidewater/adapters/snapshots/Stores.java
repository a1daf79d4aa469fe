package dev.tidewater.adapters.snapshots;

import java.io.IOException;
import java.nio.file.Path;

/** Opens a snapshot store by its location. */
public final class Stores {
    private Stores() {}

    /** @param location a directory that all nodes share */
    public static OpenStore open(String location) throws IOException {
        if (location.contains("://")) {
            throw new IllegalArgumentException("the store location '" + location + "' is not a directory");
        }
        return new DirectoryStore(Path.of(location));
    }
}
