package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.tidewater.adapters.runtime.Continuations;
import dev.tidewater.verify.sim.world.Trace;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Proves that the simulator can fail. Each bug gets a JVM of its own, in which seeds are tried from 1 on; none is
 * pinned, since any edit to the engine changes what every seed does. A bug that needs too rare a run names a scripted test instead.
 * {@code -Dbugs=REGEX} picks some by name.
 */
class PlantedBugsIT {
    /** As many as {@code SimulationTest} runs, so a real bug of the same kind would fail the build. */
    private static final int MAX_SEEDS = 2_000;

    /** Most hunts are over within these, before the optimising compiler would have paid for itself. The rest get it. */
    private static final int FIRST_SEEDS = 100;

    /** A bug that needs more may be missed when an edit redraws the seeds, so it should get a scripted test. */
    private static final int COMFORTABLE_SEEDS = MAX_SEEDS / 2;

    /** Processor time, for each thread of a JVM's work, so that a crowded machine is given as much as an idle one. */
    private static final Duration PATIENCE = Duration.ofMinutes(20);

    /** A few bugs take most of the time, so each hunt has several threads. */
    private static final int THREADS_PER_HUNT = Math.min(Runtime.getRuntime().availableProcessors(), 4);

    private static final List<String> QUICK_TO_START =
            List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xmx512m");
    private static final List<String> QUICK_TO_RUN =
            List.of("-XX:+UseParallelGC", "-XX:ActiveProcessorCount=" + THREADS_PER_HUNT, "-Xmx1g", "-Xmn512m");

    /** Set by {@code tidewater test all}. That runs each scripted test without any bug, so it need not be done again here. */
    private static final boolean IS_EVERY_TEST_RUN = Boolean.getBoolean("tidewater.every-test");

    private static final Path HOME = Path.of(System.getProperty("tidewater.home"));

    private final ThreadPoolExecutor hunts =
            new ThreadPoolExecutor(
                    huntsThatFit(), Integer.MAX_VALUE, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>()) {
                /** The runner gives this JVM more cores as other tests end. */
                @Override
                protected void beforeExecute(Thread thread, Runnable hunt) {
                    setCorePoolSize(huntsThatFit());
                }
            };

