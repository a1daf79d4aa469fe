package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A client in a process of its own, whose time of day is shifted under it. */
@EnabledOnOs(OS.LINUX)
class ClockSetBackIT {
    @TempDir
    Path directory;

    @Test
    void aClientDialsAgainAlthoughItsClockWasSetBackAfterADialFailed() throws IOException {
        assumeTrue(Files.isExecutable(Path.of("/usr/bin/gcc")), "gcc is not installed");
        String source = System.getProperty("tidewater.home") + "/promises/src/shifted-clock.c";
        String library = directory.resolve("shifted-clock.so").toString();
        run(new ProcessBuilder("/usr/bin/gcc", "-shared", "-fPIC", "-o", library, source, "-ldl"));
        ProcessBuilder client = new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                Dialler.class.getName(),
                BrokerProcess.freePorts(1).getFirst().toString());
        client.environment().put("LD_PRELOAD", library);
        client.environment()
                .put(
                        "CLOCK_SHIFT",
                        Files.write(directory.resolve("shift"), new byte[16]).toString());

        run(client);
    }

    private void run(ProcessBuilder command) throws IOException {
        Path output = directory.resolve("output");
        Process process = command.redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        int status = process.onExit().join().exitValue();
        assertThat(status).as(Files.readString(output)).isZero();
    }

    /** Fails unless the port, which opens only once the clock has gone back, is dialled. */
    static final class Dialler {
        private Dialler() {}

        public static void main(String[] arguments) throws IOException {
            int port = Integer.parseInt(arguments[0]);
            try (KafkaLog log = KafkaLog.connect(Map.of("bootstrap.servers", "127.0.0.1:" + port), Runnable::run)) {
                assertThat(Answers.await(log::newProducerId).toString()).contains("cannot be reached");
                long beforeMillis = System.currentTimeMillis();
                ByteBuffer shift = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder());
                shift.putLong(Duration.ofHours(-1).toSeconds());
                Files.write(Path.of(System.getenv("CLOCK_SHIFT")), shift.array(), StandardOpenOption.WRITE);
                assertThat(System.currentTimeMillis()).isLessThan(beforeMillis);

                try (ServerSocket broker = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                    broker.setSoTimeout(20_000);
                    log.newProducerId(_ -> {});
                    broker.accept().close();
                }
            }
        }
    }
}
