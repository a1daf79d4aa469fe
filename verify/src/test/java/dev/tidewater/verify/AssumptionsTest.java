package dev.tidewater.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The list of assumptions says what checks each, which is worth nothing once that check has gone. */
class AssumptionsTest {
    private static final Path HOME = Path.of(System.getProperty("tidewater.home", ".."));
    private static final Pattern QUOTED = Pattern.compile("`([^`]+)`");
    private static final Pattern WORD = Pattern.compile("\\w+");

    @Test
    void everyCheckThatItNamesExists() throws IOException {
        List<String> named = Files.readAllLines(HOME.resolve("docs/assumptions.md")).stream()
                .filter(line -> line.startsWith("|"))
                .map(row -> row.substring(row.lastIndexOf('|', row.length() - 2)))
                .flatMap(lastCell -> QUOTED.matcher(lastCell).results())
                .map(match -> match.group(1))
                .map(name -> name.contains("-") ? name.replace('-', '_').toUpperCase(Locale.ROOT) : name)
                .toList();
        Set<String> words = wordsInTheSources();

        assertThat(named).isNotEmpty().filteredOn(name -> !words.contains(name)).isEmpty();
    }

    private static Set<String> wordsInTheSources() throws IOException {
        Set<String> words = new HashSet<>();
        for (String module : List.of("engine", "adapters", "node", "verify")) {
            try (Stream<Path> files = Files.walk(HOME.resolve(module).resolve("src"))) {
                for (Path file :
                        files.filter(it -> it.toString().endsWith(".java")).toList()) {
                    WORD.matcher(Files.readString(file))
                            .results()
                            .map(MatchResult::group)
                            .forEach(words::add);
                }
            }
        }
        return words;
    }
}
