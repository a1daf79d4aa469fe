package dev.tidewater.engine.controller.autoscale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Demand;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two workers, each of which makes a thousand calls a second. */
class OverloadsTest {
    private static final Term FIRST = new Term(1);
    private static final Term SECOND = new Term(2);

    @Test
    void aWorkerThatFallsBehindIsRescuedWithinSecondsAndThenEverLessOften() {
        assertThat(secondsOfRescues(demand(1500, 5000), demand(500, 0), 0)).containsExactly(4, 14, 54, 214);
    }

    @Test
    void theFiguresOfAMoveAreLeftToFade() {
        assertThat(secondsOfRescues(demand(1500, 5000), demand(500, 0), 20)).startsWith(29);
    }

    @Test
    void aBacklogThatWillSoonBeGoneIsLeftAlone() {
        assertThat(secondsOfRescues(demand(600, 5000), demand(100, 0), 0)).isEmpty();
    }

    @Test
    void nothingMovesWhileNobodyHasRoom() {
        assertThat(secondsOfRescues(demand(2000, 9000), demand(1100, 3000), 0)).isEmpty();
    }

    @Test
    void aWorkerThatIsStillCatchingUpHasNoRoom() {
        assertThat(secondsOfRescues(demand(1500, 9000), demand(600, 5000), 0)).isEmpty();
    }

    private static List<Integer> secondsOfRescues(Demand first, Demand second, int settledFrom) {
        Overloads overloads = new Overloads();
        Map<Term, Long> loads = Map.of(FIRST, first.arrivalsPerMinute(), SECOND, second.arrivalsPerMinute());
        return IntStream.range(0, 300)
                .filter(at -> {
                    long nanos = Duration.ofSeconds(at).toNanos();
                    overloads.observe(nanos, Map.of(FIRST, List.of(first), SECOND, List.of(second)));
                    return overloads.isRescueDue(nanos, at >= settledFrom, loads, false);
                })
                .boxed()
                .toList();
    }

    private static Demand demand(long arrivalsPerSecond, long backlog) {
        return new Demand(new Epoch(1), List.of(60_000L), 1_000_000, List.of(), 60 * arrivalsPerSecond, backlog);
    }
}
