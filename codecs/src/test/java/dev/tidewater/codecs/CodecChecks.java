package dev.tidewater.codecs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import java.util.Arrays;
import java.util.SplittableRandom;

final class CodecChecks {
    private CodecChecks() {}

    /** From the middle of an array that is then overwritten, as the engine's are. */
    static <T> T decode(Codec<T> codec, byte[] bytes) {
        byte[] padded = new byte[bytes.length + 6];
        Arrays.fill(padded, (byte) 2);
        System.arraycopy(bytes, 0, padded, 3, bytes.length);
        T value = codec.decode(padded, 3, bytes.length);
        Arrays.fill(padded, (byte) 0);
        return value;
    }

    static void assertBad(Codec<?> codec, byte[] bytes, String reason) {
        assertThatThrownBy(() -> decode(codec, bytes))
                .isInstanceOf(BadRecordException.class)
                .hasMessageContaining(reason);
    }

    /** Any other exception would hold a range, and fails the test. */
    static <T> void assertDamageIsOnlyEverABadRecord(Codec<T> codec, T value) {
        byte[] whole = codec.encode(value);
        assertThat(decode(codec, whole)).isEqualTo(value);
        SplittableRandom random = new SplittableRandom(1);
        int rejected = 0;
        for (int i = 0; i < 10_000; i++) {
            byte[] damaged = Arrays.copyOf(whole, i % 4 == 0 ? random.nextInt(whole.length + 4) : whole.length);
            for (int hits = random.nextInt(4); hits > 0 && damaged.length > 0; hits--) {
                int from = random.nextInt(damaged.length);
                int until = Math.min(damaged.length, from + 1 + random.nextInt(4));
                Arrays.fill(damaged, from, until, (byte) random.nextInt());
            }
            try {
                assertThat(decode(codec, damaged)).isNotNull();
            } catch (BadRecordException e) {
                rejected++;
            }
        }
        assertThat(rejected).isGreaterThan(1000);
    }
}
