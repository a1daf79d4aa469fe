package dev.tidewater.engine.controller.autoscale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Demand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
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
    void aWorkerDoesNotWaitForTheRescuesThatAnotherHasHad() {
        Overloads overloads = new Overloads();
        List<Integer> seconds = new ArrayList<>();
        for (int at = 0; at < 110; at++) {
            Term heavy = at < 100 ? FIRST : SECOND;
            Term light = at < 100 ? SECOND : FIRST;
            long nanos = Duration.ofSeconds(at).toNanos();
            overloads.observe(nanos, Map.of(heavy, List.of(demand(1500, 5000)), light, List.of(demand(500, 0))));
            if (overloads
                    .takeDueRescues(nanos, true, Map.of(heavy, 1500L, light, 500L))
                    .containsKey(SECOND)) {
                seconds.add(at);
            }
        }
        assertThat(seconds).containsExactly(104);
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

    @Test
    void aMoveMayTakeAsLongAsItsGiverHasBeenLosingGround() {
        assertThat(secondsForAMove(_ -> demand(1500, 90_000), _ -> demand(500, 0)))
                .isEqualTo(60);
    }

    @Test
    void aShrinkingBacklogIsWorthNoLongMove() {
        assertThat(secondsForAMove(_ -> demand(900, 90_000), _ -> demand(500, 0)))
                .isZero();
    }

    @Test
    void norIsAWorkerThatIsStillGettingFaster() {
        assertThat(secondsForAMove(at -> demand(400 + 10L * at, 1500, 90_000), _ -> demand(500, 0)))
                .isLessThan(10);
    }

    @Test
    void norIsATakerThatHasOnlyJustCaughtUp() {
        assertThat(secondsForAMove(_ -> demand(1500, 90_000), at -> demand(500, at < 55 ? 5000 : 0)))
                .isBetween(4L, 5L);
    }

    /** After a minute of these demands, by the second. */
    private static long secondsForAMove(IntFunction<Demand> giver, IntFunction<Demand> taker) {
        Overloads overloads = new Overloads();
        IntStream.rangeClosed(0, 60)
                .forEach(at -> overloads.observe(
                        Duration.ofSeconds(at).toNanos(),
                        Map.of(FIRST, List.of(giver.apply(at)), SECOND, List.of(taker.apply(at)))));
        return overloads
                .room()
                .match(Duration.ofMinutes(1).toNanos(), overloads.evidence(), Set.of(SECOND))
                .givers()
                .getOrDefault(FIRST, Duration.ofDays(1))
                .toSeconds();
    }

    private static List<Integer> secondsOfRescues(Demand first, Demand second, int settledFrom) {
        Overloads overloads = new Overloads();
        Map<Term, Long> loads = Map.of(FIRST, first.arrivalsPerMinute(), SECOND, second.arrivalsPerMinute());
        return IntStream.range(0, 300)
                .filter(at -> {
                    long nanos = Duration.ofSeconds(at).toNanos();
                    overloads.observe(nanos, Map.of(FIRST, List.of(first), SECOND, List.of(second)));
                    return !overloads
                            .takeDueRescues(nanos, at >= settledFrom, loads)
                            .isEmpty();
                })
                .boxed()
                .toList();
    }

    private static Demand demand(long arrivalsPerSecond, long backlog) {
        return demand(1000, arrivalsPerSecond, backlog);
    }

    private static Demand demand(long callsPerSecond, long arrivalsPerSecond, long backlog) {
        return new Demand(
                new Epoch(1), List.of(60 * callsPerSecond), 1_000_000, List.of(), 60 * arrivalsPerSecond, backlog);
    }
}
