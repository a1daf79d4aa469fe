package dev.tidewater.engine.port;

/** Where a node listens for other nodes, as {@code host:port}. */
public record Address(String text) {
    @Override
    public String toString() {
        return text;
    }
}
