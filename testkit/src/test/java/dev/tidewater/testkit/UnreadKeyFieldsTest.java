package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.OnFailure;
import dev.tidewater.api.Output;
import dev.tidewater.api.OutputRecord;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.codecs.AvroCodec;
import dev.tidewater.codecs.JsonCodec;
import dev.tidewater.codecs.MemorySchemaRegistry;
import dev.tidewater.codecs.RegistryCodec;
import dev.tidewater.codecs.SchemaRegistry;
import dev.tidewater.engine.storage.schema.Compatibility;
import dev.tidewater.engine.storage.schema.JobSchema;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.Test;

/** Senders' keys have a shard, which the job's type lacks. */
class UnreadKeyFieldsTest {
    record Id(long id) {}

    record Sharded(long id, String shard) {}

    @JsonIgnoreProperties("shard")
    record WithoutShard(long id) {}

    @JsonIgnoreProperties(ignoreUnknown = true)
    record WithoutOthers(long id) {}

    record Connect(Id payload) {}

    @JsonDeserialize(builder = BuiltConnect.Builder.class)
    record BuiltConnect(Id payload) {
        static final class Builder {
            private Id payload;

            public Builder withPayload(Id id) {
                payload = id;
                return this;
            }

            public BuiltConnect build() {
                return new BuiltConnect(payload);
            }
        }
    }

    record Nested(List<Id> ids) {}

    record Derived(long id) {
        @JsonProperty
        String shard() {
            return "north";
        }
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
    @JsonSubTypes(@JsonSubTypes.Type(value = Person.class, name = "person"))
    sealed interface Party {}

    record Person(long id) implements Party {}

    private static final String NORTH = "{\"id\":7,\"shard\":\"north\"}";
    private static final String SOUTH = "{\"shard\":\"south\",\"id\":7}";
    private static final Codec<Id> IDS = JsonCodec.of(Id.class);
    private static final Output<String, Long> TOTALS = Output.appends("totals", Codecs.STRING, Codecs.LONG);
    private static final Schema ID =
            SchemaBuilder.record("Id").fields().requiredInt("id").endRecord();
    private static final Schema SHARDED = SchemaBuilder.record("Id")
            .fields()
            .requiredInt("id")
            .nullableString("shard", "main")
            .endRecord();

    private final MemorySchemaRegistry registry = SchemaRegistry.inMemory();

    @Test
    void aJsonKeyWaitsEvenWhereFailuresGoToTheDeadLetters() {
        JobHarness harness = JobHarness.start(() -> summing(IDS));

        assertWaits(() -> send(harness, NORTH, 100));
    }

    @Test
    void itIsAKeyOfItsOwnOnceTheTypeDeclaresTheField() {
        assertThat(totalsOfBothShards(JsonCodec.of(Sharded.class))).containsExactly(100L, 5L);
    }

    @Test
    void itIsTheSameKeyOnceTheTypeIgnoresTheField() {
        assertThat(totalsOfBothShards(JsonCodec.of(WithoutShard.class))).containsExactly(100L, 105L);
        assertThat(totalsOfBothShards(JsonCodec.of(WithoutOthers.class))).containsExactly(100L, 105L);
    }

    @Test
    void theSchemaInKafkaConnectsEnvelopeIsNoFieldOfAKey() {
        assertThat(unreadIn(Connect.class, "{\"schema\":{\"type\":\"struct\"},\"payload\":{\"id\":7}}"))
                .isEmpty();
        assertThat(unreadIn(Connect.class, "{\"schema\":{},\"payload\":" + NORTH + "}"))
                .contains("shard");
        assertThat(unreadIn(Id.class, "{\"id\":7,\"schema\":\"sales\"}")).contains("schema");
        assertThat(unreadIn(Connect.class, "{\"schema\":\"sales\",\"payload\":{\"id\":7}}"))
                .contains("schema");
        assertThat(unreadIn(BuiltConnect.class, "{\"schema\":{},\"payload\":{\"id\":7}}"))
                .isEmpty();
    }

