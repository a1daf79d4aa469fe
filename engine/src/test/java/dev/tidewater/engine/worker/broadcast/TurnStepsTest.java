package dev.tidewater.engine.worker.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.storage.checkpoint.Turn;
import dev.tidewater.engine.storage.checkpoint.TurnStep;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class TurnStepsTest {
    private final TurnSteps steps = new TurnSteps();

    @Test
    void aWaitForALaterCutLeavesTheEarlierTimersAlone() {
        steps.add(new TurnStep(100, turn(10, 1)));
        steps.awaitAbove(200, turn(20, 2));

        assertThat(steps.turnFor(200)).contains(turn(10, 1));
        assertThat(steps.turnFor(201)).contains(turn(20, 2));
    }

    @Test
    void aWatermarkStaysWithinACut() {
        steps.add(new TurnStep(100, turn(10, 1)));
        steps.add(new TurnStep(200, turn(20, 2)));

        assertThat(steps.watermarkWithin(turn(0, 1).cut())).isEqualTo(200);
        assertThat(steps.watermarkWithin(turn(0, 2).cut())).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void sixMinutesOfAHundredChangesASecondAreBlurredByUnderATickHoweverOftenTheyAreStored() {
        assertThat(worstErrorMillisAfter(Duration.ofMinutes(6))).isBetween(1L, 100L);
    }

    @Test
    void soIsAnHour() {
        long errorMillis = worstErrorMillisAfter(Duration.ofHours(1));

        assertThat(errorMillis).isLessThan(Duration.ofHours(1).toMillis() / 1_900);
        KnownBug.expectFailure(
                "OD10b",
                "later by",
                () -> assertThat(errorMillis).as("later by").isLessThan(400));
    }

    @Test
    void stepsThatWerePutOffUntilOneTimeStayApartOnTheGrid() {
        steps.add(new TurnStep(1_000, turn(60_000, 1)));
        steps.add(new TurnStep(30_000, turn(30_000, 2)));

        assertThat(steps.onGrid()).hasSize(2);
    }

    /** The watermark stands still, while its range moves every ten seconds. Each cut is the time of its step. */
    private static long worstErrorMillisAfter(Duration wait) {
        TurnSteps kept = new TurnSteps();
        for (long millis = 0; millis < wait.toMillis(); millis += 10) {
            kept.add(new TurnStep(millis, turn(millis, millis)));
            if (millis % 10_000 == 0) {
                List<TurnStep> stored = kept.atMost(TurnSteps.MAX_STEPS);
                kept = new TurnSteps();
                stored.forEach(kept::add);
            }
        }
        long worst = 0;
        for (long millis = 0; millis < wait.toMillis(); millis += 10) {
            long seen = kept.turnFor(millis + 1)
                    .orElseThrow()
                    .cut()
                    .tables()
                    .getFirst()
                    .endOf(0);
            assertThat(seen).isGreaterThanOrEqualTo(millis);
            worst = Math.max(worst, seen - millis);
        }
        return worst;
    }

    private static Turn turn(long dueMillis, long end) {
        return new Turn(dueMillis, new TableCut(List.of(new TableCut.Table("prices", TopicId.UNKNOWN, List.of(end)))));
    }
}
