package dev.tidewater.node.cli;

import dev.tidewater.node.problem.ProblemException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name a job's own topics. */
final class NameOptions {
    @Option(
            names = "--name",
            paramLabel = "NAME",
            description = "Tells this job from others on the same Kafka. Default: the name in its code.")
    private @Nullable String name;

    @Option(
            names = "--topic-prefix",
            paramLabel = "PREFIX",
            description = "Begins the names of the job's own topics and its consumer group. Default: 'tidewater.'.")
    private @Nullable String topicPrefix;

    Optional<String> name() {
        return Optional.ofNullable(name);
    }

    Optional<String> topicPrefix() {
        if (topicPrefix != null && !topicPrefix.matches("[A-Za-z0-9._-]{0,100}")) {
            throw new ProblemException(
                    "'" + topicPrefix
                            + "' cannot begin a topic's name; give a --topic-prefix of up to 100 letters, digits, '.', '-' and '_'");
        }
        return Optional.ofNullable(topicPrefix);
    }
}
