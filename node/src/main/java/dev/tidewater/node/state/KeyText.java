package dev.tidewater.node.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.RemoteSchemaCodec;
import dev.tidewater.api.Stage;
import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.api.spi.KeyLayout;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.engine.port.JobFailure;
import dev.tidewater.engine.storage.schema.ReadersBytes;
import dev.tidewater.node.remote.Poll;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Turns a key as somebody types it into the bytes that its codec would give it. */
final class KeyText {
    private static final Map<Codec<?>, Function<String, byte[]>> PARSERS = Map.ofEntries(
            parser(Codecs.LONG, Long::valueOf),
            parser(Codecs.KAFKA_LONG, Long::valueOf),
            parser(Codecs.INT, Integer::valueOf),
            parser(Codecs.KAFKA_INT, Integer::valueOf),
            parser(Codecs.SHORT, Short::valueOf),
            parser(Codecs.DOUBLE, Double::valueOf),
            parser(Codecs.FLOAT, Float::valueOf),
            parser(Codecs.BOOLEAN, Boolean::valueOf));

    private static final Pattern BASE64 = Pattern.compile("\\{\\s*\"base64\"\\s*:\\s*\"([A-Za-z0-9+/=]*)\"\\s*}");

    private static final byte REGISTRY_MAGIC = 0;
    private static final Duration REGISTRY_PATIENCE = Duration.ofSeconds(2);

    private KeyText() {}

    /**
     * The key of a stage. Those of a topic that others write are looked up as they are given, since its producer may write a key in
     * another way than the codec would. So are those of a codec of the job's own.
     */
    static byte[] toKey(Stage<?, ?> stage, byte[] typed, KeySpelling spelling) {
        Codec<?> codec = spelling.keysOf(stage);
        if (!ReadersBytes.areSafeFor(codec)) {
            return typed;
        }
        if (stage.isInternal() || PARSERS.containsKey(codec)) {
            return toBytes(codec, typed);
        }
        requireDecodable(codec, typed, "");
        return respelt(stage, typed, spelling);
    }

    /** Runs no codec of the job's own, which could take what a reader types for a huge length and end this node. */
    static byte[] toKeyOfView(Stage<?, ?> stage, byte[] typed, KeySpelling spelling) {
        return PARSERS.containsKey(stage.keyCodec())
                ? toBytes(stage.keyCodec(), typed)
                : respelt(stage, typed, spelling);
    }

    /** A stage that knows a key in one spelling can be asked in any, as far as its codec is safe to run. */
    static byte[] respelt(Stage<?, ?> stage, byte[] key, KeySpelling spelling) {
        return stage.keyLayout() != KeyLayout.SENDERS_BYTES && ReadersBytes.areSafeFor(stage.keyCodec())
                ? toBytes(spelling.keysOf(stage), key)
                : key;
    }

    /** Refuses the digits of a number where its bytes are wanted, if it can tell. */
    static void requireRawKey(Stage<?, ?> stage, byte[] key) {
        if (PARSERS.containsKey(stage.keyCodec())) {
            requireDecodable(stage.keyCodec(), key, "; to give a number in decimal, add ?typed=true");
        }
    }

    /** A map's key or a list's position, which may also be given as {@code {"base64":"..."}}. */
    static byte[] toBound(Codec<?> codec, byte[] typed) {
        Matcher exact = BASE64.matcher(new String(typed, UTF_8));
        if (exact.matches()) {
            return Base64.getDecoder().decode(exact.group(1));
        }
        return ReadersBytes.areSafeFor(codec) ? toBytes(codec, typed) : typed;
    }

    /** Shows a bound as its value if that can be typed in again, and else as its bytes. */
    static void writeBound(JsonGenerator out, Codec<?> codec, byte[] bytes) throws IOException {
        ByteArrayOutputStream shown = new ByteArrayOutputStream();
        try (JsonGenerator apart = JsonValues.FACTORY.createGenerator(shown)) {
            JsonValues.write(apart, codec, bytes, 0, bytes.length);
        }
        if (comesBack(codec, shown.toByteArray(), bytes)) {
            out.writeRawValue(shown.toString(UTF_8));
        } else {
            JsonValues.write(out, bytes);
        }
    }

    private static boolean comesBack(Codec<?> codec, byte[] json, byte[] bytes) throws IOException {
        try (JsonParser in = JsonValues.FACTORY.createParser(json)) {
            byte[] typed =
                    in.nextToken() == JsonToken.VALUE_STRING ? in.getText().getBytes(UTF_8) : json;
            // A binary codec must not be fed text, which it could take for a huge length.
            boolean isWorthTrying = PARSERS.containsKey(codec) || Arrays.equals(typed, bytes);
            return isWorthTrying && Arrays.equals(toBound(codec, typed), bytes);
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private static void requireDecodable(Codec<?> codec, byte[] key, String advice) {
        try {
            var _ = decode(codec, key);
        } catch (Throwable e) {
            throw unsuited(key, e, advice);
        }
    }

    /** A producer's key names its schema in a registry, which this node may have yet to ask. No stored key begins as that does. */
    private static <K> K decode(Codec<K> codec, byte[] typed) {
        if (!(codec instanceof RemoteSchemaCodec<K>) || typed.length == 0 || typed[0] != REGISTRY_MAGIC) {
            return codec.decode(typed, 0, typed.length);
        }
        Poll poll = new Poll(REGISTRY_PATIENCE);
        while (true) {
            try {
                return codec.decodeInput(typed, 0, typed.length);
            } catch (UnknownSchemaException e) {
                if (!e.isPending() || !poll.again()) {
                    throw e;
                }
            }
        }
    }

    private static RuntimeException unsuited(byte[] typed, Throwable thrown, String advice) {
        if (thrown instanceof UnknownSchemaException unknown && unknown.isPending()) {
            return unknown;
        }
        Throwable failure = JobFailure.of(thrown);
        return new IllegalArgumentException(
                "'" + new String(typed, UTF_8) + "' does not suit its codec: " + failure.getMessage() + advice,
                failure);
    }

    /** Numbers are decimal. Any other key is given as its own bytes, which the codec may put in their usual form. */
    static <K> byte[] toBytes(Codec<K> codec, byte[] typed) {
        String text = new String(typed, UTF_8);
        try {
            Function<String, byte[]> parser = PARSERS.get(codec);
            return parser != null ? parser.apply(text) : codec.encode(decode(codec, typed));
        } catch (Throwable e) {
            throw unsuited(typed, e, "");
        }
    }

    private static <T> Map.Entry<Codec<?>, Function<String, byte[]>> parser(Codec<T> codec, Function<String, T> parse) {
        return Map.entry(codec, parse.andThen(codec::encode));
    }
}
