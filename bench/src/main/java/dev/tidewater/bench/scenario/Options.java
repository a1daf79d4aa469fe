package dev.tidewater.bench.scenario;

import dev.tidewater.bench.check.MeterKeys;
import dev.tidewater.bench.engine.BenchException;
import dev.tidewater.bench.engine.EngineSpec;
import dev.tidewater.bench.engine.JobChoice;
import dev.tidewater.bench.handicap.SlowS3;
import dev.tidewater.bench.load.LoadSpec;
import dev.tidewater.bench.load.Shard;
import dev.tidewater.bench.load.Traffic;
import dev.tidewater.bench.oracle.History;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that every scenario takes. The defaults here are those of "one machine, every day". */
final class Options {
    static final List<String> ONLY_FOR_METERING = List.of(
            "--accounts",
            "--meters",
            "--history",
            "--sparse",
            "--import",
            "--keep-history",
            "--aged-days",
            "--jar",
            "--generator",
            "--traffic",
            "--settle",
            "--quarter-hour-at",
            "--avoid-quarter-hour",
            "--bill",
            "--bill-all",
            "--client-set",
            "--lanes");

    private static final int EVENTS_PER_SECOND_PER_LANE = 200_000;

    @Option(names = "--meters", defaultValue = "100000", description = "Meters, in all shards together.")
    int meters;

    // Measures a keyBy and event time. Off by default, since the main job has one stage. Turn it on after a change to
    // the topics between stages. No gain was measured. See journal/decisions/a-wide-keyby.md.
    @Option(
            names = "--accounts",
            description = "Add a stage that re-keys every reading to its account, with hourly windows.")
    boolean accounts;

    @Option(
            names = "--history",
            paramLabel = "SLOTS",
            defaultValue = "3360",
            description = "Quarter hours of history a meter; 24 is short.")
    int historySlots;

    // Makes a meter 3 KB in place of 50, with the same reads for each live event. Off by default, since bills and
    // copies are then 17 times too cheap. Turn it on for many meters on a small disk. See
    // journal/decisions/lost-disks.md.
    @Option(
            names = "--sparse",
            negatable = true,
            fallbackValue = "true",
            description = "Of a full history, keep only the 192 slots near those that live readings look at.")
    boolean sparse;

    // Loads the history sooner: live traffic began after 166 s and not 573 s, in single runs on a busy machine. Off
    // by default, since the job then starts from a savepoint with a cold cache, and not from its own input. Turn it
    // on for a large history. See journal/decisions/bulk-import.md.
    @Option(
            names = "--import",
            negatable = true,
            fallbackValue = "true",
            description =
                    "Import the history as a savepoint instead of sending it. With --url, the job must have started from one.")
    boolean importHistory;

    @Option(
            names = "--keep-history",
            paramLabel = "DIR",
            description = "With --import: keep the history there for later runs, whose traffic is still new."
                    + " It must be on the file system of --dir.")
    @Nullable
    Path keptHistory;

    @Option(
            names = "--aged-days",
            defaultValue = "0",
            description =
                    "So many of the history's last days are sent a day at a time, which spreads each meter over many files.")
    int agedDays;

    @Option(
            names = "--jar",
            paramLabel = "FILE",
            description = "Holds another implementation of the metering job; repeatable.")
    List<Path> jars = new ArrayList<>();

    @Option(
            names = "--generator",
            paramLabel = "CLASS",
            description = "With --jar and --import: the StateGenerator that writes its history.")
    @Nullable
    String generator;

    @Option(names = "--rate", defaultValue = "75000", description = "Events a second, in all shards together.")
    int rate;

    @Option(
            names = "--traffic",
            defaultValue = "uniform",
            description = "uniform, zipf[:EXPONENT], or hot (a few meters, ever changing).")
    Traffic traffic;

    @Option(names = "--seed", description = "Default: a new one.")
    long seed = new SplittableRandom().nextLong(1_000_000_000_000L);

    @Option(names = "--workers", defaultValue = "5", description = "Workers before growing and after shrinking.")
    int workers;

    @Option(names = "--peak", defaultValue = "8", description = "Workers after growing.")
    int peak;

    @Option(names = "--spares", description = "Idle workers at the start. Default: what the scenario needs.")
    @Nullable
    Integer spares;

    @Option(names = "--warm-up", defaultValue = "15s", description = "Live traffic before anything is measured.")
    Duration warmUp;

