package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.api.OutputRecord;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.spi.StoredState;
import dev.tidewater.codecs.JsonCodec;
import dev.tidewater.codecs.OneSchemaKeys;
import dev.tidewater.codecs.RegistryCodec;
import dev.tidewater.engine.storage.schema.Compatibility;
import dev.tidewater.engine.storage.schema.JobSchema;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class KeySpellingsTest {
    record Meter(int site, int unit) {}

    private static final String SORTED = "{\"site\":1,\"unit\":2}";
    private static final String BACKWARDS = "{\"unit\":2,\"site\":1}";
    private static final Meter METER = new Meter(1, 2);
    private static final Codec<Meter> JSON = JsonCodec.of(Meter.class);
    private static final Codec<Meter> OLD = RegistryCodec.json(JSON, 4);
    private static final Codec<Meter> NEW = RegistryCodec.json(JSON, 7);
    private static final Codec<Meter> BOTH = RegistryCodec.json(JSON, 4, 7);
    private static final Output<String, Long> TOTALS = Output.appends("totals", Codecs.STRING, Codecs.LONG);

    @Test
    void aKeyKeepsItsTotalUnderEachNamedId() {
        assertThat(totalsOf(BOTH, OLD.encode(METER), NEW.encode(METER))).containsExactly(10L, 20L);
    }

    @Test
    void stateThatIsStoredUnderOneIdStaysWhereItIsAndAnotherIdWaits() {
        Codec<Meter> pinned = OneSchemaKeys.of(BOTH, 4);
        byte[] other = NEW.encode(METER);
        JobSchema moved = JobSchema.of(job(BOTH), List.of());

        assertThat(Compatibility.ofState(
                                moved, List.of(JobSchema.of(job(OLD), List.of()).carriedOverTo(moved)))
                        .orElseThrow())
                .contains("OneSchemaKeys.of(");
        assertThat(Compatibility.ofState(
                        JobSchema.of(job(pinned), List.of()), List.of(JobSchema.of(job(OLD), List.of()))))
                .isEmpty();
        assertThat(totalsOf(pinned, OLD.encode(METER), OLD.encode(METER))).containsExactly(10L, 20L);
        assertThatThrownBy(() -> pinned.decodeInput(other, 0, other.length)).isInstanceOf(UnknownSchemaException.class);
    }

    @Test
    void aJsonKeyKeepsItsTotalInAnyOrderOfItsFields() {
        assertThat(totalsOf(JSON, JSON.encode(METER), Codecs.STRING.encode(BACKWARDS)))
                .containsExactly(10L, 20L);
    }

    @Test
    void soDoesOneThatIsReadAsATree() {
        List<Long> totals = totalsOf(JsonCodec.of(JsonNode.class), JSON.encode(METER), Codecs.STRING.encode(BACKWARDS));

        assertThat(totals).containsExactly(10L, 20L);
    }

    @Test
    void aTreeIsOneKeyOfAMapOfABroadcastTableAndOfAnOutput() {
        Codec<JsonNode> trees = JsonCodec.of(JsonNode.class);
        MapSpec<JsonNode, Long> counts = new MapSpec<>("counts", trees, Codecs.LONG);
        BroadcastTable<JsonNode, Long> steps = new BroadcastTable<>("steps", trees, Codecs.LONG);
        Output<JsonNode, Long> out = Output.upserts("out", trees, Codecs.LONG);
        JobHarness harness = JobHarness.start(() -> Job.reading("in", Codecs.STRING, trees)
                .readingBroadcast(steps)
                .writing(out)
                .process((_, tree, context) -> {
                    long count =
                            Objects.requireNonNullElse(context.state(counts).get(tree), 0L)
                                    + context.rows(steps).get(tree).orElse(0L);
                    context.state(counts).put(tree, count);
                    context.emit(out, tree, count);
                }));

        harness.input("steps", Codecs.STRING, Codecs.LONG).send(BACKWARDS, 10L);
        harness.input("in", Codecs.STRING, Codecs.STRING).send("ann", BACKWARDS).send("ann", SORTED);

        assertThat(harness.take("out", Codecs.STRING, Codecs.LONG))
                .containsExactly(Map.entry(SORTED, 10L), Map.entry(SORTED, 20L));
    }

    @Test
    void aBroadcastTableListsItsTreesAsTheyWereWritten() {
        BroadcastTable<JsonNode, Long> rules = new BroadcastTable<>("rules", JsonCodec.of(JsonNode.class), Codecs.LONG);
        JobHarness harness = JobHarness.start(() -> Job.reading("in", Codecs.STRING, Codecs.STRING)
                .readingBroadcast(rules)
                .writing(TOTALS)
                .process((key, _, context) ->
                        context.rows(rules).entries().forEach(rule -> context.emit(TOTALS, key, rule.getValue()))));

        harness.input("rules", Codecs.STRING, Codecs.LONG)
                .send("{\"rank\":2,\"name\":\"a\"}", 2L)
                .send("{\"rank\":1,\"name\":\"b\"}", 1L);
        harness.input("in", Codecs.STRING, Codecs.STRING).send("ann", "");

        assertThat(harness.take(TOTALS)).map(Map.Entry::getValue).containsExactly(1L, 2L);
    }

    @Test
    void anExpiringMapFindsTheEntryOfASetThatIsReadBackAsAList() {
        MapSpec<Object, Long> seen = new MapSpec<>("seen", JsonCodec.of(Object.class), Codecs.LONG);
        Job job = Job.reading("in", Codecs.STRING, Codecs.STRING)
                .expiring(seen, Ttl.inProcessingTime(Duration.ofSeconds(1)))
                .process((_, _, context) -> context.state(seen).put(new LinkedHashSet<>(List.of("b", "a")), 1L));
        MapSpec<?, ?> cells =
                (MapSpec<?, ?>) StoredState.of(job.stages().getFirst()).get("seen");
        JobHarness harness = JobHarness.start(() -> job);

        harness.input("in", Codecs.STRING, Codecs.STRING).send("ann", "");
        assertThat(harness.state("in", "ann", cells)).hasSize(1);
        harness.advance(Duration.ofSeconds(5));

        assertThat(harness.state("in", "ann", cells)).isEmpty();
    }

    private static <K> List<Long> totalsOf(Codec<K> keys, byte[] first, byte[] second) {
        JobHarness harness = JobHarness.start(() -> job(keys));
        harness.input("readings", Codecs.BYTES, Codecs.LONG).send(first, 10L).send(second, 10L);
        return harness.take(TOTALS).stream().map(Map.Entry::getValue).toList();
    }

    private static <K> Job job(Codec<K> keys) {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading("readings", keys, Codecs.LONG))
                .byKey(Codecs.LONG)
                .reduce("total", Long::sum)
                .toRecords(TOTALS, (key, total) -> OutputRecord.of(key.toString(), total));
        return pipeline.job();
    }
}
