package dev.tidewater.engine.port.memory;

import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.port.ObjectStore;
import java.io.IOException;
import java.util.SortedMap;
import java.util.TreeMap;

/** A snapshot store in memory, whose objects a test may look at and damage. */
public class MemoryStore implements ObjectStore {
    private final MemoryDisk objects = new MemoryDisk();

    @Override
    public synchronized void upload(String name, Disk disk, long size) throws IOException {
        byte[] bytes = disk.read(name, 0, (int) size);
        objects.delete(name);
        objects.write(name, 0, bytes, bytes.length);
    }

    @Override
    public synchronized byte[] read(String name, long position, int length) throws IOException {
        return objects.read(name, position, length);
    }

    @Override
    public synchronized void delete(String name) {
        objects.delete(name);
    }

    @Override
    public synchronized SortedMap<String, Long> sizes(String prefix) throws IOException {
        SortedMap<String, Long> sizes = new TreeMap<>();
        for (String name : objects.list()) {
            if (name.startsWith(prefix)) {
                sizes.put(name, (long) objects.bytesOf(name).length);
            }
        }
        return sizes;
    }

    @Override
    public String location() {
        return "in memory";
    }

    /** The object itself, not a copy. */
    public byte[] bytesOf(String name) throws IOException {
        return objects.bytesOf(name);
    }
}
