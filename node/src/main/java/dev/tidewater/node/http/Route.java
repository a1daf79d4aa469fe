package dev.tidewater.node.http;

import java.util.function.Function;

/**
 * One row of the API's table.
 *
 * @param path as OpenAPI writes it; it may end in one {@code {parameter}}, which stands for all the rest of a path
 * @param handler runs on a thread of its own and may block, except that an {@code OPEN} one runs on the I/O thread and must
 *     neither block nor stream. An {@link IllegalArgumentException} becomes a 400.
 * @param maxBodyBytes more than the usual is read only from a caller that has shown its right to the route, and has stated the length
 */
public record Route(String method, String path, Access access, Function<Request, Response> handler, int maxBodyBytes) {
    /** What a caller must be allowed to do. */
    public enum Access {
        /** It tells nothing about the job, so probes need no credentials. */
        OPEN,
        READ,
        OPERATE
    }

    public Route(String method, String path, Access access, Function<Request, Response> handler) {
        this(method, path, access, handler, HttpConnection.MAX_BODY_BYTES);
    }

    public static Route get(String path, Access access, Function<Request, Response> handler) {
        return new Route("GET", path, access, handler);
    }

    public static Route post(String path, Access access, Function<Request, Response> handler) {
        return new Route("POST", path, access, handler);
    }

    public Route takingBodiesOf(int bytes) {
        return new Route(method, path, access, handler, bytes);
    }

    boolean covers(String rawPath) {
        int parameter = path.indexOf('{');
        return parameter < 0 ? rawPath.equals(path) : rawPath.startsWith(path.substring(0, parameter));
    }
}
