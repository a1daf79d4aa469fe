package dev.tidewater.broker;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;

/**
 * What the brokers of one cluster know and no stranger does. A call between a {@link Witness} and {@link Witnesses} carries
 * records past Kafka's own checks, in both directions, so it is encrypted with keys that only its two ends can make.
 */
final class PeerSecret {
    /** For a cluster that lets any client read and write every topic anyway. */
    static final PeerSecret NONE = new PeerSecret(Optional.empty());

    record Streams(DataInputStream in, DataOutputStream out) {}

    private static final String MAC = "HmacSHA256";
    private static final int MIN_BYTES = 16;
    private static final int NONCE_BYTES = 32;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Optional<SecretKey> secret;

    private PeerSecret(Optional<SecretKey> secret) {
        this.secret = secret;
    }

    static PeerSecret readFrom(Path file) throws IOException {
        byte[] bytes =
                Files.readString(file, StandardCharsets.ISO_8859_1).strip().getBytes(StandardCharsets.ISO_8859_1);
        if (bytes.length < MIN_BYTES) {
            throw new IllegalArgumentException(
                    file + " is too short for a secret; put at least " + MIN_BYTES + " random characters in it");
        }
        return new PeerSecret(Optional.of(new SecretKeySpec(bytes, MAC)));
    }

    /** Whether a broker with these settings keeps some clients from its records. */
    static boolean isNeededFor(Properties settings) {
        return !settings.getProperty("authorizer.class.name", "").isBlank()
                || Stream.of(settings.getProperty("listener.security.protocol.map", "")
                                .split(",", -1))
                        .anyMatch(listener -> !listener.isBlank() && !listener.matches("(?i).*:\\s*PLAINTEXT\\s*"));
    }

    Streams asWitness(Socket socket) throws IOException {
        return open(socket, 'w', 'n');
    }

    Streams asWaitingNode(Socket socket) throws IOException {
        return open(socket, 'n', 'w');
    }

    /** The message, and after it the proof that a broker wrote it. */
    byte[] signed(byte[] message) {
        if (secret.isEmpty()) {
            return message;
        }
        byte[] proof = keyOf('p', message, new byte[0]).getEncoded();
        return ByteBuffer.allocate(message.length + proof.length)
                .put(message)
                .put(proof)
                .array();
    }

    private Streams open(Socket socket, char ownRole, char otherRole) throws IOException {
        DataInputStream in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        DataOutputStream out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
        if (secret.isEmpty()) {
            return new Streams(in, out);
        }
        byte[] own = new byte[NONCE_BYTES];
        RANDOM.nextBytes(own);
        out.write(own);
        out.flush();
        byte[] other = new byte[NONCE_BYTES];
        in.readFully(other);
        return new Streams(
                new DataInputStream(new Frames.In(in, keyOf(otherRole, other, own))),
                new DataOutputStream(
                        new BufferedOutputStream(new Frames.Out(out, keyOf(ownRole, own, other)), Frames.MAX_BYTES)));
    }

    /** For one direction of one call, so that nothing can be replayed or sent back. */
    private SecretKey keyOf(char senderRole, byte[] senderNonce, byte[] receiverNonce) {
        try {
            Mac mac = Mac.getInstance(MAC);
            mac.init(secret.orElseThrow());
            mac.update((byte) senderRole);
            mac.update(senderNonce);
            return new SecretKeySpec(mac.doFinal(receiverNonce), "AES");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JVM has no " + MAC, e);
        }
    }
}
