package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.codecs.JsonCodec;
import dev.tidewater.engine.storage.schema.Compatibility;
import dev.tidewater.engine.storage.schema.JobSchema;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JsonJobsTest {
    record Boxed(Long wh, List<Long> past) {}

    record Plain(long wh, List<Long> past) {}

    @SuppressWarnings("ArrayRecordComponent")
    record PlainPast(Long wh, long[] past) {}

    record Timed(Instant wh, List<Long> past) {}

    record Key(String id) {}

    @Test
    void aFieldThatMayBeStoredAsNullCannotBecomeAPrimitive() {
        assertThat(refusal(Boxed.class, Plain.class))
                .contains(".wh is declared as a primitive, but may be stored as null");
        assertThat(refusal(Boxed.class, PlainPast.class)).contains(".past.element is declared as a primitive");
        assertThat(refusal(Plain.class, Boxed.class)).isEmpty();
        assertThat(refusal(Plain.class, Plain.class)).isEmpty();
    }

    @Test
    void aNumberCannotBecomeATime() {
        assertThat(refusal(Plain.class, Timed.class)).contains("declared as text, but stored as long");
    }

    @Test
    void aKeyInAnEnvelopeIsABadRecord() {
        Output<String, String> ids = Output.appends("ids", Codecs.STRING, Codecs.STRING);
        JobHarness harness = JobHarness.start(() -> Job.reading("in", JsonCodec.of(Key.class), Codecs.STRING)
                .deadLetters("bad")
                .writing(ids)
                .process((key, value, context) -> context.emit(ids, String.valueOf(key.id()), value)));

        harness.input("in", Codecs.STRING, Codecs.STRING)
                .send("{\"schema\":{},\"payload\":{\"id\":\"a\"}}", "wrapped")
                .send("{\"id\":\"b\"}", "bare");

        assertThat(harness.take(ids)).containsExactly(Map.entry("b", "bare"));
        assertThat(harness.takeRejects("bad")).hasSize(1);
    }

    private static String refusal(Class<?> stored, Class<?> next) {
        return Compatibility.ofState(keeping(JsonCodec.of(next)), List.of(keeping(JsonCodec.of(stored))))
                .orElse("");
    }

    private static JobSchema keeping(Codec<?> codec) {
        return JobSchema.of(
                Job.reading("in", Codecs.STRING, Codecs.STRING)
                        .expiring(new ValueSpec<>("meter", codec), Ttl.inProcessingTime(Duration.ofDays(1)))
                        .process((_, _, _) -> {}),
                List.of());
    }
}
