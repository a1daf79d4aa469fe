package dev.tidewater.verify.chaos.cluster;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.gaul.s3proxy.S3Proxy;
import org.gaul.s3proxy.auth.AuthenticationType;
import org.gaul.s3proxy.nio2blob.FilesystemNio2BlobStore;

/** An S3 server in this process, behind a relay through which it can be made to fail. */
final class StoreServer implements AutoCloseable {
    /** Both the key's id and its secret. */
    static final String KEY = "chaos";

    private static final String BUCKET = "snapshots";

    private final Path objects;
    private final S3Proxy proxy;
    private final Relay relay;

    StoreServer(Path directory, String host) throws IOException {
        var blobs =
                new FilesystemNio2BlobStore(Files.createDirectories(directory).toString());
        blobs.createContainer(BUCKET);
        objects = directory.resolve(BUCKET);
        proxy = S3Proxy.builder()
                .blobStore(blobs)
                .endpoint(URI.create("http://127.0.0.1:0"))
                .awsAuthentication(AuthenticationType.AWS_V4, KEY, KEY)
                .stopTimeout(0)
                .build();
        try {
            proxy.start();
        } catch (Exception e) {
            throw new IOException("cannot start the S3 server", e);
        }
        relay = new Relay(host, new Endpoint("127.0.0.1", proxy.getPort()));
    }

    String location() {
        return "s3://" + BUCKET + "?endpoint=http://" + relay.endpoint();
    }

    Path objects() {
        return objects;
    }

    Relay relay() {
        return relay;
    }

    @Override
    public void close() throws IOException {
        relay.close();
        try {
            proxy.stop();
        } catch (Exception e) {
            throw new IOException("cannot stop the S3 server", e);
        }
    }
}
