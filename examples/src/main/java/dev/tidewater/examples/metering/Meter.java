package dev.tidewater.examples.metering;

import dev.tidewater.api.Codec;
import dev.tidewater.api.CopyingCodec;
import org.jspecify.annotations.Nullable;

/** All that an ordinary reading reads or writes, in about 45 bytes. */
final class Meter implements Cloneable {
    static final long NOT_LOOKED_UP = -1;
    static final Codec<Meter> CODEC = new MeterCodec();

    long events;
    long late;
    long voltage;
    long spike;
    long digest;
    long lastTs;

    long totalWh;
    long dayWh;
    long monthWh;

    /** The number of the open slot. Only earlier slots are in the map. */
    long newest;

    /** No slot before this one is kept, so none need be looked for. */
    long oldest;

    /** Null until the meter first reports energy. */
    @Nullable
    Slot open;

    /** The energy of the slot a week before the open one. */
    long weekAgoWh = NOT_LOOKED_UP;

    /** The {@link Outlook} holds what the slots after the open one and before this one need. */
    long outlookUntil;

    void absorb(long value) {
        digest = mix(digest, value);
    }

    @Override
    public Meter clone() {
        try {
            return (Meter) super.clone();
        } catch (CloneNotSupportedException e) {
            throw new AssertionError(e);
        }
    }

    /** SplitMix64's step, over a hash and the next value. */
    static long mix(long hash, long value) {
        long z = (hash ^ value) + 0x9E3779B97F4A7C15L;
        z = (z ^ (z >>> 30)) * 0xBF58476D1CE4E5B9L;
        z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
        return z ^ (z >>> 31);
    }

    private static final class MeterCodec implements CopyingCodec<Meter> {
        private static final int NUMBERS = 15;

        @Override
        public Meter copy(Meter meter) {
            return meter.clone();
        }

        @Override
        public int maxBytes() {
            return NUMBERS * Packer.MAX_NUMBER_BYTES;
        }

        @Override
        public byte[] encode(Meter meter) {
            Packer out = new Packer(NUMBERS)
                    .varint(meter.events)
                    .varint(meter.late)
                    .varint(meter.voltage)
                    .varint(meter.spike)
                    .fixed(meter.digest)
                    .varint(meter.lastTs);
            if (meter.open != null) {
                out.varint(meter.totalWh)
                        .varint(meter.dayWh)
                        .varint(meter.monthWh)
                        .varint(meter.newest)
                        .varint(meter.newest - meter.oldest)
                        .varint(meter.open.wh())
                        .fixed(meter.open.seal())
                        .varint(meter.weekAgoWh - NOT_LOOKED_UP)
                        .varint(Math.max(0, meter.outlookUntil - meter.newest));
            }
            return out.finish();
        }

        @Override
        public Meter decode(byte[] bytes, int offset, int length) {
            Unpacker in = new Unpacker(bytes, offset);
            Meter meter = new Meter();
            meter.events = in.varint();
            meter.late = in.varint();
            meter.voltage = in.varint();
            meter.spike = in.varint();
            meter.digest = in.fixed();
            meter.lastTs = in.varint();
            if (in.position() < offset + length) {
                meter.totalWh = in.varint();
                meter.dayWh = in.varint();
                meter.monthWh = in.varint();
                meter.newest = in.varint();
                meter.oldest = meter.newest - in.varint();
                meter.open = new Slot(in.varint(), in.fixed());
                meter.weekAgoWh = in.varint() + NOT_LOOKED_UP;
                meter.outlookUntil = meter.newest + in.varint();
            }
            return meter;
        }
    }
}
