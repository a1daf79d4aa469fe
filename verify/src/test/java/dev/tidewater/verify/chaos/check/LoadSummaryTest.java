package dev.tidewater.verify.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.verify.chaos.record.Entry;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadSummaryTest {
    @Test
    void aMissedGoalIsShownWithTheLoadOfItsOwnWait() {
        List<Entry.Load> loads = List.of(
                new Entry.Load(0, 4, 0, 0, 0),
                new Entry.Load(10, 4, 400, 80, 80),
                new Entry.Load(20, 4, 800, 480, 160));
        List<Entry.Missed> misses = List.of(new Entry.Missed(10, 20, "it has caught up"));

        assertThat(new LoadSummary(loads, misses).lines())
                .containsExactly(
                        "Over the whole run, 4 cores were 60% busy: 20% with this run, and 40% with other work",
                        "While it waited in vain until it has caught up, 4 cores were 100% busy: 20% with this run, and 80% with other work");
    }

    @Test
    void aRecordWithNoLoadSaysNothing() {
        assertThat(new LoadSummary(List.of(), List.of(new Entry.Missed(0, 1, "it has started"))).lines())
                .isEmpty();
    }
}
