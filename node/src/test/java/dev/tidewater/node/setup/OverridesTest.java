package dev.tidewater.node.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.node.problem.ProblemException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverridesTest {
    @Test
    void theDocumentationListsEverySettingWithItsDefault() throws IOException {
        String section = Files.readString(Path.of("../docs/commands.md")).split("## Settings|## One config", -1)[1];
        List<String> rows = Pattern.compile("\\| `(.+?)` \\| (.+?) \\|")
                .matcher(section)
                .results()
                .map(row -> row.group(1) + "=" + row.group(2))
                .toList();

        assertThat(rows).hasSameSizeAs(Settings.class.getRecordComponents());
        assertThat(Overrides.apply(
                        Settings.DEFAULTS,
                        rows.stream()
                                .filter(row -> !row.startsWith("cache-bytes="))
                                .toList()))
                .isEqualTo(Settings.DEFAULTS);
    }

    @Test
    void aTightLatencyObjectiveShortensTheCommitIntervalUnlessThatIsSet() {
        assertThat(intervalWith("latency-objective=30ms")).hasMillis(5);
        assertThat(intervalWith("latency-objective=1ms")).hasMillis(2);
        assertThat(intervalWith("latency-objective=1s")).hasMillis(25);
        assertThat(intervalWith("commit-interval=40ms", "latency-objective=30ms"))
                .hasMillis(40);
    }

    private static Duration intervalWith(String... assignments) {
        return Overrides.apply(Settings.DEFAULTS, List.of(assignments)).commitInterval();
    }

    /** Four chunks are counted in an int, so this one is taken for none. */
    @Test
    void aChunkThatNoMoveCouldUseIsRefused() {
        assertThatThrownBy(() -> Overrides.apply(Settings.DEFAULTS, List.of("transfer-chunk-bytes=1GiB")))
                .hasMessageContaining("transfer-chunk-bytes");
    }

    @Test
    void readsUnitsAndLetsTheLaterAssignmentWin() {
        Settings settings = Overrides.apply(
                Settings.DEFAULTS,
                List.of("cache-bytes=1", "commit-interval=25ms", "cache-bytes=3GiB", "block-bytes=8KiB"));

        assertThat(settings.commitInterval()).isEqualTo(Duration.ofMillis(25));
        assertThat(settings.cacheBytes()).isEqualTo(3L << 30);
        assertThat(settings.blockBytes()).isEqualTo(8192);
        assertThat(settings.failureTimeout()).isEqualTo(Settings.DEFAULTS.failureTimeout());
    }

    @Test
    void canParseEveryKindOfSettingThatThereIs() {
        assertThat(Settings.class.getRecordComponents())
                .allSatisfy(setting -> assertThat(setting.getType()).isIn(Duration.class, int.class, long.class));
    }

    @ParameterizedTest
    @CsvSource({
        "colour=blue, commit-interval",
        "commit-interval, NAME=VALUE",
        "commit-interval=10, a duration",
        "cache-bytes=10ms, a size",
        "cache-bytes=-1, a size",
        "block-bytes=2GiB, too large",
        "commit-bytes=4MiB, 3MiB at most",
        "failure-timeout=0s, above zero"
    })
    void explainsABadAssignment(String assignment, String explanation) {
        assertThatThrownBy(() -> Overrides.apply(Settings.DEFAULTS, List.of(assignment)))
                .isInstanceOf(ProblemException.class)
                .hasMessageContainingAll(assignment, explanation);
    }
}
