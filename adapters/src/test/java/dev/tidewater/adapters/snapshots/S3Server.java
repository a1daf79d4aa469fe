package dev.tidewater.adapters.snapshots;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.gaul.s3proxy.S3Proxy;
import org.gaul.s3proxy.auth.AuthenticationType;
import org.gaul.s3proxy.nio2blob.FilesystemNio2BlobStore;

/** An S3Proxy with one empty bucket, {@code state}. It checks signatures, and tells the SDK's chain its keys. */
final class S3Server implements AutoCloseable {
    private final S3Proxy proxy;

    S3Server(Path directory) throws Exception {
        System.setProperty("aws.accessKeyId", "test-id");
        System.setProperty("aws.secretAccessKey", "test-secret");
        var blobs =
                new FilesystemNio2BlobStore(Files.createDirectories(directory).toString());
        blobs.createContainer("state");
        proxy = S3Proxy.builder()
                .blobStore(blobs)
                .endpoint(URI.create("http://127.0.0.1:0"))
                .awsAuthentication(AuthenticationType.AWS_V4, "test-id", "test-secret")
                .stopTimeout(0)
                .build();
        proxy.start();
    }

    String url() {
        return "http://127.0.0.1:" + proxy.getPort();
    }

    @Override
    public void close() throws Exception {
        proxy.stop();
    }
}
