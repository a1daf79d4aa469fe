package dev.tidewater.examples.metering;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;

/** A meter's id: UTF-8, and not empty. */
final class MeterIdCodec implements Codec<String> {
    @Override
    public byte[] encode(String id) {
        return Codecs.STRING.encode(id);
    }

    @Override
    public String decode(byte[] bytes, int offset, int length) {
        if (length == 0) {
            throw new BadRecordException("the key is empty; it must be the meter's id");
        }
        return Codecs.STRING.decode(bytes, offset, length);
    }
}
