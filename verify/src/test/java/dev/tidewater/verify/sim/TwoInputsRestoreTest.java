package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.cluster.Cluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A savepoint has no topic ids, and one of its two inputs is another topic by now. */
class TwoInputsRestoreTest extends StagedSavepoints {
    private static final String SIDE = "side";
    private static final String NEW_SIDE = "side-2";
    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);

    private final List<String> refusals = new ArrayList<>();

    TwoInputsRestoreTest() {
        super(jobReading(SIDE));
    }

    @Test
    void bothOptionsAreRefusedUntilTheNewTopicHasANewName() throws IOException {
        startAndCountTwo();
        sendTo(SIDE);
        Savepoint old = saveWithoutTopicIds();
        endTheJob();
        count(1);

        start(old, jobReading(SIDE));
        assertThat(refusals).anyMatch(why -> why.contains("cannot tell which"));

        endTheJob();
        cluster.kafka().grow(NEW_SIDE, 1);
        sendTo(NEW_SIDE);
        start(old, jobReading(NEW_SIDE));

        assertThat(counts()).containsExactlyInAnyOrder(3L, 102L);
    }

    private static Job jobReading(String side) {
        return counting(Job.reading(INPUT, Codecs.STRING, Codecs.STRING), 0)
                .then(counting(Job.reading(side, Codecs.STRING, Codecs.STRING).named(SIDE), 100));
    }

    private static Job counting(Stage.Builder<String, String> stage, long from) {
        return stage.keeping(COUNT).writing(COUNTS).deadLetters(REJECTS).process((key, _, context) -> {
            long count = context.state(COUNT).orElse(from) + 1;
            context.state(COUNT).set(count);
            context.emit(COUNTS, key, count);
        });
    }

    private void sendTo(String topic) {
        byte[] key = Codecs.STRING.encode("key");
        only(topic)
                .produce(
                        List.of(new Entry(key, key, List.of())),
                        world.timeline().wallMillis(),
                        0);
        pass(1);
    }

    private void start(Savepoint savepoint, Job code) {
        cluster.deployControllers(code);
        cluster.deploy(() -> new Cluster.Build(code, "", refusals::add), (_, why) -> refusals.add(why));
        cluster.startFrom(new Origin(savepoint.id(), JobSchema.of(code, List.of()), true, refusals::add)
                .onTheSameInput()
                .allowingRepeats());
        rescaleToOne();
    }
}
