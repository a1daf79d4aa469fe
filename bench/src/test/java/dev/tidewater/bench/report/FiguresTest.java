package dev.tidewater.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tidewater.bench.check.Answers;
import dev.tidewater.bench.check.Timeline;
import dev.tidewater.bench.report.Stretch.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each second has 1,000 events at 20 ms, and a test adds slow ones. */
class FiguresTest {
    private static final List<Stretch> STRETCHES = List.of(
            stretch(Kind.WARM_UP, 0, 10),
            stretch(Kind.STEADY, 10, 70),
            stretch(Kind.RESCALE, 70, 100),
            stretch(Kind.RESCALE, 100, 130),
            stretch(Kind.CONTROL, 130, 160));

    private final List<Recording.Second> seconds = calmSeconds();

    @Test
    void addedP99IsTheWorstSecondOfTheWorseRescaleLessTheSteadyP99() {
        slow(9, 500, 5000);
        slow(70, 20, 120);
        slow(129, 20, 220);
        slow(130, 20, 320);
        Map<String, Double> numbers = new Figures(recording(0)).numbers();
        assertThat(numbers.get("steady_p99_ms")).isCloseTo(20, within(0.1));
        assertThat(numbers.get("added_p99_ms")).isCloseTo(200, within(0.5));
        assertThat(numbers.get("control_ms")).isCloseTo(300, within(0.5));
        assertThat(new Figures(recording(0)).lines()).contains("promise: kept, with all its conditions");
    }

    @Test
    void oneVerySlowEventBreaksThePromiseThoughNoP99ShowsIt() {
        slow(80, 1, 2500);
        Figures figures = new Figures(recording(0));
        assertThat(figures.numbers().get("added_p99_ms")).isZero();
        assertThat(figures.lines()).contains("promise: BROKEN; wanted no event over 2 s");
    }

    @Test
    void anAnswerThatHadNotComeIsUnfinishedIfTheRunBrokeOffAndOtherwiseWrong() {
        Answers open = new Answers(100, 0, 0, 0, 7, 7, List.of());

        assertThat(new Figures(new Recording("test", List.of(), seconds, open, List.of())).lines())
                .anyMatch(line -> line.startsWith("answers: 7 unfinished"))
                .noneMatch(line -> line.contains("WRONG") || line.contains("answers: all"));
        assertThat(new Figures(new Recording("test", STRETCHES, seconds, open.asFinal(), List.of())).lines())
                .anyMatch(line -> line.startsWith("answers: 7 WRONG"));
    }

    @Test
    void aWrongAnswerVoidsTheFigures() {
        assertThat(new Figures(recording(1)).lines())
                .contains("promise: BROKEN; wanted every answer right")
                .last()
                .asString()
                .startsWith("answers: 1 WRONG");
    }

    @Test
    void theSummaryShowsABadSecondAndIsOnlyForARunThatEndedWithEveryAnswerRight() {
        slow(75, 20, 900);
        assertThat(Summary.lines(recording(0)))
                .anyMatch(line -> line.matches(".* p99  90\\d ms in its worst second.*"));
        assertThat(Summary.suffices(recording(0))).isTrue();
        assertThat(Summary.suffices(recording(1))).isFalse();
        Recording brokenOff =
                new Recording("test", List.of(), seconds, recording(0).answers(), List.of());
        assertThat(Summary.suffices(brokenOff)).isFalse();
    }

    @Test
    void shardsMergeByTheirEventsAndNotByTheirPercentiles(@TempDir Path files) {
        slow(75, 15, 900);
        slow(76, 30, 120);
        ReportFiles.write(files, recording(0));
        Recording calm =
                new Recording("other", List.of(), calmSeconds(), recording(0).answers(), List.of());

        Figures whole = new Figures(calm.plus(ReportFiles.read(files)));
        assertThat(whole.numbers().get("added_p99_ms")).isCloseTo(100, within(0.5));
        assertThat(whole.lines()).endsWith("answers: all 200 right");
    }

    @Test
    void aStretchsThroughputCountsEveryShard() {
        Stretch drain = new Stretch(
                "8 workers", Kind.BACKLOG, 0, 10, 0, 0, Map.of(), Map.of(), new Cost(10, 10_000, 0, 0, 1, 1));
        Answers answers = recording(0).answers();
        Recording first = new Recording("first", List.of(drain), seconds, answers, List.of());
        Recording other = new Recording("other", List.of(), calmSeconds(), answers, List.of());
        assertThat(new Figures(first.plus(other).plus(other)).numbers()).containsEntry("draining_events_s", 3000.0);
    }

    @Test
    void partitionsThatAFaultTouchedAreReportedApartFromTheRest() {
        seconds.get(71).longestMillis().putAll(Map.of(1, 2400, 2, 90));
        Stretch faults = new Stretch(
                "grow", Kind.FAULTS, 70, 100, 1, 8, Map.of(), Map.of("kill", List.of(1)), new Cost(30, 1, 1, 1, 1, 1));
        Recording recording = new Recording(
                "test", List.of(STRETCHES.get(1), faults), seconds, recording(0).answers(), List.of());
        assertThat(new Figures(recording).lines())
                .anyMatch(line -> line.startsWith("  touched by kill: 1 partitions; longest wait 2400 ms"))
                .anyMatch(line -> line.startsWith("  untouched: 2 partitions; longest wait 90 ms"))
                .noneMatch(line -> line.startsWith("added p99"));
    }

