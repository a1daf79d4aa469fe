package dev.tidewater.bench.scenario;

import dev.tidewater.bench.compare.Compare;
import dev.tidewater.bench.engine.BenchException;
import dev.tidewater.bench.load.Shard;
import dev.tidewater.bench.load.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** The command line. The exit code is 1 for a wrong answer, and 2 for a run that could not be made or finished. */
public final class Commands {
    static final int WRONG_ANSWER = 1;
    static final int FAILED = 2;

    private Commands() {}

    public static CommandLine create() {
        CommandLine bench = group("Runs a job under load, checks every answer, and prints its figures.");
        List.of(
                        new Everyday(),
                        new Everyday.Share(),
                        new Throughput(),
                        new Failover(),
                        new LostDisk(),
                        new GrowShrinkKill(),
                        new Everyday.HotMeters(),
                        new QuarterHour(),
                        new BillingRun(),
                        new Aged(),
                        new Misses(),
                        new Upkeep(),
                        new Moves(),
                        new Moves.Small(),
                        new Moves.Share(),
                        new DoubleRescale(),
                        new MorePartitions(),
                        new Busy(),
                        new Faults(),
                        new Sick(),
                        new Ladder(),
                        new Nexmark.Q3(),
                        new Nexmark.Q5(),
                        new Nexmark.Q8(),
                        new Nexmark.Q11(),
                        new LargeKey())
                .forEach(scenario -> bench.addSubcommand(command(scenario)));
        bench.addSubcommand(new ServeS3());
        bench.addSubcommand(new Merge());
        bench.addSubcommand(new Compare());
        return group("Benchmarks and the demo.")
                .setCommandName("tidewater")
                .addSubcommand("bench", bench)
                .addSubcommand(command(new Demo()))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Duration.class, Commands::duration)
                .registerConverter(Traffic.class, Traffic::parse)
                .registerConverter(Shard.class, Shard::parse)
                .setParameterExceptionHandler((e, _) -> fail(e.getMessage() + "; see '"
                        + e.getCommandLine().getCommandSpec().qualifiedName() + " --help'"))
                .setExecutionExceptionHandler((e, _, _) -> {
                    if (e instanceof BenchException) {
                        return fail(e.getMessage());
                    }
                    throw e;
                })
                .setExitCodeExceptionMapper(_ -> FAILED);
    }

    static int fail(@Nullable String why) {
        System.err.println("tidewater: " + why);
        return FAILED;
    }

    private static CommandLine group(String description) {
        CommandSpec spec = CommandSpec.create();
        spec.usageMessage().description(description);
        spec.addOption(OptionSpec.builder("-h", "--help")
                .usageHelp(true)
                .description("Show this help.")
                .build());
        return new CommandLine(spec);
    }

    private static CommandLine command(Scenario scenario) {
        CommandLine command = new CommandLine(scenario)
                .setDefaultValueProvider(argument -> argument instanceof OptionSpec option
                        ? scenario.defaults().get(option.longestName())
                        : null);
        CommandSpec spec = command.getCommandSpec();
        scenario.unusedOptions().forEach(name -> spec.remove(spec.findOption(name)));
        spec.usageMessage()
                .sortOptions(false)
                .abbreviateSynopsis(true)
                .showDefaultValues(true)
                .width(120);
        return command;
    }

    private static Duration duration(String text) {
        Matcher matcher = Pattern.compile("(\\d+)(ms|s|m|)").matcher(text);
        if (!matcher.matches()) {
            throw new CommandLine.TypeConversionException("write a time like 500ms, 30s or 5m, not '" + text + "'");
        }
        long amount = Long.parseLong(matcher.group(1));
        return switch (matcher.group(2)) {
            case "ms" -> Duration.ofMillis(amount);
            case "m" -> Duration.ofMinutes(amount);
            default -> Duration.ofSeconds(amount);
        };
    }
}
