package dev.tidewater.node.http;

import java.util.Optional;

/** Sees every request before its handler does. */
public interface Guard {
    /**
     * The answer to a request that may not go on.
     *
     * @param access what its route needs, or {@code READ} if it has no route
     */
    Optional<Response> refusal(Request request, Route.Access access);
}
