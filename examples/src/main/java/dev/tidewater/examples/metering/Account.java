package dev.tidewater.examples.metering;

import dev.tidewater.api.Codec;
import java.util.ArrayList;
import java.util.List;

/**
 * The readings of ten meters. Each meter has a hash of all its readings in their order, which no sender could work out beforehand. The
 * account's digest is the XOR of those, so it does not depend on how the meters' readings were interleaved.
 */
public final class Account {
    public static final Codec<Account> CODEC = new AccountCodec();

    static final int METERS = 10;

    private static final JsonObject.Name READINGS = JsonObject.Name.of("readings");
    private static final JsonObject.Name TOTAL_WH = JsonObject.Name.of("total_wh");
    private static final JsonObject.Name DIGEST = JsonObject.Name.of("digest");
    private static final JsonObject.Name START = JsonObject.Name.of("start");

    private record Hour(long end, long readings, long wh) {}

    private final long[] readings = new long[METERS];
    private final long[] hashes = new long[METERS];

    /** Those that are open, oldest first. */
    private final List<Hour> hours = new ArrayList<>();

    private long totalWh;

    /** Returns whether that has opened an hour. */
    public boolean add(Charge charge) {
        readings[charge.meter()]++;
        hashes[charge.meter()] = Meter.mix(Meter.mix(hashes[charge.meter()], charge.ts()), charge.wh());
        totalWh += charge.wh();
        int place = hours.size();
        while (place > 0 && hours.get(place - 1).end() >= charge.endOfHour()) {
            place--;
        }
        boolean opens = place == hours.size() || hours.get(place).end() != charge.endOfHour();
        if (opens) {
            hours.add(place, new Hour(charge.endOfHour(), 0, 0));
        }
        Hour hour = hours.get(place);
        hours.set(place, new Hour(hour.end(), hour.readings() + 1, hour.wh() + charge.wh()));
        return opens;
    }

    /** Such as {@code {"readings":[2,0,0,0,1,0,0,0,0,0],"total_wh":12,"digest":"00f3a1c29b7d4e10"}}. */
    public byte[] result() {
        long digest = 0;
        for (long hash : hashes) {
            digest ^= hash;
        }
        return new JsonObject()
                .numbers(READINGS, readings)
                .number(TOTAL_WH, totalWh)
                .hex(DIGEST, digest)
                .finish();
    }

    /** Returns their results, such as {@code {"start":1798761600000,"readings":3,"total_wh":12}}. */
    public List<byte[]> closeHoursThrough(long watermark) {
        List<byte[]> results = new ArrayList<>();
        while (!hours.isEmpty() && hours.get(0).end() <= watermark) {
            Hour hour = hours.remove(0);
            results.add(new JsonObject()
                    .number(START, hour.end() + 1 - Charge.HOUR_MILLIS)
                    .number(READINGS, hour.readings())
                    .number(TOTAL_WH, hour.wh())
                    .finish());
        }
        return results;
    }

    private static final class AccountCodec implements Codec<Account> {
        @Override
        public String format() {
            return "account/1";
        }

        @Override
        public byte[] encode(Account account) {
            Packer out = new Packer(1 + 2 * METERS + 3 * account.hours.size()).varint(account.totalWh);
            for (int meter = 0; meter < METERS; meter++) {
                out.varint(account.readings[meter]).fixed(account.hashes[meter]);
            }
            account.hours.forEach(
                    hour -> out.varint(hour.end()).varint(hour.readings()).varint(hour.wh()));
            return out.finish();
        }

        @Override
        public Account decode(byte[] bytes, int offset, int length) {
            Unpacker in = new Unpacker(bytes, offset);
            Account account = new Account();
            account.totalWh = in.varint();
            for (int meter = 0; meter < METERS; meter++) {
                account.readings[meter] = in.varint();
                account.hashes[meter] = in.fixed();
            }
            while (in.position() < offset + length) {
                account.hours.add(new Hour(in.varint(), in.varint(), in.varint()));
            }
            return account;
        }
    }
}
