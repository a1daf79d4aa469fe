package dev.tidewater.node.document;

import dev.tidewater.engine.protocol.Remedy;
import java.util.Optional;

/** The body of {@code POST /v1/accept-loss}. */
public record AcceptLoss(Optional<Boolean> confirm) implements RemedyRequest {
    public static final String PATH = "/v1/accept-loss";

    @Override
    public Remedy toRemedy() {
        return new Remedy.AcceptLoss();
    }
}
