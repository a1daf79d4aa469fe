package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.StateNote;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.storage.schema.CodecHistory;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.schema.Trust;
import dev.tidewater.engine.storage.schema.UndeclaredStates;
import dev.tidewater.engine.storage.schema.Vouching;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

/** Undeclared state that no note describes. Each event counts in the state that its value names. */
class UnnotedStateTest {
    private static final int MANY = 100;

    private final Nodes nodes = new Nodes();
    private final List<Long> counts = new ArrayList<>();
    private final Job counting = job(Codecs.LONG);
    private final Nodes.Deployment job = nodes.new Deployment("test", counting, "c:1");
    private final Client client = job.controller("c:1").client();
    private int workers;

    @Test
    void theLastOfManyStatesIsNotMisreadByOtherCode() {
        useManyStates();

        assertThat(refusalOf(job(Codecs.KAFKA_LONG), "second")).contains("--same-fields in:undeclared");
        send("s" + MANY);

        nodes.await(() -> counts.size() == MANY + 1);
        assertThat(counts.getLast()).isEqualTo(2);
    }

    @Test
    void manyStatesNeverBlockTheCodeThatWroteThem() {
        useManyStates();

        nodes.kill("w:1");
        start(counting, Code.of(counting, "first", List.of()));
        send("s" + MANY);

        nodes.await(() -> counts.size() == MANY + 1);
        assertThat(counts.getLast()).isEqualTo(2);
    }

    @Test
    void aBuildIsVouchedForOnceAndNotAtEachRestart() {
        useManyStates();

        moveTo(counting, "second", "in:undeclared");
        moveTo(counting, "second");
        send("s" + MANY);

        nodes.await(() -> counts.size() == MANY + 1);
    }

    @Test
    void afterAnEarlierReleaseOtherCodeMustBeVouchedForAndIsThenCompared() {
        startAsEarlierRelease();
        moveTo(counting, "old");

        moveTo(counting, "second");
        send("count");
        awaitProblem("--same-fields count");
        assertThat(counts).isEmpty();

        moveTo(counting, "second", "count");
        nodes.await(() -> counts.size() == 1);
        nodes.pass(Duration.ofMillis(200));
        moveTo(job(Codecs.KAFKA_LONG), "retyped", "count");
        send("count");
        awaitProblem("refuses this code the state 'count'");
        moveTo(counting, "third", "count");
        nodes.await(() -> counts.size() == 2);
        assertThat(counts).containsExactly(1L, 2L);
    }

    @Test
    void theJarThatRanOnTheEarlierReleaseNeedsNothing() {
        startAsEarlierRelease();

        moveTo(counting, "old");
        send("one");
        moveTo(counting, "old");
        send("other");

        assertThat(counts).containsExactly(1L, 1L);
    }

    @Test
    void stateThatWasImportedAsBytesIsUsedOnlyByCodeThatIsVouchedFor() {
        Code code = Code.of(counting, "first", List.of());
        List<StateNote> imported = List.of(UndeclaredStates.noteOfUnknown("count"));
        ValueSpec<Long> count = new ValueSpec<>("count", Codecs.LONG);
        UndeclaredStates unvouched = new UndeclaredStates(counting.stages().getFirst(), code, Trust.USUAL);
        UndeclaredStates.OfRange vouched = new UndeclaredStates(
                        counting.stages().getFirst(), code.withSameFields(List.of("count")), Trust.USUAL)
                .ofRange(imported);

        assertThat(unvouched.ofRange(imported).use(count).orElse("")).contains("--same-fields count");
        assertThat(vouched.use(count)).isEmpty();
        assertThat(unvouched.ofRange(StateNote.union(imported, vouched.drain())).use(count))
                .isEmpty();
    }

