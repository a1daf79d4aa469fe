package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.CopyingCodec;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.OnFailure;
import dev.tidewater.api.Output;
import dev.tidewater.api.Service;
import dev.tidewater.api.Stage;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.client.Client;
import java.io.IOError;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.ServiceConfigurationError;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** An error that left the engine would end a worker's process. Here it would come out of the call that sends. */
class JobErrorsTest {
    private static final Output<String, String> OUT = Output.appends("out", Codecs.STRING, Codecs.STRING);

    @SuppressWarnings("OverrideThrowableToString") // A job may.
    private static final class Unprintable extends Error {
        private static final long serialVersionUID = 1L;

        @Override
        public String getMessage() {
            throw new UnsupportedOperationException();
        }
    }

    static Stream<Supplier<Error>> errors() {
        return Stream.of(
                () -> new Error("unreachable"),
                () -> new ServiceConfigurationError("no provider"),
                () -> new IOError(new IOException()),
                Unprintable::new);
    }

    @ParameterizedTest
    @MethodSource("errors")
    void anErrorOfAFunctionFailsOnlyItsEvent(Supplier<Error> error) {
        requireOneDeadLetter(() -> stage().process((key, word, context) -> context.emit(OUT, key, check(word, error))));
    }

    @ParameterizedTest
    @MethodSource({"errors", "failuresOfTheJvm"})
    void anErrorOfAnEventTimeFunctionFailsOnlyItsEvent(Supplier<Error> error) {
        requireContained(
                error,
                () -> stage().eventTime(
                                EventTime.<String>of(word -> check(word, error).length(), Duration.ofDays(1))
                                        .aheadAtMost(Duration.ofDays(1)))
                        .process((key, word, context) -> context.emit(OUT, key, word)));
    }

    @ParameterizedTest
    @MethodSource({"errors", "failuresOfTheJvm"})
    void anErrorOfAServiceFailsOnlyItsEvent(Supplier<Error> error) {
        Service<String, String> service = Service.of("check", word -> check(word, error));
        requireContained(
                error,
                () -> stage().process((key, word, context) -> context.emit(OUT, key, context.call(service, word))));
    }

    @ParameterizedTest
    @MethodSource({"errors", "failuresOfTheJvm"})
    void anErrorOfAHotKeysCodecFailsOnlyItsEvent(Supplier<Error> error) {
        Codec<String> codec = new CopyingCodec<>() {
            @Override
            public byte[] encode(String word) {
                return Codecs.STRING.encode(check(word, error));
            }

            @Override
            public String decode(byte[] bytes, int offset, int length) {
                return Codecs.STRING.decode(bytes, offset, length);
            }

            @Override
            public String copy(String word) {
                return word;
            }

            @Override
            public int maxBytes() {
                return 16;
            }
        };
        requireContained(
                error,
                () -> stage().process((key, word, context) -> {
                    context.state(new ValueSpec<>("last", codec)).set(word);
                    context.emit(OUT, key, word);
                }));
    }

    @ParameterizedTest
    @MethodSource({"errors", "failuresOfTheJvm"})
    void anErrorOfAViewFailsOnlyItsRead(Supplier<Error> error) {
        JobHarness job = JobHarness.start(() -> stage().answering((key, _) -> Codecs.STRING.encode(check(key, error)))
                .process((_, _, _) -> {}));

        assertThatThrownBy(() -> job.view("in", "bad")).hasMessageContaining("the job's view threw");
        assertThat(job.view("in", "good")).hasValue("good");
    }

    @Test
    void aViewWhoseAnswerACodecRefusesDoesNotSayThatTheKeyHasNoState() {
        JobHarness job = JobHarness.start(() -> stage().answering((key, _) -> Codecs.STRING.encode(key.substring(0, 1)))
                .process((_, _, _) -> {}));

        assertThatThrownBy(() -> job.view("in", Character.toString(0x1F30A)))
                .hasMessageContaining("the job's view threw")
                .hasMessageContaining("BadRecordException");
        assertThat(job.view("in", "good")).hasValue("g");
    }

    @Test
    void aRangeThatIsBlockedQuotesOnlyTheStartOfAHugeReason() {
        JobHarness job = JobHarness.start(() -> Job.reading("in", Codecs.STRING, Codecs.STRING)
                .process((_, word, _) -> {
                    throw new BadRecordException(word.repeat(1 << 20));
                }));

        assertThatThrownBy(() -> job.input("in", Codecs.STRING, Codecs.STRING).send("k", "x"))
                .hasMessageContaining("blocked at offset 0")
                .satisfies(stuck -> assertThat(stuck.getMessage().length()).isLessThan(20_000));
    }

    @Test
    void anExhaustedHeapIsNotBlamedOnAnEvent() {
        JobHarness job = JobHarness.start(() -> stage().process((_, word, _) -> check(word, OutOfMemoryError::new)));

        assertThatThrownBy(() -> job.input("in", Codecs.STRING, Codecs.STRING).send("k", "bad"))
                .isInstanceOf(OutOfMemoryError.class);
    }

