package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What JUnit's console launcher printed for the one test method that a {@link PlantedBug} names. */
record ScriptedTestRun(String output) {
    private static final Path SOURCES = Path.of("src/test/java");

    /** The main class and arguments that run all the cases of {@code SomeTest.someMethod}, which is in this module. */
    static List<String> commandFor(String test) throws IOException {
        String simpleName = test.substring(0, test.indexOf('.'));
        String method = test.substring(simpleName.length() + 1);
        return List.of(
                "org.junit.platform.console.ConsoleLauncher",
                "execute",
                "--disable-banner",
                "--disable-ansi-colors",
                "--include-classname=.*",
                "--select-class=" + fullNameOf(simpleName),
                "--include-methodname=.*#" + method);
    }

    boolean hasPassed() {
        return hasAny("successful") && !hasFailed();
    }

    boolean hasFailed() {
        return hasAny("failed");
    }

    boolean hasRunOutOfMemory() {
        return output.contains(OutOfMemoryError.class.getName());
    }

    private boolean hasAny(String outcome) {
        return Pattern.compile("\\[ +[1-9]\\d* tests " + outcome + " +]")
                .matcher(output)
                .find();
    }

    private static String fullNameOf(String simpleName) throws IOException {
        try (Stream<Path> files = Files.walk(SOURCES)) {
            List<Path> found =
                    files.filter(file -> file.endsWith(simpleName + ".java")).toList();
            assertThat(found).as("the tests of verify named %s", simpleName).hasSize(1);
            String directory = SOURCES.relativize(found.getFirst().getParent()).toString();
            return directory.replace(File.separatorChar, '.') + "." + simpleName;
        }
    }
}
