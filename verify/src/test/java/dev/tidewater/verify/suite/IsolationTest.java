package dev.tidewater.verify.suite;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidewater.verify.suite.Batch.Kind;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class IsolationTest {
    private static final Batch PLAIN = new Batch("plain", Kind.PROCESSES, Path.of("."), List.of("PlainIT"), "");
    private static final Batch MAVEN = new Batch("maven", Kind.PROCESSES, Path.of("."), List.of("MavenIT"), "\"mvn\"");

    private final Isolation machine = Isolation.ofThisMachine();

    @Test
    void readsTheKernelsListOfCores() {
        assertThat(Isolation.parse("\t2-4,9,11-12")).containsExactly(2, 3, 4, 9, 11, 12);
    }

    @Test
    void withoutTheToolsALaneRunsAsItIsAndASearchGivesWay() {
        Isolation laptop = new Isolation(List.of(0, 1), false, false);

        assertThat(laptop.prefix(PLAIN, List.of(0, 1), false)).isEmpty();
        assertThat(laptop.prefix(PLAIN, List.of(0, 1), true)).startsWith("nice");
    }

    @Test
    void aBatchHasItsOwnProcessIdsAndUnlessItDownloadsItsOwnNetwork() throws Exception {
        assumeTrue(machine.hasNamespaces(), "namespaces need Linux and root");

        assertThat(namespaceOf(PLAIN, "pid")).isNotEqualTo(ours("pid"));
        assertThat(namespaceOf(PLAIN, "net")).isNotEqualTo(ours("net"));
        assertThat(namespaceOf(MAVEN, "pid")).isNotEqualTo(ours("pid"));
        assertThat(namespaceOf(MAVEN, "net")).isEqualTo(ours("net"));
    }

    @Test
    void aBatchKeepsItsExitCode() throws Exception {
        assertThat(start(PLAIN, "exit 7").waitFor()).isEqualTo(7);
    }

    @Test
    void aBatchKeepsToItsCoresUntilItIsGivenMore() throws Exception {
        assumeTrue(machine.canPin() && machine.cores().size() > 1, "pinning needs taskset and two cores");
        String show = "grep Cpus_allowed_list /proc/self/status | cut -f2";
        Process process = start(PLAIN, show + "; read -r line; " + show);
        try (BufferedReader output = process.inputReader()) {
            assertThat(Isolation.parse(output.readLine()))
                    .containsExactly(machine.cores().getFirst());

            machine.widen(process, machine.cores());
            process.getOutputStream().close();

            assertThat(Isolation.parse(output.readLine())).isEqualTo(machine.cores());
        } finally {
            process.destroyForcibly();
        }
    }

    private String namespaceOf(Batch batch, String kind) throws IOException {
        byte[] output =
                start(batch, "readlink /proc/self/ns/" + kind).getInputStream().readAllBytes();
        String namespace = new String(output, UTF_8).strip();
        assertThat(namespace).startsWith(kind);
        return namespace;
    }

    private static String ours(String kind) throws IOException {
        return Files.readSymbolicLink(Path.of("/proc/self/ns", kind)).toString();
    }

    private Process start(Batch batch, String script) throws IOException {
        List<String> command =
                new ArrayList<>(machine.prefix(batch, machine.cores().subList(0, 1), false));
        command.addAll(List.of("sh", "-c", script));
        return new ProcessBuilder(command).start();
    }
}
