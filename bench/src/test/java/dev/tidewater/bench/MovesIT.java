package dev.tidewater.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.bench.engine.Progress;
import dev.tidewater.bench.report.ReportFiles;
import dev.tidewater.bench.report.Stretch;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The handicaps reach into the engine by name, so a change there could switch them off and flatter every figure. */
class MovesIT {
    @Test
    void shrinksUnderBurstsOverASlowNetworkAndASlowS3WithEveryAnswerRight(@TempDir Path scratch) throws Exception {
        ProcessBuilder bench =
                new ProcessBuilder(System.getProperty("tidewater.home") + "/tidewater", "bench", "moves-small");
        bench.command()
                .addAll(List.of("--meters=400", "--rate=100", "--workers=1", "--peak=2", "--partitions=2", "--no-pin"));
        bench.command()
                .addAll(List.of(
                        "--steps=shrink", "--warm-up=1s", "--steady=1s", "--window=1s", "--tail=0s", "--link=1"));
        bench.command()
                .addAll(List.of(
                        "--slow-s3", "--patience=60s", "--dir=" + scratch.resolve("cluster"), "--out=" + scratch));

        String printed = BenchProcess.run(bench, scratch).printed();
        assertThat(printed).containsPattern("answers: all \\d+ right\n$");
        Stretch shrink = ReportFiles.read(scratch).stretches().stream()
                .filter(stretch -> stretch.kind() == Stretch.Kind.RESCALE)
                .findFirst()
                .orElseThrow();
        assertThat(shrink.counters().get(Progress.STOPPING_MISSES)).as(printed).isPositive();
        assertThat(scratch.resolve("logs/w1.log")).content().contains("The benchmark slows lane URGENT");
    }
}
