package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Finds the planted bugs that an edit to the engine has outdated, without running a seed. {@code -Dbugs=REGEX} picks some by name. */
class PlantedBugsCompileTest {
    private static final Path HOME = Path.of("..");

    @TestFactory
    Stream<DynamicTest> eachBugAppliesAndCompiles(@TempDir Path directory) throws IOException {
        List<PlantedBug> bugs = PlantedBug.all().stream()
                .filter(bug -> bug.name().matches(System.getProperty("bugs", ".*")))
                .toList();
        assertThat(bugs).extracting(PlantedBug::name).isNotEmpty().doesNotHaveDuplicates();
        return bugs.stream().map(bug -> dynamicTest(bug.name(), () -> bug.plant(HOME, directory.resolve(bug.name()))));
    }
}
