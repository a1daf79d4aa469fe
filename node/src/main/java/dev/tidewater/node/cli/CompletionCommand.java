package dev.tidewater.node.cli;

import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;

@Command(description = {"Prints a completion script for bash or zsh.", "Try: source <(tidewater completion)"})
final class CompletionCommand implements Runnable {
    @Override
    public void run() {
        CommandLine line = Commands.all();
        // The launcher runs these itself, so their names are all that is known here.
        for (String entry : line.getCommandSpec().usageMessage().footer()) {
            line.addSubcommand(entry.strip().split(" ", 2)[0], CommandSpec.create());
        }
        System.out.print(AutoComplete.bash("tidewater", line));
    }
}