    @Test
    void noticesAShardThatStoppedEarly() {
        assertThat(recording(0).hasTrafficThroughout(STRETCHES)).isTrue();
        seconds.getLast().latencies().reset();
        assertThat(recording(0).hasTrafficThroughout(STRETCHES)).isFalse();
    }

    @Test
    void aShardWhoseBacklogWasFullForASecondHasNotStopped() {
        seconds.get(3).latencies().reset();
        assertThat(recording(0).hasTrafficThroughout(List.of(stretch(Kind.BACKLOG, 0, 10))))
                .isTrue();
        assertThat(recording(0).hasTrafficThroughout(List.of(stretch(Kind.BACKLOG, 3, 4))))
                .isFalse();
        assertThat(recording(0).hasTrafficThroughout(List.of(stretch(Kind.HOLD, 0, 10))))
                .isFalse();
    }

    @Test
    void theRelayIsShownForTheJobsWorstSecondAndChangesNoFigure() {
        slow(75, 20, 900);
        Figures alone = new Figures(recording(0));
        assertThat(alone.lines()).noneMatch(line -> line.contains("relay"));

        seconds.forEach(second -> second.relay().recordValueWithCount(5_000, 200));
        seconds.get(75).relay().recordValueWithCount(800_000, 10);
        seconds.get(80).relay().recordValueWithCount(3_000_000, 10);
        Figures beside = new Figures(recording(0));
        assertThat(beside.numbers()).isEqualTo(alone.numbers());
        assertThat(beside.lines())
                .containsSubsequence(alone.lines())
                .anyMatch(line -> line.matches("  RESCALE +20.0 / 5.0 +900.. / 800.. in  5 +300\\d.."));
    }

    @Test
    void theRelaysOfAllShardsAreMerged(@TempDir Path files) throws IOException {
        seconds.get(75).relay().recordValueWithCount(8_000, 200);
        ReportFiles.write(files, recording(0));
        Recording other =
                new Recording("other", List.of(), calmSeconds(), recording(0).answers(), List.of());
        other.seconds().get(75).relay().recordValueWithCount(5_000, 200);

        Recording whole = other.plus(ReportFiles.read(files));
        assertThat(whole.seconds().get(75).relay().getTotalCount()).isEqualTo(400);
        ReportFiles.write(files, whole);
        List<String> rows = Files.readAllLines(files.resolve("seconds.csv"));
        assertThat(rows.getFirst()).endsWith(",relay_p99_ms");
        assertThat(rows.get(1 + 75)).endsWith(",8.01");
        assertThat(rows.get(1 + 76)).endsWith(",");
    }

    @Test
    void aReportFromBeforeTheRelayCanStillBeMerged(@TempDir Path files) throws IOException {
        ReportFiles.write(files, recording(0));
        JsonNode report =
                new ObjectMapper().readTree(files.resolve("report.json").toFile());
        report.at("/recording/seconds").forEach(second -> ((ObjectNode) second).remove("relay"));
        Files.writeString(
                files.resolve("report.json"),
                ((ObjectNode) report).without("relay").toString());
        assertThat(new Figures(ReportFiles.read(files)).lines()).isEqualTo(new Figures(recording(0)).lines());
    }

    @Test
    void eachRescaleIsSetBesideTheControlOfItsOwnTrafficByMedians() {
        List<Stretch> stretches = List.of(
                stretch(Kind.STEADY, 10, 70),
                stretch("hot, 5 workers", Kind.CONTROL, 70, 80),
                stretch("bursts, 5 workers", Kind.CONTROL, 80, 90),
                stretch("bursts, grow", Kind.RESCALE, 90, 100),
                stretch("bursts, grow", Kind.RESCALE, 100, 110),
                stretch("bursts, grow", Kind.RESCALE, 110, 120));
        slow(70, 20, 420);
        slow(80, 20, 50);
        slow(90, 20, 220);
        slow(100, 20, 70);
        slow(110, 20, 120);
        Recording run = new Recording("test", stretches, seconds, recording(0).answers(), List.of());
        assertThat(new Figures(run).lines()).anyMatch(line -> line.matches(" +bursts, grow +3 +100 +200 +70 .*"));
    }

    private void slow(int second, int events, long millis) {
        seconds.get(second).latencies().recordValueWithCount(millis * 1000, events);
    }

    private Recording recording(long wrong) {
        return new Recording("test", STRETCHES, seconds, new Answers(100, 0, 0, 0, wrong, 0, List.of()), List.of());
    }

    private static List<Recording.Second> calmSeconds() {
        return LongStream.range(0, 160)
                .mapToObj(second -> {
                    Histogram latencies = Timeline.newHistogram();
                    latencies.recordValueWithCount(20_000, 1000);
                    return new Recording.Second(second, 0, 1000, latencies, new HashMap<>(Map.of(0, 20, 1, 20, 2, 20)));
                })
                .toList();
    }

    private static Stretch stretch(Kind kind, long from, long until) {
        return stretch(kind.name(), kind, from, until);
    }

    private static Stretch stretch(String name, Kind kind, long from, long until) {
        return new Stretch(name, kind, from, until, 0.5, 8, Map.of(), Map.of(), new Cost(until - from, 1, 1, 1, 1, 1));
    }
}
