package dev.tidewater.adapters.snapshots;

import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.port.Result;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.ApiCallAttemptTimeoutException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;

/**
 * Objects under one prefix of an S3 bucket. The parts of a large upload whose node died are left for the bucket's
 * lifecycle rule ({@code AbortIncompleteMultipartUpload}) to remove.
 */
final class S3Store implements OpenStore {
    private static final Logger LOG = LoggerFactory.getLogger(S3Store.class);
    private static final long MAX_PUT_BYTES = 2 * MultipartUpload.PART_BYTES;

    /** The most that S3 takes or copies in one request. */
    private static final long MAX_REQUEST_BYTES = 5L << 30;

    /** Single events make many small reads, whose cost is that of the request. Larger ones bring what all events wait for. */
    private static final int SMALL_READ_BYTES = 256 << 10;

    private static final int MAX_DELETIONS = 1_000;

    /** An event may be waiting, and a second try at a slow read is usually quick. */
    private static final Duration READ_PATIENCE = Duration.ofSeconds(3);

    private static final Duration WRITE_PATIENCE = Duration.ofSeconds(30);
    private static final int MAX_CUT_READS = 10;
    private static final long SLOWEST_BYTES_PER_MILLI = 500;

    private final Patience reads = new Patience(READ_PATIENCE, System::nanoTime);
    private final Patience writes = new Patience(WRITE_PATIENCE, System::nanoTime);
    private final Throttling throttling = new Throttling(System::nanoTime);
    private final HedgedReads smallReads =
            new HedgedReads(Thread.ofPlatform().name("store-read-", 0).daemon().factory());
    private final HedgedReads largeReads =
            new HedgedReads(Thread.ofPlatform().name("store-fetch-", 0).daemon().factory());
    private final S3Client s3;
    private final PresignedReads presigned;
    private final String bucket;
    private final String keyPrefix;
    private final String server;
    private final long maxPutBytes;

    /** Once the server has said when an object was written, an answer that does not would make the store look like a copy. */
    private volatile boolean tellsTimes;

    private S3Store(S3Location location, @Nullable URI endpoint) {
        this.s3 = S3Clients.build(endpoint, location.region(), throttling::onRefused);
        this.bucket = location.bucket();
        this.presigned = S3Clients.presignedReadsBeside(s3, endpoint, bucket, throttling::onRefused);
        this.keyPrefix = location.prefix();
        this.server = endpoint == null ? "" : " at " + endpoint;
        // A spread store gets its speed from its many servers. Each has one disk, on which it would copy the parts to
        // join them.
        this.maxPutBytes = location.endpoints().size() > 1 ? MAX_REQUEST_BYTES : MAX_PUT_BYTES;
    }

    /** Fails if the bucket is missing or forbidden. An outage may pass, so it is only logged. */
    static S3Store connect(S3Location location, @Nullable URI endpoint) throws IOException {
        S3Store store;
        try {
            store = new S3Store(location, endpoint);
        } catch (SdkException e) {
            throw new IOException("cannot set up a client for bucket " + location.bucket() + ": " + e.getMessage(), e);
        }
        store.probe();
        return store;
    }

    @Override
    public void upload(String name, Disk disk, long size) throws IOException {
        call(
                writes,
                "upload",
                name,
                () -> size <= maxPutBytes ? uploadWhole(name, disk, size) : uploadInParts(name, disk, size));
    }

    @Override
    public void copy(String from, String to, long size) throws IOException {
        if (size > MAX_REQUEST_BYTES) {
            copyFrom(this, from, to, size);
            return;
        }
        throttling.awaitTurn();
        requireSize(from, size);
        call(writes, "copy " + from + " to", to, () -> copyWhole(from, to, size));
    }

    @Override
    public byte[] read(String name, long position, int length) throws IOException {
        HedgedReads hedged = length <= SMALL_READ_BYTES ? smallReads : largeReads;
        return hedged.read(length, throttling::isOver, () -> readOnce(name, position, length));
    }

    @Override
    public byte[] readInBulk(String name, long position, int length) throws IOException {
        throttling.awaitTurn();
        return readOnce(name, position, length);
    }

    @Override
    public void download(String name, long position, int length, Disk disk) throws IOException {
        Download download = new Download(name, position, length, disk);
        Body<Long> toDisk = (response, body) -> {
            // A server that ignored the range would have its bytes written to the wrong place.
            long given = Objects.requireNonNullElse(response.contentLength(), -1L);
            if (given == length) {
                download.takeFrom(body);
            }
            return given;
        };
        largeReads.read(length, throttling::isOver, () -> {
            requireLength(name, position, length, get(name, position, length, toDisk));
            return Result.Done.DONE;
        });
    }