    @Test
    void aReadersKeyThatItsCodecTakesForAHugeLengthEndsNoWorker() {
        Codec<String> prefixed = new Codec<>() {
            @Override
            public byte[] encode(String text) {
                return Codecs.STRING.encode(text);
            }

            @Override
            public String decode(byte[] bytes, int offset, int length) {
                // As an array of that length would.
                throw new OutOfMemoryError(
                        ByteBuffer.wrap(bytes, offset, length).getInt() + " bytes");
            }
        };
        Nodes nodes = new Nodes();
        Nodes.Deployment job = nodes
        .new Deployment(
                "test",
                Job.reading("in", prefixed, Codecs.STRING)
                        .answering((_, _) -> new byte[0])
                        .process((_, _, _) -> {}),
                "c:1");
        Client client = job.controller("c:1").client();
        job.worker("w:1");
        nodes.run(client);

        Throwable ending = catchThrowable(
                () -> nodes.<ReadAnswer>ask(then -> client.read(Codecs.STRING.encode("abcd"), false, then)));

        assertThat(ending).isNull();
    }

    @ParameterizedTest
    @EnumSource(Disruption.class)
    void aKeyInTheJobsOwnCodecHasAViewWhateverKindOfStateItHas(Disruption disruption) {
        Codec<String> own = new Codec<>() {
            @Override
            public byte[] encode(String text) {
                return Codecs.STRING.encode(text);
            }

            @Override
            public String decode(byte[] bytes, int offset, int length) {
                return Codecs.STRING.decode(bytes, offset, length);
            }
        };
        MapSpec<String, String> entries = new MapSpec<>("entries", Codecs.STRING, Codecs.STRING);
        ValueSpec<String> value = new ValueSpec<>("value", Codecs.STRING);
        JobHarness job = JobHarness.start(
                () -> Job.reading("in", own, Codecs.STRING)
                        .answering((key, _) -> Codecs.STRING.encode(key))
                        .process((key, word, context) -> {
                            if (key.equals("map")) {
                                context.state(entries).put(word, word);
                            } else {
                                context.state(value).set(word);
                            }
                        }),
                disruption);

        job.input("in", own, Codecs.STRING).send("map", "a").send("value", "b").send("last", "c");

        assertThat(job.view("in", "map")).contains("map");
        assertThat(job.view("in", "value")).contains("value");
        assertThat(job.view("in", "none")).isEmpty();
    }

    static Stream<Supplier<Error>> failuresOfTheJvm() {
        return Stream.of(InternalError::new, () -> new Error("a library's wrapper", new OutOfMemoryError()));
    }

    @ParameterizedTest
    @MethodSource("failuresOfTheJvm")
    void aFailureOfTheJvmBlocksItsEventAndMakesNoDeadLetter(Supplier<Error> error) {
        requireBlock(stage().process((_, word, _) -> check(word, error)));
    }

    private static void requireBlock(Job failing) {
        Nodes nodes = new Nodes();
        Nodes.Deployment job = nodes.new Deployment("test", failing, "c:1");
        Client client = job.controller("c:1").client();
        job.worker("w:1");
        nodes.run(client);

        job.log.add(new Partition("in", 0), Codecs.STRING.encode("k"), Codecs.STRING.encode("bad"));

        nodes.await(client, status -> status.problems().toString().contains("blocked at offset 0"));
    }

    @Test
    void aTimeoutOfForEverCanBeCountedInNanoseconds() {
        Service<String, String> service =
                Service.<String, String>of("echo", word -> word).withTimeout(ChronoUnit.FOREVER.getDuration());

        assertThat(service.timeout().toNanos()).isPositive();
    }

    /** A failure of the JVM says nothing of its event, which is therefore blocked and not rejected. */
    private static void requireContained(Supplier<Error> error, Supplier<Job> job) {
        Error thrown = error.get();
        if (thrown instanceof InternalError || thrown.getCause() instanceof OutOfMemoryError) {
            requireBlock(job.get());
        } else {
            requireOneDeadLetter(job);
        }
    }

    private static Stage.Builder<String, String> stage() {
        return Job.reading("in", Codecs.STRING, Codecs.STRING)
                .writing(OUT)
                .deadLetters("rejects")
                .onFailure(OnFailure.DEAD_LETTER);
    }

    private static String check(String word, Supplier<Error> error) {
        if (word.equals("bad")) {
            throw error.get();
        }
        return word;
    }

    private static void requireOneDeadLetter(Supplier<Job> jobs) {
        JobHarness job = JobHarness.start(jobs);
        Input<String, String> input = job.input("in", Codecs.STRING, Codecs.STRING);

        job.atOnce(() -> input.send("k", "good").send("k", "bad"));

        assertThat(job.take(OUT)).containsExactly(Map.entry("k", "good"));
        assertThat(job.takeRejects("rejects")).hasSize(1);
    }
}
