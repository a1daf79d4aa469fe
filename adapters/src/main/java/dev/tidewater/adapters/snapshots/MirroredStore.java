package dev.tidewater.adapters.snapshots;

import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.port.Result;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Two servers that hold the same objects, so that a benchmark on hundreds of machines outlives the loss of one. A request
 * succeeds if either takes it, and nothing brings a server up to date afterwards. So this is no store for production.
 */
final class MirroredStore implements OpenStore {
    /** A server that has failed is left alone for this long, since each request to a dead machine waits for its timeout. */
    static final Duration REST = Duration.ofMinutes(1);

    private interface Request {
        void sendTo(OpenStore server) throws IOException;
    }

    private interface Read<T> {
        T from(OpenStore server) throws IOException;
    }

    private record Failure(OpenStore server, long nanos) {}

    private final List<OpenStore> servers;
    private final LongSupplier nanos;
    private volatile @Nullable Failure lastFailure;

    MirroredStore(OpenStore first, OpenStore second, LongSupplier nanos) {
        this.servers = List.of(first, second);
        this.nanos = nanos;
    }

    @Override
    public void upload(String name, Disk disk, long size) throws IOException {
        askBoth(name, server -> server.upload(name, disk, size));
    }

    @Override
    public byte[] read(String name, long position, int length) throws IOException {
        return askEither(name, server -> server.read(name, position, length));
    }

    @Override
    public byte[] readInBulk(String name, long position, int length) throws IOException {
        return askEither(name, server -> server.readInBulk(name, position, length));
    }

    @Override
    public void download(String name, long position, int length, Disk disk) throws IOException {
        askEither(name, server -> {
            server.download(name, position, length, disk);
            return Result.Done.DONE;
        });
    }

    @Override
    public void delete(String name) throws IOException {
        askBoth(name, server -> server.delete(name));
    }

    @Override
    public void deleteAll(List<String> names) throws IOException {
        askBoth("", server -> server.deleteAll(names));
    }

    @Override
    public SortedMap<String, Long> sizes(String prefix) throws IOException {
        SortedMap<String, Long> sizes = new ConcurrentSkipListMap<>();
        askBoth(prefix, server -> sizes.putAll(server.sizes(prefix)));
        return sizes;
    }

    @Override
    public OptionalLong size(String name) throws IOException {
        List<Long> found = new ArrayList<>();
        askBoth(name, server -> server.size(name).ifPresent(found::add));
        return found.stream().mapToLong(Long::longValue).findFirst();
    }

    @Override
    public String location() {
        return servers.getFirst().location() + " and " + servers.getLast().location();
    }

    @Override
    public void close() {
        servers.forEach(OpenStore::close);
    }

    private <T> T askEither(String name, Read<T> read) throws IOException {
        List<OpenStore> order = inOrderFor(name);
        try {
            return read.from(order.getFirst());
        } catch (IOException e) {
            T answer = read.from(order.getLast());
            noteFailureOf(order.getFirst());
            return answer;
        }
    }

    private void askBoth(String name, Request request) throws IOException {
        List<OpenStore> order = inOrderFor(name);
        try {
            request.sendTo(order.getFirst());
        } catch (IOException e) {
            request.sendTo(order.getLast());
            noteFailureOf(order.getFirst());
            return;
        }
        try {
            if (!isResting(order.getLast())) {
                request.sendTo(order.getLast());
            }
        } catch (IOException e) {
            noteFailureOf(order.getLast());
        }
    }

    /** The name decides, so that each server answers half of the reads. One that rests comes last. */
    private List<OpenStore> inOrderFor(String name) {
        List<OpenStore> order = (name.hashCode() & 1) == 0 ? servers : servers.reversed();
        return isResting(order.getFirst()) ? order.reversed() : order;
    }

    private boolean isResting(OpenStore server) {
        Failure failure = lastFailure;
        return failure != null
                && failure.server().equals(server)
                && nanos.getAsLong() - failure.nanos() < REST.toNanos();
    }

    /** Only when the other has just succeeded, so that one of the two is always in use. */
    private void noteFailureOf(OpenStore server) {
        lastFailure = new Failure(server, nanos.getAsLong());
    }
}
