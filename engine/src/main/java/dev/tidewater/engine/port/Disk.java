package dev.tidewater.engine.port;

import java.io.IOException;
import java.util.List;

/** A worker's own files. They are only a cache: nothing is synced, and nothing is trusted without its checksum. */
public interface Disk {
    /** Reads exactly this many bytes, or fails. */
    byte[] read(String name, long position, int length) throws IOException;

    /** Creates the file if need be. Writing past its end leaves a hole, which reads as zeros. */
    void write(String name, long position, byte[] bytes, int length) throws IOException;

    /** Does nothing if there is no such file. */
    void delete(String name) throws IOException;

    List<String> list() throws IOException;
}
