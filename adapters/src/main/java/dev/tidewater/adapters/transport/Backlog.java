package dev.tidewater.adapters.transport;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLong;

/** The messages that one connection has yet to write, within a limit of its own and one for the whole node. */
final class Backlog {
    /** One message, however large, must not make a peer look far behind. */
    static final long MAX_BYTES = 2L * Frames.MAX_MESSAGE_BYTES;

    private static final long MAX_NODE_BYTES = 128 << 20;

    /** What all of a node's backlogs hold together. */
    static final class Total {
        private final AtomicLong bytes = new AtomicLong();
    }

    private final Deque<byte[]> messages = new ArrayDeque<>();
    private final Total total;
    private long bytes;

    Backlog(Total total) {
        this.total = total;
    }

    /** Returns false if the message was dropped. Stuck peers cannot use up the room of one that is keeping up. */
    boolean offer(byte[] message) {
        boolean keepingUp = messages.isEmpty() || bytes + Frames.weight(message) <= Sockets.UNSENT_BYTES;
        if (!keepingUp && (bytes > MAX_BYTES || total.bytes.get() > MAX_NODE_BYTES)) {
            return false;
        }
        messages.add(message);
        count(Frames.weight(message));
        return true;
    }

    boolean isEmpty() {
        return messages.isEmpty();
    }

    byte[] take() {
        byte[] message = messages.remove();
        count(-Frames.weight(message));
        return message;
    }

    void clear() {
        messages.clear();
        count(-bytes);
    }

    private void count(long change) {
        bytes += change;
        total.bytes.addAndGet(change);
    }
}
