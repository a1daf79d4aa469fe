package dev.tidewater.verify;

import dev.tidewater.verify.chaos.ChaosCommand;
import dev.tidewater.verify.sim.SimulateCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The commands that try to break Tidewater. */
@Command(
        name = "tidewater",
        mixinStandardHelpOptions = true,
        subcommands = {SimulateCommand.class, ChaosCommand.class})
public final class Main {
    private Main() {}

    public static void main(String[] args) {
        System.exit(new CommandLine(new Main()).execute(args));
    }
}
