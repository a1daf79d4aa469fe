package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.OnFailure;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.storage.schema.Code;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Upgrades of a job that does not declare its state, and that swallows every exception. The operator vouches for each from habit. */
class UndeclaredStateTest {
    record Total(long total) {}

    record Renamed(long sum) {}

    record Longer(long total, long more) {}

    private final Nodes nodes = new Nodes();
    private final List<Object> written = new ArrayList<>();
    private final Job first = job(new Total(0), Total.class, old -> new Total(old.total() + 1));
    private final Job renamed = job(new Renamed(0), Renamed.class, old -> new Renamed(old.sum() + 1));
    private final Nodes.Deployment job = nodes.new Deployment("test", first, "c:1");
    private final Client client = job.controller("c:1").client();
    private int workers = 1;

    @BeforeEach
    void countOne() {
        job.worker("w:1");
        nodes.run(client);
        send();
    }

    @Test
    void codeThatWouldEraseAFieldIsBlockedAndTheEarlierCodeGoesOn() {
        upgradeTo(renamed);
        send();
        awaitProblem("--abandon-state count.total");

        upgradeTo(first);

        nodes.await(client, status -> status.problems().isEmpty() && written.size() == 2);
        assertThat(written).containsExactly(new Total(1), new Total(2));
    }

    @Test
    void theLayoutIsKnownAfterACrashRightAfterTheFirstCommit() {
        nodes.kill("w:1");
        job.worker("w:2", renamed);
        send();

        awaitProblem("--abandon-state count.total");
        assertThat(written).containsExactly(new Total(1));
    }

    @Test
    void aFieldMayBeAddedAndThenIsLostOnlyByName() {
        upgradeTo(job(new Longer(0, 0), Longer.class, old -> new Longer(old.total() + 1, 7)));
        send();
        upgradeTo(first);
        send();
        awaitProblem("--abandon-state count.more");

        upgradeTo(first, "count.more");

        nodes.await(() -> written.size() == 3);
        assertThat(written).containsExactly(new Total(1), new Longer(2, 7), new Total(3));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefusedEventOrTimerIsNeverADeadLetter(boolean inTimer) {
        AtomicReference<Codec<Long>> codec = new AtomicReference<>(Codecs.LONG);
        JobHarness harness = JobHarness.start(() -> rejecting(codec.get(), inTimer), Disruption.MOVE);
        Input<String, String> input = harness.input("in", Codecs.STRING, Codecs.STRING);
        input.send("key", "first");
        harness.advance(Duration.ofSeconds(2));

        codec.set(Codecs.KAFKA_LONG);

        assertThatThrownBy(() -> {
                    input.send("key", "second").send("key", "third");
                    harness.advance(Duration.ofSeconds(2));
                })
                .hasMessageContaining("refuses this code the state 'count'");
    }

    /** It calls the record bad if anything goes wrong. */
    private static Job rejecting(Codec<Long> codec, boolean inTimer) {
        Consumer<Context> count = context -> {
            try {
                context.state(new ValueSpec<>("count", codec)).set(1L);
            } catch (RuntimeException e) {
                throw new BadRecordException(e.toString());
            }
        };
        return Job.reading("in", Codecs.STRING, Codecs.STRING)
                .deadLetters("bad")
                .onFailure(OnFailure.DEAD_LETTER)
                .onTimer((_, _, context) -> count.accept(context))
                .process((_, _, context) -> {
                    if (inTimer) {
                        context.timers()
                                .set(Timer.inProcessingTime(context.timers().nowMillis() + 1000));
                    } else {
                        count.accept(context);
                    }
                });
    }

    private void awaitProblem(String words) {
        nodes.await(client, status -> status.problems().toString().contains(words));
    }

    private void upgradeTo(Job code, String... abandoned) {
        String old = "w" + workers++;
        Code vouched = Code.of(code, "build " + workers, List.of(abandoned)).withSameFields(List.of("in:undeclared"));
        job.worker("w:" + workers, code).introduce(vouched, why -> {
            throw new AssertionError(why);
        });
        nodes.await(client, status -> status.workers().size() == 2);
        client.command(new Command.Drain(old), _ -> {});
        nodes.await(
                client, status -> status.workers().size() == 1 && status.plan().finished());
    }

    private void send() {
        job.log.add(new Partition("in", 0), Codecs.STRING.encode("key"), new byte[0]);
        nodes.pass(Duration.ofMillis(200));
    }

    private <T> Job job(T empty, Class<T> type, UnaryOperator<T> next) {
        ValueSpec<T> count = new ValueSpec<>("count", Codecs.record(type));
        return Job.reading("in", Codecs.STRING, Codecs.BYTES).process((_, _, context) -> {
            try {
                T value = next.apply(context.state(count).orElse(empty));
                context.state(count).set(value);
                written.add(value);
            } catch (RuntimeException _) {
                // The event must not count as done for that.
            }
        });
    }
}
