package dev.tidewater.adapters.kafka;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** Forwards connections from one loopback port to another, and delays all that comes back. */
final class SlowLink implements AutoCloseable {
    private final ServerSocket server;
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private final LongAdder returned = new LongAdder();
    private volatile Duration roundTrip = Duration.ZERO;
    private volatile Duration memory = Duration.ofDays(1);

    SlowLink(int port, int targetPort) throws IOException {
        server = new ServerSocket(port, 0, InetAddress.getLoopbackAddress());
        background(() -> {
            while (true) {
                Socket client = server.accept();
                Socket broker = new Socket(InetAddress.getLoopbackAddress(), targetPort);
                sockets.addAll(List.of(client, broker));
                background(() -> forward(client, broker));
                background(() -> delay(broker, client));
            }
        });
    }

    long returnedBytes() {
        return returned.sum();
    }

    void setRoundTrip(Duration newRoundTrip) {
        roundTrip = newRoundTrip;
    }

    /** Connections that are opened from now on lose all that is sent on them, once they have been quiet for so long. */
    void forgetAfter(Duration quiet) {
        memory = quiet;
    }

    @Override
    public void close() throws IOException {
        server.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    private Void forward(Socket from, Socket to) throws IOException {
        long memoryNanos = memory.toNanos();
        byte[] buffer = new byte[1 << 16];
        while (true) {
            long quietSinceNanos = System.nanoTime();
            int length = from.getInputStream().read(buffer);
            if (length < 0 || System.nanoTime() - quietSinceNanos > memoryNanos) {
                return null;
            }
            to.getOutputStream().write(buffer, 0, length);
        }
    }

    private Void delay(Socket from, Socket to) throws IOException {
        try (to;
                ExecutorService inOrder =
                        Executors.newSingleThreadExecutor(Thread.ofVirtual().factory())) {
            byte[] buffer = new byte[1 << 16];
            for (int length; (length = from.getInputStream().read(buffer)) > 0; ) {
                byte[] bytes = Arrays.copyOf(buffer, length);
                returned.add(length);
                long dueNanos = System.nanoTime() + roundTrip.toNanos();
                var _ = inOrder.submit(() -> {
                    TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
                    to.getOutputStream().write(bytes);
                    return null;
                });
            }
        }
        return null;
    }

    private static void background(Callable<?> work) {
        Thread.startVirtualThread(() -> {
            try {
                work.call();
            } catch (Exception _) {
                // A socket was closed, which is how all of this ends.
            }
        });
    }
}
