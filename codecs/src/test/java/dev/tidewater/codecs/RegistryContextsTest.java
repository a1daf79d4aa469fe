package dev.tidewater.codecs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.api.UnknownSchemaException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two schemas have the same fields in opposite orders, so a record of 12 Wh at 230 V is read as 230 Wh under the wrong one. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class RegistryContextsTest {
    private static final String RIGHT = schema("wh", "volts");
    private static final String SWAPPED = schema("volts", "wh");

    private final ContextsRegistry server;
    private final SchemaRegistryCodec<GenericRecord> codec;

    RegistryContextsTest(boolean isOldServer) throws IOException {
        server = new ContextsRegistry(isOldServer);
        codec = codecAt(server.url());
    }

    @AfterEach
    void stop() {
        server.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"in-value", "in-grid.Use", "grid.Use"})
    void anIdIsReadInTheContextOfItsSubjectUnderEachNamingStrategy(String subject) {
        server.add("other-value", SWAPPED);
        server.add(":.linked:" + subject, RIGHT);

        assertThat(read(stageOf("in", codec).valueCodec(), 1)).isEqualTo(12L);
    }

    @Test
    void theTopicsOwnSubjectComesBeforeItsRecordsName() {
        server.add("in-value", RIGHT);
        server.add(":.linked:grid.Use", SWAPPED);

        assertThat(read(stageOf("in", codec).valueCodec(), 1)).isEqualTo(12L);
    }

    @Test
    void oneCodecReadsOneIdDifferentlyInKeysValuesAndOtherTopicsAndStaysEqualToItself() {
        server.add("in-value", SWAPPED);
        server.add(":.keys:in-key", RIGHT);
        server.add(":.rows:table-value", RIGHT);
        Stage<GenericRecord, GenericRecord> stage = stageOf("in", codec);

        assertThat(read(stage.valueCodec(), 1)).isEqualTo(230L);
        assertThat(read(stage.keyCodec(), 1)).isEqualTo(12L);
        assertThat(read(stageOf("in", OneSchemaKeys.of(codec, 1)).keyCodec(), 1))
                .isEqualTo(12L);
        assertThat(read(new BroadcastTable<>("table", codec, codec).valueCodec(), 1))
                .isEqualTo(12L);
        assertThat(stage.valueCodec()).isEqualTo(codec).hasSameHashCodeAs(codec);
        assertThat(stage.keyCodec()).isEqualTo(stageOf("other", codec).keyCodec());
    }

    @ParameterizedTest
    @ValueSource(strings = {"custom", ":.linked:custom", ":.linked:"})
    void aJobMayNameItsSendersSubjectOrContext(String name) {
        server.add("in-value", SWAPPED);
        server.add(":.linked:custom", RIGHT);

        assertThat(read(stageOf("in", codec.withSubject(name)).valueCodec(), 1)).isEqualTo(12L);
    }

    @Test
    void anIdOfNoKnownSubjectIsOfTheOnlyContextOrOfOneThatIsNamed() {
        server.add("custom", SWAPPED);
        assertThat(read(stageOf("in", codec).valueCodec(), 1)).isEqualTo(230L);

        server.add(":.linked:custom", RIGHT);

        assertWaits(stageOf("in", codecAt(server.url())).valueCodec());
        assertThat(read(stageOf("in", codec.withSubject(":.:")).valueCodec(), 1))
                .isEqualTo(230L);
        assertThat(read(
                        stageOf("in", codecAt(server.url() + "/contexts/.linked"))
                                .valueCodec(),
                        1))
                .isEqualTo(12L);
    }

    @Test
    void aReferenceIsOfTheContextOfItsSchema() {
        server.add("use", SWAPPED);
        server.add(":.linked:use", RIGHT);
        server.add(":.linked:in-value", "\"grid.Use\"", "use");

        assertThat(read(stageOf("in", codec).valueCodec(), 2)).isEqualTo(12L);
    }

    @Test
    void aForbiddenSubjectIsPassedOverOnlyWhereThereIsOneContext() {
        server.forbidden.add("in-value");
        server.add("custom", RIGHT);
        assertThat(read(stageOf("in", codec).valueCodec(), 1)).isEqualTo(12L);

        server.add(":.linked:in-value", SWAPPED);

        Codec<GenericRecord> afresh = stageOf("in", codecAt(server.url())).valueCodec();
        patiently()
                .untilAsserted(
                        () -> assertThatThrownBy(() -> decode(afresh, 1)).hasMessageContaining("several contexts"));
    }

    @Test
    void aForbiddenSubjectIsNotPassedOverIfTheContextsAreForbiddenToo() {
        server.forbidden.addAll(List.of("in-value", "/contexts"));
        server.add("other-value", SWAPPED);
        server.add(":.linked:in-value", RIGHT);
        Codec<GenericRecord> values = stageOf("in", codec).valueCodec();

        patiently()
                .untilAsserted(
                        () -> assertThatThrownBy(() -> decode(values, 1)).hasMessageContaining("several contexts"));
        assertThat(read(stageOf("in", codec.withSubject("other-value")).valueCodec(), 1))
                .isEqualTo(230L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anIdThatReachesItsContextLateIsWaitedFor(boolean isSubjectNamed) {
        server.add("other-value", RIGHT);
        server.add("other-value", SWAPPED);
        server.add(":.linked:in-value", SWAPPED);
        Codec<GenericRecord> values = stageOf("in", isSubjectNamed ? codec.withSubject(":.linked:in-value") : codec)
                .valueCodec();
        patiently()
                .untilAsserted(() -> assertThatThrownBy(() -> decode(values, 2)).hasMessageContaining("no such id"));

        server.add(":.linked:in-value", RIGHT);

        assertThat(read(values, 2)).isEqualTo(12L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSubjectsFirstSchemaThatIsLinkedLateIsWaitedFor(boolean isInBothContexts) {
        server.add("other-value", SWAPPED);
        if (isInBothContexts) {
            server.add("in-value", RIGHT);
        }
        server.add(":.third:more-value", RIGHT);
        Codec<GenericRecord> values = stageOf("in", codec).valueCodec();
        assertWaits(values);

        server.add(":.linked:in-value", RIGHT);

        assertThat(read(values, 1)).isEqualTo(12L);
    }

    @Test
    void aNamedContextIsWaitedForBeforeItExists() {
        server.add("in-value", SWAPPED);
        Codec<GenericRecord> values =
                stageOf("in", codec.withSubject(":.linked:in-value")).valueCodec();
        assertWaits(values);

        server.add(":.linked:in-value", RIGHT);

        assertThat(read(values, 1)).isEqualTo(12L);
    }

    @Test
    void anAliasIsFollowed() {
        server.add("other-value", SWAPPED);
        server.add(":.linked:orders-value", RIGHT);
        server.aliases.put("in-value", ":.linked:orders-value");

        assertThat(read(stageOf("in", codec).valueCodec(), 1)).isEqualTo(12L);
    }

    @Test
    void anOutputTakesAnIdOfAnotherContextOnlyIfItsReadersWouldFindThatSchema() throws IOException {
        SchemaText own = new SchemaText(SchemaRegistry.Type.AVRO, RIGHT);
        server.add("out-value", SWAPPED);
        server.add(":.linked:out-value", RIGHT);
        server.add(":.other:copy-value", RIGHT);

        assertThat(SchemaRegistry.at(server.url()).idOf("copy-value", own)).isEqualTo(1);
        int id = SchemaRegistry.at(server.url()).idOf("out-value", own);

        assertThat(read(stageOf("out", codec).valueCodec(), id)).isEqualTo(12L);
    }

    @Test
    void anOutputsReferenceIsToTheVersionThatWasFound() throws IOException {
        SchemaText use = new SchemaText("AVRO", "use", RIGHT, List.of());
        SchemaText own = new SchemaText("AVRO", "", "\"grid.Use\"", List.of(use));
        server.add("use", SWAPPED);
        server.add(":.linked:use", RIGHT);

        int id = SchemaRegistry.at(server.url()).idOf("out-value", own);
        int idInContext = SchemaRegistry.at(server.url()).idOf(":.own:copy-value", own);

        assertThat(read(stageOf("out", codec).valueCodec(), id)).isEqualTo(12L);
        assertThat(read(stageOf("copy", codec).valueCodec(), idInContext)).isEqualTo(12L);
        assertThat(server.latestOf(":.own:use").path("schema").asText()).isEqualTo(RIGHT);
    }

    private static SchemaRegistryCodec<GenericRecord> codecAt(String url) {
        return AvroCodec.of(new Schema.Parser().parse(RIGHT)).in(SchemaRegistry.at(url));
    }

    @SuppressWarnings("unchecked")
    private static Stage<GenericRecord, GenericRecord> stageOf(String topic, Codec<GenericRecord> codec) {
        return (Stage<GenericRecord, GenericRecord>) Job.reading(topic, codec, codec)
                .process((key, value, context) -> {})
                .stages()
                .get(0);
    }

    private static void assertWaits(Codec<GenericRecord> codec) {
        patiently()
                .untilAsserted(() -> assertThatThrownBy(() -> decode(codec, 1)).hasMessageContaining("no such id"));
    }

    private static Object read(Codec<GenericRecord> codec, int id) {
        return patiently().until(() -> decode(codec, id), value -> true);
    }

    private static Object decode(Codec<GenericRecord> codec, int id) {
        byte[] record = {0, 0, 0, 0, (byte) id, 0x18, (byte) 0xcc, 3};
        return codec.decodeInput(record, 0, record.length).get("wh");
    }

    private static ConditionFactory patiently() {
        return await().atMost(Duration.ofSeconds(30))
                .pollInterval(Duration.ofMillis(10))
                .ignoreException(UnknownSchemaException.class);
    }

    private static String schema(String first, String second) {
        return "{'type':'record','name':'grid.Use','fields':[{'name':'%s','type':'long'},{'name':'%s','type':'long'}]}"
                .formatted(first, second)
                .replace('\'', '"');
    }
}
