package dev.tidewater.adapters.snapshots;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;

/** Sends a large object in parts, several at once. A part that fails is sent again by itself. The object appears whole or not at all. */
final class MultipartUpload {
    static final long PART_BYTES = 16 << 20;

    private static final int MAX_PARTS = 10_000;
    private static final int PARTS_AT_ONCE = 4;

    /** Each is several tries of the SDK's own. */
    private static final int ATTEMPTS_PER_PART = 2;

    private final S3Client s3;
    private final String bucket;
    private final String key;
    private final PartSender sender;
    private volatile boolean hasFailed;

    interface PartSender {
        /** Adds so many bytes from a position to the request, and returns their tag. */
        String send(UploadPartRequest.Builder request, long start, long length) throws IOException;
    }

    MultipartUpload(S3Client s3, String bucket, String key, PartSender sender) {
        this.s3 = s3;
        this.bucket = bucket;
        this.key = key;
        this.sender = sender;
    }

    String run(long size) {
        String id = s3.createMultipartUpload(request -> request.bucket(bucket).key(key))
                .uploadId();
        try {
            List<CompletedPart> parts = sendAll(id, size);
            return s3.completeMultipartUpload(request ->
                            request.bucket(bucket).key(key).uploadId(id).multipartUpload(upload -> upload.parts(parts)))
                    .eTag();
        } catch (RuntimeException failure) {
            try {
                s3.abortMultipartUpload(
                        request -> request.bucket(bucket).key(key).uploadId(id));
            } catch (RuntimeException e) {
                failure.addSuppressed(e);
            }
            throw failure;
        }
    }

    /** Threads that the caller starts have its priority. */
    private List<CompletedPart> sendAll(String id, long size) {
        long partBytes = Math.max(PART_BYTES, Math.ceilDiv(size, MAX_PARTS));
        List<Future<Optional<CompletedPart>>> parts = new ArrayList<>();
        ThreadFactory factory = Thread.ofPlatform().name("upload-", 0).daemon().factory();
        try (ExecutorService threads = Executors.newFixedThreadPool(PARTS_AT_ONCE, factory)) {
            while (parts.size() * partBytes < size) {
                long start = parts.size() * partBytes;
                int number = parts.size() + 1;
                parts.add(threads.submit(() -> send(id, number, start, Math.min(partBytes, size - start))));
            }
        }
        for (Future<?> part : parts) {
            if (part.state() == Future.State.FAILED) {
                throw part.exceptionNow() instanceof RuntimeException failure
                        ? failure
                        : new UncheckedIOException(new IOException(part.exceptionNow()));
            }
        }
        return parts.stream().map(part -> part.resultNow().orElseThrow()).toList();
    }

    /** Empty if another part has failed for good. */
    private Optional<CompletedPart> send(String id, int number, long start, long length) throws IOException {
        for (int attempt = 1; !hasFailed; attempt++) {
            try {
                UploadPartRequest.Builder request = UploadPartRequest.builder()
                        .bucket(bucket)
                        .key(key)
                        .uploadId(id)
                        .partNumber(number);
                String tag = sender.send(request, start, length);
                return Optional.of(
                        CompletedPart.builder().partNumber(number).eTag(tag).build());
            } catch (RuntimeException e) {
                if (attempt == ATTEMPTS_PER_PART) {
                    hasFailed = true;
                    throw e;
                }
            }
        }
        return Optional.empty();
    }
}
