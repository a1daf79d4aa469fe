package dev.tidewater.node.http;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.node.document.Failure;
import dev.tidewater.node.document.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * An answer. It is JSON, and not to be cached, unless its headers say otherwise.
 *
 * @param stream writes the body instead, if its length is not known
 */
public record Response(int code, Map<String, String> headers, byte[] body, Optional<Streamed> stream) {
    /** If it fails the answer just ends, so its format must show whether it is whole. */
    public interface Streamed {
        void writeTo(OutputStream out) throws IOException;
    }

    public Response(int code, Map<String, String> headers, byte[] body) {
        this(code, headers, body, Optional.empty());
    }

    public static Response streamed(String contentType, Streamed body) {
        return new Response(HTTP_OK, Map.of("Content-Type", contentType), new byte[0], Optional.of(body));
    }

    public static Response ok(Record document) {
        return new Response(HTTP_OK, Map.of(), Json.write(document));
    }

    public static Response ok(String contentType, byte[] body) {
        return new Response(HTTP_OK, Map.of("Content-Type", contentType), body);
    }

    public static Response error(int code, String message) {
        return new Response(code, Map.of(), Json.write(new Failure(message)));
    }

    public static Response error(Result.Failed<?> failed) {
        return error(Client.isRefusal(failed) ? HTTP_BAD_REQUEST : HTTP_UNAVAILABLE, failed.detail());
    }

    /** Every doubt is a 503. An answer that is too large is no doubt, and must not be asked for again. */
    public static <T> Response unlessFailed(Result<T> result, Function<T, Response> then) {
        return switch (result) {
            case Result.Ok<T> ok -> then.apply(ok.value());
            case Result.Failed<T> failed -> error(failed);
        };
    }

    public Response withHeaders(Map<String, String> more) {
        Map<String, String> all = new HashMap<>(headers);
        all.putAll(more);
        return new Response(code, all, body, stream);
    }
}
