package dev.tidewater.engine.port;

import dev.tidewater.engine.wire.Inline;

/** Where a node listens for other nodes, as {@code host:port}. */
@Inline
public record Address(String text) {
    @Override
    public String toString() {
        return text;
    }
}
