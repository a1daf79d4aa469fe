package dev.tidewater.engine.port;

import java.time.Duration;
import java.util.function.Consumer;

/** Messages between nodes. One may be lost, late, doubled or out of order. A node may send to itself. */
public interface Network {
    /** Each lane to a peer has its own connection, so that bulk transfer never queues ahead of a first touch. */
    enum Lane {
        URGENT,
        BULK
    }

    /** What a machine does about a new connection. */
    enum Knock {
        /** The process exists, though it may be paused. */
        ACCEPTED,
        /** The process has ended. */
        REFUSED,
        /** The machine is off, or cut off. */
        UNANSWERED,
        /** This node could not try. */
        UNKNOWN;

        public boolean findsNobody() {
            return this == REFUSED || this == UNANSWERED;
        }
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

    /** Opens a connection and closes it again, which takes only the peer's operating system. It answers on the loop. */
    default void knock(Address peer, Duration timeout, Consumer<Knock> then) {
        then.accept(Knock.UNKNOWN);
    }

    /** Sends up to 32 MiB, connecting if need be. It drops the message if the peer is unreachable or far behind. */
    void send(Address peer, Lane lane, byte[] message);
}
