package dev.tidewater.bench.check;

import java.nio.charset.StandardCharsets;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.jspecify.annotations.Nullable;

/** Meters are numbered from 0, and meter 42 has the key {@code m00000042}. */
public final class MeterKeys {
    public static final int MAX_METERS = 100_000_000;

    private static final int LENGTH = 9;

    private MeterKeys() {}

    public static byte[] key(int meter) {
        byte[] key = new byte[LENGTH];
        key[0] = 'm';
        int rest = meter;
        for (int i = LENGTH - 1; i > 0; i--) {
            key[i] = (byte) ('0' + rest % 10);
            rest /= 10;
        }
        return key;
    }

    /** Where Kafka's own producer would send the meter's records. */
    public static int partition(int meter, int partitions) {
        return BuiltInPartitioner.partitionForKey(key(meter), partitions);
    }

    static String text(int meter) {
        return new String(key(meter), StandardCharsets.US_ASCII);
    }

    /** The meter with this key, or -1. */
    static int meter(byte @Nullable [] key) {
        if (key == null || key.length != LENGTH || key[0] != 'm') {
            return -1;
        }
        int meter = 0;
        for (int i = 1; i < LENGTH; i++) {
            if (key[i] < '0' || key[i] > '9') {
                return -1;
            }
            meter = meter * 10 + (key[i] - '0');
        }
        return meter;
    }
}
