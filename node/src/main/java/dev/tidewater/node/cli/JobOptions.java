package dev.tidewater.node.cli;

import dev.tidewater.engine.savepoint.SavepointId;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.setup.Inheritance;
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

    @Option(
            names = "--from-savepoint",
            paramLabel = "ID",
            description = "A new job starts from this savepoint in its store.")
    private @Nullable String savepoint;

    @Option(
            names = "--fresh-input",
            description = "With --from-savepoint: reads the input from its start, not from the saved offsets.")
    private boolean freshInput;

    @Option(
            names = "--abandon-state",
            paramLabel = "NAME",
            description = "Accepts that this code leaves a state of earlier code unread.")
    private List<String> abandoned = List.of();

    static SavepointId savepointId(String text) {
        try {
            return new SavepointId(text);
        } catch (IllegalArgumentException e) {
            throw new ProblemException(String.valueOf(e.getMessage()), e);
        }
    }

    JobChoice toChoice() {
        if (freshInput && savepoint == null) {
            throw new ProblemException("--fresh-input is only for a job that starts --from-savepoint");
        }
        return new JobChoice(
                Optional.ofNullable(provider),
                jars.stream()
                        .map(jar -> jar.toAbsolutePath().normalize().toString())
                        .toList(),
                parameters,
                Optional.ofNullable(name),
                new Inheritance(
                        Optional.ofNullable(savepoint).map(id -> savepointId(id).text()), freshInput, abandoned));
    }
}
