package dev.tidewater.verify.sim.ports;

/**
 * One client's connections for outputs to one partition's leader. A request that fails takes its socket with it, and a restart or a
 * reassignment takes them all. A real client shares them among a broker's partitions, and so opens them less often.
 *
 * @param replica the {@linkplain SimPartition#replica build of the replica} that they lead to
 * @param openedNanos by the client's clock
 */
record SimSockets(int replica, long openedNanos, int open) {
    /** As many as the real client has. */
    private static final int WIDTH = 2;

    static SimSockets opened(int replica, long nanos) {
        return new SimSockets(replica, nanos, WIDTH);
    }

    boolean leadTo(int presentReplica) {
        return open > 0 && replica == presentReplica;
    }

    SimSockets withOneClosed() {
        return new SimSockets(replica, openedNanos, open - 1);
    }
}
