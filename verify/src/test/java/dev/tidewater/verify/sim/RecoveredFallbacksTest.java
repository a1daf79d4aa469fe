package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.storage.ControlCopies;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The control log is recovered from its copy in the store. Then the journal is lost, before any worker has run again. */
class RecoveredFallbacksTest extends StagedCounts {
    @BeforeEach
    void copyTheControlLogWithAFallback() {
        startAndCountTwo();
        pass(70);
        // An admission has the control log copied, and a new fallback does not.
        cluster.ensureWorkers(2);
        pass(10);
    }

    @Test
    void aRangeGoesBackToASnapshotThatTheStoreStillHas() {
        recoverAndLoseTheJournal();

        goBackAndCountOne();

        assertThat(counts()).containsExactly(1L, 2L, 3L, 3L, 4L);
    }

    @Test
    void aRangeDoesNotGoBackToASnapshotThatHasBeenCollected() {
        List<String> copied = runs();
        for (int snapshots = 0; snapshots < 20 && runs().containsAll(copied); snapshots++) {
            count(1);
            pass(70);
        }
        assertThat(runs().containsAll(copied)).isFalse();
        recoverAndLoseTheJournal();

        assertThat(order(new Remedy.ReplaceJournal(true)).text()).contains("has no snapshot to go back to");
    }

    private List<String> runs() {
        return cluster.store().names().stream()
                .filter(name -> name.endsWith(".run"))
                .toList();
    }

    private void recoverAndLoseTheJournal() {
        count(1);
        cluster.machines().forEach(Machine::kill);
        cluster.kafka().empty(Cluster.TOPICS.control());
        String copy = cluster.store().names().stream()
                .filter(ControlCopies::isCopy)
                .findFirst()
                .orElseThrow();
        cluster.recover(copy.split("\\.", 2)[0]);
        cluster.controllers().forEach(cluster::boot);
        pass(60);

        cluster.controllers().forEach(Machine::kill);
        cluster.kafka().empty(Cluster.TOPICS.journal());
        cluster.machines().forEach(cluster::boot);
        pass(30);
    }
}
