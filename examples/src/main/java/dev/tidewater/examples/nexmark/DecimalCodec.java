package dev.tidewater.examples.nexmark;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import java.util.Map;

/** A number as its digits, which any tool can write and show. */
public final class DecimalCodec implements Codec<Long> {
    public static final Codec<Long> ID = new DecimalCodec();

    private DecimalCodec() {}

    @Override
    public byte[] encode(Long value) {
        return Codecs.STRING.encode(value.toString());
    }

    @Override
    public Long decode(byte[] bytes, int offset, int length) {
        try {
            return Long.valueOf(Codecs.STRING.decode(bytes, offset, length));
        } catch (NumberFormatException e) {
            throw new BadRecordException("its key is not a number");
        }
    }

    @Override
    public Map<String, Long> examples() {
        return Map.of("id", 1_234_567_890_123L);
    }
}
