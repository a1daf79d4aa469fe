package dev.tidewater.examples.metering;

import dev.tidewater.api.Codec;

/**
 * A reading on its way to its account.
 *
 * @param meter its place among the account's meters
 */
public record Charge(int meter, long ts, int wh) {
    public static final long HOUR_MILLIS = 3_600_000;

    public static final Codec<Charge> CODEC = new Codec<>() {
        @Override
        public String format() {
            return "charge/1";
        }

        @Override
        public byte[] encode(Charge charge) {
            return new Packer(3)
                    .varint(charge.meter)
                    .varint(charge.ts)
                    .varint(charge.wh)
                    .finish();
        }

        @Override
        public Charge decode(byte[] bytes, int offset, int length) {
            Unpacker in = new Unpacker(bytes, offset);
            return new Charge((int) in.varint(), in.varint(), (int) in.varint());
        }
    };

    /** The last millisecond of its hour. */
    public long endOfHour() {
        return ts - ts % HOUR_MILLIS + HOUR_MILLIS - 1;
    }
}
