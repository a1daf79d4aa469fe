package dev.tidewater.broker;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.utils.Utils;

/** The other nodes, as one that is waiting to start sees them. Each has a {@link Witness}, which calls this node. */
final class Witnesses implements AutoCloseable {
    private record Line(Socket socket, DataInputStream in, DataOutputStream out) {}

    private interface Request<T> {
        T make(Line line) throws IOException;
    }

    private final String clusterId;
    private final Disk disk;
    private final PeerSecret secret;
    private final Map<Integer, Line> lines = new ConcurrentHashMap<>();

    Witnesses(String clusterId, Disk disk, PeerSecret secret) {
        this.secret = secret;
        this.clusterId = clusterId;
        this.disk = disk;
    }

    /** Takes calls on a port that Kafka will want later. Calls that have been taken outlast the listening. */
    Closeable listen(String host, int port) throws IOException {
        ServerSocket listener = new ServerSocket();
        listener.setReuseAddress(true);
        listener.bind(new InetSocketAddress(host, port));
        Thread accepting = Thread.ofPlatform().name("roll-call").daemon().start(() -> acceptAll(listener));
        return () -> {
            listener.close();
            try {
                // The port is free for Kafka only once that thread has left accept().
                accepting.join();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        };
    }

    Set<Integer> present() {
        return Set.copyOf(lines.keySet());
    }

    /** The latest election of the quorum that any of these nodes has heard of. */
    int latestEpoch(Collection<Integer> nodes) throws IOException {
        int latest = 0;
        for (int node : nodes) {
            latest = Math.max(latest, ask(node, line -> {
                line.out().write(Witness.TELL_EPOCH);
                line.out().flush();
                return line.in().readInt();
            }));
        }
        return latest;
    }

    /** Makes this node's log go at least as far as that of each of these nodes. It throws if one does not answer. */
    void catchUp(LogId log, Collection<Integer> nodes) throws IOException {
        LogEnd own = disk.endOf(log);
        LogEnd best = own;
        int source = -1;
        for (int node : nodes) {
            LogEnd end = ask(node, line -> {
                send(line, Witness.TELL_END, log);
                return new LogEnd(line.in().readInt(), line.in().readLong());
            });
            if (end.isAfter(best)) {
                best = end;
                source = node;
            }
        }
        if (best.isAfter(own)) {
            Path copy = ask(source, line -> fetch(line, log));
            if (best.isAfter(disk.endOf(log, copy))) {
                throw new IOException(log.name() + " changed on broker " + source
                        + " while it was being copied, or is damaged there");
            }
            disk.replace(log, copy);
            System.out.printf("Copied %s from broker %d, up to %s; it was at %s%n", log.name(), source, best, own);
        }
    }

    @Override
    public void close() {
        lines.values().forEach(line -> hangUp(line.socket()));
    }

    private Path fetch(Line line, LogId log) throws IOException {
        Path incoming = disk.clearIncoming();
        send(line, Witness.SEND_LOG, log);
        DataInputStream in = line.in();
        for (String name = in.readUTF(); !name.isEmpty(); name = in.readUTF()) {
            try (OutputStream file = Files.newOutputStream(Disk.child(incoming, name))) {
                // A chunk that is cut short is the end of the stream, so the next length cannot be read.
                for (int length = in.readInt(); length > 0; length = in.readInt()) {
                    file.write(in.readNBytes(length));
                }
            }
        }
        return incoming;
    }

    private static void send(Line line, int request, LogId log) throws IOException {
        line.out().write(request);
        log.writeTo(line.out());
        line.out().flush();
    }

    private <T> T ask(int node, Request<T> request) throws IOException {
        Line line = lines.get(node);
        if (line == null) {
            throw new IOException("broker " + node + " has not called");
        }
        try {
            return request.make(line);
        } catch (IOException e) {
            lines.remove(node, line);
            hangUp(line.socket());
            throw new IOException("the call with broker " + node + " broke off (" + e + ")", e);
        }
    }

    private void acceptAll(ServerSocket listener) {
        while (!listener.isClosed()) {
            try {
                Socket socket = listener.accept();
                Thread.startVirtualThread(() -> answer(socket));
            } catch (IOException e) {
                // The caller will try again.
            }
        }
    }

    /** Kafka's own nodes and clients call here too, and must get nothing that they could take for an answer. */
    private void answer(Socket socket) {
        try {
            Optional<Greeting> greeting = Greeting.readFrom(socket);
            if (greeting.equals(Optional.of(Greeting.DO_YOU_NEED_A_WITNESS))) {
                admit(socket);
                return;
            }
            if (greeting.isPresent() && disk.isEmpty()) {
                new DataOutputStream(socket.getOutputStream())
                        .writeInt(greeting.get().yes());
            }
        } catch (IOException e) {
            // The caller will try again.
        }
        hangUp(socket);
    }

    private void admit(Socket socket) throws IOException {
        socket.setSoTimeout(Witness.PATIENCE_MILLIS);
        socket.setTcpNoDelay(true);
        new DataOutputStream(socket.getOutputStream()).writeInt(Greeting.DO_YOU_NEED_A_WITNESS.yes());
        PeerSecret.Streams streams = secret.asWaitingNode(socket);
        Line line = new Line(socket, streams.in(), streams.out());
        line.out().writeUTF(clusterId);
        line.out().flush();
        Line earlier = lines.put(line.in().readInt(), line);
        if (earlier != null) {
            hangUp(earlier.socket());
        }
    }

    private static void hangUp(Socket socket) {
        Utils.closeQuietly(socket, "a call between brokers");
    }
}
