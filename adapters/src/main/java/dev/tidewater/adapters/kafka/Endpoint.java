package dev.tidewater.adapters.kafka;

/** Where a broker listens. */
record Endpoint(String host, int port) {
    @Override
    public String toString() {
        return host + ":" + port;
    }
}
