package dev.tidewater.adapters.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class FreePortsTest {
    @Test
    void aReservedPortCannotBeReservedAgainButAServerCanBindIt() throws IOException {
        int port = FreePorts.reserve();

        assertThat(FreePorts.tryToReserve(port)).isFalse();
        try (ServerSocket server = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            assertThat(server.isBound()).isTrue();
        }
    }
}
