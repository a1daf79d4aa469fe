package dev.tidewater.engine.port;

import java.io.IOException;
import java.util.List;

/** The snapshot store: immutable objects that all nodes share. Names hold letters, digits, dots and dashes. */
public interface Store {
    /** Copies the first bytes of the local file of this name. The object appears whole, and durably by the return. */
    void upload(String name, Disk disk, long size) throws IOException;

    /** Reads exactly this many bytes, or fails. */
    byte[] read(String name, long position, int length) throws IOException;

    /** Does nothing if there is no such object. */
    void delete(String name) throws IOException;

    /** The same for many, which a store may do far more cheaply together. If it fails, some may have been deleted. */
    default void deleteAll(List<String> names) throws IOException {
        for (String name : names) {
            delete(name);
        }
    }

    List<String> list(String prefix) throws IOException;
}
