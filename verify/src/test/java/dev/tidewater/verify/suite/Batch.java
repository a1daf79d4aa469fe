package dev.tidewater.verify.suite;

import dev.tidewater.adapters.runtime.Continuations;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Test classes that share a JVM: a module's unit tests, some of the simulator's scripts, or one class of any other kind. */
record Batch(String name, Kind kind, Path module, List<String> classes) {
    /** The build leaves this in each module. */
    private static final String LIBRARIES = "target/test-classpath.txt";

    /** Enough to be worth a JVM's warming up, and few enough that no batch is the last to end by far. */
    private static final int SCRIPTS_PER_BATCH = 12;

    /** In the order in which they start, so that the quick ones answer first. */
    enum Kind {
        UNIT,
        /** A run of the simulator on one thread. Its time is simulated, so it can wait for a core. */
        SCRIPT,
        /** Named {@code *IT}. It starts processes, and may depend on their getting a core when they need one. */
        PROCESSES,
        /** It asks how many cores there are, and keeps them all busy with the simulator, so it can wait for them. */
        SEARCH;

        static Kind of(String className, String source) {
            if (className.contains(".verify.sim.") && source.contains("availableProcessors()")) {
                return SEARCH;
            }
            if (className.endsWith("IT")) {
                return PROCESSES;
            }
            return className.contains(".verify.sim.") ? SCRIPT : UNIT;
        }
    }

    /** Reads the sources, because a build leaves the classes of deleted tests behind. */
    static List<Batch> findAll(Path home, BiPredicate<Kind, String> wanted) throws IOException {
        List<Batch> batches = new ArrayList<>();
        try (Stream<Path> children = Files.list(home)) {
            // Backwards, since verify and node have the longest tests, which should not be the last to start.
            for (Path module : children.sorted(Comparator.reverseOrder()).toList()) {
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
        List<String> unitTests = new ArrayList<>();
        List<String> scripts = new ArrayList<>();
        try (Stream<Path> files = Files.walk(sources)) {
            for (Path file : files.filter(Batch::isTest).sorted().toList()) {
                String path = sources.relativize(file).toString();
                String className = path.replaceFirst("\\.java$", "").replace(File.separatorChar, '.');
                Kind kind = Kind.of(className, Files.readString(file));
                if (!wanted.test(kind, className)) {
                    continue;
                }
                if (kind == Kind.UNIT) {
                    unitTests.add(className);
                } else if (kind == Kind.SCRIPT) {
                    scripts.add(className);
                } else {
                    String name = module.getFileName() + className.substring(className.lastIndexOf('.'));
                    batches.add(new Batch(name, kind, module, List.of(className)));
                }
            }
        }
        if (!unitTests.isEmpty()) {
            batches.add(new Batch(module.getFileName() + ".unit", Kind.UNIT, module, unitTests));
        }
        int number = 1;
        for (List<String> some : scripts.stream()
                .gather(Gatherers.windowFixed(SCRIPTS_PER_BATCH))
                .toList()) {
            batches.add(new Batch(module.getFileName() + ".scripts-" + number++, Kind.SCRIPT, module, some));
        }
        return batches;
    }

    private static boolean isTest(Path file) {
        return file.getFileName().toString().matches(".*(Test|IT)\\.java");
    }

    /** Whether it runs {@code tidewater chaos}, whose ten JVMs need six cores to catch up after a storm. */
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
        classes.forEach(className -> command.add("--select-class=" + className));
        ProcessBuilder builder = new ProcessBuilder(command).directory(module.toFile());
        builder.environment().put("TIDEWATER_NO_BUILD", "1");
        return builder;
    }

    private static String mavenRepositoryOf(String libraries) {
        String upToJunit = libraries.substring(0, libraries.indexOf("/org/junit/"));
        return upToJunit.substring(upToJunit.lastIndexOf(File.pathSeparatorChar) + 1);
    }
}
