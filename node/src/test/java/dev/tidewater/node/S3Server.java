package dev.tidewater.node;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.gaul.s3proxy.S3Proxy;
import org.gaul.s3proxy.auth.AuthenticationType;
import org.gaul.s3proxy.nio2blob.FilesystemNio2BlobStore;

/** A real S3 server in this JVM. Every {@link Run} has its keys in the environment. */
final class S3Server implements AutoCloseable {
    static final String KEY_ID = "test-id";
    static final String SECRET = "test-secret";

    private final Path directory;
    private final S3Proxy proxy;

    S3Server(Path directory) throws Exception {
        this.directory = Files.createDirectories(directory);
        var blobs = new FilesystemNio2BlobStore(directory.toString());
        blobs.createContainer("state");
        proxy = S3Proxy.builder()
                .blobStore(blobs)
                .endpoint(URI.create("http://127.0.0.1:0"))
                .awsAuthentication(AuthenticationType.AWS_V4, KEY_ID, SECRET)
                .stopTimeout(0)
                .build();
        proxy.start();
    }

    String location() {
        return "s3://state/metering?region=us-east-1&endpoint=http://127.0.0.1:" + proxy.getPort();
    }

    List<String> objects() throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(Files::isRegularFile)
                    .map(file -> file.getFileName().toString())
                    .toList();
        }
    }

    @Override
    public void close() throws Exception {
        proxy.stop();
    }
}
