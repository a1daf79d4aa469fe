package dev.tidewater.engine.port.memory;

import dev.tidewater.engine.port.Disk;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A disk in memory, whose files a test may look at and damage. */
public final class MemoryDisk implements Disk {
    private final Map<String, byte[]> files = new TreeMap<>();
    private int reads;

    @Override
    public synchronized byte[] read(String name, long position, int length) throws IOException {
        reads++;
        byte[] file = bytesOf(name);
        if (position + length > file.length) {
            throw new EOFException(name + " ends at " + file.length);
        }
        return Arrays.copyOfRange(file, (int) position, (int) position + length);
    }

    @Override
    public synchronized void write(String name, long position, byte[] bytes, int length) {
        byte[] file = files.getOrDefault(name, new byte[0]);
        file = Arrays.copyOf(file, Math.max(file.length, (int) position + length));
        System.arraycopy(bytes, 0, file, (int) position, length);
        files.put(name, file);
    }

    @Override
    public synchronized void delete(String name) {
        files.remove(name);
    }

    @Override
    public synchronized List<String> list() {
        return List.copyOf(files.keySet());
    }

    /** The file itself, not a copy. */
    public synchronized byte[] bytesOf(String name) throws FileNotFoundException {
        byte[] file = files.get(name);
        if (file == null) {
            throw new FileNotFoundException(name);
        }
        return file;
    }

    public synchronized int reads() {
        return reads;
    }
}
