package dev.tidewater.node.cli;

import dev.tidewater.node.setup.JobChoice;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say which job to run. */
final class JobOptions {
    @Option(names = "--jar", paramLabel = "FILE", description = "Holds the job. Repeat it for each of its libraries.")
    private List<Path> jars = List.of();

    @Option(
            names = "--job",
            paramLabel = "JOB",
            description = "Which job of the jar, if it has several. With no --jar, an example such as metering.")
    private @Nullable String provider;

    @Option(names = "--param", paramLabel = "NAME=VALUE", description = "Gives the job a parameter.")
    private List<String> parameters = List.of();

    @Option(
            names = "--name",
            paramLabel = "NAME",
            description = "Tells this job from others on the same Kafka. Default: the name in its code.")
    private @Nullable String name;

    JobChoice toChoice() {
        return new JobChoice(
                Optional.ofNullable(provider),
                jars.stream()
                        .map(jar -> jar.toAbsolutePath().normalize().toString())
                        .toList(),
                parameters,
                Optional.ofNullable(name));
    }
}
