package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.fuzz.FuzzTarget;
import dev.tidewater.examples.metering.Metering;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** An input is a record's key and its value at once. It is here because the examples build without the engine. */
class MeteringFuzzIT extends FuzzTarget {
    private final Stage<?, ?> job = new Metering().jobWith(Map.of()).stages().get(0);

    @Override
    protected List<byte[]> seeds() {
        return Stream.of(
                        "{\"ts\":1798761600000,\"wh\":12,\"volts\":230}",
                        "{\"volts\": 1, \"other\": [{\"a\": \"\\u00e9\"}, 1.5e3, null], \"wh\": 0, \"ts\": 0}",
                        "{\"ts\":5,\"profile\":[1,2,3]}",
                        "{\"ts\":5,\"bill\":true}")
                .map(text -> text.getBytes(UTF_8))
                .toList();
    }

    @Override
    protected boolean decode(byte[] input) {
        // White space changes nothing in JSON, but keeps a reading off the fast path, so this compares the two.
        byte[] spaced = Arrays.copyOf(input, input.length + 1);
        spaced[input.length] = ' ';
        byte[] event = reencoded(job.valueCodec(), input);
        if (!Arrays.equals(event, reencoded(job.valueCodec(), spaced))) {
            throw new AssertionError("a space at the end changes the meaning of " + new String(input, UTF_8));
        }
        return reencoded(job.keyCodec(), input) != null && event != null;
    }

    /** Null for a bad record. */
    private static <T> byte[] reencoded(Codec<T> codec, byte[] bytes) {
        try {
            return codec.encode(codec.decode(bytes, 0, bytes.length));
        } catch (BadRecordException e) {
            return null;
        }
    }
}
