package dev.tidewater.node.cli;

import dev.tidewater.node.document.ResetInput;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        sortOptions = false,
        description = {
            "Goes on with an input that was created again or lost records, and keeps all state.",
            "It changes only the partitions that are blocked for that reason."
        })
final class ResetInputCommand extends InputCommand {
    @Option(
            names = "--to",
            required = true,
            paramLabel = "POSITION",
            description = "earliest, latest, past-gaps for a table, or offsets by partition such as 0=120,3=75.")
    private String to;

    @Override
    public Integer call() {
        return confirmation.send(target, ResetInput.PATH, new ResetInput(stage(), to, confirmation.given()));
    }
}
