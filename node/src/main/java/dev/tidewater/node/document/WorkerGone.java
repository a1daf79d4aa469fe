package dev.tidewater.node.document;

import dev.tidewater.engine.protocol.Remedy;
import java.util.Optional;

/** The body of {@code POST /v1/worker-gone}. */
public record WorkerGone(String worker, Optional<Boolean> confirm) implements RemedyRequest {
    public static final String PATH = "/v1/worker-gone";

    @Override
    public Remedy toRemedy() {
        return new Remedy.WorkerGone(worker);
    }
}
