package dev.tidewater.node.http;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import dev.tidewater.engine.port.Result;
import dev.tidewater.node.document.Failure;
import dev.tidewater.node.document.Json;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** An answer. It is JSON, and not to be cached, unless its headers say otherwise. */
public record Response(int code, Map<String, String> headers, byte[] body) {
    public static Response ok(Record document) {
        return new Response(HTTP_OK, Map.of(), Json.write(document));
    }

    public static Response ok(String contentType, byte[] body) {
        return new Response(HTTP_OK, Map.of("Content-Type", contentType), body);
    }

    public static Response error(int code, String message) {
        return new Response(code, Map.of(), Json.write(new Failure(message)));
    }

    /** Every doubt is a 503. */
    public static <T> Response unlessFailed(Result<T> result, Function<T, Response> then) {
        return switch (result) {
            case Result.Ok<T> ok -> then.apply(ok.value());
            case Result.Failed<T> failed -> error(HTTP_UNAVAILABLE, failed.detail());
        };
    }

    public Response withHeaders(Map<String, String> more) {
        Map<String, String> all = new HashMap<>(headers);
        all.putAll(more);
        return new Response(code, all, body);
    }
}
