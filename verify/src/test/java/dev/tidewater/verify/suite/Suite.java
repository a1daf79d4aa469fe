package dev.tidewater.verify.suite;

import com.sun.management.OperatingSystemMXBean;
import dev.tidewater.verify.suite.Batch.Kind;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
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
    /** A cluster needs two or three, but takes more while its JVMs start, and its failure detector is watching. */
    private static final int CORES_PER_LANE = 8;

    /** They give way to the lanes, so the second takes only cores that would be idle. */
    private static final int SEARCHES_AT_ONCE = 2;

    private static final long BYTES_PER_LANE = 12L << 30;
    private static final int CORES = Runtime.getRuntime().availableProcessors();

    private final Path home = Path.of(System.getProperty("tidewater.home"));

    @Parameters(
            paramLabel = "NAME",
            description = "Only the classes that have this in their full name, such as ChaosIT or worker.cache."
                    + " 'unit' names those that start no cluster and search no seeds, and 'all' names every test.")
    private List<String> names = new ArrayList<>();

    @Option(names = "--without-quick", description = "Leaves out the tests that run when none is named.")
    private boolean withoutQuick;

    @Option(
            names = "--lanes",
            paramLabel = "N",
            description = "How many tests run at once. With more than one, the simulator runs beside them."
                    + " Here: ${DEFAULT-VALUE}.")
    private int lanes = lanesThatFit();

    @Option(
            names = "--search-cores",
            paramLabel = "N",
            description =
                    "The cores of each search of the simulator, when it runs beside other tests. Here: ${DEFAULT-VALUE}.")
    private int searchCores = Math.max(1, CORES / 2);

    @Option(names = "-D", paramLabel = "NAME=VALUE", description = "A system property for the tests.")
    private List<String> properties = new ArrayList<>();

    @Option(names = "--help", usageHelp = true, hidden = true)
    private boolean help;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Suite()).execute(arguments));
    }

    private static int lanesThatFit() {
        long memory =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.clamp(memory / BYTES_PER_LANE, 1, Math.max(1, CORES / CORES_PER_LANE));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<Batch> batches = Batch.findAll(home, this::isWanted);
        if (batches.isEmpty()) {
            System.err.println("tidewater: no test class has any of " + names + " in its name.");
            return 2;
        }
        Files.createDirectories(logs());
        System.out.printf("Testing on %d cores, %d at a time. Logs are in %s.%n", CORES, lanes, logs());

        Progress progress = new Progress(batches.size());
        ExecutorService ordinary = Executors.newFixedThreadPool(lanes);
        ExecutorService searches = lanes == 1 ? ordinary : Executors.newFixedThreadPool(SEARCHES_AT_ONCE);
        ExecutorService scripts = lanes == 1 ? ordinary : Executors.newFixedThreadPool(lanes);
        List<ExecutorService> executors = List.of(ordinary, searches, scripts);
        Scratch scratch = new Scratch(home.resolve("tidewater"));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            executors.forEach(ExecutorService::shutdownNow);
            scratch.stopEverything();
        }));
        boolean shared = lanes > 1 && batches.stream().anyMatch(batch -> batch.kind() != Kind.SEARCH);
        // These go first, and the searches wait for them. A low priority is not enough, since a virtual machine
        // gets less of each core when all are busy.
        List<Batch> chaos = shared ? batches.stream().filter(Batch::isChaos).toList() : List.of();
        CountDownLatch chaosLeft = new CountDownLatch(chaos.size());
        for (Batch batch :
                Stream.concat(chaos.stream(), batches.stream()).distinct().toList()) {
            ExecutorService executor = switch (batch.kind()) {
                case UNIT, PROCESSES -> ordinary;
                case SCRIPT -> scripts;
                case SEARCH -> searches;
            };
            ProcessBuilder command = command(batch, scratch, shared && !executor.equals(ordinary));
            executor.execute(() -> run(batch, command, progress, chaosLeft));
        }
        for (ExecutorService executor : executors) {
            executor.shutdown();
            while (!executor.awaitTermination(1, TimeUnit.SECONDS)) {
                progress.breakALongSilence();
            }
        }
        if (!progress.sumUp()) {
            return 1;
        }
        scratch.delete();
        return 0;
    }

    /** CI runs the two tiers side by side, and some of their batches have the same name. */
    private Path logs() {
        return home.resolve(withoutQuick ? ".run/tests/long" : ".run/tests");
    }

    private boolean isWanted(Kind kind, String className) {
        if (QuickTests.include(kind, className) && (withoutQuick || names.isEmpty())) {
            return !withoutQuick;
        }
        return names.stream().anyMatch(name -> switch (name) {
            case "all" -> true;
            case "unit" -> kind == Kind.UNIT || kind == Kind.SCRIPT;
            default -> className.contains(name);
        });
    }

    private void run(Batch batch, ProcessBuilder command, Progress progress, CountDownLatch chaosLeft) {
        Path log = logs().resolve(batch.name() + ".log");
        try {
            if (batch.kind() == Kind.SEARCH) {
                chaosLeft.await();
            }
            progress.began(batch);
            Process process = command.redirectErrorStream(true)
                    .redirectOutput(log.toFile())
                    .start();
            process.getOutputStream().close();
            int exitCode = process.waitFor();
            progress.ended(
                    batch, Outcome.of(exitCode, new String(Files.readAllBytes(log), StandardCharsets.UTF_8)), log);
        } catch (IOException e) {
            progress.ended(batch, new Outcome(0, 1, 0, List.of(e.toString())), log);
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        } finally {
            if (batch.isChaos()) {
                chaosLeft.countDown();
            }
        }
    }

    private ProcessBuilder command(Batch batch, Scratch scratch, boolean givingWay) throws IOException {
        List<String> options = new ArrayList<>(List.of(scratch.jvmOption()));
        options.add("-Dtidewater.every-test=" + names.contains("all"));
        properties.forEach(property -> options.add("-D" + property));
        if (!givingWay) {
            return batch.command(options);
        }
        options.add("-XX:ActiveProcessorCount=" + searchCores);
        ProcessBuilder builder = batch.command(options);
        builder.command().addAll(0, List.of("nice", "-n", "19"));
        return builder;
    }
}
