package dev.tidewater.node.cli;

import dev.tidewater.node.config.Layers;
import dev.tidewater.node.document.Failure;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.setup.Endpoint;
import dev.tidewater.node.setup.Overrides;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.UsageMessageSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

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
            "  test         Runs the quick tests, those named, or with 'test all' every one.",
            "  lint         Checks the sources' format and warnings.",
            "  compile      Builds only the sources that changed, and those that name them.",
            "  format       Formats the sources.",
            "  record-formats",
            "               Adds new stored and wire fields to the golden files.",
            "  maven        Runs Maven on a JDK 25, whatever the default JDK is.",
            "  dist         Writes a copy that needs only a JDK 25.",
            "  version      Prints the version."
        })
public final class Commands {
    private static final List<String> NAMES = List.of(
            "up",
            "down",
            "status",
            "get",
            "scan",
            "mend",
            "rescale",
            "repartition",
            "skip-record",
            "retry-record",
            "believe-time",
            "reject-schema",
            "order-join",
            "worker-gone",
            "accept-loss",
            "accept-store",
            "replace-journal",
            "resume-output",
            "follow-input",
            "reset-input",
            "savepoint",
            "upgrade",
            "raise-feature-level",
            "check",
            "worker",
            "controller",
            "scale-pods",
            "certs",
            "completion");

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Shows this text.")
    boolean help;

    /** {@link Layers} has read it by the time that this is set. */
    @Option(
            names = "--config",
            paramLabel = "FILE",
            scope = ScopeType.INHERIT,
            description = "Options in YAML. Variables such as TIDEWATER_URL override it, and flags override those.")
    @Nullable
    Path config;

    private Commands() {}

    /** Returns the exit code. */
    public static int execute(String... args) {
        String name = args.length == 0 ? "help" : args[0];
        // Picocli reflects on every command that it is given, which takes a noticeable part of a short run.
        CommandLine line = NAMES.contains(name) ? with(List.of(name)) : all();
        if (name.equals("help")) {
            CommandLine topic = args.length > 1 ? line.getSubcommands().getOrDefault(args[1], line) : line;
            topic.usage(line.getOut());
            return Exit.DONE.code();
        }
        Layers layers;
        try {
            layers = Layers.of(List.of(args), System.getenv(), line.getCommandSpec(), () -> all().getCommandSpec());
        } catch (ProblemException e) {
            return fail(Exit.MISUSED, String.valueOf(e.getMessage()), args);
        }
        for (String word : layers.arguments()) {
            // The JVM puts this character in the place of bytes that it cannot decode.
            if (word.indexOf(0xFFFD) >= 0) {
                String advice =
                        "' is not UTF-8, or this machine has no such locale; give it in UTF-8, and set LC_ALL to one";
                return fail(Exit.MISUSED, layers.withOrigins("'" + word + advice), args);
            }
        }
        return line.setParameterExceptionHandler((misuse, _) -> explain(misuse, layers))
                .setExecutionExceptionHandler((failure, _, _) -> report(failure, layers))
                .execute(layers.arguments());
    }

    static CommandLine all() {
        return with(NAMES);
    }

    private static CommandLine with(List<String> names) {
        CommandLine line = new CommandLine(new Commands());
        names.forEach(name -> line.addSubcommand(name, named(name)));
        line.getCommandSpec()
                .usageMessage()
                .exitCodeListHeading("%nExit codes:%n")
                .exitCodeList(Exit.meanings());
        // The footer continues the list of commands.
        List<String> sections = new ArrayList<>(line.getHelpSectionKeys());
        List<String> footer = List.of(UsageMessageSpec.SECTION_KEY_FOOTER_HEADING, UsageMessageSpec.SECTION_KEY_FOOTER);
        sections.removeAll(footer);
        sections.addAll(sections.indexOf(UsageMessageSpec.SECTION_KEY_COMMAND_LIST) + 1, footer);
        return line.registerConverter(Endpoint.class, Commands::endpoint)
                .registerConverter(Duration.class, Commands::duration)
                .setHelpSectionKeys(sections)
                .setExpandAtFiles(false)
                .setUsageHelpWidth(100);
    }

    private static Object named(String name) {
        return switch (name) {
            case "up" -> new UpCommand();
            case "down" -> new DownCommand();
            case "status" -> new StatusCommand();
            case "get" -> new GetCommand();
            case "scan" -> new ScanCommand();
            case "mend" -> new MendCommand();
            case "rescale" -> new RescaleCommand();
            case "repartition" -> new RepartitionCommand();
            case "skip-record" -> new SkipRecordCommand();
            case "retry-record" -> new RetryRecordCommand();
            case "believe-time" -> new BelieveTimeCommand();
            case "reject-schema" -> new RejectSchemaCommand();
            case "order-join" -> new OrderJoinCommand();
            case "worker-gone" -> new WorkerGoneCommand();
            case "accept-loss" -> new AcceptLossCommand();
            case "raise-feature-level" -> new RaiseFeatureLevelCommand();
            case "accept-store" -> new AcceptStoreCommand();
            case "replace-journal" -> new ReplaceJournalCommand();
            case "resume-output" -> new ResumeOutputCommand();
            case "follow-input" -> new FollowInputCommand();
            case "reset-input" -> new ResetInputCommand();
            case "savepoint" -> new SavepointCommand();
            case "upgrade" -> new UpgradeCommand();
            case "check" -> new CheckCommand();
            case "worker" -> new WorkerCommand();
            case "controller" -> new ControllerCommand();
            case "scale-pods" -> new ScalePodsCommand();
            case "certs" -> new CertsCommand();
            case "completion" -> new CompletionCommand();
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

    private static int explain(ParameterException misuse, Layers layers) {
        String command = misuse.getCommandLine().getCommandSpec().qualifiedName();
        String message = layers.withOrigins(String.valueOf(misuse.getMessage()).replaceFirst("^Error: ", ""));
        if (misuse instanceof UnmatchedArgumentException unknown
                && !unknown.getSuggestions().isEmpty()) {
            message += " (did you mean " + unknown.getSuggestions().getFirst() + "?)";
        }
        return fail(Exit.MISUSED, message + "; see '" + command + " --help'", layers.arguments());
    }

    private static int report(Exception failure, Layers layers) throws Exception {
        if (!(failure instanceof ProblemException problem)) {
            throw failure;
        }
        return fail(Exit.after(problem), layers.withOrigins(String.valueOf(problem.getMessage())), layers.arguments());
    }

    private static int fail(Exit exit, String message, String[] arguments) {
        System.err.println("tidewater: " + message);
        if (Stream.of(arguments).anyMatch(word -> word.equals(Output.JSON) || word.equals(Output.JSON + "=true"))) {
            Output.printJson(new Failure(message));
        }
        return exit.code();
    }
}
