package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Remedy;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The control log is recovered from its copy in the store. Then the journal is lost, before any worker has run again. */
class RecoveredFallbacksTest extends StagedCounts {
    private final ControlCopyOutage outage = new ControlCopyOutage(cluster);

    @BeforeEach
    void copyTheControlLogWithAFallback() {
        startAndCountTwo();
        pass(70);
        // An admission has the control log copied at once, and a new fallback does not.
        cluster.ensureWorkers(2);
        pass(10);
    }

    @Test
    void aRangeGoesBackToASnapshotThatTheStoreStillHas() {
        count(1);
        recoverAndLoseTheJournal();

        goBackAndCountOne();

        assertThat(counts()).containsExactly(1L, 2L, 3L, 3L, 4L);
    }

    @Test
    void aRangeDoesNotGoBackToASnapshotThatHasBeenCollected() {
        outage.begin();
        List<String> copied = runs();
        for (int snapshots = 0; snapshots < 20 && runs().containsAll(copied); snapshots++) {
            count(1);
            pass(70);
        }
        assertThat(runs().containsAll(copied)).isFalse();
        count(1);
        recoverAndLoseTheJournal();

        assertThat(order(new Remedy.ReplaceJournal(true)).text()).contains("has no snapshot to go back to");
    }

    private List<String> runs() {
        return cluster.store().names().stream()
                .filter(name -> name.endsWith(".run"))
                .toList();
    }
}
