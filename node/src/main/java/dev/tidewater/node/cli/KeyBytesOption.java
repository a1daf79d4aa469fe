package dev.tidewater.node.cli;

import dev.tidewater.node.setup.Inheritance;
import java.util.List;
import picocli.CommandLine.Option;

/** The option of every command that can bring a stage into being. */
final class KeyBytesOption {
    // Saves a new stage a trip through Kafka, and lets a checked one take any spelling. Off by default, since two
    // spellings of a key would then have two states. Turn it on when one program writes the topic, and will not change
    // how it writes keys. See journal/decisions/spellings-of-a-key.md.
    @Option(
            names = "--same-key-bytes",
            paramLabel = "STAGE",
            description = "Says that all senders write a key of this stage's topic in the same bytes.")
    private List<String> stages = List.of();

    Inheritance addTo(Inheritance others) {
        return others.with(others.stageOptions().vouchingFor(stages));
    }
}
