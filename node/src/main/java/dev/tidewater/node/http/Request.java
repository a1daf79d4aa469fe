package dev.tidewater.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import dev.tidewater.node.document.Json;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.Charset;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A request, with its whole body.
 *
 * @param room for its answer, if the caller chooses how large that is
 */
public record Request(String method, URI uri, Headers headers, byte[] body, AnswerRoom.Claim room) {
    /** One that shares its room with no other. */
    public Request(String method, URI uri, Headers headers, byte[] body) {
        this(method, uri, headers, body, new AnswerRoom(0).newClaim());
    }

    /** The path as it came off the wire, with its percent escapes. */
    public String rawPath() {
        return uri.getRawPath();
    }

    public Optional<String> header(String name) {
        return Optional.ofNullable(headers.getFirst(name));
    }

    /** The first value of a parameter in the query. */
    public Optional<String> parameter(String name) {
        return parameters(name, UTF_8).findFirst();
    }

    /** Whether the query has {@code name=true}. */
    public boolean isSet(String name) {
        return parameter(name).equals(Optional.of("true"));
    }

    /** Every value of a parameter that need not be text. In Latin-1 each escape is one character. */
    public Stream<byte[]> bytesOf(String name) {
        return parameters(name, ISO_8859_1).map(text -> text.getBytes(ISO_8859_1));
    }

    /** Throws {@link IllegalArgumentException} if the body is not such a document. */
    public <T extends Record> T bodyAs(Class<T> type) {
        return Json.readCommand(body, type);
    }

    private Stream<String> parameters(String name, Charset charset) {
        return Stream.ofNullable(uri.getRawQuery())
                .flatMap(query -> Stream.of(query.split("&", -1)))
                .filter(pair -> pair.startsWith(name + "="))
                .map(pair -> URLDecoder.decode(pair.substring(name.length() + 1), charset));
    }
}
