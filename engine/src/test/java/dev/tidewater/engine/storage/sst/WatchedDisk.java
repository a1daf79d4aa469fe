package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.storage.sst.SstFiles.Extent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Lists what is asked of a disk. All files are in its page cache, but for the cold ones. */
record WatchedDisk(Disk disk, List<Extent> announced, List<Extent> read, Set<String> cold) implements Disk {
    WatchedDisk(Disk disk) {
        this(disk, new ArrayList<>(), new ArrayList<>(), new HashSet<>());
    }

    @Override
    public void willRead(String name, long position, int length) {
        announced.add(new Extent(position, length));
    }

    @Override
    public byte[] read(String name, long position, int length) throws IOException {
        read.add(new Extent(position, length));
        return disk.read(name, position, length);
    }

    @Override
    public byte @Nullable [] readIfCached(String name, long position, int length) {
        try {
            return cold.contains(name) ? null : read(name, position, length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void write(String name, long position, byte[] bytes, int length) throws IOException {
        disk.write(name, position, bytes, length);
    }

    @Override
    public void delete(String name) throws IOException {
        disk.delete(name);
    }

    @Override
    public List<String> list() throws IOException {
        return disk.list();
    }
}
