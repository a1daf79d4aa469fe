package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.controller.graph.Orders;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.controller.storage.ControlCopies;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.schema.KeyLayouts;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.jobs.Spellings;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stage keeps the layout that it began with. At level 2 that is the sender's bytes, and its keys are not in the codec's spelling. */
class KeyLayoutsTest extends StagedSavepoints {
    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);

    private boolean isRekeyed;

    KeyLayoutsTest() {
        super(counting(INPUT));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void throughARestartOfEveryNode(int level) {
        startAt(level);

        restart(cluster.machines());

        assertCountsOn();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void throughARestore(int level) throws IOException {
        startAt(level);
        Savepoint saved = save();
        cluster.destroyJob();

        Job laidOut = KeyLayouts.of(saved.writers(), false).applyTo(cluster.job(), List.of());
        JobSchema schema = Code.of(laidOut, "", List.of()).schema();
        cluster.startFrom(new Origin(saved.id(), schema, false, Assertions::fail).allowingRepeats());
        rescaleToOne();

        assertCountsOn();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void throughTheRecoveryOfItsControlLog(int level) {
        startAt(level);
        String instance = cluster.store().names().stream()
                .filter(ControlCopies::isCopy)
                .map(name -> name.substring(0, name.indexOf('.')))
                .findAny()
                .orElseThrow();
        cluster.machines().forEach(Machine::kill);
        pass(60);
        cluster.kafka().empty(Cluster.TOPICS.control());

        cluster.recover(instance);
        cluster.machines().forEach(cluster::boot);

        assertCountsOn();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void throughAChangeOfTheGraphWhoseNewStageIsRekeyed(int level) {
        startAt(level);
        Job next = counting(INPUT).then(counting("more"));
        cluster.kafka().grow("more", 1);
        Cluster.TOPICS
                .outputsOf(KeyLayouts.OF_NEW_JOB.applyTo(next, List.of()))
                .forEach(topic -> cluster.kafka().grow(topic, 1));

        Orders orders = new Orders("next", 2, List.of(), InputStarts.NONE);
        cluster.deployEach(_ -> new Cluster.Build(next, "next", Assertions::fail, orders), (_, _) -> {});
        restart(List.of(cluster.controllers().getLast()));
        cluster.addWorker("new");
        pass(60);
        restart(cluster.machines());

        assertCountsOn();
        assertThat(operator.status().orElseThrow().stages())
                .map(stage -> stage.name())
                .contains("more.as-sent");
    }

    @Test
    void aControllerThatStartsBeforeAnyWorkerHasRunFindsItToo() {
        cluster.controllers().forEach(cluster::boot);
        pass(15);
        restart(cluster.controllers());
        pass(15);

        startOneWorker();
        send("KEY", "");
        send("key", "");
        pass(5);

        assertRight(2);
    }

    @Test
    void aStageThatBeganWithTheSendersBytesKeepsAStateForEachSpelling() {
        startAt(2);

        send("Key", "");
        send("KEY", "");
        pass(10);

        assertThat(counts()).containsExactly(1L, 1L, 2L);
        assertThat(problems()).isEmpty();
    }

    /** The job is then at level 3 in any case, so only the record tells the two apart. */
    private void startAt(int level) {
        isRekeyed = level == 3;
        cluster.pinFeatureLevel(level);
        startOneWorker();
        send("KEY", "");
        pass(5);
        cluster.unpinFeatureLevel();
        if (!isRekeyed) {
            RemedyAnswer answer = order(new Remedy.RaiseFeatureLevel(Optional.of(3)));
            assertThat(answer.kind()).as(answer.text()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        }
        pass(20);
        assertRight(1);
    }

    private void assertCountsOn() {
        pass(60);
        send("KEY", "");
        send(isRekeyed ? "Key" : "KEY", "");
        pass(10);

        assertRight(3);
        assertThat(problems()).isEmpty();
    }

    private static Job counting(String topic) {
        return Job.reading(topic, Spellings.ANY_CASE, Codecs.STRING)
                .keeping(COUNT)
                .writing(COUNTS)
                .process((key, _, context) -> {
                    long count = context.state(COUNT).orElse(0L) + 1;
                    context.state(COUNT).set(count);
                    context.emit(COUNTS, key, count);
                });
    }
}
