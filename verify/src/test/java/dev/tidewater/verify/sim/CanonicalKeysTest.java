package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.engine.controller.graph.Orders;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.cluster.Cluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job spells its keys as it did when it began. At level 2 that leaves sets unsorted, and their state must still be found. */
class CanonicalKeysTest extends StagedSavepoints {
    private static final String SORTED = "a,b";
    private static final String BACKWARDS = "b,a";
    private static final Codec<Set<String>> TAGS = new Tags(false, true);
    private static final MapSpec<Set<String>, Long> SEEN = new MapSpec<>("seen", TAGS, Codecs.LONG);

    private boolean isCanonical;

    CanonicalKeysTest() {
        super(counting(TAGS));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void throughARaiseAndARestartOfEveryNode(int level) {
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

        JobSchema schema = Code.of(cluster.job(), "", List.of()).schema();
        cluster.startFrom(new Origin(saved.id(), schema, false, Assertions::fail).allowingRepeats());
        rescaleToOne();

        assertCountsOn();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void throughAChangeOfTheGraph(int level) {
        startAt(level);
        Job next = counting(TAGS)
                .then(Job.reading("more", Codecs.STRING, Codecs.STRING).process((_, _, _) -> {}));
        cluster.kafka().grow("more", 1);

        Orders orders = new Orders("next", 2, List.of(), InputStarts.NONE);
        cluster.deployEach(_ -> new Cluster.Build(next, "next", Assertions::fail, orders), (_, _) -> {});
        restart(List.of(cluster.controllers().getLast()));
        cluster.addWorker("new");
        pass(60);
        restart(cluster.machines());

        assertCountsOn();
        assertThat(operator.status().orElseThrow().stages()).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void codeThatCannotSortIsRefusedOnlyWhereKeysAreSorted(int level) {
        startAt(level);
        Job next = counting(new Tags(false, false));

        List<String> refusals = new ArrayList<>();
        cluster.deployEach(_ -> new Cluster.Build(next, "next", refusals::add), (_, _) -> {});
        cluster.addWorker("new");
        pass(20);

        assertThat(refusals.toString().contains("would not sort the keys of stage by-tags"))
                .as("%s", refusals)
                .isEqualTo(isCanonical);
        assertThat(refusals.isEmpty()).isEqualTo(!isCanonical);
    }

    /** The job is then at level 3 in any case, so only the record tells the two apart. */
    private void startAt(int level) {
        isCanonical = level == 3;
        cluster.pinFeatureLevel(level);
        startOneWorker();
        send("key", BACKWARDS);
        pass(5);
        cluster.unpinFeatureLevel();
        if (!isCanonical) {
            RemedyAnswer answer = order(new Remedy.RaiseFeatureLevel(Optional.of(3)));
            assertThat(answer.kind()).as(answer.text()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        }
        pass(20);
    }

    private void assertCountsOn() {
        pass(60);
        send("key", BACKWARDS);
        send("key", isCanonical ? SORTED : BACKWARDS);
        pass(10);

        assertRight(3);
        assertThat(problems()).isEmpty();
    }

    /** The count lies under the tags twice: as its stage's key, and as a map's. */
    private static Job counting(Codec<Set<String>> keys) {
        Output<Set<String>, String> byTags = Output.internal("by-tags", keys, Codecs.STRING);
        return Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .writing(byTags)
                .process((_, text, context) -> context.emit(byTags, tagsOf(text), text))
                .then(Job.reading(byTags).keeping(SEEN).writing(COUNTS).process((_, text, context) -> {
                    long count = Objects.requireNonNullElse(context.state(SEEN).get(tagsOf(text)), 0L) + 1;
                    context.state(SEEN).put(tagsOf(text), count);
                    context.emit(COUNTS, "key", count);
                }));
    }

    private static Set<String> tagsOf(String text) {
        return new LinkedHashSet<>(List.of(text.split(",")));
    }

    private record Tags(boolean sorts, boolean canSort) implements Codec<Set<String>> {
        @Override
        public byte[] encode(Set<String> tags) {
            return Codecs.STRING.encode(String.join(",", sorts ? new TreeSet<>(tags) : tags));
        }

        @Override
        public Set<String> decode(byte[] bytes, int offset, int length) {
            return tagsOf(Codecs.STRING.decode(bytes, offset, length));
        }

        @Override
        public Codec<Set<String>> canonical() {
            return new Tags(canSort, canSort);
        }

        @Override
        public Map<String, Set<String>> examples() {
            return Map.of("two", tagsOf(SORTED));
        }
    }
}
