package dev.tidewater.verify.suite;

import dev.tidewater.adapters.runtime.Continuations;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Test classes that share a JVM: a module's quick or slow unit tests, some of the simulator's scripts, or one class of any other kind.
 *
 * @param source the text of those classes, which tells what they need
 */
record Batch(String name, Kind kind, Path module, List<String> classes, String source) {
    /** The build leaves this in each module. */
    private static final String LIBRARIES = "target/test-classpath.txt";

    /** Enough to be worth a JVM's warming up, and few enough that no batch is the last to end by far. */
    private static final int SCRIPTS_PER_BATCH = 12;

    /** In the order in which a small machine runs them, so that the quick ones answer first. */
    enum Kind {
        UNIT,
        /** A run of the simulator on one thread. Its time is simulated, so it can wait for a core. */
        SCRIPT,
        /** Named {@code *IT}. It starts processes, and may depend on their getting a core when they need one. */
        PROCESSES,
        /** It keeps several cores busy with the simulator or with Spin, and can wait for them. */
        SEARCH;

        static Kind of(String className, String source) {
            if (className.contains(".verify.sim.") && source.contains("availableProcessors()")) {
                return SEARCH;
            }
            if (className.endsWith("IT")) {
                return className.contains(".verify.model.") ? SEARCH : PROCESSES;
            }
            return className.contains(".verify.sim.") ? SCRIPT : UNIT;
        }
    }

    /** Reads the sources, because a build leaves the classes of deleted tests behind. */
    static List<Batch> findAll(Path home, BiPredicate<Kind, String> wanted) throws IOException {
        List<Batch> batches = new ArrayList<>();
        try (Stream<Path> children = Files.list(home)) {
            for (Path module : children.sorted().toList()) {
                if (Files.isDirectory(module.resolve("src/test/java"))) {
                    batches.addAll(findIn(module, wanted));
                }
            }
        }
        batches.sort(Comparator.comparing(Batch::kind));
        return batches;
    }

    private static List<Batch> findIn(Path module, BiPredicate<Kind, String> wanted) throws IOException {
        Path sources = module.resolve("src/test/java");
        List<Batch> batches = new ArrayList<>();
        Map<String, List<TestClass>> unitTests = new TreeMap<>();
        List<TestClass> scripts = new ArrayList<>();
        try (Stream<Path> files = Files.walk(sources)) {
            for (Path file : files.filter(Batch::isTest).sorted().toList()) {
                String path = sources.relativize(file).toString();
                String className = path.replaceFirst("\\.java$", "").replace(File.separatorChar, '.');
                TestClass test = new TestClass(className, Files.readString(file));
                Kind kind = Kind.of(className, test.source());
                if (!wanted.test(kind, className)) {
                    continue;
                }
                // The quick tests share their JVMs with no others, so they run the same way in both tiers.
                boolean isQuick = QuickTests.include(kind, className);
                if (kind == Kind.UNIT) {
                    unitTests
                            .computeIfAbsent(isQuick ? "unit" : "slow-unit", _ -> new ArrayList<>())
                            .add(test);
                } else if (kind == Kind.SCRIPT && !isQuick) {
                    scripts.add(test);
                } else {
                    batches.add(of(module, className.substring(className.lastIndexOf('.') + 1), kind, List.of(test)));
                }
            }
        }
        unitTests.forEach((name, tests) -> batches.add(of(module, name, Kind.UNIT, tests)));
        int number = 1;
        for (List<TestClass> some : scripts.stream()
                .gather(Gatherers.windowFixed(SCRIPTS_PER_BATCH))
                .toList()) {
            batches.add(of(module, "scripts-" + number++, Kind.SCRIPT, some));
        }
        return batches;
    }

    private record TestClass(String name, String source) {}

    private static Batch of(Path module, String name, Kind kind, List<TestClass> tests) {
        return new Batch(
                module.getFileName() + "." + name,
                kind,
                module,
                tests.stream().map(TestClass::name).toList(),
                tests.stream().map(TestClass::source).collect(Collectors.joining()));
    }

    private static boolean isTest(Path file) {
        return file.getFileName().toString().matches(".*(Test|IT)\\.java");
    }

    /** Whether it runs in real time, so that a neighbour on its cores could change its verdict. */
    boolean needsALane() {
        return kind == Kind.UNIT || kind == Kind.PROCESSES;
    }

    /** Whether it runs Maven, which may need the machine's network. */
    boolean downloads() {
        return kind == Kind.PROCESSES && source.contains("\"mvn\"");
    }

    /** Whether each test builds on the one before, so that after a failure the rest would only wait out their timeouts. */
    boolean isOrdered() {
        return kind == Kind.PROCESSES && source.contains("@TestMethodOrder");
    }

    /** Whether it notices when it is given more cores. Other searches count theirs once. */
    boolean followsItsCores() {
        return classes.getFirst().endsWith(".PlantedBugsIT");
    }

    /** Whether it runs {@code tidewater chaos}. */
    boolean isChaos() {
        return kind == Kind.PROCESSES && classes.getFirst().contains(".verify.chaos.");
    }

    /** Runs it under JUnit's console launcher, with what Maven's Surefire and Failsafe would give it. */
    ProcessBuilder command(List<String> jvmOptions) throws IOException {
        String libraries = Files.readString(module.resolve(LIBRARIES)).strip();
        String classpath = String.join(
                File.pathSeparator,
                module.resolve("target/test-classes").toString(),
                module.resolve("target/classes").toString(),
                libraries);
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(Continuations.JVM_OPTIONS);
        command.addAll(List.of("-ea", "-cp", classpath));
        command.add("-Dtidewater.home=" + module.getParent());
        command.add("-DlocalRepository=" + mavenRepositoryOf(libraries));
        command.addAll(jvmOptions);
        command.addAll(List.of("org.junit.platform.console.ConsoleLauncher", "execute", "--fail-if-no-tests"));
        command.addAll(List.of("--disable-banner", "--disable-ansi-colors", "--details-theme=ascii"));
        command.add("--include-classname=.*");
        if (isOrdered()) {
            command.add("--fail-fast");
        }
        classes.forEach(className -> command.add("--select-class=" + className));
        ProcessBuilder builder = new ProcessBuilder(command).directory(module.toFile());
        builder.environment().put("TIDEWATER_NO_BUILD", "1");
        return builder;
    }

    @Override
    public String toString() {
        return name;
    }

    private static String mavenRepositoryOf(String libraries) {
        String upToJunit = libraries.substring(0, libraries.indexOf("/org/junit/"));
        return upToJunit.substring(upToJunit.lastIndexOf(File.pathSeparatorChar) + 1);
    }
}
