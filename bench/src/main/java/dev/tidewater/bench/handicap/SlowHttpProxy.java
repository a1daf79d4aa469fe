package dev.tidewater.bench.handicap;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stands before a local HTTP server. It holds each request for 30 to 80 ms, and gives a connection 90 MB/s each way. */
final class SlowHttpProxy implements AutoCloseable {
    static final long MIN_DELAY_MILLIS = 30;

    private static final Logger LOG = LoggerFactory.getLogger(SlowHttpProxy.class);
    private static final long MAX_DELAY_MILLIS = 80;
    private static final long MIN_AILING_MILLIS = 1_000;
    private static final long MAX_AILING_MILLIS = 2_000;
    private static final long NANOS_PER_BYTE = 11;
    private static final int BUFFER_BYTES = 128 << 10;
    private static final int BACKLOG = 1024;
    private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

    /** A sleep lasts longer than was asked, and so much of that is made up for. */
    private static final long SLACK_NANOS = 1_000_000;

    /** A client waits for one answer before it asks again, so a request always starts a read. */
    private static final Pattern REQUEST = Pattern.compile("(GET|HEAD|PUT|POST|DELETE) /");

    private final ServerSocket listener;
    private final int serverPort;
    private volatile boolean isAiling;

    SlowHttpProxy(int port, int serverPort) throws IOException {
        this.listener = new ServerSocket(port, BACKLOG, LOOPBACK);
        this.serverPort = serverPort;
        Thread.startVirtualThread(this::accept);
    }

    int port() {
        return listener.getLocalPort();
    }

    void setAiling(boolean ailing) {
        isAiling = ailing;
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void accept() {
        try (listener) {
            while (true) {
                Socket client = listener.accept();
                Socket server = new Socket(LOOPBACK, serverPort);
                Thread.startVirtualThread(() -> copy(client, server));
                Thread.startVirtualThread(() -> copy(server, client));
            }
        } catch (IOException e) {
            LOG.debug("The proxy has closed, or its server has", e);
        }
    }

    private void copy(Socket from, Socket to) {
        byte[] buffer = new byte[BUFFER_BYTES];
        long dueNanos = System.nanoTime();
        try (from;
                to) {
            to.setTcpNoDelay(true);
            for (int length; (length = from.getInputStream().read(buffer)) >= 0; ) {
                if (startsRequest(buffer, length)) {
                    Thread.sleep(nextDelayMillis());
                }
                dueNanos = Math.max(dueNanos, System.nanoTime() - SLACK_NANOS) + length * NANOS_PER_BYTE;
                TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
                to.getOutputStream().write(buffer, 0, length);
            }
        } catch (IOException | InterruptedException e) {
            LOG.debug("A connection has ended", e);
        }
    }

    private long nextDelayMillis() {
        return isAiling
                ? ThreadLocalRandom.current().nextLong(MIN_AILING_MILLIS, MAX_AILING_MILLIS)
                : ThreadLocalRandom.current().nextLong(MIN_DELAY_MILLIS, MAX_DELAY_MILLIS);
    }

    private static boolean startsRequest(byte[] buffer, int length) {
        String start = new String(buffer, 0, Math.min(length, "DELETE /".length()), StandardCharsets.ISO_8859_1);
        return REQUEST.matcher(start).lookingAt();
    }
}
