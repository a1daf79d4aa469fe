package dev.tidewater.engine.port;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A worker's own files. They are only a cache: nothing is synced, and nothing is trusted without its checksum. */
public interface Disk {
    /** Reads exactly this many bytes, or fails. */
    byte[] read(String name, long position, int length) throws IOException;

    /** Creates the file if need be. Writing past its end leaves a hole, which reads as zeros. */
    void write(String name, long position, byte[] bytes, int length) throws IOException;

    /** Does nothing if there is no such file. */
    void delete(String name) throws IOException;

    List<String> list() throws IOException;

    /** Empty for a disk with no limit. */
    default Optional<Usage> usage() throws IOException {
        return Optional.empty();
    }

    /**
     * @param freeBytes negative if it is over its budget
     * @param fileBytes the room that each file takes, or a little more
     */
    record Usage(long freeBytes, Map<String, Long> fileBytes) {}
}
