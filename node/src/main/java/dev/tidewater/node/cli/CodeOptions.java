package dev.tidewater.node.cli;

import dev.tidewater.node.setup.Inheritance;
import dev.tidewater.node.setup.JobChoice;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say which code to load. */
final class CodeOptions {
    @Option(names = "--jar", paramLabel = "FILE", description = "Holds the job. Repeat it for each of its libraries.")
    private List<Path> jars = List.of();

    @Option(
            names = "--job",
            paramLabel = "JOB",
            description = "Which job of the jar, if it has several. With no --jar, an example such as metering.")
    private @Nullable String provider;

    @Option(names = "--param", paramLabel = "NAME=VALUE", description = "Gives the job a parameter.")
    private List<String> parameters = List.of();

    JobChoice toChoice(Optional<String> name, Inheritance inheritance) {
        List<String> paths = jars.stream()
                .map(jar -> jar.toAbsolutePath().normalize().toString())
                .toList();
        return new JobChoice(Optional.ofNullable(provider), paths, parameters, name, Optional.empty(), inheritance);
    }
}
