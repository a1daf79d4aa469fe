package dev.tidewater.node.document;

import dev.tidewater.engine.protocol.Remedy;
import java.util.Optional;

/** The body of {@code POST /v1/replace-journal}. */
public record ReplaceJournal(Optional<Boolean> goBack, Optional<Boolean> confirm) implements RemedyRequest {
    public static final String PATH = "/v1/replace-journal";

    @Override
    public Remedy toRemedy() {
        return new Remedy.ReplaceJournal(goBack.orElse(false));
    }
}
