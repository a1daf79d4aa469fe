package dev.tidewater.testkit;

import static dev.tidewater.testkit.MeterCodecs.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.controller.log.SchemaHistory;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.storage.checkpoint.StateNote;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.schema.Trust;
import dev.tidewater.engine.storage.schema.UndeclaredStates;
import dev.tidewater.engine.wire.WireFormat;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Upgrades that change a hand-written codec. Each version is compiled and loaded apart, as a job's jar is. */
class ChangedCodecTest {
    @TempDir
    private Path directory;

    private int versions;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            int used, int fed  | int fed, int used
            DAY, NIGHT         | NIGHT, DAY
            (byte) number      | (byte) ~number
            codec(1,           | codec(2,
            number -> number   | number -> -number
            first, bytes[at + 1] | bytes[at + 1], first
            """)
    void aHandWrittenCodecThatGivesTheSameBytesAnotherMeaningIsRefused(String before, String after) throws Exception {
        SchemaHistory running = ranAs(code(SOURCE));
        Code changed = code(SOURCE.replace(before, after));

        assertThat(running.obstacleTo(changed).orElse("")).contains("has changed", "--same-fields meter");
        assertThat(running.obstacleTo(changed.withSameFields(List.of("meter")))).isEmpty();
    }

    @Test
    void editsThatTheCodecCannotReachDoNotCountAsAChange() throws Exception {
        String edited = SOURCE.replace(
                        "return () -> System.gc();", "new Object() {};\n Runnable more = () -> {};\n return more;")
                .replace("first", "renamed")
                .replace("Tariff", "Rate");

        assertThat(ranAs(code(SOURCE)).obstacleTo(code(edited))).isEmpty();
    }

    @Test
    void norDoesANewFormatThatListsTheOld() throws Exception {
        String next = SOURCE.replace("(byte) number", "(byte) ~number")
                .replace(
                        "\"meter/1\"; }",
                        "\"meter/2\"; } public java.util.Set<String> olderFormats() { return java.util.Set.of(\"meter/1\"); }");

        assertThat(ranAs(code(SOURCE)).obstacleTo(code(next))).isEmpty();
    }

    @Test
    void anotherJarIsVouchedForOnceAfterAReleaseThatTookNoFingerprints() throws Exception {
        Job job = declaring(compile(SOURCE));
        SchemaHistory earlier = ranAs(new Code("old", JobSchema.of(job, List.of()), List.of()));
        Code other = Code.of(job, "other", List.of());

        assertThat(earlier.obstacleTo(Code.of(job, "old", List.of()))).isEmpty();
        assertThat(earlier.obstacleTo(other).orElse("")).contains("was not recorded");
        assertThat(earlier.with(other.withSameFields(List.of("meter"))).obstacleTo(code(SOURCE)))
                .isEmpty();
    }

    @Test
    void aCodecWithAFieldThatDiffersInEachProcessDoesNotGrowTheControlState() throws Exception {
        String source = SOURCE.replace(
                "public String format()",
                "final String id = java.util.UUID.randomUUID().toString(); public String format()");
        Code first = Code.of(declaring(compile(source)), "one jar", List.of());
        Code restarted = Code.of(declaring(compile(source)), "one jar", List.of());

        assertThat(restarted.schema()).isNotEqualTo(first.schema());
        assertThat(ranAs(first).obstacleTo(restarted)).isEmpty();
        assertThat(ranAs(first).with(restarted).writers()).containsExactly(first.schema());
    }

    @Test
    void oneWordCoversTheUndeclaredStateWhoseCodecsWereNotRecordedButNoneThatHasChanged() throws Exception {
        ValueSpec<?> meter = new ValueSpec<>("meter", compile(SOURCE));
        ValueSpec<?> changed = new ValueSpec<>("meter", compile(SOURCE.replace("DAY, NIGHT", "NIGHT, DAY")));
        UndeclaredStates.OfRange first = rangeOf("first", List.of());
        assertThat(first.use(meter)).isEmpty();
        List<StateNote> recorded = first.drain();
        List<StateNote> unrecorded = List.of(withoutPrints(recorded.getFirst()));

        assertThat(rangeOf("second", unrecorded).use(meter).orElse("")).contains("was not recorded");
        assertThat(rangeOf("second", unrecorded, "in:undeclared").use(meter)).isEmpty();
        assertThat(rangeOf("second", recorded, "in:undeclared").use(changed).orElse(""))
                .contains("has changed");
    }

    private static UndeclaredStates.OfRange rangeOf(String build, List<StateNote> notes, String... sameFields) {
        Job job = Job.reading("in", Codecs.STRING, Codecs.BYTES).process((_, _, _) -> {});
        Code code = Code.of(job, build, List.of()).withSameFields(List.of(sameFields));
        return new UndeclaredStates(job.stages().getFirst(), code, Trust.USUAL).ofRange(notes);
    }

    private static StateNote withoutPrints(StateNote note) {
        WireFormat<JobSchema> format = new WireFormat<>(JobSchema.class, 1);
        JobSchema schema =
                format.decode(Base64.getDecoder().decode(note.layout())).withPrints(List.of());
        return new StateNote(note.state(), Base64.getEncoder().encodeToString(format.encode(schema)), note.build());
    }

    @Test
    void aChangedCodecOfUndeclaredStateBlocksItsRange() throws Exception {
        List<String> used = new ArrayList<>();
        Job first = undeclared(compile(SOURCE), used);
        Job second = undeclared(compile(SOURCE.replace("DAY, NIGHT", "NIGHT, DAY")), used);
        Nodes nodes = new Nodes();
        Nodes.Deployment job = nodes.new Deployment("test", first, "c:1");
        Client client = job.controller("c:1").client();
        job.worker("w:1").introduce(Code.of(first, "first", List.of()), Assertions::fail);
        nodes.run(client);
        job.log.add(new Partition("in", 0), new byte[] {'k'}, new byte[0]);
        nodes.pass(Duration.ofMillis(200));

        // The word that gets it admitted does not excuse a codec that is known to have changed.
        Code vouched = Code.of(second, "second", List.of()).withSameFields(List.of("in:undeclared"));
        job.worker("w:2", second).introduce(vouched, Assertions::fail);
        nodes.await(client, status -> status.workers().size() == 2);
        client.command(new Command.Drain("w1"), _ -> {});
        nodes.await(client, status -> status.workers().size() == 1);
        job.log.add(new Partition("in", 0), new byte[] {'k'}, new byte[0]);

        nodes.await(client, status -> status.problems().toString().contains("--same-fields meter"));
        assertThat(used).hasSize(1);
    }

    private static <T> Job undeclared(Codec<T> codec, List<String> used) {
        return Job.reading("in", Codecs.STRING, Codecs.BYTES).process((key, _, context) -> {
            context.state(new ValueSpec<>("meter", codec)).set(codec.decode(new byte[3], 0, 3));
            used.add(key);
        });
    }

    private static SchemaHistory ranAs(Code code) {
        return new SchemaHistory(Optional.empty(), List.of(), Optional.empty()).with(code);
    }

    private Code code(String source) {
        return Code.of(declaring(compile(source)), "build " + versions, List.of());
    }

    private static Job declaring(Codec<?> codec) {
        return Job.reading("in", Codecs.STRING, Codecs.BYTES)
                .keeping(new ValueSpec<>("meter", codec))
                .process((_, _, _) -> {});
    }

    private Codec<?> compile(String source) {
        versions++;
        return MeterCodecs.compile(source, directory);
    }
}
