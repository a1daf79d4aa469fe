package dev.tidewater.engine.memory;

import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.port.Store;
import java.io.IOException;
import java.util.List;

/** A snapshot store in memory, whose objects a test may look at and damage. */
public class MemoryStore implements Store {
    private final MemoryDisk objects = new MemoryDisk();

    @Override
    public void upload(String name, Disk disk, long size) throws IOException {
        objects.write(name, 0, disk.read(name, 0, (int) size), (int) size);
    }

    @Override
    public byte[] read(String name, long position, int length) throws IOException {
        return objects.read(name, position, length);
    }

    @Override
    public void delete(String name) {
        objects.delete(name);
    }

    @Override
    public List<String> list(String prefix) {
        return objects.list().stream().filter(name -> name.startsWith(prefix)).toList();
    }

    /** The object itself, not a copy. */
    public byte[] bytesOf(String name) throws IOException {
        return objects.bytesOf(name);
    }
}
