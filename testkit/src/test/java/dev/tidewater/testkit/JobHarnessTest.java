package dev.tidewater.testkit;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.ValueSpec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class JobHarnessTest {
    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);
    private static final ListSpec<Long> TIMES = new ListSpec<>("times", Codecs.LONG);
    private static final MapSpec<String, Long> PAGES = new MapSpec<>("pages", Codecs.STRING, Codecs.LONG);
    private static final Output<String, Long> COUNTS = Output.appends("counts", Codecs.STRING, Codecs.LONG);

    private static Job counting() {
        return Job.reading("clicks", Codecs.STRING, Codecs.STRING)
                .writing(COUNTS)
                .deadLetters("rejects")
                .answering((user, state) ->
                        state.state(COUNT).orElse(0L).toString().getBytes(StandardCharsets.UTF_8))
                .process((user, page, context) -> {
                    long count = context.state(COUNT).orElse(0L) + 1;
                    context.state(COUNT).set(count);
                    context.state(TIMES).add(context.timestampMillis());
                    context.state(PAGES).put(page, count);
                    context.emit(COUNTS, user, count);
                });
    }

    @ParameterizedTest
    @EnumSource
    void listsTheKeysOfAState(Disruption disruption) {
        JobHarness harness = JobHarness.start(JobHarnessTest::counting, disruption, 3);
        List<String> users = List.of("ann", "bob", "cy", "dee");
        users.forEach(
                user -> harness.input("clicks", Codecs.STRING, Codecs.STRING).send(user, "/"));

        for (StateSpec spec : List.of(COUNT, TIMES, PAGES)) {
            assertThat(harness.keys("clicks", Codecs.STRING, spec)).containsExactlyInAnyOrderElementsOf(users);
        }
        assertThat(harness.keys("clicks", Codecs.STRING, new ValueSpec<>("unused", Codecs.LONG)))
                .isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void givesOutputsAndStateOfEachEvent(Disruption disruption) {
        JobHarness harness = JobHarness.start(JobHarnessTest::counting, disruption, 3);
        Input<String, String> clicks = clicks(harness);

        clicks.send("ann", "/").send("bob", "/").send("ann", "/cart", 77);
        assertThat(harness.take(COUNTS)).containsExactly(entry("ann", 1L), entry("bob", 1L), entry("ann", 2L));

        harness.advance(Duration.ofDays(7));
        clicks.send("ann", "/pay");
        assertThat(harness.take(COUNTS)).containsExactly(entry("ann", 3L));
        assertThat(harness.state("clicks", "ann", TIMES))
                .containsExactly(0L, 77L, Duration.ofDays(7).toMillis());
        assertThat(harness.state("clicks", "bob", PAGES)).containsExactly(entry("/", 1L));
        assertThat(harness.state("clicks", "eve", COUNT)).isNull();
        assertThat(harness.view("clicks", "bob")).contains("1");
    }

    @ParameterizedTest
    @EnumSource
    void takesABacklogAtOnce(Disruption disruption) {
        JobHarness harness = JobHarness.start(JobHarnessTest::counting, disruption, 4);
        for (int round = 1; round <= 2; round++) {
            harness.atOnce(() ->
                    IntStream.range(0, 20_000).forEach(i -> clicks(harness).send("u" + i % 100, "/")));
            assertThat(harness.take(COUNTS))
                    .hasSize(20_000)
                    .filteredOn(record -> record.getKey().equals("u7"))
                    .extracting(Map.Entry::getValue)
                    .isSorted()
                    .endsWith(200L * round);
        }
    }

    @ParameterizedTest
    @EnumSource
    void showsEachRejectOnceWithItsReason(Disruption disruption) {
        JobHarness harness = JobHarness.start(JobHarnessTest::counting, disruption);
        harness.input("clicks", Codecs.STRING, Codecs.BYTES)
                .send("ann", new byte[] {-1})
                .send(null, new byte[1]);

        List<Reject> rejects = harness.takeRejects("rejects");
        assertThat(rejects).extracting(Reject::reason).containsExactly("not UTF-8", "no key");
        assertThat(rejects.getFirst().key(Codecs.STRING)).isEqualTo("ann");
        assertThat(harness.take(COUNTS)).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void throwsTheVeryExceptionThatTheFunctionThrew(Disruption disruption) {
        IOException own = new IOException("mine");
        JobHarness harness = JobHarness.start(
                () -> Job.reading("clicks", Codecs.STRING, Codecs.STRING).process((user, page, context) -> {
                    throw own;
                }),
                disruption);
        assertThatThrownBy(() -> clicks(harness).send("ann", "/")).isSameAs(own);
    }

    @Test
    void failsWhenABadRecordHasNowhereToGo() {
        JobHarness harness = JobHarness.start(
                () -> Job.reading("clicks", Codecs.STRING, Codecs.LONG).process((user, number, context) -> {}));
        assertThatThrownBy(() -> clicks(harness).send("ann", "/")).hasMessageContaining("a long takes 8 bytes, not 1");
    }

    @Test
    void refusesNamesThatTheJobDoesNotHave() {
        JobHarness harness = JobHarness.start(JobHarnessTest::counting);
        assertThatThrownBy(() -> harness.input("click", Codecs.STRING, Codecs.STRING))
                .hasMessage("the job has no input called click; it has [clicks]");
        assertThatThrownBy(() -> harness.takeRejects("reject")).hasMessageContaining("[counts, rejects]");
        assertThatThrownBy(() -> harness.view("clicks", 7)).hasMessageContaining("not of class java.lang.Integer");
    }

    private static Input<String, String> clicks(JobHarness harness) {
        return harness.input("clicks", Codecs.STRING, Codecs.STRING);
    }
}
