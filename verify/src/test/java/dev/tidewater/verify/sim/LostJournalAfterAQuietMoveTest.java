package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A range whose state is all in a snapshot moves. Then every node is killed, and the journal is deleted. */
class LostJournalAfterAQuietMoveTest extends StagedCounts {
    @BeforeEach
    void moveAQuietRange() {
        startAndCountTwo();
        cluster.ensureWorkers(2);
        // A worker offers its snapshots every five seconds, and the move falls between two offers.
        pass(62);

        operator.client().command(new Command.Drain(cluster.workers().getFirst().workerId()), _ -> {});
        assertThat(world.timeline().runUntil(this::hasMoved, 30 * SECONDS)).isTrue();
    }

    @Test
    void itCanGoBackAtOnce() {
        loseTheNodesAndTheJournal();

        goBackAndCountOn();
    }

    @Test
    void itCanGoBackOnceItsNewOwnerHasOfferedASnapshot() {
        pass(10);
        loseTheNodesAndTheJournal();

        goBackAndCountOn();
    }

    /** One report then has both the release and the first checkpoints of its successors. */
    @Test
    void itCanGoBackAtOnceAfterASplitWithinOneWorker() {
        pass(10);
        operator.client().command(new Command.Split(Optional.empty()), _ -> {});
        pass(1);
        loseTheNodesAndTheJournal();

        goBackAndCountOn();
    }

    private boolean hasMoved() {
        String newOwner = cluster.workers().getLast().workerId();
        return operator.status().filter(job -> job.plan().finished()).stream()
                .flatMap(job -> job.workers().stream())
                .filter(worker -> worker.info().id().equals(newOwner))
                .flatMap(worker -> worker.ranges().stream())
                .anyMatch(range -> range.phase() == RangeStatus.Phase.SETTLED);
    }

    private void loseTheNodesAndTheJournal() {
        cluster.machines().forEach(Machine::kill);
        pass(2);
        cluster.kafka().empty(Cluster.TOPICS.journal());
        cluster.machines().forEach(cluster::boot);
        pass(30);
    }

    private void goBackAndCountOn() {
        goBackAndCountOne();
        assertRight(3);
    }
}
