package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.verify.sim.cluster.Cluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A topic between stages that is created again with another number of partitions. */
class RecreatedInternalTopicTest extends StagedTallies {
    @Test
    void theAdviceLeadsToAJobThatGoesOn() {
        String topic = Cluster.TOPICS.inputOf(cluster.job().stages().getLast());
        int count = cluster.kafka().partitions(topic).size();

        cluster.kafka().recreate(topic, 1);
        await(() -> operator.status().toString().contains("make sure that it has " + count + " partitions"));
        assertThat(reset().toString()).contains("REFUSED", "Add partitions").doesNotContain("savepoint");

        cluster.kafka().grow(topic, count + 2);
        assertThat(reset().toString()).contains("APPLIED");
        serveEveryKey();
    }

    private Result<RemedyAnswer> reset() {
        List<Result<RemedyAnswer>> answers = new ArrayList<>();
        String stage = cluster.job().stages().getLast().name();
        operator.client().remedy(new Remedy.ResetInput(stage, false, List.of()), true, answers::add);
        await(() -> !answers.isEmpty());
        return answers.getFirst();
    }
}
