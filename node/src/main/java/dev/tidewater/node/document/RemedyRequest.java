package dev.tidewater.node.document;

import dev.tidewater.engine.protocol.Remedy;
import java.util.Optional;

/** The body of a request for a remedy. Each kind is a record with a route of its own. */
public interface RemedyRequest {
    /** Without it the answer says what would be given up, and nothing changes. */
    Optional<Boolean> confirm();

    /** Throws {@link IllegalArgumentException} if it makes no sense. */
    Remedy toRemedy();
}
