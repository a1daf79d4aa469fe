package dev.tidewater.engine.worker.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.storage.checkpoint.Turn;
import dev.tidewater.engine.storage.checkpoint.TurnStep;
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

    private static Turn turn(long dueMillis, long end) {
        return new Turn(dueMillis, new TableCut(List.of(new TableCut.Table("prices", TopicId.UNKNOWN, List.of(end)))));
    }
}
