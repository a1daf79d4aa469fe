package dev.tidewater.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.bench.oracle.Event;
import dev.tidewater.bench.oracle.History;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SourcesTest {
    @Test
    void agedDaysGoToAllMetersADayAtATime() {
        assertThat(all(sources(2).history(0, 2, 4)))
                .extracting(it -> it.index() + ":" + ((Event.HistoryDay) it.event()).day())
                .containsExactly("0:0", "0:1", "1:0", "1:1", "0:2", "1:2", "0:3", "1:3");
    }

    @Test
    void aBurstIsOneMetersReadingsForDifferentSlotsOfItsHistory() {
        Feed.Source bursts = sources(1000).surges(Surge.LATE_READINGS, _ -> true);
        List<Feed.Addressed> burst = Stream.generate(() -> Objects.requireNonNull(bursts.next(0)))
                .limit(28)
                .toList();
        assertThat(burst)
                .extracting(Feed.Addressed::index)
                .containsOnly(burst.getFirst().index());
        assertThat(burst)
                .extracting(it -> MeterClock.FIRST_LIVE_SLOT - ((Event.Reading) it.event()).ts() / History.SLOT_MILLIS)
                .doesNotHaveDuplicates()
                .allMatch(slotsAgo -> slotsAgo > 0 && slotsAgo <= History.KEPT_SLOTS);
    }

    @Test
    void theEventsOfAGroupAreDueAtOneMoment() {
        Feed.Pace pace = Feed.Pace.scheduled(0, _ -> 10, 2);
        assertThat(LongStream.generate(() -> pace.takeDue(150_000)).limit(5))
                .containsExactly(0L, 0L, 100_000L, 100_000L, Feed.Pace.NOT_YET);
    }

    @Test
    void eachBillingTakesAnotherSampleAndNoMeterTwice() {
        Sources sources = sources(1000);
        assertThat(all(sources.sweep(30, true)))
                .hasSize(30)
                .doesNotHaveDuplicates()
                .isNotEqualTo(all(sources.sweep(30, true)));
        assertThat(all(sources.sweep(1000, true))).hasSize(1000).doesNotHaveDuplicates();
    }

    private static Sources sources(int meters) {
        MeterClock clock = new MeterClock();
        clock.startAt(0);
        return new Sources(meters, History.KEPT_SLOTS, () -> new Draw.Even(meters, 1), clock, new SplittableRandom(1));
    }

    private static List<Feed.Addressed> all(Feed.Source source) {
        return Stream.generate(() -> source.next(0)).takeWhile(Objects::nonNull).toList();
    }
}
