package dev.tidewater.node.document;

import dev.tidewater.engine.protocol.Remedy;
import java.util.Optional;

/** The body of {@code POST /v1/raise-feature-level}. */
public record RaiseFeatureLevel(Optional<Integer> level, Optional<Boolean> confirm) implements RemedyRequest {
    public static final String PATH = "/v1/raise-feature-level";

    @Override
    public Remedy toRemedy() {
        return new Remedy.RaiseFeatureLevel(level);
    }
}
