package dev.tidewater.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TimelineTest {
    @Test
    void throughputGoesByWhenAnswersCameAndWaitsByWhenEventsWereScheduled() {
        Timeline timeline = new Timeline(4);
        timeline.noteAnswered(1, 100_000, 1_200_000);
        timeline.noteAnswered(3, 200_000, 1_900_000);
        timeline.noteAnswered(1, 300_000, 3_000_000);

        assertThat(LongStream.range(0, 5).map(timeline::answeredIn)).containsExactly(0L, 2L, 0L, 1L, 0L);
        Map<Integer, Integer> longestMillis = new HashMap<>();
        timeline.addTo(Timeline.newHistogram(), longestMillis, 0);
        assertThat(longestMillis).isEqualTo(Map.of(1, 2700, 3, 1700));
    }
}