    private byte[] readOnce(String name, long position, int length) throws IOException {
        if (length == 0) {
            // HTTP cannot ask for an empty range.
            return new byte[0];
        }
        Optional<byte[]> quick = length <= SMALL_READ_BYTES
                ? presigned.read(keyPrefix + name, rangeOf(position, length), length)
                : Optional.empty();
        if (quick.isPresent()) {
            return quick.get();
        }
        byte[] bytes = get(name, position, length, (_, body) -> readUpTo(length, body));
        requireLength(name, position, length, bytes.length);
        return bytes;
    }

    private <T> T get(String name, long position, int length, Body<T> body) throws IOException {
        GetObjectRequest request = GetObjectRequest.builder()
                .bucket(bucket)
                .key(keyPrefix + name)
                .range(rangeOf(position, length))
                .overrideConfiguration(within(reads, length))
                .build();
        return call(reads, "read", name, () -> readAgainIfCut(request, body));
    }

    private static String rangeOf(long position, int length) {
        return "bytes=" + position + "-" + (position + length - 1);
    }

    private void requireLength(String name, long position, int length, long given) throws EOFException {
        if (given != length) {
            throw new EOFException(
                    "%s gave %d bytes from position %d, not %d".formatted(describe(name), given, position, length));
        }
    }

    @Override
    public void delete(String name) throws IOException {
        call(
                writes,
                "delete",
                name,
                () -> s3.deleteObject(request ->
                        request.bucket(bucket).key(keyPrefix + name).overrideConfiguration(within(writes, 0))));
    }

    /** Servers differ in whether they take such a request, and with which checksum, so one by one is the fallback. */
    @Override
    public void deleteAll(List<String> names) throws IOException {
        for (int from = 0; from < names.size(); from += MAX_DELETIONS) {
            List<String> some = names.subList(from, Math.min(names.size(), from + MAX_DELETIONS));
            if (!call(writes, "delete", some.getFirst(), () -> deletesTogether(some))) {
                OpenStore.super.deleteAll(some);
            }
        }
    }

    @Override
    public SortedMap<String, Long> sizes(String prefix) throws IOException {
        // The delimiter hides the objects of another store whose prefix lies under ours.
        var pages = s3.listObjectsV2Paginator(request -> request.bucket(bucket)
                .prefix(keyPrefix + prefix)
                .delimiter("/")
                .overrideConfiguration(within(writes, 0)));
        return call(writes, "list", prefix, () -> {
            SortedMap<String, Long> sizes = new TreeMap<>();
            pages.contents()
                    .forEach(object -> sizes.put(
                            object.key().substring(keyPrefix.length()),
                            Objects.requireNonNull(object.size(), "the listing lacks a size")));
            sizes.remove("");
            return sizes;
        });
    }

    @Override
    public OptionalLong size(String name) throws IOException {
        return lookUp(name, HeadObjectResponse::contentLength);
    }

    @Override
    public OptionalLong writtenMillis(String name) throws IOException {
        OptionalLong written = lookUp(
                name,
                head -> head.lastModified() == null ? 0 : head.lastModified().toEpochMilli());
        if (written.orElse(0) != 0) {
            tellsTimes = true;
        } else if (written.isPresent() && tellsTimes) {
            throw new IOException("cannot look up " + describe(name) + ": the answer has no Last-Modified");
        }
        return written;
    }

    private OptionalLong lookUp(String name, ToLongFunction<HeadObjectResponse> property) throws IOException {
        return call(reads, "look up", name, () -> {
            try {
                return OptionalLong.of(property.applyAsLong(s3.headObject(request ->
                        request.bucket(bucket).key(keyPrefix + name).overrideConfiguration(within(reads, 0)))));
            } catch (S3Exception e) {
                if (e.statusCode() == HttpURLConnection.HTTP_NOT_FOUND) {
                    return OptionalLong.empty();
                }
                throw e;
            }
        });
    }

    @Override
    public String location() {
        return describe("");
    }

    @Override
    public void close() {
        smallReads.close();
        largeReads.close();
        presigned.close();
        s3.close();
    }

    /** Also loads the SDK's classes now, rather than during a failover. */
    private void probe() throws IOException {
        try {
            s3.listObjectsV2(request ->
                    request.bucket(bucket).prefix(keyPrefix).maxKeys(1).overrideConfiguration(within(reads, 0)));
        } catch (RuntimeException e) {
            if (e instanceof S3Exception answer
                    && (answer.statusCode() == HttpURLConnection.HTTP_NOT_FOUND
                            || answer.statusCode() == HttpURLConnection.HTTP_FORBIDDEN)) {
                close();
                throw new IOException(
                        "cannot use %s: %s; create the bucket, or check the credentials"
                                .formatted(describe(""), e.getMessage()),
                        e);
            }
            LOG.warn("Cannot reach {} yet, and snapshots will wait for it: {}", describe(""), e.getMessage());
        }
    }

