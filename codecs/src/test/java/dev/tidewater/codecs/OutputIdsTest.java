package dev.tidewater.codecs;

import static dev.tidewater.codecs.InputChecks.framed;
import static dev.tidewater.codecs.InputChecks.record;
import static dev.tidewater.codecs.SchemaRegistry.Type.AVRO;
import static dev.tidewater.codecs.SchemaRegistry.Type.PROTOBUF;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Duration;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Output;
import dev.tidewater.api.RemoteSchemaCodec;
import dev.tidewater.api.UnknownSchemaException;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.Test;

class OutputIdsTest {
    record Id(long id) {}

    record Renamed(long id) {}

    record Wider(long id, long region) {}

    private final MemorySchemaRegistry registry = SchemaRegistry.inMemory();

    @Test
    void aProtobufKeyKeepsItsIdAndItsPlaceWhenItsFileChanges() {
        int id = registry.register(
                "accounts-key",
                PROTOBUF,
                "message Account {} message Duration { int64 seconds = 1; int32 nanos = 2; }");

        assertThat(published(
                        ProtobufCodec.of(Duration.parser()).in(registry),
                        Duration.newBuilder().setSeconds(7).build()))
                .isEqualTo(framed(id, "02020807"));
    }

    @Test
    void anAvroKeyKeepsItsIdWhenItsDocChanges() {
        int id = registry.register("accounts-key", AVRO, record("{'name':'id','type':'long'}"));
        Schema now = new Schema.Parser().parse(record("{'name':'id','type':'long','doc':'new'}"));

        assertThat(published(
                        AvroCodec.of(now).in(registry),
                        new GenericRecordBuilder(now).set("id", 1L).build()))
                .isEqualTo(framed(id, "02"));
    }

    @Test
    void aJsonKeyKeepsItsIdWhenItsClassIsRenamed() {
        byte[] before = published(JsonCodec.of(Id.class).in(registry), new Id(1));

        assertThat(published(JsonCodec.of(Renamed.class).in(registry), new Renamed(1)))
                .isEqualTo(before);
    }

    @Test
    void upsertsUnderAnotherKeyWaitUntilTheJobNamesTheSubject() {
        published(JsonCodec.of(Id.class).in(registry), new Id(1));
        SchemaRegistryCodec<Wider> wider = JsonCodec.of(Wider.class).in(registry);

        assertThatThrownBy(() -> published(wider, new Wider(1, 2)))
                .isInstanceOf(UnknownSchemaException.class)
                .hasMessageContaining("withSubject(\"accounts-key\")");
        assertThat(registry.schemasOf("accounts-key")).hasSize(1);
        assertThat(published(wider.withSubject("accounts-key"), new Wider(1, 2)))
                .startsWith(framed(2, ""));
    }

    @Test
    void aPublishedKeyKeepsItsIdWhenOthersRegisterItsNextSchema() {
        RemoteSchemaCodec<Id> first = keysAfter(List.of(), "{}");
        byte[] before = first.encodeOutput(new Id(1));
        String next = "{\"title\":\"Id\"}";
        registry.register("accounts-key", SchemaRegistry.Type.JSON, next);

        assertThat(keysAfter(List.of(first.outputSchemaId().orElseThrow()), next)
                        .encodeOutput(new Id(1)))
                .isEqualTo(before);
    }

    @Test
    void recordedIdsThatThisRegistryLacksOrGivesToOtherSchemasArePassedOver() {
        int otherKey = registry.register("other", SchemaRegistry.Type.JSON, "{\"type\":\"string\"}");
        int otherType = registry.register("other", AVRO, "\"long\"");
        int garbled = registry.register("other", SchemaRegistry.Type.JSON, "{");

        assertThat(keysAfter(List.of(99, otherKey, otherType, garbled), "{}").outputSchemaId())
                .hasValue(garbled + 1);
    }

    @Test
    void aKeyWhoseOwnSchemaIsRecordedKeepsItBesideAnEarlierOneOfTheSameShape() {
        String site = "{\"title\":\"Site\"}";
        int meters = registry.register("accounts-key", SchemaRegistry.Type.JSON, "{\"title\":\"Meter\"}");
        int sites = registry.register("accounts-key", SchemaRegistry.Type.JSON, site);

        assertThat(keysAfter(List.of(meters, sites), site).outputSchemaId()).hasValue(sites);
    }

    @Test
    void outputsThatShareACodecAndItsSubjectEachKeepTheirOwnId() {
        String next = "{\"title\":\"Id\"}";
        int first = registry.register("Id", SchemaRegistry.Type.JSON, "{}");
        int second = registry.register("Id", SchemaRegistry.Type.JSON, next);
        Codec<Id> shared = JsonCodec.of(Id.class).in(registry, next).withSubject("Id");
        var old = (RemoteSchemaCodec<Id>)
                Output.upserts("a", shared, Codecs.STRING).keyCodec();
        var added = (RemoteSchemaCodec<Id>)
                Output.upserts("b", shared, Codecs.STRING).keyCodec();

        old.onPublishedWith(List.of(first));
        added.onPublishedWith(List.of());

        assertThat(old.outputSchemaId()).hasValue(first);
        assertThat(added.outputSchemaId()).hasValue(second);
    }

    private RemoteSchemaCodec<Id> keysAfter(List<Integer> recorded, String schema) {
        RemoteSchemaCodec<Id> keys = (RemoteSchemaCodec<Id>)
                Output.upserts("accounts", JsonCodec.of(Id.class).in(registry, schema), Codecs.STRING)
                        .keyCodec();
        // As the warm-up of a worker does, before it has an assignment.
        assertThat(keys.encodeOutput(new Id(0))).isNotEmpty();
        keys.onPublishedWith(recorded);
        return keys;
    }

    private static <K> byte[] published(Codec<K> keys, K key) {
        return Output.upserts("accounts", keys, Codecs.STRING).keyCodec().encodeOutput(key);
    }
}
