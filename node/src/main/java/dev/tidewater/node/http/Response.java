package dev.tidewater.node.http;

import dev.tidewater.node.document.Failure;
import dev.tidewater.node.document.Json;
import java.util.Map;

/** An answer with a JSON body. */
record Response(int code, Map<String, String> headers, byte[] body) {
    static Response ok(Record document) {
        return new Response(200, Map.of(), Json.write(document));
    }

    static Response error(int code, String message) {
        return new Response(code, Map.of(), Json.write(new Failure(message)));
    }

    Response withHeaders(Map<String, String> replacement) {
        return new Response(code, replacement, body);
    }
}
