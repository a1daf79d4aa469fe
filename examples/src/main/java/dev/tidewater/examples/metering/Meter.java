package dev.tidewater.examples.metering;

import dev.tidewater.api.Codec;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A meter's counters and sums. Its history is in a map beside it. */
final class Meter {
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

    /** The number of its newest slot. */
    long newest;

    /** Only in a meter that the {@link FirstVersion} wrote. */
    @Nullable
    Slot slotToMigrate;

    void absorb(long value) {
        digest = mix(digest, value);
    }

    /** SplitMix64's step, over a hash and the next value. */
    static long mix(long hash, long value) {
        long z = (hash ^ value) + 0x9E3779B97F4A7C15L;
        z = (z ^ (z >>> 30)) * 0xBF58476D1CE4E5B9L;
        z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
        return z ^ (z >>> 31);
    }

    private static final class MeterCodec implements Codec<Meter> {
        private static final int NUMBERS = 13;

        @Override
        public String format() {
            return "meter/2";
        }

        @Override
        public Set<String> olderFormats() {
            return Set.of(FirstVersion.METER_FORMAT);
        }

        @Override
        public byte[] encode(Meter meter) {
            Packer out = new Packer(NUMBERS)
                    .varint(meter.events)
                    .varint(meter.late)
                    .varint(meter.voltage)
                    .varint(meter.spike)
                    .fixed(meter.digest)
                    .varint(meter.lastTs)
                    .varint(meter.totalWh)
                    .varint(meter.dayWh)
                    .varint(meter.monthWh)
                    .varint(meter.newest);
            return FirstVersion.encodeRest(out, meter);
        }

        /** The first version left out the sums until there was a slot, and had more after them. */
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
            }
            if (in.position() < offset + length) {
                FirstVersion.decodeRest(in, meter);
            }
            return meter;
        }

        @Override
        public Map<String, Meter> examples() {
            Meter meter = new Meter();
            meter.events = 1000;
            meter.late = 2;
            meter.voltage = 3;
            meter.spike = 4;
            meter.digest = 0x0123_4567_89AB_CDEFL;
            meter.lastTs = 1_800_000_000_000L;
            meter.totalWh = 70_000;
            meter.dayWh = 800;
            meter.monthWh = 9000;
            meter.newest = 2_000_000;
            return Map.of("used", meter);
        }
    }
}
