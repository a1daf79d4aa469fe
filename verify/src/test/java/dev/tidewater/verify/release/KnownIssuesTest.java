package dev.tidewater.verify.release;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds the README's known issues to the journal and to the tests that are expected to fail. */
class KnownIssuesTest {
    private static final Path HOME = Path.of(System.getProperty("tidewater.home", ".."));
    /** A line begins with a link to each bug that it covers, with commas between them. */
    private static final Pattern LISTED =
            Pattern.compile("(?:^- |\\G, )\\[(\\w+)]\\(journal/bugs/bug-\\1-[^)]+\\)", Pattern.MULTILINE);

    private static final Pattern OPEN = Pattern.compile("\\A# (\\w+)\\. .*\\R\\R\\*\\*Open");
    private static final Pattern EXPECTED = Pattern.compile("KnownBug\\.\\w+Failure\\(\\s*\"([A-Z]+\\d+\\w*)\"");

    @Test
    void theyAreTheBugsThatTheJournalCallsOpen() throws IOException {
        List<String> open = new ArrayList<>();
        try (Stream<Path> pages = Files.list(HOME.resolve("journal/bugs"))) {
            for (Path page : pages.toList()) {
                open.addAll(idsIn(Files.readString(page), OPEN));
            }
        }

        assertThat(knownIssues()).containsExactlyInAnyOrderElementsOf(open);
    }

    @Test
    void everyExpectedFailureIsOne() throws IOException {
        List<String> expected = new ArrayList<>();
        try (Stream<Path> modules = Files.list(HOME)) {
            for (Path tests : modules.map(module -> module.resolve("src/test/java"))
                    .filter(Files::isDirectory)
                    .toList()) {
                try (Stream<Path> files = Files.walk(tests)) {
                    for (Path file : files.filter(Files::isRegularFile).toList()) {
                        expected.addAll(idsIn(Files.readString(file), EXPECTED));
                    }
                }
            }
        }

        assertThat(knownIssues()).containsAll(expected);
    }

    private static List<String> knownIssues() throws IOException {
        return idsIn(Files.readString(HOME.resolve("README.md")), LISTED);
    }

    private static List<String> idsIn(String text, Pattern pattern) {
        return pattern.matcher(text).results().map(match -> match.group(1)).toList();
    }
}
