package dev.tidewater.testkit;

import static dev.tidewater.testkit.MeterCodecs.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.storage.schema.Code;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which workers a running job takes when its codec is hand-written. */
@SuppressWarnings("NullAway.Init") // Each test starts the job that it needs.
class CodecExamplesTest {
    private static final String SCALE = "examples.scale";
    private static final String SCALED = SOURCE.replace("* scale", "* scale * Integer.getInteger(\"" + SCALE + "\", 1)")
            .replace("/ scale", "/ scale / Integer.getInteger(\"" + SCALE + "\", 1)");
    private static final String EXAMPLES = SCALED.replace("public String format()", """
            public java.util.Map<String, Meter> examples() { return java.util.Map.of("night", new Meter(10, 3, Tariff.NIGHT)); }
            public String format()""");
    private static final String LONGER = EXAMPLES.replace("ordinal())}", "ordinal()), 7}");
    private static final String SECOND_FORMAT = LONGER.replace(
            "\"meter/1\"; }",
            "\"meter/2\"; } public java.util.Set<String> olderFormats() { return java.util.Set.of(\"meter/1\"); }");

    @TempDir
    private Path directory;

    private final Nodes nodes = new Nodes();
    private BiFunction<Stage.Builder<String, byte[]>, Codec<?>, Job> shape =
            (stage, codec) -> stage.keeping(new ValueSpec<>("meter", codec)).process((_, _, _) -> {});
    private Nodes.Deployment job;
    private Client client;
    private int workers = 1;
    private String active = "w1";

    @AfterEach
    void clearTheSetting() {
        System.clearProperty(SCALE);
    }

    @Test
    void aCodecWhoseMeaningComesFromASettingIsRefusedWhenThatChanges() {
        start(SCALED);
        System.setProperty(SCALE, "2");

        assertThat(moveTo(SCALED, "second")).contains("examples()", "--same-fields meter");
    }

    @Test
    void withoutExamplesEachNewBuildIsVouchedForOnce() {
        start(SCALED);

        assertThat(moveTo(SCALED, "first")).isEmpty();
        assertThat(moveTo(SCALED, "second", "meter")).isEmpty();
        assertThat(moveTo(SCALED, "second")).isEmpty();
        assertThat(moveTo(SCALED, "first")).isEmpty();
        assertThat(moveTo(SCALED, "third")).contains("--same-fields meter");
    }

    @Test
    void withThemEvenARestartIsRefusedAndNoWordHelps() {
        shape = (stage, codec) -> stage.expiring(
                        new ValueSpec<>("meter", codec), Ttl.inProcessingTime(Duration.ofDays(1)))
                .process((_, _, _) -> {});
        start(EXAMPLES);
        System.setProperty(SCALE, "2");

        assertThat(moveTo(EXAMPLES, "first")).contains("misreads", "'night'", "Meter[used=5,");
        assertThat(moveTo(EXAMPLES, "second", "meter", "meter.ttl")).contains("misreads");
    }

