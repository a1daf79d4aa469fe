package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the launcher does short of running a job. */
class CommandLineIT {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            frobnicate                                                   | frobnicate
            up --dir D --job metering --workers 2 --colour               | --colour
            up --dir D --job metering --workers 0                        | --workers must be at least 1
            up --dir D --job orders --workers 2 --feature-level 0        | Give --feature-level 1, or leave the option out
            up --dir D --workers 2                                       | needs --job
            up --dir D --job nothing --workers 2                         | the jobs are: metering
            up --dir D --job metering --workers 2 --set cache-bytes=lots | a size such as
            up --dir D --job metering --workers 2 --bootstrap 127.0.0.1:1 | cannot reach Kafka at 127.0.0.1:1
            rescale 3                                                    | --dir
            repartition shuffle --dir D                                  | use split, merge, rebalance or drain
            down --dir D                                                 | there is no cluster in
            status --url http://127.0.0.1:1                              | no node answers at http://127.0.0.1:1
            status --url 127.0.0.1:1                                     | is not like http://HOST:PORT
            worker --id w --dir D --job metering --store D --bootstrap kafka --controllers c:1 | is not HOST:PORT
            """)
    void aMistakeGetsOneLineAndChangesNothing(String command, String explanation) {
        Object[] arguments = Stream.of(command.split(" "))
                .map(word -> word.equals("D") ? directory : word)
                .toArray();

        assertThat(Run.tidewater(arguments).failsInOneLine()).contains(explanation);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void exitCodesTellAMistakeFromAJobThatCannotBeReached() throws IOException {
        Path config = Files.writeString(directory.resolve("grid.yaml"), "url: http://127.0.0.1:1\ntimeout: soon");

        Run misused = Run.tidewater("rescale", 2, "--config", config);
        Run unreachable = Run.tidewater("status", "--json", "--config", config);

        assertThat(misused.exitCode()).isEqualTo(2);
        assertThat(misused.failsInOneLine()).contains("'soon' is not a duration", "'timeout' at " + config + ":2");
        assertThat(unreachable.exitCode()).isEqualTo(5);
        assertThat(unreachable.output()).contains("\"error\"");
    }

    @Test
    void bashCompletesCommandsAndOptions() {
        String script = """
                source <("$0" completion)
                compopt() { :; }
                try() { COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); COMP_LINE="$*"; _complete_tidewater; echo "${COMPREPLY[@]}"; }
                try tidewater dem; try tidewater rescale --dr
                """;

        assertThat(new Run(Path.of("/usr/bin/env"), "bash", "-c", script, Run.HOME.resolve("tidewater")).succeeds())
                .isEqualTo("demo\n--dry-run\n");
    }

    @Test
    void aClusterThatCannotStartShowsWhyAndLeavesNothingRunning() throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            Run up = cluster.run("up", "--job=metering", "--workers=1", "--worker-jvm-option=-XX:+NoSuchThing");

            assertThat(up.failsInOneLine()).contains("w1 exited", "NoSuchThing");
            assertThat(cluster.record().processes()).hasSize(3);
            assertThat(cluster.running()).isEmpty();
        }
    }

    @Test
    void aDistributionStandsAlone() throws IOException {
        Path distribution = directory.resolve("with space");
        Run.tidewater("dist", distribution).succeeds();

        try (Stream<Path> files = Files.walk(distribution)) {
            assertThat(files).noneMatch(Files::isSymbolicLink);
        }
        assertThat(new Run(distribution.resolve("tidewater"), "help").succeeds())
                .contains("rescale", "demo");
    }

    @Test
    void aNodeHasNoServersJars() throws IOException {
        List<String> jars = List.of(
                Files.readString(Run.HOME.resolve("node/target/classpath.txt")).split(":"));

        assertThat(jars)
                .filteredOn(jar -> jar.contains("/org/apache/kafka/"))
                .singleElement()
                .asString()
                .contains("kafka-clients");
        assertThat(jars).noneMatch(jar -> jar.matches(".*/(s3proxy|tidewater-broker|scala-|jetty-)[^/]*"));
    }
}
