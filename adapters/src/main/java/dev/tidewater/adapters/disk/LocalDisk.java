package dev.tidewater.adapters.disk;

import dev.tidewater.engine.port.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;

/** A worker's files, in a directory that no other process uses. Thread-safe. */
public final class LocalDisk implements Disk, AutoCloseable {
    private static final Duration KEEP_OPEN = Duration.ofMinutes(10);

    private final OpenFiles files;

    /** Creates the directory if need be. */
    public LocalDisk(Path directory) throws IOException {
        Files.createDirectories(directory);
        files = new OpenFiles(directory, KEEP_OPEN, StandardOpenOption.READ, StandardOpenOption.WRITE);
    }

    @Override
    public byte[] read(String name, long position, int length) throws IOException {
        return files.read(name, position, length);
    }

    @Override
    public void write(String name, long position, byte[] bytes, int length) throws IOException {
        files.write(name, position, bytes, length);
    }

    @Override
    public void delete(String name) throws IOException {
        files.delete(name);
    }

    @Override
    public List<String> list() throws IOException {
        return files.list("");
    }

    @Override
    public void close() {
        files.close();
    }
}
