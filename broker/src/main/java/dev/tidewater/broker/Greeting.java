package dev.tidewater.broker;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * How a node opens a call to a port on which either Kafka or a waiting node listens. Each is the oldest form of
 * ApiVersions, which Kafka answers even while its quorum has no leader. A waiting node answers with a negative number,
 * where Kafka's answer has its length.
 */
enum Greeting {
    IS_YOUR_DISK_EMPTY("roll-call", -1),
    DO_YOU_NEED_A_WITNESS("a-witness", -2);

    static final int TIMEOUT_MILLIS = 1_000;

    /** Of the same length in all. */
    private final String clientId;

    private final int yes;

    Greeting(String clientId, int yes) {
        this.clientId = clientId;
        this.yes = yes;
    }

    /** Empty if the caller is one of Kafka's own nodes or clients. */
    static Optional<Greeting> readFrom(Socket socket) throws IOException {
        socket.setSoTimeout(TIMEOUT_MILLIS);
        byte[] heard = socket.getInputStream().readNBytes(IS_YOUR_DISK_EMPTY.bytes().length);
        return Arrays.stream(values())
                .filter(greeting -> Arrays.equals(greeting.bytes(), heard))
                .findAny();
    }

    int yes() {
        return yes;
    }

    /** Connects the socket, and returns false if Kafka answers. */
    boolean ask(Socket socket, String host, int port) throws IOException {
        socket.connect(new InetSocketAddress(host, port), TIMEOUT_MILLIS);
        socket.setSoTimeout(TIMEOUT_MILLIS);
        socket.getOutputStream().write(bytes());
        return new DataInputStream(socket.getInputStream()).readInt() == yes;
    }

    private byte[] bytes() {
        byte[] client = clientId.getBytes(StandardCharsets.US_ASCII);
        int length = 3 * Short.BYTES + Integer.BYTES + client.length;
        return ByteBuffer.allocate(Integer.BYTES + length)
                .putInt(length)
                .putShort(ApiKeys.API_VERSIONS.id)
                .putShort(ApiKeys.API_VERSIONS.oldestVersion())
                .putInt(0)
                .putShort((short) client.length)
                .put(client)
                .array();
    }
}
