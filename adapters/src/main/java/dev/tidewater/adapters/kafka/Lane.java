package dev.tidewater.adapters.kafka;

/**
 * What a connection is for. A broker works through one connection's requests one at a time, so whatever may be slow is
 * kept apart from whatever must be quick.
 */
enum Lane {
    /** Journal records. */
    APPEND(2),
    /**
     * Control records. A request is answered when its slowest partition is, and a leader that waited for a slow journal would
     * fall silent on a quick control log, and be deposed.
     */
    CONTROL(2),
    /** Outputs. The second connection lets one commit's outputs leave while the last one's are being replicated. */
    PUBLISH(2),
    /** Fetches that wait at the end of the log. */
    POLL(1),
    /** Fetches that never wait. */
    READ(1),
    /** Metadata, offsets and producer ids. */
    QUERY(1),
    /** The questions by which a node sees records arrive. They go one after another, so each wait behind a query would widen its windows. */
    WATCH(2),
    /** Trimming and growing, which wait for other brokers. */
    ADMIN(1),
    /** Fences of producers, which wait for a transaction coordinator that nothing else needs. */
    FENCE(1),
    /** Requests that only time the way to a broker; see {@link RoundTrips}. */
    PING(1);

    /** The most connections to one broker. */
    final int width;

    Lane(int width) {
        this.width = width;
    }
}
