package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The launcher as a container runs it: as the first process of a namespace. */
class FirstProcessIT {
    private static final Path UNSHARE = Path.of("/usr/bin/unshare");

    @TempDir
    Path directory;

    @BeforeEach
    void needNamespaces() throws Exception {
        assumeTrue(Files.isExecutable(UNSHARE)
                && new ProcessBuilder(UNSHARE.toString(), "-rpf", "true")
                                .start()
                                .waitFor()
                        == 0);
    }

    @Test
    void aCommandGetsItsOptionsAndGivesItsExitCode() {
        try (Run status = start("-XX:+PrintCommandLineFlags", "status", "--no-such-option")) {
            assertThat(status.exitCode())
                    .isEqualTo(Run.tidewater("status", "--no-such-option").exitCode())
                    .isNotZero();
            assertThat(status.output()).contains("-XX:+PrintCommandLineFlags");
        }
    }

    /** The JVM waits, before it has any handler, for as long as a file exists. */
    @Test
    void aSigtermEndsAJvmThatHandlesNoSignalYet() {
        Path pause = directory.resolve("pause");
        try (Run status =
                start("-XX:+UnlockDiagnosticVMOptions -XX:+PauseAtStartup -XX:PauseAtStartupFile=" + pause, "status")) {
            await().atMost(Run.PATIENCE).until(() -> Files.exists(pause));
            Optional<ProcessHandle> first = ProcessHandle.of(status.pid())
                    .flatMap(parent -> parent.children().findFirst());

            first.orElseThrow().destroy();

            assertThat(status.exitCode()).isEqualTo(143);
        }
    }

    private static Run start(String jvmOptions, String... arguments) {
        return new Run(
                Map.of("TIDEWATER_TOOL_OPTS", jvmOptions),
                UNSHARE,
                Stream.concat(Stream.of("-rpf", "--kill-child", Run.HOME.resolve("tidewater")), Stream.of(arguments))
                        .toArray());
    }
}
