package dev.tidewater.bench.compare;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.bench.report.Cost;
import dev.tidewater.bench.report.Stretch;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableTest {
    @Test
    void givesTheMedianAndTheRange() {
        assertThat(table(run(9000, false), run(200, false), run(300, false)))
                .contains("| steady p99, ms | 300 (200–9,000) |", "| answers | all 30 right |")
                .doesNotContain("draining");
    }

    @Test
    void oneWrongAnswerVoidsTheFiguresOfEveryRun() {
        assertThat(table(run(200, false), run(300, true)))
                .contains("| answers | **wrong or missing** in 1 of 2 runs |")
                .doesNotContain("steady p99");
    }

    @Test
    void aRunWithoutAReportIsOwnedUpTo(@TempDir Path empty) {
        assertThat(table(run(200, false), Outcome.read("flink", Compare.RESCALE, empty)))
                .contains("| steady p99, ms | 200 |", "**unfinished** in 1 of 2 runs", "it left no report");
    }

    private static String table(Outcome... runs) {
        return new Table(List.of("flink"), List.of(runs)).markdown(Map.of(Compare.RESCALE, ""), List.of(), false);
    }

    private static Outcome run(double steadyP99, boolean wrong) {
        Stretch steady =
                new Stretch("steady", Stretch.Kind.STEADY, 0, 1, 0, 0, Map.of(), Map.of(), new Cost(1, 10, 1, 1, 1, 1));
        return new Outcome(
                "flink",
                Compare.RESCALE,
                10,
                wrong,
                Map.of("steady_p99_ms", steadyP99),
                List.of(steady),
                List.of(),
                List.of());
    }
}
