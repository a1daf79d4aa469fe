package dev.tidewater.node.console;

import dev.tidewater.node.http.Request;
import dev.tidewater.node.http.Response;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.function.Supplier;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives everybody who asks at about the same time one answer. The dearer it was to make, the longer it is kept, so the
 * leader's cost has a bound whatever the size of the job and the number of open consoles.
 */
final class SharedAnswer {
    private static final long MIN_KEPT_NANOS = Duration.ofMillis(200).toNanos();
    private static final long MAX_KEPT_NANOS = Duration.ofSeconds(2).toNanos();
    private static final int KEPT_TIMES_ITS_COST = 20;

    private record Kept(Response plain, Response compressed, long untilNanos) {}

    private final Supplier<Response> source;
    private @Nullable Kept kept;

    SharedAnswer(Supplier<Response> source) {
        this.source = source;
    }

    synchronized Response answer(Request request) {
        long start = System.nanoTime();
        if (kept == null || start - kept.untilNanos() > 0) {
            Response plain = source.get();
            Response compressed = compress(plain);
            long end = System.nanoTime();
            long keptNanos = Math.clamp(KEPT_TIMES_ITS_COST * (end - start), MIN_KEPT_NANOS, MAX_KEPT_NANOS);
            kept = new Kept(plain, compressed, end + keptNanos);
        }
        return request.header("Accept-Encoding").orElse("").contains("gzip") ? kept.compressed() : kept.plain();
    }

    private static Response compress(Response plain) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream gzip = new GZIPOutputStream(bytes)) {
            gzip.write(plain.body());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Response(plain.code(), plain.headers(), bytes.toByteArray())
                .withHeaders(Map.of("Content-Encoding", "gzip"));
    }
}
