package dev.tidewater.adapters.snapshots;

import dev.tidewater.engine.port.Disk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;

/** Several independent stores as one. An object's name decides which of them holds it; nothing is replicated. */
final class SpreadStore implements OpenStore {
    /** A message that named a hundred servers would hide its own point. */
    private static final int MAX_NAMED = 3;

    private final List<OpenStore> shares;

    SpreadStore(List<OpenStore> shares) {
        this.shares = List.copyOf(shares);
    }

    @Override
    public void upload(String name, Disk disk, long size) throws IOException {
        holder(name).upload(name, disk, size);
    }

    @Override
    public void copy(String from, String to, long size) throws IOException {
        if (holder(from).equals(holder(to))) {
            holder(to).copy(from, to, size);
        } else {
            holder(to).copyFrom(holder(from), from, to, size);
        }
    }

    @Override
    public byte[] read(String name, long position, int length) throws IOException {
        return holder(name).read(name, position, length);
    }

    @Override
    public byte[] readInBulk(String name, long position, int length) throws IOException {
        return holder(name).readInBulk(name, position, length);
    }

    @Override
    public void download(String name, long position, int length, Disk disk) throws IOException {
        holder(name).download(name, position, length, disk);
    }

    @Override
    public void delete(String name) throws IOException {
        holder(name).delete(name);
    }

    @Override
    public void deleteAll(List<String> names) throws IOException {
        AtOnce.ask(
                shares,
                share -> share.deleteAll(names.stream()
                        .filter(name -> holder(name).equals(share))
                        .toList()));
    }

    /** An object in another share than its own cannot be read, so it does not count. */
    @Override
    public SortedMap<String, Long> sizes(String prefix) throws IOException {
        SortedMap<String, Long> sizes = new ConcurrentSkipListMap<>();
        AtOnce.ask(
                shares,
                share -> share.sizes(prefix).forEach((name, size) -> {
                    if (holder(name).equals(share)) {
                        sizes.put(name, size);
                    }
                }));
        return sizes;
    }

    @Override
    public OptionalLong size(String name) throws IOException {
        return holder(name).size(name);
    }

    @Override
    public OptionalLong writtenMillis(String name) throws IOException {
        return holder(name).writtenMillis(name);
    }

    @Override
    public String place() throws IOException {
        StringBuilder places = new StringBuilder();
        for (OpenStore share : shares) {
            places.append(share.place());
        }
        return places.toString();
    }

    @Override
    public boolean placesInTurn(String name, int turn) {
        return holder(name).equals(shares.get(Math.floorMod(turn, shares.size())));
    }

    @Override
    public String location() {
        String named = shares.stream().limit(MAX_NAMED).map(OpenStore::location).collect(Collectors.joining(" and "));
        return shares.size() <= MAX_NAMED ? named : named + " and " + (shares.size() - MAX_NAMED) + " more";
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
