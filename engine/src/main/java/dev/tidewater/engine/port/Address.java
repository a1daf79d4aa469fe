package dev.tidewater.engine.port;

import dev.tidewater.engine.wire.Inline;

/** Where a node listens for other nodes, as {@code host:port}. */
@Inline
public record Address(String text) {
    public boolean hasHostOf(Address other) {
        return host().equals(other.host());
    }

    private String host() {
        return text.substring(0, text.lastIndexOf(':') + 1);
    }

    @Override
    public String toString() {
        return text;
    }
}
