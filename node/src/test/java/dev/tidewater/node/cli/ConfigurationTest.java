package dev.tidewater.node.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.node.config.Layers;
import dev.tidewater.node.problem.ProblemException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import picocli.CommandLine.ParseResult;

/** The real commands' options, from all their sources. */
class ConfigurationTest {
    private final Map<String, String> environment = new HashMap<>();

    @TempDir
    Path directory;

    @Test
    void aFlagBeatsTheEnvironmentWhichBeatsASectionWhichBeatsTheTopLevel() throws IOException {
        write("""
                job: top
                store: top
                advertise: top
                id: top
                bootstrap: [a:1, b:2]
                controllers: c:3
                worker: {dir: /cache, store: section, advertise: section, id: section}
                controller: {job: elsewhere}
                """);
        environment.putAll(Map.of("TIDEWATER_ADVERTISE", "variable", "TIDEWATER_ID", "variable"));

        ParseResult worker = parse("worker", "--id", "flag", "--bootstrap=d:4");

        assertThat(Stream.of("--job", "--store", "--advertise", "--id", "--bootstrap")
                        .map(name -> valueOf(worker, name)))
                .containsExactly("top", "section", "variable", "flag", "[d:4]");
    }

    @Test
    void checkReadsItsOwnSectionAndThenTheControllers() throws IOException {
        write("""
                {job: metering, bootstrap: a:1, store: top, partitions: 1, check: {store: own},
                 controller: {store: other, partitions: 4, replicas: 3, listen: b:2}}
                """);

        ParseResult check = parse("check");

        assertThat(Stream.of("--store", "--partitions", "--replicas").map(name -> valueOf(check, name)))
                .containsExactly("own", "4", "3");
    }

    @Test
    void pairsAreMergedByNameAndOtherListsAreReplaced() throws IOException {
        write("""
                set: {commit-interval: 10ms, cache-bytes: 1GiB}
                controller: {schedule: {17:00: 320, 23:00: 200}, use-all-workers: false}
                """);
        environment.put("TIDEWATER_SET", "commit-interval=20ms\nblock-bytes=8192\n");

        assertThat(layers("controller", "--set=commit-interval=30ms").arguments())
                .contains("--schedule=17:00=320", "--schedule=23:00=200", "--use-all-workers=false")
                .filteredOn(word -> word.startsWith("--set="))
                .containsExactlyInAnyOrder(
                        "--set=cache-bytes=1GiB", "--set=block-bytes=8192", "--set=commit-interval=30ms");
        assertThat(layers("controller", "--schedule=9:00=1").arguments()).doesNotContain("--schedule=17:00=320");
    }

    @Test
    void aParameterOnTheCommandLineOverridesTheSameOneInTheFile() throws IOException {
        write("{job: nexmark, param: {window: 20s, gap: 5s}}");

        ParseResult upgrade = parse("upgrade", "--dir=/grid", "--param", "window=30s");

        assertThat(upgrade.<List<String>>matchedOptionValue("--param", List.of()))
                .containsExactlyInAnyOrder("window=30s", "gap=5s");
    }

    @Test
    void onlyOneOfSomeAlternativesIsTaken() throws IOException {
        write("{dir: /cache, url: 'http://a:1', secrets: /secrets}");
        assertThat(layers("status").arguments())
                .containsExactlyInAnyOrder("status", "--url=http://a:1", "--secrets=/secrets");
        assertThat(layers("status", "--dir=/grid").arguments()).containsExactly("status", "--dir=/grid");

        write("dir: /grid");
        environment.put("TIDEWATER_SECRETS", "/secrets");
        assertThat(layers("status").arguments()).containsExactly("status", "--dir=/grid");
    }

    @Test
    void aComplaintSaysWhereItsOptionWasSet() throws IOException {
        write("job: metering\nworker:\n  listen: nonsense");
        environment.put("TIDEWATER_WARM_UP", "soon");
        Layers layers = layers("worker");

        assertThat(layers.withOrigins("--listen is wrong"))
                .contains("'worker.listen' at ", "grid.yaml:3")
                .doesNotContain("job");
        assertThat(layers.withOrigins("--warm-up is wrong")).contains("TIDEWATER_WARM_UP");
        assertThat(layers.withOrigins("--id is wrong")).isEqualTo("--id is wrong");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            job: a;boostrap: k:1       | 'boostrap' at FILE:2 is not an option of any command
            controller:;  warm-up: 3   | 'controller.warm-up' at FILE:2 is not an option of 'tidewater controller'
            job: a;job: b              | 'job' at FILE:2 is given twice
            job:                       | 'job' at FILE:1 needs a value
            job: [a, b]                | 'job' at FILE:1 takes one value
            config: other.yaml         | 'config' at FILE:1 is not an option
            worker: w1                 | FILE:1 should have lines
            job: a;  b: c              | FILE:2 is not YAML
            """)
    void aBadKeyIsNamedWhicheverCommandItIsFor(String lines, String complaint) throws IOException {
        Path file = write(lines.replace(';', '\n'));

        assertThatThrownBy(() -> layers("worker"))
                .isInstanceOf(ProblemException.class)
                .hasMessageContaining(complaint.replace("FILE", file.toString()));
    }

    @Test
    void theExampleInTheDocumentationStartsBothKindsOfNode() throws IOException {
        write(Files.readString(Path.of("../docs/commands.md")).split("```yaml\n|\n```\n", -1)[1]);

        assertThat(valueOf(parse("worker", "--id=w1"), "--job")).isEqualTo("metering");
        assertThat(valueOf(parse("controller"), "--schedule")).isEqualTo("[17:00=320, 23:00=200]");
        assertThat(parse("status").hasMatchedOption("--url")).isTrue();
    }

    private Path write(String text) throws IOException {
        Path file = Files.writeString(directory.resolve("grid.yaml"), text);
        environment.put("TIDEWATER_CONFIG", file.toString());
        return file;
    }

    private Layers layers(String... arguments) {
        CommandLine line = Commands.all();
        return Layers.of(List.of(arguments), environment, line.getCommandSpec(), line::getCommandSpec);
    }

    private ParseResult parse(String... arguments) {
        return Commands.all().parseArgs(layers(arguments).arguments()).subcommand();
    }

    private static String valueOf(ParseResult result, String option) {
        Object value = result.matchedOption(option).getValue();
        return String.valueOf(value);
    }
}
