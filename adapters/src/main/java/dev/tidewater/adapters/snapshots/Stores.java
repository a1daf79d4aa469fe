package dev.tidewater.adapters.snapshots;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
        List<OpenStore> shares = new ArrayList<>();
        try {
            for (var endpoint : s3.endpoints()) {
                shares.add(S3Store.connect(s3, endpoint));
            }
        } catch (IOException e) {
            shares.forEach(OpenStore::close);
            throw e;
        }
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
