package dev.tidewater.engine.port;

import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;

/** The snapshot store: immutable objects that all nodes share. Names hold letters, digits, dots and dashes. */
public interface ObjectStore {
    /** The memory that a {@link #download} takes. */
    int DOWNLOAD_BUFFER_BYTES = 128 << 10;

    /** Copies the first bytes of the local file of this name. The object appears whole, and durably by the return. */
    void upload(String name, Disk disk, long size) throws IOException;

    /**
     * Copies a whole object of this length to another name, on the server's side where the store can. The copy appears whole, is
     * durable by the return, and outlives the original. It fails if the original is missing or has another length.
     */
    default void copy(String from, String to, long size) throws IOException {
        copyFrom(this, from, to, size);
    }

    /** The same from any store, with the bytes passing through this process. */
    default void copyFrom(ObjectStore source, String from, String to, long size) throws IOException {
        source.requireSize(from, size);
        upload(to, new StoredObject(source, from, size), size);
    }

    /** Fails unless the object exists and has this length. */
    default void requireSize(String name, long size) throws IOException {
        OptionalLong found = size(name);
        if (found.isEmpty()) {
            throw new IOException("the store " + location() + " does not have " + name);
        }
        if (found.getAsLong() != size) {
            throw new IOException(
                    "%s in the store %s has %d bytes, not %d".formatted(name, location(), found.getAsLong(), size));
        }
    }

    /** Reads exactly this many bytes, or fails. */
    byte[] read(String name, long position, int length) throws IOException;

    /** The same, for a read that no event is waiting for. It gives way to the others when the store throttles. */
    default byte[] readInBulk(String name, long position, int length) throws IOException {
        return read(name, position, length);
    }

    /**
     * Copies a stretch of an object to the same place in the local file of its name, for events that are waiting. It takes little
     * memory, so that many can run at once, and a distant store needs only one request. If it fails, a part may have been written.
     */
    default void download(String name, long position, int length, Disk disk) throws IOException {
        for (int done = 0; done < length; done += DOWNLOAD_BUFFER_BYTES) {
            byte[] bytes = read(name, position + done, Math.min(DOWNLOAD_BUFFER_BYTES, length - done));
            disk.write(name, position + done, bytes, bytes.length);
        }
    }

    /** Does nothing if there is no such object. */
    void delete(String name) throws IOException;

    /** The same for many, which a store may do far more cheaply together. If it fails, some may have been deleted. */
    default void deleteAll(List<String> names) throws IOException {
        for (String name : names) {
            delete(name);
        }
    }

    /**
     * The objects whose names start with a prefix, with their lengths. It has every object that was there throughout the
     * call. A place that does not exist, such as a directory that is not mounted, has none.
     */
    SortedMap<String, Long> sizes(String prefix) throws IOException;

    /** An object's length, if it exists. This asks the store, never a cache. */
    default OptionalLong size(String name) throws IOException {
        Long size = sizes(name).get(name);
        return size == null ? OptionalLong.empty() : OptionalLong.of(size);
    }

    /**
     * When an object was written, if it exists, by the store's own clock. It is only compared for equality, to tell the object from a
     * copy of it. A store whose {@link #place} does that gives zero.
     */
    default OptionalLong writtenMillis(String name) throws IOException {
        return size(name).isPresent() ? OptionalLong.of(0) : OptionalLong.empty();
    }

    /** Changes when something else is mounted at the {@link #location}. Only answers to the same process can be compared. */
    default String place() throws IOException {
        return "";
    }

    /**
     * Whether an object of this name goes to the server whose turn it is, if the store has several. A writer of few, large objects
     * numbers them, and picks their names by this, so that each server gets as many.
     */
    default boolean placesInTurn(String name, int turn) {
        return true;
    }

    default List<String> list(String prefix) throws IOException {
        return List.copyOf(sizes(prefix).keySet());
    }

    /** Where it is, for messages. */
    String location();
}
