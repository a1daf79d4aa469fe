package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A range has a new owner, which has yet to get the old one's last writes, when the journal loses them. */
class LostTailInMidMoveTest extends StagedCounts {
    private static final int EVENTS = 8;

    /** What is left of the old owner's journal. */
    enum Left {
        NONE_OF_THE_WRITES,
        THE_FIRST_WRITES,
        THE_FIRST_AND_A_LATER_COMMIT
    }

    private final List<Entry> commits = new ArrayList<>();
    private boolean isCopySlow;
    private SimPartition journal;
    private Machine oldOwner;
    private Machine newOwner;
    private long beforeTheWrites;
    private long amongTheWrites;

    @BeforeEach
    void moveWithASlowCopy() {
        cluster.tap((_, ports) -> LogTap.around(
                ports,
                (method, arguments) -> !(isCopySlow
                        && method.equals("read")
                        && ((Partition) arguments[0]).topic().equals(Cluster.TOPICS.journal()))));
        startOneWorker();
        cluster.ensureWorkers(2);
        journal = only(Cluster.TOPICS.journal());
        oldOwner = cluster.workers().getFirst();
        newOwner = cluster.workers().getLast();
        beforeTheWrites = journal.writtenEnd();
        pass(12);
        count(EVENTS / 2);
        amongTheWrites = journal.writtenEnd();
        count(EVENTS / 2);

        isCopySlow = true;
        Runnable mend = world.weather().cut(Set.of(newOwner.host()), Set.of(oldOwner.host()));
        operator.client().command(new Command.Drain(oldOwner.workerId()), _ -> {});
        pass(2);
        oldOwner.kill();
        mend.run();
        journal.showRecords((_, record) -> commits.add(record));
    }

    @ParameterizedTest
    @EnumSource
    void onlyThatRangeIsBlockedAndTheAdviceBringsItBack(Left left) {
        journal.truncate(left == Left.NONE_OF_THE_WRITES ? beforeTheWrites : amongTheWrites);
        if (left == Left.THE_FIRST_AND_A_LATER_COMMIT) {
            journal.writeStray(commits.getLast());
        }
        isCopySlow = false;
        cluster.boot(oldOwner);
        pass(40);

        assertThat(problems().toString()).contains("kill the worker that has this range", "--go-back");
        assertThat(operator.status().orElseThrow().has(KafkaProblem.JOURNAL_CHECKPOINT_LOST))
                .isTrue();
        assertThat(operator.status().orElseThrow().workers()).hasSize(2);

        goBackAndCountOn();
    }

    @Test
    void theRangeGoesOnByItselfIfAnotherElectionBringsTheWritesBack() {
        journal.truncate(amongTheWrites);
        isCopySlow = false;
        pass(40);
        assertThat(operator.status().orElseThrow().has(KafkaProblem.JOURNAL_CHECKPOINT_LOST))
                .isTrue();

        journal.truncate(amongTheWrites);
        commits.forEach(journal::writeStray);
        count(1);
        pass(30);

        assertRight(EVENTS + 1);
        assertThat(problems()).isEmpty();
    }

    @Test
    void aRangeThatHasJustMovedCanGoBackIfTheWholeJournalIsLost() {
        goBackAndCountOn();
    }

    private void goBackAndCountOn() {
        cluster.kafka().empty(Cluster.TOPICS.journal());
        pass(10);
        restart(List.of(newOwner));
        isCopySlow = false;
        pass(20);
        goBackAndCountOne();

        assertThat(counts().stream().distinct()).isEqualTo(upTo(EVENTS + 1));
        assertThat(counts().getLast()).isEqualTo(EVENTS + 1);
    }
}
