package dev.tidewater.engine.port;

/** Messages between nodes. One may be lost, late, doubled or out of order. A node may send to itself. */
public interface Network {
    /** Each lane to a peer has its own connection, so that bulk transfer never queues ahead of a first touch. */
    enum Lane {
        URGENT,
        BULK
    }

    /** Hears from other nodes. */
    interface Listener {
        void onMessage(byte[] message);

        /** Sees an urgent message before {@link #onMessage} does, on any thread, and even if the loop is stuck. It must be quick. */
        default void onArrival(byte[] message) {}

        /** A hint, not a fact: a connection to this peer was closed by it, or refused. */
        void onDisconnect(Address peer);
    }

    Address address();

    /** Replaces the listener. */
    void listen(Listener listener);

    /** Opens both lanes ahead of need. */
    void connect(Address peer);

    /** Sends up to 32 MiB, connecting if need be. It drops the message if the peer is unreachable or far behind. */
    void send(Address peer, Lane lane, byte[] message);
}