    /** Planting a bug, starting a JVM and a scripted test each use one thread, so a hunt has two cores on average. */
    private static int huntsThatFit() {
        return Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2);
    }

    @AfterEach
    void stopHunting() {
        hunts.shutdownNow();
    }

    @TestFactory
    Stream<DynamicTest> eachBugIsCaughtByItsChecker() throws IOException {
        Trace.silence();
        List<DynamicTest> tests = PlantedBug.all().stream()
                .filter(bug -> bug.name().matches(System.getProperty("bugs", ".*")))
                // A hunt can take minutes, so none should be the last to start.
                .sorted(Comparator.comparing(PlantedBug::namesATest))
                .map(bug -> bug.namesATest() ? startTest(bug) : startHunt(bug))
                .toList();
        assertThat(tests).as("bugs to plant").isNotEmpty();
        return tests.stream();
    }

    private DynamicTest startHunt(PlantedBug bug) {
        Future<Long> seed = hunts.submit(() -> requireCaught(bug, hunt(bug)));
        return dynamicTest(bug.name(), () -> {
            System.out.printf("%-42s %-20s seed %d%n", bug.name(), bug.checker(), seed.get());
            if (seed.get() > COMFORTABLE_SEEDS) {
                System.out.printf("Note: %s took %d seeds, so give it a scripted test.%n", bug.name(), seed.get());
            }
        });
    }

    private DynamicTest startTest(PlantedBug bug) {
        Future<String> test = hunts.submit(() -> requireCaughtByItsTest(bug));
        return dynamicTest(bug.name(), () -> System.out.printf("%-42s %s%n", bug.name(), test.get()));
    }

    /** Returns the test that caught it. */
    private static String requireCaughtByItsTest(PlantedBug bug) throws IOException, InterruptedException {
        ScriptedTestRun with = runTest(bug, plant(bug));
        assertThat(with).matches(ScriptedTestRun::hasFailed, "fails with " + bug.name());
        // The suite's own run of the test has a larger heap, so it cannot show that the bug is what exhausted this one.
        if (!IS_EVERY_TEST_RUN || with.hasRunOutOfMemory()) {
            assertThat(runTest(bug, newDirectory(bug)))
                    .matches(ScriptedTestRun::hasPassed, "passes without " + bug.name());
        }
        return bug.checker();
    }

    /** Returns the seed that caught it. */
    private static long requireCaught(PlantedBug bug, List<String> failures) {
        String caught = findCatch(bug, failures)
                .orElseThrow(() -> new AssertionError(bug.checker() + " missed " + bug.name() + " in " + MAX_SEEDS
                        + " seeds. Aim the simulator's faults better; do not drop the bug. Other failures: "
                        + failures.stream().limit(5).toList()));
        long seed = Long.parseLong(caught.split(" ", 2)[0]);
        assertThat(bug.job().withSeed(seed).run().failure())
                .as("seed %d without %s", seed, bug.name())
                .isNull();
        return seed;
    }

    private static Optional<String> findCatch(PlantedBug bug, List<String> failures) {
        return failures.stream()
                .filter(line -> line.matches("\\d+ " + bug.checker() + " .*"))
                .findFirst();
    }

    /** A class left by an earlier form of the bug would otherwise still be on the class path. */
    private static Path newDirectory(PlantedBug bug) throws IOException {
        return Files.createTempDirectory(
                Files.createDirectories(HOME.resolve("verify/target/planted-bugs")), bug.name() + "-");
    }

    private static Path plant(PlantedBug bug) throws IOException {
        Path directory = newDirectory(bug);
        bug.plant(HOME, directory);
        return directory;
    }

    private static ScriptedTestRun runTest(PlantedBug bug, Path directory) throws IOException, InterruptedException {
        Path output = directory.resolve("test.txt");
        List<String> jvmOptions = new ArrayList<>(QUICK_TO_START);
        jvmOptions.addAll(List.of("-ea", "-Dtidewater.home=" + HOME));
        runJava(directory, jvmOptions, ScriptedTestRun.commandFor(bug.checker()), output, PATIENCE);
        return new ScriptedTestRun(Files.readString(output));
    }

    private static List<String> hunt(PlantedBug bug) throws IOException, InterruptedException {
        Path directory = plant(bug);
        List<String> failures = new ArrayList<>(trySeeds(bug, directory, 1, FIRST_SEEDS, QUICK_TO_START));
        if (findCatch(bug, failures).isEmpty()) {
            failures.addAll(trySeeds(bug, directory, FIRST_SEEDS + 1, MAX_SEEDS - FIRST_SEEDS, QUICK_TO_RUN));
        }
        return failures;
    }

    private static List<String> trySeeds(PlantedBug bug, Path directory, int from, int seeds, List<String> jvmOptions)
            throws IOException, InterruptedException {
        Path output = directory.resolve("failures-from-" + from + ".txt");
        List<String> program = List.of(
                Hunt.class.getName(),
                bug.checker(),
                bug.job().name(),
                String.valueOf(from),
                String.valueOf(seeds),
                String.valueOf(THREADS_PER_HUNT));
        runJava(directory, jvmOptions, program, output, PATIENCE.multipliedBy(THREADS_PER_HUNT));
        return Files.readAllLines(output);
    }

    /** @param directory goes first on the class path */
    private static void runJava(
            Path directory, List<String> jvmOptions, List<String> program, Path output, Duration budget)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(Continuations.JVM_OPTIONS);
        command.addAll(jvmOptions);
        command.addAll(List.of("-cp", directory + File.pathSeparator + System.getProperty("java.class.path")));
        command.addAll(program);
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            assertThat(ProcessorTime.endsWithin(process, budget))
                    .as("the JVM that writes %s has ended within %s of processor time", output, budget)
                    .isTrue();
        } finally {
            process.destroyForcibly();
        }
    }
}
