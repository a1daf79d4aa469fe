package dev.tidewater.adapters.snapshots;

import dev.tidewater.engine.port.Disk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;

/** Several independent stores as one. An object's name decides which of them holds it; nothing is replicated. */
final class SpreadStore implements OpenStore {
    private final List<OpenStore> shares;

    private interface Request {
        void sendTo(OpenStore share) throws IOException;
    }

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
    public void delete(String name) throws IOException {
        holder(name).delete(name);
    }

    @Override
    public void deleteAll(List<String> names) throws IOException {
        askAll(share -> share.deleteAll(
                names.stream().filter(name -> holder(name).equals(share)).toList()));
    }

    /** An object in another share than its own cannot be read, so it does not count. */
    @Override
    public SortedMap<String, Long> sizes(String prefix) throws IOException {
        SortedMap<String, Long> sizes = new ConcurrentSkipListMap<>();
        askAll(share -> share.sizes(prefix).forEach((name, size) -> {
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
        return shares.stream().map(OpenStore::location).collect(Collectors.joining(" and "));
    }

    @Override
    public void close() {
        shares.forEach(OpenStore::close);
    }

    /** All at once, so that a hundred shares take as long as the slowest. */
    private void askAll(Request request) throws IOException {
        List<Callable<OpenStore>> calls = shares.stream()
                .<Callable<OpenStore>>map(share -> () -> {
                    request.sendTo(share);
                    return share;
                })
                .toList();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<OpenStore> call : threads.invokeAll(calls)) {
                call.get();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while asking " + location(), e);
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case IOException failure -> throw failure;
                case RuntimeException failure -> throw failure;
                case null, default -> throw new IllegalStateException("cannot ask " + location(), e);
            }
        }
    }

    private OpenStore holder(String name) {
        CRC32C hash = new CRC32C();
        hash.update(name.getBytes(StandardCharsets.UTF_8));
        return shares.get((int) (hash.getValue() % shares.size()));
    }
}
