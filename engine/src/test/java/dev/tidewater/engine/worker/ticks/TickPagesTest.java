package dev.tidewater.engine.worker.ticks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Result;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The topic of ticks is missing, and Kafka takes a second and a half to say so. */
class TickPagesTest extends TickedJob {
    private final TickPages pages = new TickPages(ports, TICKS, "this");

    @BeforeEach
    void loseTheTopic() {
        failing.put(TICKS, Result.Fault.REFUSED);
        failureTime = Duration.ofMillis(1_500);
        refresh();
    }

    @Test
    void aBacklogDoesNotWaitForThatAtEachBatch() {
        long startMillis = nowMillis();

        for (int batch = 0; batch < 100; batch++) {
            refresh();
            pass(50);
        }

        assertThat(nowMillis() - startMillis).isLessThan(6_000);
        assertThat(pages.isMissing()).isTrue();
    }

    @Test
    void aLaterBacklogHasTheTicksOfTheNewTopicFromItsFirstBatch() {
        failing.clear();
        lead();
        pass(60_000);

        refresh();

        assertThat(pages.isMissing()).isFalse();
        assertThat(pages.lastPage()).isNotNegative();
    }

    private void refresh() {
        AtomicBoolean isDone = new AtomicBoolean();
        pages.refresh(() -> isDone.set(true));
        for (int waits = 0; waits < 1_000 && !isDone.get(); waits++) {
            pass(10);
        }
        assertThat(isDone).isTrue();
    }
}
