package dev.tidewater.adapters.transport;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Network.Knock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Finds out whether a peer's machine takes connections. It keeps off the I/O thread, whose delays would look like the peer's silence. */
final class Knocker {
    private Knocker() {}

    /** TCP takes a second to repeat a lost request to connect, so a second attempt overlaps the first. The answer comes on any thread. */
    static void knock(Address peer, Duration timeout, Consumer<Knock> then) {
        CompletableFuture<Knock> answer = new CompletableFuture<>();
        Duration headStart = timeout.dividedBy(3);
        Thread.startVirtualThread(() -> answer.complete(connect(peer, timeout)));
        CompletableFuture.delayedExecutor(headStart.toNanos(), TimeUnit.NANOSECONDS, Thread::startVirtualThread)
                .execute(() -> {
                    if (!answer.isDone() && connect(peer, timeout.minus(headStart)) == Knock.ACCEPTED) {
                        answer.complete(Knock.ACCEPTED);
                    }
                });
        var _ = answer.thenAccept(then);
    }

    private static Knock connect(Address peer, Duration timeout) {
        try (Socket socket = new Socket(Proxy.NO_PROXY)) {
            InetSocketAddress target = Sockets.resolve(peer);
            socket.connect(target, Math.clamp(timeout.toMillis(), 1, Integer.MAX_VALUE));
            return Knock.ACCEPTED;
        } catch (SocketTimeoutException | NoRouteToHostException _) {
            return Knock.UNANSWERED;
        } catch (IOException e) {
            return Sockets.isFromPeer(e) ? Knock.REFUSED : Knock.UNKNOWN;
        }
    }
}
