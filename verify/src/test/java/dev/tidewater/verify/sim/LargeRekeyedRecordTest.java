package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.OnFailure;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.storage.schema.KeyLayouts;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.jobs.Spellings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LargeRekeyedRecordTest extends StagedCounts {
    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);
    private static final String LARGE = "x".repeat(7_000_000);

    LargeRekeyedRecordTest() {
        super(Job.reading(INPUT, Spellings.ANY_CASE, Codecs.STRING)
                .keeping(COUNT)
                .writing(COUNTS)
                .deadLetters(REJECTS)
                .onFailure(OnFailure.DEAD_LETTER)
                .process((key, _, context) -> {
                    long count = context.state(COUNT).orElse(0L) + 1;
                    context.state(COUNT).set(count);
                    context.emit(COUNTS, key, count);
                }));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void itCountsOnceThroughARestart(int level) {
        cluster.pinFeatureLevel(level);
        startOneWorker();

        send("key", LARGE);
        pass(5);
        send("key", LARGE);
        restart(cluster.machines());
        pass(60);

        assertRight(2);
    }

    @Test
    void itWaitsWhileItsTopicHasNoRoom() {
        String between = Cluster.TOPICS.inputOf(
                KeyLayouts.OF_NEW_JOB.applyTo(cluster.job(), List.of()).stages().getLast());
        cluster.kafka().setMaxMessageBytes(between, Topics.MAX_JOB_BATCH_BYTES);
        startOneWorker();

        send("key", LARGE);
        pass(10);
        assertThat(problems()).anyMatch(text -> text.contains("raise that setting to 8388608"));
        cluster.kafka().setMaxMessageBytes(between, Topics.MAX_INTERNAL_BATCH_BYTES);
        pass(120);

        assertRight(1);
        assertThat(problems()).isEmpty();
    }
}
