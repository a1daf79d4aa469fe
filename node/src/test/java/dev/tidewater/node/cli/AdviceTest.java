package dev.tidewater.node.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

/** The engine words its advice without knowing the command line, so a command or an option could be renamed under it. */
class AdviceTest {
    /** The launcher runs a broker by itself. */
    private static final Pattern ADVICE = Pattern.compile("[\"']tidewater (?!broker)([a-z][^\"']*)");

    @ParameterizedTest
    @MethodSource("advice")
    void everyCommandThatAMessageAdvisesExistsWithItsOptions(String advice) {
        CommandLine command = Commands.all();
        for (String word : advice.split(" ", -1)) {
            if (word.startsWith("--")) {
                assertThat(command.getCommandSpec().optionsMap()).containsKey(word);
            } else if (!command.getSubcommands().isEmpty()) {
                assertThat(command.getSubcommands()).containsKey(word);
                command = command.getSubcommands().getOrDefault(word, command);
            }
        }
    }

    static Set<String> advice() throws IOException {
        Set<String> found = new TreeSet<>();
        for (String module : List.of("engine", "adapters", "node")) {
            try (Stream<Path> files = Files.walk(Path.of("..", module, "src/main/java"))) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    ADVICE.matcher(Files.readString(file))
                            .results()
                            .forEach(match -> found.add(match.group(1).strip()));
                }
            }
        }
        return found;
    }
}
