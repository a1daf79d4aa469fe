package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.OutputRecord;
import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.codecs.JsonCodec;
import dev.tidewater.codecs.OneSchemaKeys;
import dev.tidewater.codecs.RegistryCodec;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.storage.schema.Compatibility;
import dev.tidewater.engine.storage.schema.JobSchema;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KeySpellingsTest {
    record Meter(int site, int unit) {}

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
        assertThat(totalsOf(JSON, JSON.encode(METER), Codecs.STRING.encode("{\"unit\":2,\"site\":1}")))
                .containsExactly(10L, 20L);
    }

    @Test
    void soDoesOneThatIsReadAsATree() {
        List<Long> totals = totalsOf(
                JsonCodec.of(JsonNode.class), JSON.encode(METER), Codecs.STRING.encode("{\"unit\":2,\"site\":1}"));

        KnownBug.expectFailure("TA5", "[10L, 10L]", () -> assertThat(totals).containsExactly(10L, 20L));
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