    @Test
    void aFunctionThatUsesNeitherKeyNorStateDoesNotWait() {
        JobHarness harness = JobHarness.start(() -> Job.reading("in", IDS, Codecs.LONG)
                .writing(TOTALS)
                .process((_, amount, context) -> context.emit(TOTALS, "all", amount)));

        assertThatCode(() -> send(harness, NORTH, 100)).doesNotThrowAnyException();
        assertThat(harness.take(TOTALS)).extracting(Map.Entry::getValue).containsExactly(100L);
    }

    @Test
    void itWaitsAtItsFirstUseOfUndeclaredStateEvenIfItCatchesThat() {
        ValueSpec<Long> total = new ValueSpec<>("total", Codecs.LONG);
        JobHarness harness = JobHarness.start(() -> Job.reading("in", IDS, Codecs.LONG)
                .writing(TOTALS)
                .process((_, amount, context) -> {
                    try {
                        context.state(total).set(amount);
                    } catch (RuntimeException _) {
                        context.emit(TOTALS, "caught", amount);
                    }
                }));

        assertWaits(() -> send(harness, NORTH, 100));
    }

    @Test
    void andWhenItWritesAnUpsertUnderTheKey() {
        Output<Id, Long> latest = Output.upserts("latest", IDS, Codecs.LONG);
        JobHarness harness = JobHarness.start(() -> Job.reading("in", IDS, Codecs.LONG)
                .writing(latest)
                .process((key, amount, context) -> context.emit(latest, key, amount)));

        assertWaits(() -> send(harness, NORTH, 100));
    }

    @Test
    void aFieldIsFoundAtAnyDepthUnlessItIsNullOrTheTypeWritesIt() {
        assertThat(unreadIn(Nested.class, "{\"ids\":[" + SOUTH + "]}")).contains("shard");
        assertThat(unreadIn(Party.class, "{\"id\":7,\"kind\":\"person\",\"shard\":{}}"))
                .contains("shard");
        assertThat(unreadIn(Party.class, "{\"id\":7,\"kind\":\"person\"}")).isEmpty();
        assertThat(unreadIn(Id.class, "{\"shard\":null,\"id\":7}")).isEmpty();
        assertThat(unreadIn(Id.class, "{\"id\":7,\"shard\":null}")).isEmpty();
        assertThat(unreadIn(Derived.class, NORTH)).isEmpty();
    }

    @Test
    void theSourceOfAJoinWaitsToo() {
        JobHarness harness = JobHarness.start(() -> {
            Pipeline pipeline = new Pipeline();
            Table<Id, Long> prices = pipeline.table(Job.reading("in", IDS, Codecs.LONG));
            pipeline.from(Job.reading("orders", IDS, Codecs.LONG))
                    .byKey()
                    .join("priced", prices, (order, price) -> order * price.orElse(0L))
                    .toRecords(TOTALS, (key, total) -> OutputRecord.of(key.toString(), total));
            return pipeline.job();
        });

        assertWaits(() -> send(harness, NORTH, 100));
    }

    @Test
    void aLookupWaitsWhileABroadcastTableHasSuchARowOrTombstone() {
        BroadcastTable<Id, Long> prices = new BroadcastTable<>("prices", IDS, Codecs.LONG);
        for (Long change : Arrays.asList(5L, null)) {
            JobHarness harness = JobHarness.start(() -> Job.reading("in", Codecs.STRING, Codecs.LONG)
                    .readingBroadcast(prices)
                    .writing(TOTALS)
                    .process((key, id, context) -> context.emit(
                            TOTALS, key, context.rows(prices).get(new Id(id)).orElse(0L))));
            Input<String, Long> rows = harness.input("prices", Codecs.STRING, Codecs.LONG);
            rows.send("{\"id\": 7}", 100L);
            send(harness, "order", 7);
            assertThat(totalsIn(harness)).containsExactly(100L);

            assertWaits(() -> {
                rows.send(SOUTH, change);
                send(harness, "order", 7);
            });
        }
    }

