package dev.tidewater.node.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.codecs.JsonCodec;
import dev.tidewater.codecs.MemorySchemaRegistry;
import dev.tidewater.codecs.SchemaRegistry;
import dev.tidewater.engine.port.Result;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class TypedKeysTest {
    record Id(int id) {}

    /** Reads more forms than it writes, as a codec of JSON does. */
    private static final Codec<String> LENIENT = new Codec<>() {
        @Override
        public byte[] encode(String value) {
            return Codecs.STRING.encode(value);
        }

        @Override
        public String decode(byte[] bytes, int offset, int length) {
            return Codecs.STRING.decode(bytes, offset, length).replace(" ", "");
        }
    };

    @Test
    void aTypedNumberIsNotTakenForTheBytesOfAnother() {
        Job job = keyedBy(Codecs.KAFKA_INT);

        assertThat(keyOfView(job, bytes("1234"), true)).isEqualTo(Codecs.KAFKA_INT.encode(1234));
        assertThat(keyOfView(job, bytes("1234"), false)).isEqualTo(bytes("1234"));
        assertThatThrownBy(() -> keyOfView(job, bytes("17"), false))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("typed=true");
    }

    @Test
    void theNodeThatIsAskedForAViewRunsNoCodecOfTheJobs() {
        Job job = keyedBy(new Codec<String>() {
            @Override
            public byte[] encode(String value) {
                throw new AssertionError();
            }

            @Override
            public String decode(byte[] bytes, int offset, int length) {
                throw new AssertionError("it would take the first four bytes for a length");
            }
        });

        assertThat(keyOfView(job, bytes("abcd"), true)).isEqualTo(bytes("abcd"));
        assertThat(KeyText.toKey(job.stages().getFirst(), bytes("abcd"), KeySpelling.CANONICAL))
                .isEqualTo(bytes("abcd"));
        assertThat(KeyText.toBound(job.stages().getFirst().keyCodec(), bytes("abcd")))
                .isEqualTo(bytes("abcd"));
    }

    @Test
    void aProducersKeyIsLookedUpAsItWasWritten() {
        byte[] key = bytes("{\"id\": 2}");

        assertThat(KeyText.toKey(keyedBy(LENIENT).stages().getFirst(), key, KeySpelling.CANONICAL))
                .isEqualTo(key);
    }

    @Test
    void oneThatNamesItsSchemaInARegistryIsLookedUpInTheStoredForm() {
        MemorySchemaRegistry registry = SchemaRegistry.inMemory();
        int id = registry.register("in-key", SchemaRegistry.Type.JSON, "{}");
        Codec<Id> keys = JsonCodec.of(Id.class).in(registry);
        Stage<?, ?> stage = Job.reading(Output.internal("keyed", keys, Codecs.STRING))
                .process((_, _, _) -> {})
                .stages()
                .getFirst();
        byte[] stored = keys.encode(new Id(1));
        byte[] sent = bytes("\0\0\0\0%c{ \"id\": 1 }".formatted(id));

        assertThat(KeyText.toKey(stage, sent, KeySpelling.CANONICAL)).isEqualTo(stored);
        assertThat(KeyText.toKey(stage, stored, KeySpelling.CANONICAL)).isEqualTo(stored);
    }

    @Test
    void whereAPageEndsCanBeGivenAsTheNextOnesStart() throws IOException {
        requireBound(Codecs.LONG, Codecs.LONG.encode(-5L), "-5", "-5");
        requireBound(Codecs.STRING, bytes("a b"), "\"a b\"", "a b");
        requireBound(Codecs.BYTES, new byte[] {3}, "{\"base64\":\"Aw==\"}", "{\"base64\": \"Aw==\"}");
        requireBound(LENIENT, bytes("a b"), "{\"base64\":\"YSBi\"}", "{\"base64\":\"YSBi\"}");
    }

    private static void requireBound(Codec<?> codec, byte[] stored, String shown, String typed) throws IOException {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try (JsonGenerator out = JsonValues.FACTORY.createGenerator(text)) {
            KeyText.writeBound(out, codec, stored);
        }
        assertThat(text.toString(UTF_8)).isEqualTo(shown);
        assertThat(KeyText.toBound(codec, bytes(typed))).isEqualTo(stored);
    }

    private static <K> Job keyedBy(Codec<K> codec) {
        return Job.reading("in", codec, Codecs.STRING)
                .answering((_, _) -> new byte[0])
                .process((_, _, _) -> {});
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }

    private static byte[] keyOfView(Job job, byte[] given, boolean isTyped) {
        return ((Result.Ok<byte[]>) StateRoutes.keyOfView(job, given, isTyped, _ -> Result.ok(KeySpelling.CANONICAL)))
                .value();
    }
}