    @Test
    void aRestartWithTheSameBytesIsSentNothingToDecode() {
        start(EXAMPLES);
        nodes.wiretap = message -> assertThat(message).isNotInstanceOf(Message.Trial.class);

        assertThat(moveTo(EXAMPLES, "first")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DAY, NIGHT | NIGHT, DAY
            codec(1,   | codec(2,
            """)
    void codeThatGivesTheBytesAnotherMeaningIsRefused(String before, String after) {
        start(EXAMPLES);

        assertThat(moveTo(EXAMPLES.replace(before, after), "second")).contains("misreads");
        assertThat(moveTo(SECOND_FORMAT.replace(before, after), "second")).contains("misreads");
    }

    @Test
    void aHarmlessEditAndANewFormatNeedNoWord() {
        start(EXAMPLES);

        assertThat(moveTo(edited(EXAMPLES), "second")).isEmpty();
        assertThat(moveTo(SECOND_FORMAT, "third")).isEmpty();
        assertThat(moveTo(edited(SECOND_FORMAT), "fourth")).isEmpty();
    }

    @Test
    void otherBytesUnderTheSameFormatNeedIt() {
        start(EXAMPLES);

        assertThat(moveTo(LONGER, "second")).contains("has changed", "--same-fields meter");
    }

    @Test
    void soDoesAnEditWhileAnOlderFormatHasNoExample() {
        start(SCALED);

        assertThat(moveTo(SECOND_FORMAT, "second", "meter")).isEmpty();
        assertThat(moveTo(SECOND_FORMAT, "third")).isEmpty();
        assertThat(moveTo(edited(SECOND_FORMAT), "fourth")).contains("--same-fields meter");
    }

    @Test
    void soDoesDroppingAnExampleOnce() {
        String renamed = EXAMPLES.replace("\"night\"", "\"late\"");
        start(EXAMPLES);

        assertThat(moveTo(renamed, "second")).contains("--same-fields meter");
        assertThat(moveTo(renamed, "second", "meter")).isEmpty();
        assertThat(moveTo(renamed, "third")).isEmpty();
    }

    @Test
    void aKeyMustHaveTheSameBytes() {
        shape = (stage, codec) ->
                stage.keeping(new MapSpec<>("meter", codec, Codecs.LONG)).process((_, _, _) -> {});
        start(EXAMPLES);

        assertThat(moveTo(LONGER, "second", "meter")).contains("stored keys would not be found");
    }

    @Test
    void aCodecMustReadItsOwnExamples() {
        assertThatThrownBy(() -> start(EXAMPLES.replace("int used, int fed", "int fed, int used")))
                .hasMessageContaining("cannot read its own bytes for the example 'night'");
    }

    @Test
    void oneRefusalNamesEveryWord() {
        shape = (stage, codec) -> stage.keeping(
                        new ValueSpec<>("last year", codec),
                        new ValueSpec<>("meter", codec),
                        new ValueSpec<>("ours", Codecs.LONG))
                .process((_, _, context) ->
                        context.state(new ValueSpec<>("count", Codecs.LONG)).set(1L));
        start(SCALED);
        job.log.add(new Partition("in", 0), new byte[] {'k'}, new byte[0]);
        nodes.pass(job.settings.failureTimeout());

        assertThat(moveTo(SCALED, "second", "meter"))
                .endsWith("with --same-fields 'last year' --same-fields meter --same-fields in:undeclared");
        assertThat(moveTo(SCALED, "second", "last year", "meter", "in:undeclared"))
                .isEmpty();
    }

    private static String edited(String source) {
        return source.replace("(byte) number", "(byte) (number & 255)");
    }

    private void start(String source) {
        Job first = jobOf(source);
        job = nodes.new Deployment("test", first, "c:1");
        client = job.controller("c:1").client();
        job.worker("w:1").introduce(Code.of(first, "first", List.of()), Assertions::fail);
        nodes.run(client);
    }

    /** Returns the refusal, if there is one. Otherwise the new worker has taken over. */
    private String moveTo(String source, String build, String... words) {
        Job code = jobOf(source);
        List<String> refusals = new ArrayList<>();
        job.worker("w:" + ++workers, code)
                .introduce(Code.of(code, build, List.of()).withSameFields(List.of(words)), refusals::add);
        nodes.await(client, status -> !refusals.isEmpty() || status.workers().size() == 2);
        if (refusals.isEmpty()) {
            client.command(new Command.Drain(active), _ -> {});
            nodes.await(
                    client,
                    status -> status.workers().size() == 1 && status.plan().finished());
            active = "w" + workers;
        }
        return String.join("", refusals);
    }

    private Job jobOf(String source) {
        return shape.apply(Job.reading("in", Codecs.STRING, Codecs.BYTES), MeterCodecs.compile(source, directory));
    }
}
