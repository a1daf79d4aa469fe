package dev.tidewater.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CodecsTest {
    @Test
    void integersComeBackAndSortAsTheirBytesDo() {
        check(Codecs.LONG, SplittableRandom::nextLong, List.of(Long.MIN_VALUE, -1L, 0L, Long.MAX_VALUE));
        check(Codecs.INT, SplittableRandom::nextInt, List.of(Integer.MIN_VALUE, -1, 0, Integer.MAX_VALUE));
        check(Codecs.SHORT, random -> (short) random.nextInt(), List.of(Short.MIN_VALUE, (short) 0, Short.MAX_VALUE));
        check(Codecs.BOOLEAN, SplittableRandom::nextBoolean, List.of());
    }

    @Test
    void floatingPointNumbersComeBackAndSortAsTheirBytesDo() {
        check(
                Codecs.DOUBLE,
                random -> Double.longBitsToDouble(random.nextLong()),
                List.of(Double.NEGATIVE_INFINITY, -0.0, 0.0, Double.MIN_VALUE, Double.POSITIVE_INFINITY, Double.NaN));
        check(
                Codecs.FLOAT,
                random -> Float.intBitsToFloat(random.nextInt()),
                List.of(Float.NEGATIVE_INFINITY, -0f, 0f, Float.MIN_VALUE, Float.POSITIVE_INFINITY, Float.NaN));
    }

    @Test
    void kafkasNumbersAreTwosComplement() {
        assertThat(Codecs.KAFKA_INT.encode(-2)).containsExactly(-1, -1, -1, -2);
        assertThat(Codecs.KAFKA_LONG.decode(new byte[] {0, 0, 0, 0, 0, 0, 1, 2}, 0, 8))
                .isEqualTo(258);
    }

    @Test
    void malformedBytesAreBadRecords() {
        assertThatThrownBy(() -> Codecs.INT.decode(new byte[8], 0, 3))
                .isInstanceOf(BadRecordException.class)
                .hasMessage("an int takes 4 bytes, not 3");
        assertThatThrownBy(() -> Codecs.BOOLEAN.decode(new byte[] {-1}, 0, 1)).isInstanceOf(BadRecordException.class);
        assertThatThrownBy(() -> Codecs.STRING.decode(new byte[] {-1}, 0, 1)).isInstanceOf(BadRecordException.class);
    }

    private static <T extends Comparable<T>> void check(
            Codec<T> codec, Function<SplittableRandom, T> draw, List<T> edges) {
        SplittableRandom random = new SplittableRandom(1);
        List<T> values = Stream.concat(
                        edges.stream(),
                        Stream.generate(() -> draw.apply(random)).limit(2000))
                .toList();
        List<T> byBytes = values.stream()
                .map(codec::encode)
                .sorted(Arrays::compareUnsigned)
                .map(bytes -> decodeFromMiddle(codec, bytes))
                .toList();
        assertThat(byBytes).isEqualTo(values.stream().sorted().toList());
    }

    private static <T> T decodeFromMiddle(Codec<T> codec, byte[] bytes) {
        byte[] padded = new byte[bytes.length + 2];
        System.arraycopy(bytes, 0, padded, 1, bytes.length);
        return codec.decode(padded, 1, bytes.length);
    }
}
