package dev.tidewater.node;

import static org.junit.jupiter.api.Assumptions.abort;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Programs that only some tests need. */
public final class Programs {
    private Programs() {}

    /** Returns the first of these that is on the PATH, or skips the test. */
    public static Path findOrSkip(String debianPackage, String... names) {
        return findOrSkipWith("'apt install " + debianPackage + "' brings it", names);
    }

    static Path findOrSkipWith(String advice, String... names) {
        List<String> path = List.of(System.getenv("PATH").split(File.pathSeparator));
        return Stream.of(names)
                .flatMap(name -> path.stream().map(directory -> Path.of(directory, name)))
                .filter(Files::isExecutable)
                .findFirst()
                .orElseGet(() -> {
                    String why = names[0] + " is not on the PATH; " + advice;
                    System.err.println("Skipping a test: " + why);
                    return abort(why);
                });
    }
}
