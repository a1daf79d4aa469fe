package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.OnFailure;
import dev.tidewater.api.Output;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.codecs.AvroCodec;
import dev.tidewater.codecs.JsonCodec;
import dev.tidewater.codecs.MemorySchemaRegistry;
import dev.tidewater.codecs.RegistryCodec;
import dev.tidewater.codecs.SchemaRegistry;
import java.time.Duration;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaRegistryJobsTest {
    private static final Schema ID =
            SchemaBuilder.record("Id").fields().requiredInt("id").endRecord();
    private static final Schema WIDER_ID = SchemaBuilder.record("Id")
            .fields()
            .requiredInt("id")
            .optionalString("region")
            .endRecord();
    private static final Schema PLAN =
            SchemaBuilder.record("Plan").fields().requiredString("plan").endRecord();
    private static final Schema WIDER_PLAN = SchemaBuilder.record("Plan")
            .fields()
            .optionalLong("since")
            .requiredString("plan")
            .endRecord();

    record Usage(long units) {}

    record Bill(String plan, long units) {}

    private final MemorySchemaRegistry registry = SchemaRegistry.inMemory();

    @ParameterizedTest
    @EnumSource
    void aSendersNewSchemasForKeysAndValuesNeedNoUpgrade(Disruption disruption) {
        JobHarness harness = JobHarness.start(this::billing, disruption, 3);

        harness.input("plans", avro(ID), avro(PLAN)).send(of(ID, "id", 7), of(PLAN, "plan", "day"));
        Input<GenericRecord, Usage> usage = harness.input("usage", avro(ID), json(Usage.class));
        usage.send(of(ID, "id", 7), new Usage(1));
        harness.advance(Duration.ofSeconds(1));
        harness.input("plans", avro(WIDER_ID), avro(WIDER_PLAN))
                .send(of(WIDER_ID, "id", 7), of(WIDER_PLAN, "plan", "night"));
        usage.send(of(ID, "id", 7), new Usage(2));

        assertThat(harness.take(bills()))
                .containsExactly(
                        Map.entry(of(ID, "id", 7), new Bill("day", 1)),
                        Map.entry(of(ID, "id", 7), new Bill("night", 2)));
        assertThat(registry.schemasOf("bills-key")).containsExactly(ID.toString());
        assertThat(registry.schemasOf("bills-value")).singleElement().asString().contains("\"title\":\"Bill\"");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anInputWaitsWhileTheRegistryIsDown(boolean eventTime) {
        JobHarness harness = JobHarness.start(() -> copying(eventTime));
        int id = registry.register("usage-value", SchemaRegistry.Type.JSON, "{}");
        Input<String, Usage> usage =
                harness.input("usage", Codecs.STRING, RegistryCodec.json(JsonCodec.of(Usage.class), id));
        registry.setDown(true);

        assertThatThrownBy(() -> usage.send("a", new Usage(1))).hasMessageContaining("the registry is down");
        registry.setDown(false);
        harness.advance(Duration.ofSeconds(2));

        assertThat(harness.take("copies", Codecs.STRING, Codecs.STRING)).containsExactly(Map.entry("a", "1"));
        assertThat(harness.takeRejects("rejects")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noFunctionRunsUntilItsOutputHasAnId(boolean eventTime) {
        registry.setDown(true);
        MemorySchemaRegistry ofInputs = SchemaRegistry.inMemory();
        int[] calls = {0};
        Output<String, Usage> copies = Output.appends("copies", Codecs.STRING, json(Usage.class));
        JobHarness harness = JobHarness.start(() -> {
            var stage = Job.reading(
                            "usage", Codecs.STRING, JsonCodec.of(Usage.class).in(ofInputs))
                    .deadLetters("rejects")
                    .writing(copies);
            return (eventTime ? stage.eventTime(EventTime.ofRecords(Duration.ZERO)) : stage)
                    .process((key, value, context) -> {
                        calls[0]++;
                        context.emit(copies, key, value);
                    });
        });
        Input<String, Usage> usage =
                harness.input("usage", Codecs.STRING, JsonCodec.of(Usage.class).in(ofInputs));

        assertThatThrownBy(() -> usage.send("a", new Usage(1)))
                .hasMessageContaining("this output's schema: the registry is down");
        assertThat(calls[0]).isZero();
        registry.setDown(false);
        harness.advance(Duration.ofSeconds(2));

        assertThat(harness.take(copies)).containsExactly(Map.entry("a", new Usage(1)));
    }

    @Test
    void keysWithSchemaIdsCannotHoldStateInTheStageThatReadsThem() {
        assertThatThrownBy(() -> Job.reading("plans", avro(ID), avro(PLAN))
                        .keeping(new ValueSpec<>("count", Codecs.LONG))
                        .process((_, _, _) -> {}))
                .hasMessageContaining("Emit to an internal topic");
    }

    private Job billing() {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading("usage", avro(ID), json(Usage.class)))
                .byKey()
                .join(
                        "plan",
                        pipeline.table(Job.reading("plans", avro(ID), avro(PLAN))),
                        (usage, plan) -> new Bill((String) plan.orElseThrow().get("plan"), usage.units()))
                .to(bills());
        return pipeline.job();
    }

    private Job copying(boolean eventTime) {
        Output<String, String> copies = Output.appends("copies", Codecs.STRING, Codecs.STRING);
        var stage = Job.reading("usage", Codecs.STRING, json(Usage.class))
                .deadLetters("rejects")
                .onFailure(OnFailure.DEAD_LETTER)
                .writing(copies);
        return (eventTime ? stage.eventTime(EventTime.ofRecords(Duration.ZERO)) : stage)
                .process((key, usage, context) -> context.emit(copies, key, String.valueOf(usage.units())));
    }

    private Output<GenericRecord, Bill> bills() {
        return Output.appends("bills", avro(ID), json(Bill.class));
    }

    private Codec<GenericRecord> avro(Schema schema) {
        return AvroCodec.of(schema).in(registry);
    }

    private <T> Codec<T> json(Class<T> type) {
        return JsonCodec.of(type).in(registry);
    }

    private static GenericRecord of(Schema schema, String field, Object value) {
        return new GenericRecordBuilder(schema).set(field, value).build();
    }
}
