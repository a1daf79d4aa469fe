package dev.tidewater.adapters.snapshots;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/**
 * Small reads that bypass the SDK's pipeline, which is most of their cost. Each object's request is signed once, and sent with any range.
 * This has no retries and no messages: after any failure it rests, and the SDK's client reads instead. Thread-safe.
 */
final class PresignedReads implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(PresignedReads.class);
    private static final Duration REST = Duration.ofSeconds(2);

    /** The SDK renews temporary credentials at least a minute before they expire. */
    private static final Duration KEPT_FOR = Duration.ofMinutes(1);

    /** As long as S3 lets clocks differ. */
    private static final Duration VALID_FOR = Duration.ofMinutes(15);

    private final S3Presigner presigner;
    private final SdkHttpClient http;
    private final String bucket;
    private final IntConsumer onStatus;
    private final Map<String, SdkHttpRequest> signedByKey = new ConcurrentHashMap<>();
    private volatile long clearedNanos = System.nanoTime();
    private volatile long restsUntilNanos = System.nanoTime();

    PresignedReads(S3Presigner presigner, SdkHttpClient http, String bucket, IntConsumer onStatus) {
        this.presigner = presigner;
        this.http = http;
        this.bucket = bucket;
        this.onStatus = onStatus;
    }

    /** Gives exactly these bytes, or nothing. */
    Optional<byte[]> read(String key, String range, int length) {
        if (System.nanoTime() - restsUntilNanos < 0) {
            return Optional.empty();
        }
        try {
            return Optional.of(
                    send(signed(key).toBuilder().putHeader("Range", range).build(), length));
        } catch (IOException | RuntimeException e) {
            // A message might have the signature in it.
            LOG.debug("A presigned read of {} failed with {}", key, e.getClass().getName());
            restsUntilNanos = System.nanoTime() + REST.toNanos();
            signedByKey.clear();
            return Optional.empty();
        }
    }

    @Override
    public void close() {
        http.close();
        presigner.close();
    }

    private SdkHttpRequest signed(String key) {
        if (System.nanoTime() - clearedNanos > KEPT_FOR.toNanos()) {
            clearedNanos = System.nanoTime();
            signedByKey.clear();
        }
        return signedByKey.computeIfAbsent(
                key,
                _ -> presigner
                        .presignGetObject(wish -> wish.signatureDuration(VALID_FOR)
                                .getObjectRequest(
                                        object -> object.bucket(bucket).key(key)))
                        .httpRequest());
    }

    private byte[] send(SdkHttpRequest request, int length) throws IOException {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        ExecutableHttpRequest call = http.prepareRequest(
                HttpExecuteRequest.builder().request(request).build());
        HttpExecuteResponse response = call.call();
        try {
            onStatus.accept(response.httpResponse().statusCode());
            if (response.httpResponse().statusCode() != HttpURLConnection.HTTP_PARTIAL) {
                throw new IOException("the answer is not that range");
            }
            return readAll(response.responseBody().orElseThrow(), length, deadlineNanos);
        } catch (IOException | RuntimeException e) {
            // Closing the body would read the rest of it.
            call.abort();
            throw e;
        }
    }

    private static byte[] readAll(AbortableInputStream body, int length, long deadlineNanos) throws IOException {
        byte[] bytes = new byte[length];
        for (int done = 0; done < length; ) {
            int read = body.read(bytes, done, length - done);
            if (read < 0) {
                throw new IOException("the answer is too short");
            }
            done += read;
            if (done < length && System.nanoTime() - deadlineNanos > 0) {
                throw new InterruptedIOException("the answer trickles");
            }
        }
        if (body.read() >= 0) {
            throw new IOException("the answer is too long");
        }
        body.close();
        return bytes;
    }
}
