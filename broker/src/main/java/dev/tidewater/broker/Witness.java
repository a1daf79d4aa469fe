package dev.tidewater.broker;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;

/**
 * Shows this node's logs to any node that is waiting to start: see {@link Witnesses}. The witness makes the call, since
 * Kafka has both its ports, while the waiting node has one free.
 */
final class Witness {
    record Address(String host, int port) {}

    static final int TELL_EPOCH = 1;
    static final int TELL_END = 2;
    static final int SEND_LOG = 3;
    static final int PATIENCE_MILLIS = 20_000;

    private static final Duration INTERVAL = Duration.ofMillis(500);
    private static final int CHUNK_BYTES = 1 << 16;

    private final int id;
    private final String clusterId;
    private final Disk disk;
    private final PeerSecret secret;
    private final Set<Address> calling = ConcurrentHashMap.newKeySet();

    Witness(int id, String clusterId, Disk disk, PeerSecret secret) {
        this.secret = secret;
        this.id = id;
        this.clusterId = clusterId;
        this.disk = disk;
    }

    /** Keeps calling wherever a node may be waiting, until the process ends. */
    void start(Supplier<Collection<Address>> places) {
        Thread.ofPlatform().name("witness").daemon().start(() -> {
            try {
                while (true) {
                    for (Address place : places.get()) {
                        if (calling.add(place)) {
                            Thread.startVirtualThread(() -> call(place));
                        }
                    }
                    Thread.sleep(INTERVAL);
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
    }

    /** Returns when the call has ended. */
    void call(Address place) {
        try (Socket socket = new Socket()) {
            if (Greeting.DO_YOU_NEED_A_WITNESS.ask(socket, place.host(), place.port())) {
                socket.setSoTimeout(PATIENCE_MILLIS);
                socket.setTcpNoDelay(true);
                PeerSecret.Streams streams = secret.asWitness(socket);
                answerAll(streams.in(), streams.out());
            }
        } catch (IOException | KafkaException e) {
            // Nobody waits there, or Kafka has just deleted a file. The next call starts afresh.
        } finally {
            calling.remove(place);
        }
    }

    private void answerAll(DataInputStream in, DataOutputStream out) throws IOException {
        if (!in.readUTF().equals(clusterId)) {
            return;
        }
        out.writeInt(id);
        while (true) {
            out.flush();
            switch (in.read()) {
                case TELL_EPOCH -> out.writeInt(new QuorumLog(disk).epoch());
                case TELL_END -> {
                    LogEnd end = disk.endOf(LogId.readFrom(in));
                    out.writeInt(end.epoch());
                    out.writeLong(end.offset());
                }
                case SEND_LOG -> send(disk.find(LogId.readFrom(in)), out);
                default -> {
                    return;
                }
            }
        }
    }

    /** Each file is its name and then chunks, of which the last is empty. An empty name ends the log. */
    private static void send(Optional<Path> log, DataOutputStream out) throws IOException {
        for (Path file : LogEnd.filesOf(log.orElseThrow(() -> new IOException("the log has gone")), "")) {
            String name = file.getFileName().toString();
            if (name.startsWith(QuorumLog.ELECTION_FILE) || name.matches(".*\\.(deleted|tmp|part)")) {
                continue;
            }
            out.writeUTF(name);
            try (InputStream content = Files.newInputStream(file)) {
                byte[] chunk;
                do {
                    chunk = content.readNBytes(CHUNK_BYTES);
                    out.writeInt(chunk.length);
                    out.write(chunk);
                } while (chunk.length > 0);
            }
        }
        out.writeUTF("");
    }
}
