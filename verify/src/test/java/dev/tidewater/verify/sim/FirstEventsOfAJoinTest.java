package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.JoinWaitsTest.ROWS;
import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.verify.sim.cluster.Machine;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which row an event sees while a new job still loads its table. The job is that of {@link JoinWaitsTest}. */
class FirstEventsOfAJoinTest extends StagedCounts {
    private static final long DAY_MILLIS = 86_400_000;

    FirstEventsOfAJoinTest() {
        super(JoinWaitsTest.joining());
    }

    @BeforeEach
    void start() {
        startOneWorker();
        pass(2);
    }

    @Test
    void theFirstEventsSeeTheRowsOfTheirTimes() {
        alternateRowsAndEvents(40);
        pass(5);

        assertThat(counts()).isEqualTo(upTo(40));
    }

    @Test
    void theyDoSoTooIfTheJobIsDownWhenTheyAreSent() {
        cluster.workers().forEach(Machine::kill);
        alternateRowsAndEvents(40);
        cluster.workers().forEach(cluster::boot);
        pass(30);

        assertThat(counts()).isEqualTo(upTo(40));
    }

    @Test
    void aBackfillAmongThemSeesTheWholeLoadEvenIfThatWasWrittenAfterTheJobBegan() {
        cluster.workers().forEach(Machine::kill);
        produce(INPUT, 0, DAY_MILLIS);
        alternateRowsAndEvents(3);
        produce(INPUT, 0, DAY_MILLIS);
        cluster.workers().forEach(cluster::boot);
        pass(30);

        assertThat(counts()).containsExactly(3L, 1L, 2L, 3L, 3L);
    }

    private void alternateRowsAndEvents(int rows) {
        for (int row = 1; row <= rows; row++) {
            produce(ROWS, row, 0);
            produce(INPUT, 0, 0);
        }
    }

    private void produce(String topic, int value, long ageMillis) {
        Entry record = new Entry(Codecs.STRING.encode("key"), Codecs.STRING.encode("" + value), List.of());
        only(topic).produce(List.of(record), world.timeline().wallMillis() - ageMillis, 0);
        world.timeline().runFor(30 * MILLIS);
    }
}
