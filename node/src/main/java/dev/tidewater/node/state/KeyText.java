package dev.tidewater.node.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.engine.port.JobFailure;
import java.util.Map;
import java.util.function.Function;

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

    private KeyText() {}

    /** Numbers are decimal. Any other key is given as its own bytes, which the codec may put in their usual form. */
    static <K> byte[] toBytes(Codec<K> codec, byte[] typed) {
        String text = new String(typed, UTF_8);
        try {
            Function<String, byte[]> parser = PARSERS.get(codec);
            return parser != null ? parser.apply(text) : codec.encode(codec.decode(typed, 0, typed.length));
        } catch (Throwable thrown) {
            Throwable e = JobFailure.of(thrown);
            throw new IllegalArgumentException("'" + text + "' does not suit its codec: " + e.getMessage(), e);
        }
    }

    private static <T> Map.Entry<Codec<?>, Function<String, byte[]>> parser(Codec<T> codec, Function<String, T> parse) {
        return Map.entry(codec, parse.andThen(codec::encode));
    }
}
