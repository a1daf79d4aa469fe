package dev.tidewater.verify.chaos.cluster;

/** Where something listens. */
record Endpoint(String host, int port) {
    @Override
    public String toString() {
        return host + ":" + port;
    }
}
