package dev.tidewater.adapters.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Network.Knock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class KnockerTest {
    @Test
    void aProcessNeedNotRunForItsPortToAccept() throws IOException {
        Address address;
        try (ServerSocket neverAccepts = new ServerSocket(0, 8, InetAddress.ofLiteral("127.0.0.1"))) {
            address = new Address("127.0.0.1:" + neverAccepts.getLocalPort());
            assertThat(knock(address, Duration.ofSeconds(30))).isEqualTo(Knock.ACCEPTED);
        }
        assertThat(knock(address, Duration.ofSeconds(30))).isEqualTo(Knock.REFUSED);
    }

    /** Linux drops requests to connect once a port's queue is full, as a machine that is off does. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void silenceIsToldFromARefusal() throws IOException {
        try (ServerSocket full = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            Address address = new Address("127.0.0.1:" + full.getLocalPort());

            assertThat(Stream.generate(() -> knock(address, Duration.ofMillis(200)))
                            .limit(4))
                    .endsWith(Knock.UNANSWERED);
        }
    }

    @Test
    void anAddressThatCannotBeUsedSaysNothingOfThePeer() {
        assertThat(knock(new Address("127.0.0.1:port"), Duration.ofSeconds(1))).isEqualTo(Knock.UNKNOWN);
    }

    private static Knock knock(Address address, Duration timeout) {
        CompletableFuture<Knock> answer = new CompletableFuture<>();
        Knocker.knock(address, timeout, answer::complete);
        return answer.join();
    }
}
