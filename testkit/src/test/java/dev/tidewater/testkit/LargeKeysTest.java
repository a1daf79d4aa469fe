package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LargeKeysTest {
    private static final Output<String, Long> FIRED = Output.appends("fired", Codecs.STRING, Codecs.LONG);
    private static final int[] PADDINGS = {0, 200, 3_000, 10_000, 10_000};
    private static final int KEYS = 400;

    /** Keys differ only at their ends, and share their times, so no short bound lies between their timers. */
    @ParameterizedTest
    @EnumSource
    void timersWithKeysOfAllSizesFireOnceAndInOrder(Disruption disruption) {
        JobHarness harness = JobHarness.start(LargeKeysTest::job, disruption, 1);
        Input<String, Long> input = harness.input("in", Codecs.STRING, Codecs.LONG);
        long firstMillis = harness.nowMillis() + 60_000;
        List<Map.Entry<String, Long>> expected = new ArrayList<>();
        harness.atOnce(() -> {
            for (int key = 0; key < KEYS; key++) {
                long dueMillis = firstMillis + key % 3 * 10;
                input.send(" ".repeat(PADDINGS[key % PADDINGS.length]) + key, dueMillis);
                expected.add(Map.entry("" + key, dueMillis));
                expected.add(Map.entry(key + "again", dueMillis));
            }
        });

        harness.advanceTo(firstMillis);
        harness.advanceTo(firstMillis + 1000);

        assertThat(harness.take(FIRED))
                .containsExactlyInAnyOrderElementsOf(expected)
                .isSortedAccordingTo(Map.Entry.comparingByValue());
    }

    private static Job job() {
        return Job.reading("in", Codecs.STRING, Codecs.LONG)
                .writing(FIRED)
                .onTimer((key, timer, context) -> {
                    context.emit(FIRED, key.strip() + timer.tag(), timer.atMillis());
                    if (timer.tag().isEmpty()) {
                        context.timers().set(timer.tagged("again"));
                    }
                })
                .process((_, dueMillis, context) -> context.timers().set(Timer.inProcessingTime(dueMillis)));
    }
}
