package dev.tidewater.verify.suite;

import com.sun.management.OperatingSystemMXBean;
import dev.tidewater.verify.suite.Batch.Kind;
import dev.tidewater.verify.suite.Schedule.Start;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Runs the tests of every module, once all are built. Maven would start a module's tests only when those of the modules
 * below it had ended, and could not keep the simulator from starving a real cluster. See journal/decisions/running-the-tests.md.
 */
@Command(
        name = "tidewater test",
        description = "Builds, and runs the quick tests or those that are named.",
        sortOptions = false)
public final class Suite implements Callable<Integer> {
    private static final long BYTES_PER_LANE = 12L << 30;

    private final Path home = Path.of(System.getProperty("tidewater.home"));
    private final Path logs = home.resolve(".run/tests");
    private final Isolation isolation = Isolation.ofThisMachine();
    private final Map<Batch, Process> running = new HashMap<>();
    private final BlockingQueue<Batch> ended = new LinkedBlockingQueue<>();
    private volatile boolean isStopping;

    @Parameters(
            paramLabel = "NAME",
            description = "Only the classes that have this in their full name, such as ChaosIT or worker.cache."
                    + " 'unit' names those that start no cluster and search no seeds, and 'all' names every test.")
    private List<String> names = new ArrayList<>();

    @Option(
            names = "--lanes",
            paramLabel = "N",
            description = "The most tests that run at once on cores of their own, by default as many as fit."
                    + " With more than one, the simulator runs beside them.")
    private int lanes = lanesThatFitInMemory();

    @Option(names = "-D", paramLabel = "NAME=VALUE", description = "A system property for the tests.")
    private List<String> properties = new ArrayList<>();

    @Option(names = "--help", usageHelp = true, hidden = true)
    private boolean help;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Suite()).execute(arguments));
    }

    private static int lanesThatFitInMemory() {
        long memory =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.clamp(memory / BYTES_PER_LANE, 1, Integer.MAX_VALUE);
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<Batch> batches = Batch.findAll(home, this::isWanted);
        if (batches.isEmpty()) {
            System.err.println("tidewater: no test class has any of " + names + " in its name.");
            return 2;
        }
        Files.createDirectories(logs);
        System.out.printf("Testing on %s. Logs are in %s.%n", isolation, logs);

        Progress progress = new Progress(batches.size());
        Scratch scratch = new Scratch(home.resolve("tidewater"));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            isStopping = true;
            scratch.stopDescendants();
            // The process ids that a cluster recorded in a namespace mean nothing here.
            if (!isolation.hasNamespaces()) {
                scratch.stopClusters();
            }
        }));
        run(new Schedule(isolation.cores(), lanes, batches), scratch, progress);
        if (!progress.sumUp()) {
            return 1;
        }
        scratch.delete();
        return 0;
    }

    private boolean isWanted(Kind kind, String className) {
        if (names.isEmpty()) {
            return QuickTests.include(kind, className);
        }
        return names.stream().anyMatch(name -> switch (name) {
            case "all" -> true;
            case "unit" -> kind == Kind.UNIT || kind == Kind.SCRIPT;
            default -> className.contains(name);
        });
    }

    private void run(Schedule schedule, Scratch scratch, Progress progress) throws IOException, InterruptedException {
        while (!schedule.isOver() && !isStopping) {
            List<Start> starts = schedule.next();
            running.forEach((batch, process) -> {
                if (schedule.isSharing(batch)) {
                    isolation.widen(process, schedule.sharedCores());
                }
            });
            for (Start start : starts) {
                progress.began(start.batch());
                Process process = launch(start, schedule.isSharing(start.batch()), scratch);
                running.put(start.batch(), process);
                var _ = process.onExit().thenRun(() -> ended.add(start.batch()));
            }
            Batch batch = awaitAnEnd(progress);
            if (!isStopping) {
                String output = new String(Files.readAllBytes(logOf(batch)), StandardCharsets.UTF_8);
                progress.ended(batch, running.remove(batch).exitValue(), output);
                schedule.ended(batch);
            }
        }
    }

    private Batch awaitAnEnd(Progress progress) throws InterruptedException {
        while (true) {
            Batch batch = ended.poll(1, TimeUnit.SECONDS);
            if (batch != null) {
                return batch;
            }
            progress.breakALongSilence();
        }
    }

    private Process launch(Start start, boolean isSharing, Scratch scratch) throws IOException {
        Batch batch = start.batch();
        List<String> options = new ArrayList<>(List.of(scratch.jvmOption()));
        options.add("-Dtidewater.every-test=" + names.contains("all"));
        properties.forEach(property -> options.add("-D" + property));
        if (isSharing && batch.kind() == Kind.SEARCH && !batch.followsItsCores()) {
            // It needs threads for the cores that the lanes will leave it.
            int threads = Math.max(start.cores().size(), isolation.cores().size() / 2);
            options.add("-XX:ActiveProcessorCount=" + threads);
        }
        ProcessBuilder builder = batch.command(options);
        builder.command().addAll(0, isolation.prefix(batch, start.cores(), isSharing));
        Process process = builder.redirectErrorStream(true)
                .redirectOutput(logOf(batch).toFile())
                .start();
        process.getOutputStream().close();
        return process;
    }

    private Path logOf(Batch batch) {
        return logs.resolve(batch.name() + ".log");
    }
}
