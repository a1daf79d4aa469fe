package dev.tidewater.broker;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Tells a voter with an empty disk whether its cluster is new or it has lost what it had, which only the others know.
 * Until it knows, it answers on its controller port that it is empty, and does not start Kafka. A quorum is founded by
 * the voter with the lowest id, and only on the word of all the others: silence may be a node that holds the log.
 */
final class RollCall {
    enum Verdict {
        FOUND_A_QUORUM,
        JOIN_THE_QUORUM
    }

    private enum Answer {
        EMPTY,
        RUNS_KAFKA,
        NONE
    }

    private static final int TIMEOUT_MILLIS = 1_000;
    private static final Duration PAUSE = Duration.ofMillis(100);

    /** Where Kafka's answer has its length. */
    private static final int I_AM_EMPTY = -1;

    private static final byte[] QUESTION = question();

    private RollCall() {}

    /** Waits for as long as it takes. */
    static Verdict hold(Voter self, List<Voter> voters) throws IOException, InterruptedException {
        List<Voter> others =
                voters.stream().filter(voter -> voter.id() != self.id()).toList();
        boolean mayFound = others.stream().allMatch(voter -> voter.id() > self.id());
        ServerSocket listener = new ServerSocket();
        Thread answering = new Thread(() -> answerAll(listener), "roll-call");
        try (listener) {
            listener.setReuseAddress(true);
            listener.bind(new InetSocketAddress(self.host(), self.port()));
            answering.start();
            while (true) {
                Map<Answer, List<Voter>> answers = others.stream().collect(Collectors.groupingBy(RollCall::ask));
                List<Voter> running = answers.getOrDefault(Answer.RUNS_KAFKA, List.of());
                if (!running.isEmpty() && Quorum.isLedByAnother(self, running)) {
                    return Verdict.JOIN_THE_QUORUM;
                }
                if (mayFound && answers.keySet().equals(Set.of(Answer.EMPTY))) {
                    return Verdict.FOUND_A_QUORUM;
                }
                Thread.sleep(PAUSE);
            }
        } finally {
            // The port is free for Kafka only once that thread has left accept().
            answering.join();
        }
    }

    private static Answer ask(Voter voter) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(voter.host(), voter.port()), TIMEOUT_MILLIS);
            socket.setSoTimeout(TIMEOUT_MILLIS);
            socket.getOutputStream().write(QUESTION);
            int first = new DataInputStream(socket.getInputStream()).readInt();
            return first == I_AM_EMPTY ? Answer.EMPTY : Answer.RUNS_KAFKA;
        } catch (IOException e) {
            return Answer.NONE;
        }
    }

    private static void answerAll(ServerSocket listener) {
        while (!listener.isClosed()) {
            try (Socket socket = listener.accept()) {
                socket.setSoTimeout(TIMEOUT_MILLIS);
                // Kafka's own nodes call here too, and must get nothing that they could take for an answer.
                if (Arrays.equals(socket.getInputStream().readNBytes(QUESTION.length), QUESTION)) {
                    new DataOutputStream(socket.getOutputStream()).writeInt(I_AM_EMPTY);
                }
            } catch (IOException e) {
                // The caller will ask again.
            }
        }
    }

    /** The oldest form of ApiVersions, which Kafka answers even while its quorum has no leader. */
    private static byte[] question() {
        byte[] client = "roll-call".getBytes(StandardCharsets.US_ASCII);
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
