package dev.tidewater.bench.oracle;

/** What an account of ten meters must show after some of each meter's readings. */
public final class AccountTotals {
    public static final int METERS = 10;

    private final long[] readings = new long[METERS];
    private final long[] hashes = new long[METERS];
    private long totalWh;

    /** @param meter the last digit of its number */
    public void apply(int meter, Event.Reading reading) {
        readings[meter]++;
        hashes[meter] = Mix.mix(Mix.mix(hashes[meter], reading.ts()), reading.wh());
        totalWh += reading.wh();
    }

    public long readingsOf(int meter) {
        return readings[meter];
    }

    public long totalWh() {
        return totalWh;
    }

    public long digest() {
        long digest = 0;
        for (long hash : hashes) {
            digest ^= hash;
        }
        return digest;
    }
}
