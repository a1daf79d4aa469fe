package dev.tidewater.broker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A witness calls the port of a broker that is down, on which anybody may listen. */
class PeerSecretTest {
    private static final String CLUSTER = "known-to-all";
    private static final LogId BILLS = new LogId("bills-0", new Uuid(1, 2));
    private static final String RECORDS = "a customer's bill. ".repeat(10_000);

    private interface Opening {
        PeerSecret.Streams open(Socket socket) throws IOException;
    }

    @TempDir
    Path directory;

    private PeerSecret ours;
    private PeerSecret another;

    @BeforeEach
    void fillTheDisk() throws IOException {
        ours = PeerSecret.readFrom(Files.writeString(directory.resolve("ours"), "0123456789abcdef\n"));
        another = PeerSecret.readFrom(Files.writeString(directory.resolve("another"), "fedcba9876543210\n"));
        Path log = Files.createDirectories(new Disk(directory).logs().resolve(BILLS.name()));
        Files.writeString(log.resolve("partition.metadata"), "topic_id: " + BILLS.topicId());
        Files.writeString(log.resolve("0.log"), RECORDS);
    }

    @Test
    void aBrokerWithTheSecretIsGivenALog() throws Exception {
        assertThat(askForTheLog(ours::asWaitingNode)).contains(RECORDS);
    }

    @Test
    void aStrangerIsGivenNothing() throws Exception {
        assertThat(askForTheLog(PeerSecret.NONE::asWaitingNode)).doesNotContain("bill");
        assertThat(askForTheLog(another::asWaitingNode)).isEmpty();
    }

    @Test
    void whatAWitnessSendsIsOfNoUseToAnotherWitness() throws Exception {
        assertThat(askForTheLog(ours::asWitness)).isEmpty();
    }

    @Test
    void aSecretIsNeededWhereverClientsAreChecked() {
        assertThat(isNeeded("listener.security.protocol.map", "PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT"))
                .isFalse();
        assertThat(isNeeded("listener.security.protocol.map", "SSL:SSL,CONTROLLER:PLAINTEXT"))
                .isTrue();
        assertThat(isNeeded("listener.security.protocol.map", "IN:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT"))
                .isTrue();
        assertThat(isNeeded("authorizer.class.name", "StandardAuthorizer")).isTrue();
    }

    @Test
    void aShortSecretIsRefused() throws IOException {
        Path file = Files.writeString(directory.resolve("short"), "password\n");

        assertThatThrownBy(() -> PeerSecret.readFrom(file)).hasMessageContaining("too short");
    }

    private static boolean isNeeded(String name, String value) {
        Properties settings = new Properties();
        settings.setProperty(name, value);
        return PeerSecret.isNeededFor(settings);
    }

    /** Returns all that can be read until the witness hangs up. */
    private String askForTheLog(Opening opening) throws Exception {
        ByteArrayOutputStream heard = new ByteArrayOutputStream();
        try (ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Witness witness = new Witness(1, CLUSTER, new Disk(directory), ours);
            Witness.Address place = new Witness.Address(port.getInetAddress().getHostAddress(), port.getLocalPort());
            // On a crowded machine a greeting can time out, and the witness then calls again.
            Thread calling = Thread.ofPlatform().daemon().start(() -> {
                while (!port.isClosed()) {
                    witness.call(place);
                }
            });
            for (int attempt = 0; attempt < 5 && heard.size() == 0; attempt++) {
                try (Socket socket = port.accept()) {
                    Greeting.readFrom(socket);
                    new DataOutputStream(socket.getOutputStream()).writeInt(Greeting.DO_YOU_NEED_A_WITNESS.yes());
                    PeerSecret.Streams streams = opening.open(socket);
                    streams.out().writeUTF(CLUSTER);
                    streams.out().write(Witness.SEND_LOG);
                    BILLS.writeTo(streams.out());
                    streams.out().flush();
                    socket.shutdownOutput();
                    readFirstFile(streams.in(), heard);
                } catch (IOException e) {
                    // The witness has hung up.
                }
            }
            assertThat(calling.isAlive()).isTrue();
        }
        return heard.toString(ISO_8859_1);
    }

    private static void readFirstFile(DataInputStream in, ByteArrayOutputStream heard) throws IOException {
        in.readInt();
        in.readUTF();
        for (int length = in.readInt(); length > 0; length = in.readInt()) {
            heard.write(in.readNBytes(length));
        }
    }
}
