package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.schema.KeyFieldChecks;
import dev.tidewater.engine.storage.schema.KeyLayouts;
import dev.tidewater.verify.sim.cluster.Cluster;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

/** Senders write a key as {@code id/shard}, and the job's codec reads only the id. */
class ShardedKeysTest extends StagedSavepoints {
    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);
    private static final Job CHECKING = counting(new CheckingIds());

    /** As the codecs of 47b3386f1 were. */
    private static class Ids implements Codec<String> {
        @Override
        public byte[] encode(String key) {
            return Codecs.STRING.encode(key);
        }

        @Override
        public String decode(byte[] bytes, int offset, int length) {
            return Codecs.STRING.decode(bytes, offset, length).split("/", -1)[0];
        }

        @Override
        public boolean hasSeveralSpellings() {
            return true;
        }

        @Override
        public Map<String, String> examples() {
            return Map.of("a key", "7");
        }
    }

    private static final class CheckingIds extends Ids {
        @Override
        public Optional<String> unreadFieldIn(byte[] bytes, int offset, int length) {
            return Optional.of("shard")
                    .filter(_ -> Codecs.STRING.decode(bytes, offset, length).contains("/"));
        }
    }

    ShardedKeysTest() {
        super(CHECKING);
    }

    @Test
    void aNewStageWaitsAtSuchAKeyThroughARestart() {
        startOneWorker();
        send("7", "");
        pass(5);
        send("7/south", "");
        pass(10);
        restart(cluster.machines());
        pass(60);

        assertThat(counts()).containsExactly(1L);
        assertThat(problems()).anyMatch(text -> text.contains("its key has the field 'shard'"));
    }

    @Test
    void aStageThatBeganWithoutTheCheckGoesOnAndNamesTheField() {
        beginWithoutTheCheck();

        cluster.deploy(() -> new Cluster.Build(CHECKING, "new", Assertions::fail), (_, _) -> {});
        restart(cluster.machines());
        pass(60);

        assertGoesOn();
    }

    @Test
    void soDoesOneFromItsSavepoint() throws IOException {
        beginWithoutTheCheck();
        Savepoint saved = save();
        cluster.deploy(() -> new Cluster.Build(CHECKING, "new", Assertions::fail), (_, _) -> {});
        cluster.destroyJob();

        Job laidOut = KeyLayouts.of(saved.writers(), false).applyTo(CHECKING, List.of());
        JobSchema schema = Code.of(laidOut, "", List.of()).schema();
        cluster.startFrom(new Origin(saved.id(), schema, false, Assertions::fail).allowingRepeats());
        rescaleToOne();
        pass(60);

        assertGoesOn();
    }

    @Test
    void aTableThatAnUpgradeAddsIsCheckedUnlessEarlierCodeMayHaveMergedItsRows() {
        JobSchema none = lookingUp();
        JobSchema unchecked = lookingUp(new BroadcastTable<>("rows", new Ids(), Codecs.STRING));
        JobSchema checked = lookingUp(new BroadcastTable<>("rows", new CheckingIds(), Codecs.STRING));
        JobSchema released = none.withKeyFieldChecks(List.of());

        for (UnaryOperator<JobSchema> past :
                List.<UnaryOperator<JobSchema>>of(it -> it, it -> it.carriedOverTo(checked))) {
            assertThat(KeyFieldChecks.keptBy(checked, List.of(past.apply(none), checked)))
                    .containsExactly("in reads rows");
            assertThat(KeyFieldChecks.keptBy(checked, List.of(past.apply(unchecked), checked)))
                    .isEmpty();
            assertThat(KeyFieldChecks.keptBy(checked, List.of(past.apply(released), checked)))
                    .isEmpty();
        }
    }

    private static JobSchema lookingUp(BroadcastTable<?, ?>... tables) {
        return JobSchema.of(
                Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                        .readingBroadcast(tables)
                        .process((_, _, _) -> {}),
                List.of());
    }

    private void beginWithoutTheCheck() {
        cluster.deploy(() -> new Cluster.Build(counting(new Ids()), "old", Assertions::fail), (_, _) -> {});
        startOneWorker();
        send("7/north", "");
        pass(5);
        assertRight(1);
        assertThat(problems()).isEmpty();
    }

    private void assertGoesOn() {
        send("7/north", "");
        pass(10);

        assertRight(2);
        assertThat(problems()).singleElement().asString().contains("keys of in that have the field 'shard'");
    }

    private static Job counting(Codec<String> keys) {
        return Job.reading(INPUT, keys, Codecs.STRING)
                .keeping(COUNT)
                .writing(COUNTS)
                .process((key, _, context) -> {
                    long count = context.state(COUNT).orElse(0L) + 1;
                    context.state(COUNT).set(count);
                    context.emit(COUNTS, key, count);
                });
    }
}
