package dev.tidewater.engine.port;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A worker's own files. They are only a cache: nothing is synced, and nothing is trusted without its checksum. */
public interface Disk {
    /** Reads exactly this many bytes, or fails. */
    byte[] read(String name, long position, int length) throws IOException;

    /**
     * As {@link #read}, if the operating system has all those bytes in memory. Otherwise it returns null, as it may for any other reason
     * too. It never waits for the device, so the loop may call it.
     */
    default byte @Nullable [] readIfCached(String name, long position, int length) {
        return null;
    }

    /** Starts to bring bytes into memory that will soon be read. It waits for no read to end, but may wait for room in the device's queue. */
    default void willRead(String name, long position, int length) {}

    /** Creates the file if need be. Writing past its end leaves a hole, which reads as zeros. */
    void write(String name, long position, byte[] bytes, int length) throws IOException;

    /** A hint that a copy has read or written a file up to here, and that those bytes should not take the place of others in memory. It may block. */
    default void onCopied(String name, long end) throws IOException {}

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
