package dev.tidewater.testkit;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Windows;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each pane has one letter, so a longer text in the window's state is a span. */
class PaneSpansLevelTest {
    private static final int PANES = 70;

    private final AtomicInteger longestStored = new AtomicInteger();

    @ParameterizedTest
    @CsvSource({"3, false", "4, true"})
    void aWindowStoresSpansOnlyOnceNoNodeCanBeOf47b3386f1(int level, boolean storesSpans) {
        OperatedJob job = new OperatedJob(
                pipeline -> pipeline.from(Job.reading("in", Codecs.STRING, Codecs.STRING)
                                .eventTime(EventTime.<String>ofRecords(Duration.ZERO)
                                        .lateTo("late")))
                        .byKey()
                        .window(Windows.sliding(ofMillis(64), ofMillis(1)))
                        .aggregate(
                                "w",
                                Aggregate.<String, String>of(new MeasuredTexts(), () -> "", String::concat)
                                        .merging(String::concat))
                        .map(window -> window.startMillis() + "=" + window.value()),
                Optional.of(level));

        for (int millis = 0; millis < PANES; millis++) {
            job.send("in", millis, "a");
        }

        assertThat(job.valuesIn("out")).contains("0=" + "a".repeat(64), "4=" + "a".repeat(64));
        assertThat(longestStored.get() > 1).isEqualTo(storesSpans);
    }

    private final class MeasuredTexts implements Codec<String> {
        @Override
        public byte[] encode(String text) {
            longestStored.accumulateAndGet(text.length(), Math::max);
            return Codecs.STRING.encode(text);
        }

        @Override
        public String decode(byte[] bytes, int offset, int length) {
            return Codecs.STRING.decode(bytes, offset, length);
        }
    }
}
