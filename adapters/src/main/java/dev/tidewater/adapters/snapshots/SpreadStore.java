package dev.tidewater.adapters.snapshots;

import dev.tidewater.engine.port.Disk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.CRC32C;

/** Several independent stores as one. An object's name decides which of them holds it; nothing is replicated. */
final class SpreadStore implements OpenStore {
    private final List<OpenStore> shares;

    SpreadStore(List<OpenStore> shares) {
        this.shares = List.copyOf(shares);
    }

    @Override
    public void upload(String name, Disk disk, long size) throws IOException {
        holder(name).upload(name, disk, size);
    }

    @Override
    public byte[] read(String name, long position, int length) throws IOException {
        return holder(name).read(name, position, length);
    }

    @Override
    public void delete(String name) throws IOException {
        holder(name).delete(name);
    }

    @Override
    public void deleteAll(List<String> names) throws IOException {
        for (OpenStore share : shares) {
            share.deleteAll(
                    names.stream().filter(name -> holder(name).equals(share)).toList());
        }
    }

    @Override
    public List<String> list(String prefix) throws IOException {
        // A set, in case the endpoints are gateways to one bucket after all.
        Set<String> names = new TreeSet<>();
        for (OpenStore share : shares) {
            names.addAll(share.list(prefix));
        }
        return List.copyOf(names);
    }

    @Override
    public void close() {
        shares.forEach(OpenStore::close);
    }

    private OpenStore holder(String name) {
        CRC32C hash = new CRC32C();
        hash.update(name.getBytes(StandardCharsets.UTF_8));
        return shares.get((int) (hash.getValue() % shares.size()));
    }
}
