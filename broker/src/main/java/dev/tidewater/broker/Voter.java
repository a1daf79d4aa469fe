package dev.tidewater.broker;

/** A member of Kafka's own quorum, and where its controller listens. */
record Voter(int id, String host, int port) {
    /** Takes {@code id@host:port}. */
    static Voter parse(String text) {
        int at = text.indexOf('@');
        int colon = text.lastIndexOf(':');
        if (at < 1 || colon < at) {
            throw new IllegalArgumentException("the voter '" + text + "' is not ID@HOST:PORT");
        }
        return new Voter(
                Integer.parseInt(text.substring(0, at)),
                text.substring(at + 1, colon),
                Integer.parseInt(text.substring(colon + 1)));
    }

    String address() {
        return host + ":" + port;
    }
}
