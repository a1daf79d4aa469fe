package dev.tidewater.verify.release;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Holds the modules that jobs compile against to the signatures of the last release. To remove a signature on purpose, delete its
 * line from {@code released-api/}, and give the upgrade step in the changelog.
 */
class ReleasedApiTest {
    private static final Path HOME = Path.of(System.getProperty("tidewater.home", ".."));
    private static final Pattern PUBLIC_TYPE = Pattern.compile("^public .*?(?:class|interface) ([\\w.$]+)");

    @ParameterizedTest
    @ValueSource(strings = {"api", "codecs", "testkit"})
    void everyReleasedSignatureIsStillThere(String module) throws IOException {
        SortedSet<String> present = signaturesIn(HOME.resolve(module).resolve("target/classes"));
        // A release copies this file over the list.
        Files.write(HOME.resolve(module).resolve("target/signatures.txt"), present);

        List<String> released =
                Files.readAllLines(HOME.resolve("verify/src/test/resources/released-api/" + module + ".txt"));
        assertThat(released).isNotEmpty();
        assertThat(released.stream().filter(signature -> !present.contains(signature)))
                .as("released signatures that %s no longer has", module)
                .isEmpty();
    }

    private static SortedSet<String> signaturesIn(Path classes) throws IOException {
        List<String> arguments = new ArrayList<>(List.of("-protected"));
        try (Stream<Path> files = Files.walk(classes)) {
            files.map(Path::toString).filter(file -> file.endsWith(".class")).forEach(arguments::add);
        }
        StringWriter listing = new StringWriter();
        PrintWriter out = new PrintWriter(listing);
        int exitCode = ToolProvider.findFirst("javap").orElseThrow().run(out, out, arguments.toArray(String[]::new));
        assertThat(exitCode).as(listing::toString).isZero();

        SortedSet<String> signatures = new TreeSet<>();
        String type = "";
        for (String line : listing.toString().lines().toList()) {
            if (!line.startsWith(" ")) {
                Matcher header = PUBLIC_TYPE.matcher(line);
                type = header.find() ? header.group(1) : "";
            } else if (!type.isEmpty()) {
                signatures.add(type + ": " + withoutNoise(line));
            }
        }
        return signatures;
    }

    /** Leaves out packages, and the modifiers whose loss breaks no caller. */
    private static String withoutNoise(String member) {
        return member.strip().replaceAll("\\b(public|final|abstract|default) |\\b([a-z]\\w*\\.)+(?=[A-Z])", "");
    }
}
