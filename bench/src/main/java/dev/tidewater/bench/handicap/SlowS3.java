package dev.tidewater.bench.handicap;

import dev.tidewater.bench.engine.BenchException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.gaul.s3proxy.S3Proxy;
import org.gaul.s3proxy.auth.AuthenticationType;
import org.gaul.s3proxy.nio2blob.FilesystemNio2BlobStore;

/** An S3 server on the loopback address that is about as slow as Amazon's. It runs until the JVM exits, or it is closed. */
public final class SlowS3 implements AutoCloseable {
    private static final String KEY = "bench";
    private static final String BUCKET = "state";

    /** What its clients need. */
    public static final Map<String, String> ENVIRONMENT =
            Map.of("AWS_ACCESS_KEY_ID", KEY, "AWS_SECRET_ACCESS_KEY", KEY);

    private final S3Proxy server;
    private final SlowHttpProxy front;

    /** @param port 0 for any that is free */
    public SlowS3(Path directory, int port) {
        try {
            var blobs = new FilesystemNio2BlobStore(
                    Files.createDirectories(directory).toAbsolutePath().toString());
            blobs.createContainer(BUCKET);
            server = S3Proxy.builder()
                    .blobStore(blobs)
                    .endpoint(URI.create("http://127.0.0.1:0"))
                    .awsAuthentication(AuthenticationType.NONE, KEY, KEY)
                    .stopTimeout(0)
                    .build();
            server.start();
            front = new SlowHttpProxy(port, server.getPort());
        } catch (Exception e) {
            throw new BenchException("cannot start an S3 server in " + directory + ": " + e, e);
        }
    }

    /** For {@code --store}. */
    public String location() {
        return "s3://" + BUCKET + "?endpoint=http://127.0.0.1:" + front.port();
    }

    /** While it is ailing, each request takes 1 to 2 s. */
    public void setAiling(boolean ailing) {
        front.setAiling(ailing);
    }

    @Override
    public void close() {
        try {
            front.close();
            server.stop();
        } catch (Exception e) {
            throw new BenchException("cannot stop the S3 server: " + e, e);
        }
    }
}
