package dev.tidewater.bench.compare;

import dev.tidewater.bench.engine.BenchException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Unmatched;

/** Each run is a process of its own, so that no engine meets a load generator that another has warmed or worn. */
@Command(
        name = "compare",
        description = "Runs Tidewater, Flink and Kafka Streams in turn, and writes a table and a chart.",
        footer = "Any other --NAME=VALUE goes to the scenarios, such as --meters=100000 --rate=75000 --steady=60s.",
        sortOptions = false)
public final class Compare implements Callable<Integer> {
    static final String RESCALE = "grow-shrink-kill";
    static final String THROUGHPUT = "throughput";

    private static final Map<String, String> DEFAULTS = Map.of(
            RESCALE, "--meters=20000 --rate=25000 --warm-up=20s --steady=20s --window=15s --tail=5s --control=0s",
            THROUGHPUT, "--meters=20000 --warm-up=15s --drain=15s --hold=0s --bill=1000");

    /** Every engine's broker leaves flushing to the system otherwise. The launcher puts this last, so it wins. */
    private static final String FSYNC = "--set=log.flush.interval.messages=1";

    /** Options that are for one scenario only. */
    private static final Map<String, Set<String>> NOT_FOR = Map.of(
            RESCALE, Set.of("--backlog", "--drain", "--hold", "--hold-rate"),
            THROUGHPUT, Set.of("--workers", "--peak", "--spares"));

    @Option(names = "--runs", description = "Of each engine, taken in turns. Default: ${DEFAULT-VALUE}.")
    int runs = 1;

    @Option(names = "--engines", split = ",", paramLabel = "ENGINE", description = "Default: ${DEFAULT-VALUE}.")
    List<String> engines = List.of("tidewater", "flink", "flink-forst", "streams");

    @Option(names = "--scenarios", split = ",", paramLabel = "SCENARIO", description = "Default: ${DEFAULT-VALUE}.")
    List<String> scenarios = List.of(RESCALE, THROUGHPUT);

    @Option(names = "--set", paramLabel = "ENGINE:NAME=VALUE", description = "A setting of one engine; repeatable.")
    List<String> settings = new ArrayList<>();

    @Option(
            names = "--out",
            description = "For comparison.md, p99.svg and every run's report. Default: under .run/bench.")
    @Nullable
    Path out;

    // Compares the engines on a broker that keeps its writes through a power cut. Off by default, since replicated
    // brokers do not flush, and the disk would hide the engines. Turn it on to compare them on a lone broker. No gain
    // was measured. See journal/decisions/fair-peers.md.
    @Option(names = "--fsync", description = "Have the broker flush every write.")
    boolean fsync;

    // Saves repeating the runs of an interrupted comparison. Off by default, since kept runs may be of another build.
    // Turn it on when nothing has changed since. No gain was measured. See journal/decisions/switches-that-are-off.md.
    @Option(names = "--resume", description = "Keep the runs that --out already has, good or bad, and make the rest.")
    boolean resume;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean help;

    @Unmatched
    List<String> passedOn = new ArrayList<>();

    private final Path home = Path.of(System.getProperty("tidewater.home", "."));

    @Override
    public Integer call() throws IOException, InterruptedException {
        String now = LocalDateTime.now(ZoneId.systemDefault()).format(DateTimeFormatter.ofPattern("yyyyMMdd-HHmmss"));
        Path directory = out != null ? out : home.resolve(".run/bench/compare-" + now);
        validate(directory);
        Map<String, String> commands = new LinkedHashMap<>();
        scenarios.forEach(scenario -> commands.put(scenario, String.join(" ", options(scenario, 0))));
        List<Outcome> outcomes = new ArrayList<>();
        for (int run = 1; run <= runs; run++) {
            long seed = new SplittableRandom().nextLong(1, 1_000_000_000_000L);
            for (String scenario : scenarios) {
                for (String engine : engines) {
                    Path runDirectory = directory.resolve(engine + "-" + scenario + "-" + run);
                    if (!Files.exists(runDirectory)) {
                        perform(engine, scenario, seed, runDirectory);
                    }
                    outcomes.add(Outcome.read(engine, scenario, runDirectory));
                }
            }
        }
        String table = new Table(engines, outcomes).markdown(commands, settings, fsync);
        Files.writeString(directory.resolve("comparison.md"), table);
        if (scenarios.contains(RESCALE)) {
            Files.writeString(directory.resolve("p99.svg"), new Chart(engines, outcomes).svg());
        }
        System.out.println("\n" + table + "\nThe table, the chart and every run's report are in " + directory);
        return outcomes.stream().anyMatch(Outcome::wrong)
                ? 1
                : outcomes.stream().allMatch(Outcome::counts) ? 0 : 2;
    }

    private void validate(Path directory) {
        if (runs < 1 || !DEFAULTS.keySet().containsAll(scenarios)) {
            throw new BenchException("--runs must be positive, and --scenarios among " + DEFAULTS.keySet());
        }
        if (Files.exists(directory) && !resume) {
            throw new BenchException(directory + " exists; name a new --out, or add --resume to keep its runs");
        }
        for (String setting : settings) {
            if (engines.stream().noneMatch(engine -> setting.startsWith(engine + ":"))) {
                throw new BenchException("--set " + setting + " must begin with one of " + engines + " and a colon");
            }
        }
    }

    private void perform(String engine, String scenario, long seed, Path directory)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(home.resolve("tidewater").toString(), "bench", scenario));
        command.addAll(List.of("--engine=" + engine, "--out=" + directory));
        command.addAll(options(scenario, seed));
        settings.stream()
                .filter(setting -> setting.startsWith(engine + ":"))
                .forEach(setting -> command.add("--set=" + setting.substring(engine.length() + 1)));
        System.out.println("\n$ " + String.join(" ", command));
        ProcessBuilder builder = new ProcessBuilder(command).inheritIO();
        if (fsync) {
            builder.environment().merge("TIDEWATER_BROKER_ARGS", FSYNC, (theirs, ours) -> ours + " " + theirs);
        }
        Process process = builder.start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
        process.waitFor();
    }

    /** The defaults, less those that were overridden. A seed of 0 is none. */
    private List<String> options(String scenario, long seed) {
        List<String> given = new ArrayList<>();
        for (String word : passedOn) {
            given.add(word.startsWith("--") || given.isEmpty() ? word : given.removeLast() + "=" + word);
        }
        given.removeIf(option -> NOT_FOR.getOrDefault(scenario, Set.of()).contains(name(option)));
        List<String> options =
                new ArrayList<>(List.of(DEFAULTS.getOrDefault(scenario, "").split(" ")));
        if (seed != 0) {
            options.add("--seed=" + seed);
        }
        options.removeIf(option -> given.stream().map(Compare::name).anyMatch(name(option)::equals));
        options.addAll(given);
        return options;
    }

    private static String name(String option) {
        return option.split("=", 2)[0];
    }
}