    // Keeps a backlog from the start out of the steady figures. Off by default, since it may lower the rate, so that
    // runs no longer compare. Turn it on on machines whose capacity you do not know. No gain was measured. See
    // journal/decisions/scale.md.
    @Option(
            names = "--settle",
            defaultValue = "0s",
            description = "Warm up for up to this much longer until p99 is under 500 ms; failing that, lower the rate.")
    Duration settle;

    @Option(names = "--steady", defaultValue = "60s", description = "The steady stretch before the first rescale.")
    Duration steady;

    @Option(names = "--window", defaultValue = "30s", description = "The least time that a rescale is watched.")
    Duration window;

    @Option(names = "--tail", defaultValue = "10s", description = "How long a rescale is watched after it ends.")
    Duration tail;

    @Option(
            names = "--longest-move",
            defaultValue = "60m",
            description = "Go on, with a caveat, when state still moves this long after a rescale or a failure.")
    Duration longestMove;

    @Option(names = "--control", defaultValue = "30s", description = "The stretch with no rescale, at the end.")
    Duration control;

    @Option(
            names = "--quarter-hour-at",
            paramLabel = "TIME",
            defaultValue = "1s",
            description = "A quarter hour begins this long after the first command or failure.")
    Duration quarterHourAt;

    // Shows a rescale without the misses that a new quarter hour brings. Off by default, since it leaves out the
    // hardest case: an early build added 3.2 to 9.6 s with one, and 0.5 to 0.8 s without. Turn it on only to tell
    // those two costs apart. See journal/decisions/quarter-hour.md.
    @Option(names = "--avoid-quarter-hour", description = "Start at the beginning of one instead.")
    boolean avoidQuarterHour;

    @Option(
            names = "--bill",
            paramLabel = "METERS",
            defaultValue = "5000",
            description = "Meters billed at the end, to show lost history.")
    int billed;

    // Checks every meter's history. Off by default, since that reads all the state. Turn it on after a change to
    // state or to moves. Its cost was not measured. See journal/decisions/bulk-import.md.
    @Option(names = "--bill-all", description = "Bill every meter at the end.")
    boolean billAll;

    @Option(
            names = "--patience",
            defaultValue = "5m",
            description = "Give up when a wait has seen no progress for this long.")
    Duration patience;

    @Option(names = "--engine", defaultValue = "tidewater", description = "The stream processor to measure.")
    String engine;

    @Option(
            names = "--launcher",
            paramLabel = "FILE",
            description = "The launcher of another checkout of Tidewater, to measure that one.")
    Path launcher = home().resolve("tidewater");

    @Option(names = "--partitions", defaultValue = "40", description = "Of each of the job's topics.")
    int partitions;

    @Option(
            names = "--dir",
            description = "A new directory for the cluster, deleted afterwards. Default: a temporary one.")
    @Nullable
    Path directory;

    @Option(
            names = "--bootstrap",
            paramLabel = "HOST:PORT",
            description = "A Kafka on which the job has never run. Default: start one.")
    @Nullable
    String bootstrap;

    @Option(
            names = "--store",
            paramLabel = "LOCATION",
            description = "For snapshots. Default: in the cluster's directory.")
    @Nullable
    String store;

    @Option(names = "--url", description = "Use the new job that runs there, with its spares, instead of starting one.")
    @Nullable
    URI url;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A setting of the engine; repeatable.")
    List<String> settings = new ArrayList<>();

    @Option(
            names = "--client-set",
            paramLabel = "NAME=VALUE",
            description = "A setting of the metering load's and the relay's Kafka clients; repeatable.")
    Map<String, String> clientSettings = new HashMap<>();

    @Option(names = "--worker-heap", paramLabel = "SIZE", description = "Each worker's heap, such as 2g.")
    @Nullable
    String workerHeap;

    @Option(names = "--worker-jvm-option", paramLabel = "OPTION", description = "For each worker's JVM; repeatable.")
    List<String> workerJvmOptions = new ArrayList<>();

    // Measures the job with TLS everywhere. Off by default, since the other figures are without it: it added 2.6 ms
    // to steady p99 and 14% to the workers' processor time (docs/security.md). Turn it on to size a job that has
    // --secrets. It gains no speed. See journal/decisions/tls.md.
    @Option(names = "--secure", description = "Use TLS between nodes, for HTTP, and for every client of Kafka.")
    boolean secure;

    @Mixin
    Handicaps handicaps;

    @Option(
            names = "--lanes",
            description = "Pairs of sender and checker threads. Default: one for each 200,000 events/s.")
    @Nullable
    Integer lanes;

