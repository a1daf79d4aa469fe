package dev.tidewater.testkit.flow;

import static dev.tidewater.testkit.flow.Rig.OUT;
import static dev.tidewater.testkit.flow.Rig.topic;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.testkit.Disruption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sliding windows of many panes, whose results are made of merged spans. */
class LongWindowsTest {
    private final AtomicLong merges = new AtomicLong();

    @ParameterizedTest
    @CsvSource({
        "NONE, 300, 1, 0, 2",
        "NONE, 300, 1, 0, 25",
        "NONE, 500, 3, -1, 3",
        "NONE, 640, 4, 3, 6",
        "NONE, 301, 100, 7, 2",
        "NONE, 33, 1, 0, 1",
        "MOVE, 200, 2, 0, 3",
        "CRASH, 200, 2, 0, 3"
    })
    void eachWindowHasItsRecordsInOrderAndNoSpanStays(Disruption disruption, int size, int slide, int offset, int gap) {
        Windows windows = Windows.sliding(ofMillis(size), ofMillis(slide)).offsetBy(ofMillis(offset));
        Rig rig = new Rig(
                disruption, pipeline -> concatenate(pipeline.from(topic("left")).byKey(), windows));
        Random random = new Random(size + gap);
        TreeMap<Long, String> records = new TreeMap<>();
        for (long millis = 1; millis < 1_500; millis += random.nextInt(300) == 0 ? size : 1 + random.nextInt(gap)) {
            records.put(millis, String.valueOf((char) ('a' + random.nextInt(26))));
        }
        List<String> wanted = new ArrayList<>();
        for (long start = offset - 1_000L * slide; start < 1_500; start += slide) {
            String text = String.join("", records.subMap(start, start + size).values());
            if (!text.isEmpty()) {
                wanted.add("k " + start + "=" + text);
            }
        }

        for (long from = 0; from < 1_500; from += 250) {
            var part = records.subMap(from, from + 250);
            rig.harness.atOnce(() -> part.forEach((millis, letter) -> rig.send("left", "k", letter, millis)));
        }
        rig.watermark(Rig.END_OF_TIME);

        assertThat(rig.results()).containsExactlyElementsOf(wanted);
        assertThat(rig.cells("left", "k", "w.panes-" + size + "-" + slide + (offset == 0 ? "" : "-" + offset)))
                .isZero();
    }

    @Test
    void aWindowThatIsThirtyTimesAsLongTakesAboutAsManyMerges() {
        assertThat(mergesPerResult(2_880)).isLessThan(1.5 * mergesPerResult(96));
    }

    @Test
    void aWindowMayHoldMoreThanOneCallMayCopy() {
        int panes = 140;
        Aggregate<String, byte[]> counts = Aggregate.<String, byte[]>of(
                        Codecs.BYTES, () -> new byte[1 << 20], (cell, _) -> {
                            cell[0]++;
                            return cell;
                        })
                .merging((earlier, later) -> {
                    earlier[0] += later[0];
                    return earlier;
                });
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(topic("left"))
                        .filter(value -> !value.equals("~"))
                        .byKey()
                        .window(Windows.sliding(ofMillis(panes), ofMillis(1)))
                        .aggregate("w", counts)
                        .map(window -> String.valueOf(Byte.toUnsignedInt(window.value()[0])))
                        .to(OUT));

        rig.harness.atOnce(() -> IntStream.range(0, panes).forEach(millis -> rig.send("left", "k", "a", millis)));

        assertThat(rig.watermark(panes).results()).hasSize(panes + 1).endsWith("k 140", "k 139");
    }

    @Test
    void anErasureDeletesTheSpansToo() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> concatenate(
                        pipeline.from(topic("left")).byKey().erasedBy(pipeline.table(topic("right"))),
                        Windows.sliding(ofMillis(200), ofMillis(1))));

        rig.harness.atOnce(() ->
                IntStream.range(0, 100).forEach(millis -> rig.send("left", "k", millis < 70 ? "a" : "b", millis)));
        rig.send("right", "k", null, 69).watermark(100);

        assertThat(rig.results()).endsWith("k -99=" + "b".repeat(30));
    }

    private double mergesPerResult(int size) {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> concatenate(
                        pipeline.from(topic("left")).byKey(), Windows.sliding(ofMillis(size), ofMillis(1))));
        rig.harness.atOnce(() -> IntStream.range(0, 3_000).forEach(millis -> rig.send("left", "k", "", millis)));
        rig.results();
        merges.set(0);
        rig.harness.atOnce(() -> IntStream.range(3_000, 4_000).forEach(millis -> rig.send("left", "k", "", millis)));
        return (double) merges.get() / rig.results().size();
    }

    private void concatenate(KeyedFlow<String, String> flow, Windows windows) {
        flow.window(windows)
                .aggregate(
                        "w",
                        Aggregate.<String, String>of(Codecs.STRING, () -> "", String::concat)
                                .merging((earlier, later) -> {
                                    merges.incrementAndGet();
                                    return earlier + later;
                                }))
                .map(window -> window.startMillis() + "=" + window.value())
                .to(OUT);
    }
}
