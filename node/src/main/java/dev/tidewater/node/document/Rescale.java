package dev.tidewater.node.document;

import dev.tidewater.engine.protocol.Command;
import java.util.Optional;

/** The body of {@code POST /v1/rescale}. */
public record Rescale(int workers, Optional<Boolean> dryRun) {
    /** Throws {@link IllegalArgumentException} if it makes no sense. */
    public Command toCommand() {
        if (workers < 1) {
            throw new IllegalArgumentException("a job needs at least 1 worker, not " + workers);
        }
        return new Command.Rescale(workers);
    }
}
