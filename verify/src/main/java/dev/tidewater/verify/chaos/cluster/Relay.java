package dev.tidewater.verify.chaos.cluster;

import dev.tidewater.verify.chaos.clients.Routine;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** Forwards TCP connections, and on demand breaks them in mid-stream or holds up every piece. */
final class Relay implements AutoCloseable {
    private final ServerSocket server;
    private final Endpoint target;
    private volatile boolean down;
    private volatile boolean frozen;
    private volatile int delayMillis;

    Relay(String host, Endpoint target) throws IOException {
        this.server = new ServerSocket(0, 1024, InetAddress.getByName(host));
        this.target = target;
        Thread.startVirtualThread(this::accept);
    }

    Endpoint endpoint() {
        return new Endpoint(server.getInetAddress().getHostAddress(), server.getLocalPort());
    }

    Repair takeDown() {
        down = true;
        return () -> down = false;
    }

    Repair freeze() {
        frozen = true;
        return () -> frozen = false;
    }

    Repair slowDown(int millis) {
        delayMillis = millis;
        return () -> delayMillis = 0;
    }

    @Override
    public void close() throws IOException {
        server.close();
    }

    private void accept() {
        while (!server.isClosed()) {
            try {
                Socket near = server.accept();
                Socket far = new Socket(target.host(), target.port());
                Thread.startVirtualThread(() -> pump(near, far));
                Thread.startVirtualThread(() -> pump(far, near));
            } catch (IOException _) {
                // It was closed, or else the caller will try again.
            }
        }
    }

    private void pump(Socket from, Socket to) {
        byte[] buffer = new byte[64 << 10];
        try (from;
                to) {
            to.setTcpNoDelay(true);
            InputStream in = from.getInputStream();
            for (int length = in.read(buffer); length >= 0 && !down; length = in.read(buffer)) {
                Routine.sleep(delayMillis);
                while (frozen) {
                    Routine.sleep(100);
                }
                to.getOutputStream().write(buffer, 0, length);
            }
        } catch (IOException _) {
            // One end has gone, and closing both tells the other.
        }
    }
}
