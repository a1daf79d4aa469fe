package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import org.junit.jupiter.api.Test;

/** A savepoint is taken while a confirmed skip of the third record has yet to take effect. */
class SavedSkipsTest extends StagedCounts {
    @Test
    void theRestoredJobSkipsTheRecord() {
        SavepointId saved = skipAndSave();
        count(2);

        restore(saved, false);

        assertRight(3);
        assertThat(cluster.kafka().partitions(REJECTS).stream()
                        .mapToLong(partition -> partition.extent().end())
                        .sum())
                .isPositive();
        assertThat(problems()).isEmpty();
    }

    @Test
    void itSkipsNothingInAnotherTopic() {
        SavepointId saved = skipAndSave();
        cluster.kafka().recreate(INPUT, 1);
        count(4);

        restore(saved, true);

        assertRight(6);
    }

    private SavepointId skipAndSave() {
        startAndCountTwo();
        CallSite third = CallSite.ofRecord(INPUT, new Partition(INPUT, 0), 2);
        RemedyAnswer answer = order(new Remedy.SkipRecord(third, true, true));
        assertThat(answer.kind()).as(answer.text()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        return saveAndLoseTheJob();
    }
}
