package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.tidewater.adapters.runtime.Continuations;
import dev.tidewater.verify.sim.world.Trace;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Proves that the simulator can fail. Each bug gets a JVM of its own, in which seeds are tried from 1 on; none is
 * pinned, since any edit to the engine changes what every seed does. {@code -Dbugs=REGEX} picks some by name.
 */
class PlantedBugsIT {
    /** As many as {@code SimulationTest} runs, so a real bug of the same kind would fail the build. */
    private static final int MOST_SEEDS = 2_000;

    /** Most hunts are over within these, before the optimising compiler would have paid for itself. The rest get it. */
    private static final int FIRST_SEEDS = 100;

    private static final int PATIENCE_MINUTES = 20;
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    /** A few bugs take most of the time, so each hunt has several threads. */
    private static final int THREADS_PER_HUNT = Math.min(CORES, 4);

    private static final List<String> QUICK_TO_START =
            List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xmx512m");
    private static final List<String> QUICK_TO_RUN =
            List.of("-XX:+UseParallelGC", "-XX:ActiveProcessorCount=" + THREADS_PER_HUNT, "-Xmx1g", "-Xmn512m");

    private static final Path HOME = Path.of(System.getProperty("tidewater.home"));

    private final ExecutorService hunts = Executors.newFixedThreadPool(CORES / THREADS_PER_HUNT);

    @AfterEach
    void stopHunting() {
        hunts.shutdownNow();
    }

    @TestFactory
    Stream<DynamicTest> eachBugIsCaughtByItsChecker() throws IOException {
        Trace.silence();
        List<DynamicTest> tests = PlantedBug.all().stream()
                .filter(bug -> bug.name().matches(System.getProperty("bugs", ".*")))
                .map(bug -> {
                    Future<List<String>> failures = hunts.submit(() -> hunt(bug));
                    return dynamicTest(bug.name(), () -> requireCaught(bug, failures.get()));
                })
                .toList();
        assertThat(tests).as("bugs to plant").isNotEmpty();
        return tests.stream();
    }

    private static void requireCaught(PlantedBug bug, List<String> failures) {
        String caught = findCatch(bug, failures)
                .orElseThrow(() -> new AssertionError(bug.checker() + " missed " + bug.name() + " in " + MOST_SEEDS
                        + " seeds. Aim the simulator's faults better; do not drop the bug. Other failures: "
                        + failures.stream().limit(5).toList()));
        long seed = Long.parseLong(caught.split(" ", 2)[0]);
        assertThat(bug.job().withSeed(seed).run().failure())
                .as("seed %d without %s", seed, bug.name())
                .isNull();
        System.out.printf("%-42s %-20s seed %d%n", bug.name(), bug.checker(), seed);
    }

    private static Optional<String> findCatch(PlantedBug bug, List<String> failures) {
        return failures.stream()
                .filter(line -> line.matches("\\d+ " + bug.checker() + " .*"))
                .findFirst();
    }

    private static List<String> hunt(PlantedBug bug) throws IOException, InterruptedException {
        // A new directory, or a class left by an earlier form of the bug would still be on the class path.
        Path directory = Files.createTempDirectory(
                Files.createDirectories(HOME.resolve("verify/target/planted-bugs")), bug.name() + "-");
        bug.plant(HOME.resolve("engine/src/main/java"), directory);
        List<String> failures = new ArrayList<>(trySeeds(bug, directory, 1, FIRST_SEEDS, QUICK_TO_START));
        if (findCatch(bug, failures).isEmpty()) {
            failures.addAll(trySeeds(bug, directory, FIRST_SEEDS + 1, MOST_SEEDS - FIRST_SEEDS, QUICK_TO_RUN));
        }
        return failures;
    }

    private static List<String> trySeeds(PlantedBug bug, Path directory, int from, int seeds, List<String> jvmOptions)
            throws IOException, InterruptedException {
        Path output = directory.resolve("failures-from-" + from + ".txt");
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(Continuations.JVM_OPTIONS);
        command.addAll(jvmOptions);
        command.addAll(List.of(
                "-cp",
                directory + File.pathSeparator + System.getProperty("java.class.path"),
                Hunt.class.getName(),
                bug.checker(),
                bug.job().name(),
                String.valueOf(from),
                String.valueOf(seeds),
                String.valueOf(THREADS_PER_HUNT)));
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            assertThat(process.waitFor(PATIENCE_MINUTES, TimeUnit.MINUTES))
                    .as("the hunt for %s has ended; see %s", bug.name(), output)
                    .isTrue();
            return Files.readAllLines(output);
        } finally {
            process.destroyForcibly();
        }
    }
}
