package dev.tidewater.adapters.snapshots;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;

/** Opens a snapshot store by its location. */
public final class Stores {
    private Stores() {}

    /**
     * @param location a directory that all nodes share, or {@code s3://bucket/prefix[?endpoint=URL&region=R]}. Several
     *     endpoints, separated by commas, are independent servers that each hold a share of the objects; the set must
     *     not change during the life of a job.
     * @throws IllegalArgumentException if the location is neither
     */
    public static OpenStore open(String location) throws IOException {
        if (!location.contains("://")) {
            return new DirectoryStore(Path.of(location));
        }
        S3Location s3 = S3Location.parse(location);
        if (s3.endpoints().isEmpty()) {
            return S3Store.connect(s3, null);
        }
        Map<URI, OpenStore> connected = new ConcurrentSkipListMap<>();
        try {
            AtOnce.ask(s3.endpoints(), endpoint -> connected.put(endpoint, S3Store.connect(s3, endpoint)));
        } catch (IOException e) {
            connected.values().forEach(OpenStore::close);
            throw e;
        }
        List<OpenStore> shares = s3.endpoints().stream()
                .map(endpoint -> Objects.requireNonNull(connected.get(endpoint)))
                .toList();
        return new SpreadStore(s3.isMirrored() ? inPairs(shares) : shares);
    }

    /** Machines with neighbouring names are the likeliest to be lost together, so they go in different pairs. */
    private static List<OpenStore> inPairs(List<OpenStore> servers) {
        int pairs = servers.size() / 2;
        return IntStream.range(0, pairs)
                .<OpenStore>mapToObj(i -> new MirroredStore(servers.get(i), servers.get(pairs + i), System::nanoTime))
                .toList();
    }
}