    @Test
    void aMergeOfRangesWithDifferentStatesBlocksNoUpgradedJob() {
        List<StateNote> left = notesOfSome("a-count-of-the-left-");
        List<StateNote> right = notesOfSome("a-count-of-the-right-");
        ValueSpec<Long> count = new ValueSpec<>("a-count-of-the-right-0", Codecs.LONG);
        assertThat(rangeOf("second", left).use(count)).isEmpty();
        assertThat(rangeOf("second", right).use(count)).isEmpty();

        List<Checkpoint> ranges = Stream.of(left, right)
                .map(notes -> Checkpoint.empty(new Epoch(1), Range.whole(0), 0).withNotes(notes))
                .toList();
        Vouching vouching = new Vouching(CodecHistory.NONE, List.of(), List.of(), ranges, _ -> 0);
        Code second = Code.of(counting, "second", List.of());
        Code vouched = second.withSameFields(List.of("in:undeclared"));

        assertThat(vouching.doubtAbout(Code.of(counting, "first", List.of()))).isEmpty();
        assertThat(vouching.doubtAbout(second).orElse("")).contains("--same-fields in:undeclared");
        assertThat(rangeOf("second", StateNote.union(left, right)).use(count).orElse(""))
                .contains("too much such state");
        assertThat(vouching.doubtAbout(vouched)).isEmpty();
        assertThat(new UndeclaredStates(counting.stages().getFirst(), vouched, Trust.USUAL)
                        .ofRange(StateNote.union(left, right))
                        .use(count))
                .isEmpty();
    }

    @Test
    void anUpgradeOverUndeclaredStateNeedsAWordUnlessItDeclaresThatState() {
        Job declaring = Job.reading("in", Codecs.STRING, Codecs.STRING)
                .keeping(new ValueSpec<>("count", Codecs.LONG))
                .process((_, _, _) -> {});
        start(counting, Code.of(counting, "first", List.of()));
        nodes.run(client);
        send("count");

        assertThat(refusalOf(counting, "second")).contains("such as 'count'", "--same-fields in:undeclared");
        moveTo(declaring, "second");
    }

    private String refusalOf(Job code, String build) {
        nodes.pass(job.settings.failureTimeout());
        List<String> refusals = new ArrayList<>();
        job.worker("refused:1", code).introduce(Code.of(code, build, List.of()), refusals::add);
        nodes.await(() -> !refusals.isEmpty());
        return refusals.getFirst();
    }

    private List<StateNote> notesOfSome(String prefix) {
        UndeclaredStates.OfRange range = rangeOf("first", List.of());
        for (int i = 0; i < 25; i++) {
            assertThat(range.use(new ValueSpec<>(prefix + i, Codecs.LONG))).isEmpty();
        }
        return range.drain();
    }

    private UndeclaredStates.OfRange rangeOf(String build, List<StateNote> notes) {
        return new UndeclaredStates(counting.stages().getFirst(), Code.of(counting, build, List.of()), Trust.USUAL)
                .ofRange(notes);
    }

    private void startAsEarlierRelease() {
        start(
                counting,
                new Code(
                        "old", new JobSchema(JobSchema.of(counting, List.of()).stages(), List.of(), false), List.of()));
        nodes.run(client);
    }

    private void useManyStates() {
        start(counting, Code.of(counting, "first", List.of()));
        nodes.run(client);
        for (int i = 1; i <= MANY; i++) {
            send("s" + i);
        }
    }

    private void awaitProblem(String words) {
        nodes.await(client, status -> status.problems().toString().contains(words));
    }

    private void start(Job code, Code described) {
        job.worker("w:" + ++workers, code).introduce(described, Assertions::fail);
    }

    private void moveTo(Job code, String build, String... sameFields) {
        String old = "w" + workers;
        start(code, Code.of(code, build, List.of()).withSameFields(List.of(sameFields)));
        nodes.await(client, status -> status.workers().size() == 2);
        client.command(new Command.Drain(old), _ -> {});
        nodes.await(
                client, status -> status.workers().size() == 1 && status.plan().finished());
    }

    private void send(String state) {
        job.log.add(new Partition("in", 0), Codecs.STRING.encode("key"), Codecs.STRING.encode(state));
        nodes.pass(Duration.ofMillis(200));
    }

    private Job job(Codec<Long> codec) {
        return Job.reading("in", Codecs.STRING, Codecs.STRING).process((_, name, context) -> {
            var state = context.state(new ValueSpec<>(name, codec));
            long count = state.orElse(0L) + 1;
            state.set(count);
            counts.add(count);
        });
    }
}
