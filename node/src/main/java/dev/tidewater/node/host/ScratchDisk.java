package dev.tidewater.node.host;

import dev.tidewater.adapters.disk.LocalDisk;
import dev.tidewater.engine.port.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A controller's disk, which it needs only to move a savepoint's state to another number of partitions. It is a temporary
 * directory that exists while it has files.
 */
final class ScratchDisk implements Disk {
    private record Open(Path directory, LocalDisk disk) {}

    private final Set<String> names = new HashSet<>();
    private @Nullable Open open;

    @Override
    public synchronized byte[] read(String name, long position, int length) throws IOException {
        if (open == null) {
            throw new NoSuchFileException(name);
        }
        return open.disk().read(name, position, length);
    }

    @Override
    public synchronized void write(String name, long position, byte[] bytes, int length) throws IOException {
        if (open == null) {
            Path directory = Files.createTempDirectory("tidewater-restore-");
            open = new Open(directory, new LocalDisk(directory));
        }
        names.add(name);
        open.disk().write(name, position, bytes, length);
    }

    @Override
    public synchronized void delete(String name) throws IOException {
        if (open != null && names.remove(name)) {
            Open last = open;
            last.disk().delete(name);
            if (names.isEmpty()) {
                open = null;
                last.disk().close();
                Files.delete(last.directory());
            }
        }
    }

    @Override
    public synchronized List<String> list() {
        return List.copyOf(names);
    }
}