    private boolean deletesTogether(List<String> names) {
        List<ObjectIdentifier> objects = names.stream()
                .map(name -> ObjectIdentifier.builder().key(keyPrefix + name).build())
                .toList();
        try {
            return s3.deleteObjects(request -> request.bucket(bucket)
                            .delete(all -> all.objects(objects).quiet(true))
                            .overrideConfiguration(within(writes, 0)))
                    .errors()
                    .isEmpty();
        } catch (S3Exception e) {
            LOG.debug("Could not delete {} objects of {} together: {}", names.size(), describe(""), e.getMessage());
            return false;
        }
    }

    private String uploadWhole(String name, Disk disk, long size) {
        return s3.putObject(
                        request -> request.bucket(bucket)
                                .key(keyPrefix + name)
                                .overrideConfiguration(within(writes, size)),
                        body(disk, name, 0, size))
                .eTag();
    }

    private String copyWhole(String from, String to, long size) {
        return s3.copyObject(request -> request.sourceBucket(bucket)
                        .sourceKey(keyPrefix + from)
                        .destinationBucket(bucket)
                        .destinationKey(keyPrefix + to)
                        .overrideConfiguration(within(writes, size)))
                .copyObjectResult()
                .eTag();
    }

    private String uploadInParts(String name, Disk disk, long size) {
        MultipartUpload.PartSender sender = (request, start, length) -> {
            throttling.awaitTurn();
            UploadPartRequest part =
                    request.overrideConfiguration(within(writes, length)).build();
            return s3.uploadPart(part, body(disk, name, start, length)).eTag();
        };
        return new MultipartUpload(s3, bucket, keyPrefix + name, sender).run(size);
    }

    private <T> T call(Patience patience, String verb, String name, Supplier<T> request) throws IOException {
        Duration given = patience.limit();
        long startNanos = System.nanoTime();
        try {
            T answer = request.get();
            patience.answeredAfter(Duration.ofNanos(System.nanoTime() - startNanos));
            return answer;
        } catch (SdkException | UncheckedIOException e) {
            if (e instanceof ApiCallAttemptTimeoutException) {
                patience.timedOut(given);
            }
            throw new IOException("cannot " + verb + " " + describe(name) + ": " + e.getMessage(), e);
        } catch (RuntimeException e) {
            // A timeout aborts the request from another thread, and the SDK passes on whatever that makes its HTTP
            // client throw.
            patience.timedOut(given);
            throw new IOException("cannot " + verb + " " + describe(name) + ": " + e, e);
        }
    }

    /** The SDK tries again after most failures, but not once it has handed over the body. An export makes a great many reads. */
    private <T> T readAgainIfCut(GetObjectRequest request, Body<T> reader) {
        for (int attempt = 1; ; attempt++) {
            try {
                return s3.getObject(request, (response, body) -> {
                    try {
                        return reader.read(response, body);
                    } catch (IOException e) {
                        throw new CutShortException(e);
                    }
                });
            } catch (SdkException e) {
                boolean wasCut = Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
                        .anyMatch(CutShortException.class::isInstance);
                if (!wasCut || attempt == MAX_CUT_READS) {
                    throw e;
                }
            }
        }
    }

    private interface Body<T> {
        T read(GetObjectResponse response, InputStream body) throws IOException;
    }

    private static final class CutShortException extends IOException {
        private static final long serialVersionUID = 1L;

        CutShortException(IOException cause) {
            super(cause.getMessage(), cause);
        }
    }

    /** The SDK's own way copies through a small buffer into a growing one. A byte too many shows a server that ignored the range. */
    private static byte[] readUpTo(int length, InputStream body) throws IOException {
        byte[] bytes = new byte[length];
        int read = body.readNBytes(bytes, 0, length);
        return read == length && body.read() < 0 ? bytes : Arrays.copyOf(bytes, read < length ? read : length + 1);
    }

    private String describe(String name) {
        return "s3://" + bucket + "/" + keyPrefix + name + server;
    }

    private static RequestBody body(Disk disk, String name, long start, long length) {
        return RequestBody.fromContentProvider(
                () -> new DiskStream(disk, name, start, length), length, "application/octet-stream");
    }

    /** Limits each attempt, since a socket's own timeout does not cover a blocked write or a trickling answer. */
    private static AwsRequestOverrideConfiguration within(Patience patience, long bytes) {
        return AwsRequestOverrideConfiguration.builder()
                .apiCallAttemptTimeout(patience.limit().plusMillis(bytes / SLOWEST_BYTES_PER_MILLI))
                .build();
    }
}
