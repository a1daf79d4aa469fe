package dev.tidewater.examples.metering;

import dev.tidewater.api.Codec;
import java.util.Map;

/** One quarter hour of one meter: its energy, and a seal over every addition to it. */
record Slot(long wh, long seal) {
    static final Slot EMPTY = new Slot(0, 0);
    static final int PER_DAY = 96;
    static final int PER_WEEK = 7 * PER_DAY;
    static final int PER_MONTH = 35 * PER_DAY;
    static final Codec<Slot> CODEC = new SlotCodec();

    static final long MILLIS = 900_000;

    /** The number of the slot that holds a time. */
    static long of(long ts) {
        return ts / MILLIS;
    }

    Slot plus(long addedWh, long digest) {
        return new Slot(wh + addedWh, Meter.mix(seal, digest));
    }

    private static final class SlotCodec implements Codec<Slot> {
        @Override
        public byte[] encode(Slot slot) {
            return new Packer(2).varint(slot.wh).fixed(slot.seal).finish();
        }

        @Override
        public Slot decode(byte[] bytes, int offset, int length) {
            Unpacker in = new Unpacker(bytes, offset);
            return new Slot(in.varint(), in.fixed());
        }

        @Override
        public Map<String, Slot> examples() {
            return Map.of("used", new Slot(1234, 0x0123_4567_89AB_CDEFL));
        }
    }
}