    @Option(
            names = "--linger",
            defaultValue = "2ms",
            description = "The producer's linger.ms, which counts as latency.")
    Duration linger;

    @Option(
            names = "--relay",
            negatable = true,
            defaultValue = "true",
            fallbackValue = "true",
            description = "Also time a plain relay on the same brokers, and report it beside the job.")
    boolean relay;

    @Option(
            names = "--shard",
            paramLabel = "I/N",
            defaultValue = "0/1",
            description = "This process's part of the partitions. Shard 0 runs the scenario, and the others follow it.")
    Shard shard;

    @Option(names = "--progress", paramLabel = "TIME", defaultValue = "5s", description = "Between lines of progress.")
    Duration progressInterval;

    @Option(names = "--out", description = "For the report, its chart and logs. Default: under .run/bench.")
    @Nullable
    Path out;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean help;

    static Path home() {
        return Path.of(System.getProperty("tidewater.home", ".")).toAbsolutePath();
    }

    void validateMetering() {
        require(meters > 0 && meters <= MeterKeys.MAX_METERS, "--meters must be from 1 to " + MeterKeys.MAX_METERS);
        require(historySlots >= 0 && historySlots <= History.KEPT_SLOTS, "--history must be from 0 to 3360");
        require(!sparse || historySlots == History.KEPT_SLOTS, "--sparse cannot go with a shorter --history");
        require(agedDays >= 0, "--aged-days must not be negative");
        require(
                !accounts || (jars.isEmpty() && !importHistory && !sparse && shard.count() == 1),
                "--accounts cannot go with --jar, --import, --sparse or --shard");
        require(
                keptHistory == null || (importHistory && store == null && url == null && !handicaps.slowS3),
                "--keep-history needs --import, and cannot go with --store, --slow-s3 or --url");
        jars.forEach(jar -> require(Files.isRegularFile(jar), "there is no jar at " + jar));
        require(
                jars.isEmpty() || !importHistory || generator != null,
                "to import a history for --jar, name its --generator; or send the history, with --no-import");
    }

    void validate() {
        handicaps.validate();
        require(Files.isExecutable(launcher), "there is no launcher at " + launcher);
        require(rate > 0 && (lanes == null || lanes > 0), "--rate and --lanes must be positive");
        require(workers > 0 && peak > 0, "--workers and --peak must be positive");
        require(steady.toSeconds() > 0 && window.toSeconds() > 0, "--steady and --window must be at least 1s");
        require(!importHistory || engine.equals("tidewater"), "--import is only for Tidewater");
        require(!handicaps.slowS3 || (store == null && url == null), "--slow-s3 cannot go with --store or --url");
        require(shard.count() == 1 || url != null, "--shard needs --url");
        require(
                !secure || (engine.equals("tidewater") && url == null && bootstrap == null),
                "--secure is for a Tidewater cluster and a Kafka that the bench starts");
    }

    int mostWorkers() {
        return Math.max(peak, workers + Objects.requireNonNullElse(spares, 0));
    }

    String generator() {
        return Objects.requireNonNullElse(generator, "dev.tidewater.examples.metering.MadeUpHistory");
    }

    LoadSpec load() {
        int laneCount = lanes != null ? lanes : Math.ceilDiv(rate, shard.count() * EVENTS_PER_SECOND_PER_LANE);
        long historySeed = keptHistory == null ? seed : 0;
        return new LoadSpec(
                seed,
                historySeed,
                meters,
                historySlots,
                sparse,
                importHistory,
                agedDays,
                traffic,
                shard,
                laneCount,
                linger,
                accounts);
    }

    EngineSpec engineSpec(JobChoice job, Path clusterDirectory, Optional<SlowS3> s3) {
        List<String> jvmOptions = new ArrayList<>(handicaps.workerJvmOptions(clusterDirectory));
        jvmOptions.addAll(workerJvmOptions);
        return new EngineSpec(
                launcher.toAbsolutePath(),
                clusterDirectory,
                job,
                partitions,
                Optional.ofNullable(bootstrap),
                s3.map(SlowS3::location).or(() -> Optional.ofNullable(store)),
                s3.isPresent() ? SlowS3.ENVIRONMENT : Map.of(),
                Optional.ofNullable(keptHistory),
                Optional.ofNullable(url),
                settings,
                Optional.ofNullable(workerHeap),
                jvmOptions,
                secure);
    }

    static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new BenchException(otherwise);
        }
    }
}