    @Test
    void soDoesAKeyInARegistrysFraming() {
        Codec<Sharded> sent = JsonCodec.of(Sharded.class);
        JobHarness asking =
                JobHarness.start(() -> summing(JsonCodec.of(Id.class).in(registry)));
        JobHarness told = JobHarness.start(() -> summing(RegistryCodec.json(IDS, 4, 7)));

        assertWaits(() -> asking.input("in", JsonCodec.of(Sharded.class).in(registry), Codecs.LONG)
                .send(new Sharded(7, "north"), 100L));
        assertWaits(
                () -> told.input("in", RegistryCodec.json(sent, 7), Codecs.LONG).send(new Sharded(7, "north"), 100L));
    }

    @Test
    void anAvroKeyWaitsUnlessTheFieldHasItsDefault() {
        JobHarness harness = JobHarness.start(() -> summing(AvroCodec.of(ID).in(registry)));

        sendAvro(harness, "main", 100);
        assertThat(totalsIn(harness)).containsExactly(100L);

        assertWaits(() -> sendAvro(harness, "south", 5));
    }

    @Test
    void itIsTheSameKeyOnceTheJobNamesItsSendersSchema() {
        Codec<GenericRecord> told = AvroCodec.of(ID).fingerprinted(SHARDED).in(registry);
        JobHarness harness = JobHarness.start(() -> summing(told));

        sendAvro(harness, "north", 100);
        sendAvro(harness, "south", 5);

        assertThat(totalsIn(harness)).containsExactly(100L, 105L);
        assertThat(Compatibility.ofState(
                        JobSchema.of(summing(told), List.of()),
                        List.of(JobSchema.of(summing(AvroCodec.of(ID).in(registry)), List.of()))))
                .isEmpty();
    }

    @Test
    void aJobThatGoesByAnotherKeyDoesNotWait() {
        JobHarness harness = JobHarness.start(() -> {
            Pipeline pipeline = new Pipeline();
            pipeline.from(Job.reading("in", IDS, Codecs.LONG))
                    .keyBy(_ -> "all", Codecs.STRING, Codecs.LONG)
                    .reduce("total", Long::sum)
                    .to(TOTALS);
            return pipeline.job();
        });

        send(harness, NORTH, 100);
        send(harness, SOUTH, 5);

        assertThat(totalsIn(harness)).containsExactly(100L, 105L);
    }

    private void sendAvro(JobHarness harness, String shard, long amount) {
        harness.input("in", AvroCodec.of(SHARDED).in(registry), Codecs.LONG)
                .send(
                        new GenericRecordBuilder(SHARDED)
                                .set("id", 7)
                                .set("shard", shard)
                                .build(),
                        amount);
    }

    private static void assertWaits(Runnable send) {
        assertThatThrownBy(send::run).hasStackTraceContaining("its key has the field 'shard'");
    }

    private static Optional<String> unreadIn(Class<?> type, String json) {
        byte[] bytes = Codecs.STRING.encode(json);
        return JsonCodec.of(type).unreadFieldIn(bytes, 0, bytes.length);
    }

    private static List<Long> totalsOfBothShards(Codec<?> keys) {
        JobHarness harness = JobHarness.start(() -> summing(keys));
        send(harness, NORTH, 100);
        send(harness, SOUTH, 5);
        return totalsIn(harness);
    }

    private static void send(JobHarness harness, String key, long amount) {
        harness.input("in", Codecs.STRING, Codecs.LONG).send(key, amount);
    }

    private static List<Long> totalsIn(JobHarness harness) {
        return harness.take(TOTALS).stream().map(Map.Entry::getValue).toList();
    }

    private static <K> Job summing(Codec<K> keys) {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading("in", keys, Codecs.LONG)
                        .deadLetters("rejects")
                        .onFailure(OnFailure.DEAD_LETTER))
                .byKey(Codecs.LONG)
                .reduce("total", Long::sum)
                .toRecords(TOTALS, (key, total) -> OutputRecord.of(key.toString(), total));
        return pipeline.job();
    }
}
