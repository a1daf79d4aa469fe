package dev.tidewater.engine.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.Test;

/**
 * A decoder under Jazzer. The test first replays {@code src/test/resources/fuzz/CLASS/}, which holds inputs that once
 * broke it, and then fuzzes for {@code -Dfuzz.seconds}. It starts a JVM, because Jazzer takes over the one it runs in.
 */
public abstract class FuzzTarget {
    private static final int SECONDS = Integer.getInteger("fuzz.seconds", 2);
    private static final int HANG_SECONDS = 30;
    private static final int LONGEST_INPUT_BYTES = 8192;

    /** Well-formed inputs to start from. */
    protected abstract List<byte[]> seeds() throws Exception;

    /** Returns whether the input was well-formed. It catches the decoder's documented error, and nothing else. */
    protected abstract boolean decode(byte[] input) throws Exception;

    /** What decoding one input may allocate in all, garbage included. */
    protected long mostAllocatedBytes() {
        return 16 << 20;
    }

    /** Otherwise a change of format could leave the fuzzer stuck at the first check, and passing. */
    @Test
    void itsSeedsAreWellFormed() throws Exception {
        assertThat(seeds()).isNotEmpty();
        for (byte[] seed : seeds()) {
            assertThat(decode(seed)).isTrue();
        }
    }

    @Test
    void garbageGetsTheDocumentedErrorAndNoCrashHangOrHugeAllocation() throws Exception {
        Path directory = Path.of("target", "fuzz", getClass().getSimpleName());
        Path corpus = Files.createDirectories(directory.resolve("corpus"));
        List<byte[]> seeds = seeds();
        for (int i = 0; i < seeds.size(); i++) {
            Files.write(corpus.resolve("seed-" + i), seeds.get(i));
        }
        Path regressions =
                Path.of("src", "test", "resources", "fuzz", getClass().getSimpleName());
        Path log = directory.resolve("jazzer.log");

        Process jazzer = new ProcessBuilder(command(directory, corpus, regressions))
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();

        try {
            boolean passed = jazzer.waitFor(SECONDS + 10L * HANG_SECONDS, TimeUnit.SECONDS) && jazzer.exitValue() == 0;
            String output = findingsIn(log);
            assertThat(passed)
                    .withFailMessage(
                            "%s%nFix the decoder, and copy the input from %s to %s", output, directory, regressions)
                    .isTrue();
        } finally {
            jazzer.destroyForcibly();
        }
    }

    private List<String> command(Path directory, Path corpus, Path regressions) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                // In a short run, the optimising compiler only takes time from the fuzzer.
                "-XX:TieredStopAtLevel=" + (SECONDS < 10 ? 1 : 4),
                "-XX:+UseSerialGC",
                "-javaagent:" + writeAgent(directory),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                "com.code_intelligence.jazzer.Jazzer",
                "--target_class=" + FuzzDriver.class.getName(),
                "--target_args=" + getClass().getName(),
                "--instrumentation_includes=dev.tidewater.**:org.apache.kafka.common.record.**",
                "--custom_hook_includes=dev.tidewater.**",
                "--reproducer_path=" + directory,
                "-artifact_prefix=" + directory + "/",
                "-max_total_time=" + SECONDS,
                "-max_len=" + LONGEST_INPUT_BYTES,
                "-timeout=" + HANG_SECONDS,
                corpus.toString()));
        if (Files.isDirectory(regressions)) {
            command.add(regressions.toString());
        }
        return command;
    }

    /**
     * Jazzer would otherwise attach to its own JVM, through a socket in {@code /tmp} that is named after the process id. Fuzzers in two namespaces
     * can have the same id.
     */
    private static Path writeAgent(Path directory) throws IOException {
        Manifest manifest = new Manifest();
        Attributes attributes = manifest.getMainAttributes();
        attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
        attributes.putValue("Premain-Class", "com.code_intelligence.jazzer.third_party.net.bytebuddy.agent.Installer");
        attributes.putValue("Can-Redefine-Classes", "true");
        attributes.putValue("Can-Retransform-Classes", "true");
        Path jar = directory.resolve("agent.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
        return jar;
    }

    /** Leaves out libFuzzer's progress. The rest may quote an input, so it need not be UTF-8. */
    private static String findingsIn(Path log) throws IOException {
        List<String> lines = Files.readAllLines(log, StandardCharsets.ISO_8859_1);
        return String.join(
                "\n",
                lines.stream()
                        .filter(line -> !line.startsWith("#") && !line.startsWith("INFO"))
                        .toList());
    }
}
