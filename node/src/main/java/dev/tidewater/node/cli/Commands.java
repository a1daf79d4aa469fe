package dev.tidewater.node.cli;

import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.setup.Endpoint;
import dev.tidewater.node.setup.Overrides;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** Finds a command by name and runs it. */
@Command(
        name = "tidewater",
        synopsisSubcommandLabel = "COMMAND",
        description = "A stateful stream processor that rescales live.",
        footer = {
            "  demo         Shows a job growing and shrinking under load. Start here.",
            "  bench        Runs a benchmark and checks every answer.",
            "  simulate     Runs the engine under simulated faults.",
            "  chaos        Runs real processes under real faults.",
            "  broker       Runs one Kafka node.",
            "  new          Writes a Maven project for a job of your own.",
            "  test         Runs every test.",
            "  format       Formats the sources.",
            "  maven        Runs Maven on a JDK 25, whatever the default JDK is.",
            "  dist         Writes a copy that needs only a JDK 25."
        })
public final class Commands {
    private static final List<String> NAMES = List.of(
            "up",
            "down",
            "status",
            "get",
            "rescale",
            "repartition",
            "savepoint",
            "upgrade",
            "worker",
            "controller",
            "certs");

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Shows this text.")
    boolean help;

    private Commands() {}

    /** Returns the exit code. */
    public static int execute(String... args) {
        String name = args.length == 0 ? "help" : args[0];
        CommandLine line = new CommandLine(new Commands());
        // Picocli reflects on every command that it is given, which takes a noticeable part of a short run.
        for (String known : NAMES.contains(name) ? List.of(name) : NAMES) {
            line.addSubcommand(known, named(known));
        }
        if (name.equals("help")) {
            line.usage(line.getOut());
            return ExitCode.OK;
        }
        return line.registerConverter(Endpoint.class, Commands::endpoint)
                .registerConverter(Duration.class, Commands::duration)
                .setExpandAtFiles(false)
                .setUsageHelpWidth(100)
                .setParameterExceptionHandler((misuse, _) -> explain(misuse))
                .setExecutionExceptionHandler((failure, _, _) -> report(failure))
                .execute(args);
    }

    private static Object named(String name) {
        return switch (name) {
            case "up" -> new UpCommand();
            case "down" -> new DownCommand();
            case "status" -> new StatusCommand();
            case "get" -> new GetCommand();
            case "rescale" -> new RescaleCommand();
            case "repartition" -> new RepartitionCommand();
            case "savepoint" -> new SavepointCommand();
            case "upgrade" -> new UpgradeCommand();
            case "worker" -> new WorkerCommand();
            case "controller" -> new ControllerCommand();
            case "certs" -> new CertsCommand();
            default -> throw new IllegalArgumentException(name);
        };
    }

    private static Endpoint endpoint(String text) {
        try {
            return Endpoint.parse(text);
        } catch (ProblemException e) {
            throw new TypeConversionException(e.getMessage());
        }
    }

    private static Duration duration(String text) {
        return Overrides.duration(text)
                .orElseThrow(() -> new TypeConversionException("'" + text + "' is not a duration such as 30s or 10m"));
    }

    private static int explain(ParameterException misuse) {
        String command = misuse.getCommandLine().getCommandSpec().qualifiedName();
        String message = String.valueOf(misuse.getMessage()).replaceFirst("^Error: ", "");
        System.err.println("tidewater: " + message + "; see '" + command + " --help'");
        return ExitCode.USAGE;
    }

    private static int report(Exception failure) throws Exception {
        if (!(failure instanceof ProblemException)) {
            throw failure;
        }
        System.err.println("tidewater: " + failure.getMessage());
        return ExitCode.SOFTWARE;
    }
}
