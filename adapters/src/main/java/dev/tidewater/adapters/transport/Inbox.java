package dev.tidewater.adapters.transport;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Hands one lane's messages to the loop, and stops reading connections while too many bytes wait there. Each lane has
 * its own, so a backlog of bulk transfer never pauses urgent messages. Thread-safe.
 */
final class Inbox {
    static final long PAUSE_BYTES = 8 << 20;
    private static final long RESUME_BYTES = PAUSE_BYTES / 2;

    private final Executor loop;
    private final Consumer<byte[]> listener;
    private final Consumer<byte[]> onArrival;
    private final Set<Channel> paused = new LinkedHashSet<>();
    private long waitingBytes;

    /** @param onArrival sees each message first, on the thread that received it */
    Inbox(Executor loop, Consumer<byte[]> onArrival, Consumer<byte[]> listener) {
        this.onArrival = onArrival;
        this.loop = loop;
        this.listener = listener;
    }

    synchronized void receive(byte[] message, Channel from) {
        post(message);
        if (waitingBytes > PAUSE_BYTES) {
            paused.add(from);
            from.config().setAutoRead(false);
        }
    }

    /** A node cannot pause itself, so it drops its own messages where it would drop a peer's. */
    synchronized void receiveOwn(byte[] message) {
        if (waitingBytes <= PAUSE_BYTES + Backlog.MAX_BYTES) {
            post(message);
        }
    }

    private void post(byte[] message) {
        onArrival.accept(message);
        waitingBytes += Frames.weight(message);
        loop.execute(() -> {
            taken(message);
            listener.accept(message);
        });
    }

    private synchronized void taken(byte[] message) {
        waitingBytes -= Frames.weight(message);
        if (waitingBytes <= RESUME_BYTES && !paused.isEmpty()) {
            for (Channel channel : paused) {
                if (channel.isOpen()) {
                    channel.config().setAutoRead(true);
                }
            }
            paused.clear();
        }
    }
}
