package dev.tidewater.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.spi.RecordFormat;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

@SuppressWarnings({"NullAway", "ArrayRecordComponent", "UnusedVariable", "ClassCanBeStatic"})
class RecordCodecTest {
    private enum Colour {
        RED,
        GREEN
    }

    private sealed interface Tree {}

    private record Leaf() implements Tree {}

    private record Fork(Tree left, Tree right, Colour colour) implements Tree {}

    private record Pair<A, B>(A first, B second) {}

    private record Numbers(boolean z, byte b, short s, char c, int i, long l, float f, double d, Long boxed) {}

    private record Times(
            Instant instant,
            Duration duration,
            Period period,
            LocalDate date,
            LocalTime time,
            LocalDateTime local,
            OffsetDateTime offset,
            ZonedDateTime zoned,
            ZoneId zone,
            YearMonth month) {}

    private record Everything(
            Numbers numbers,
            Times times,
            String text,
            BigDecimal price,
            BigInteger big,
            UUID id,
            Optional<String> maybe,
            List<Double> list,
            Set<String> set,
            Map<Pair<String, Integer>, List<Tree>> map) {}

    private record Slot(long wh, long seal) {}

    private record Chain(Chain next) {}

    private static final Codec<Everything> EVERYTHING = Codecs.record(Everything.class);

    @Test
    void storedBytesNeverChange() {
        ZonedDateTime time = ZonedDateTime.parse("2020-10-25T02:30:00.5+01:00[Europe/Berlin]");
        Everything value = new Everything(
                new Numbers(true, (byte) -1, (short) 300, 'x', -70_000, Long.MIN_VALUE, 1.5f, -0.0, null),
                timesAt(time),
                "é€",
                new BigDecimal("-1.50"),
                BigInteger.TEN,
                new UUID(1, 2),
                Optional.of("a"),
                Arrays.asList(1.0, null),
                Set.of("b", "a"),
                Map.of(new Pair<>("k", 1), List.of(new Fork(new Leaf(), null, Colour.GREEN))));
        String golden =
                "f0ea1b100000000000000001000000000000000281aa1164d80432558000000000000000137fffffffffffffffffff17"
                        + "efdfc5084a9f3fc000001b34012eb302ff0f0ff001ffbe0000f2b319010a82d4f136161ad08ca7f90b8094ebdc03a038"
                        + "0d4575726f70652f4265726c696ef148170d4575726f70652f4265726c696ef3091103641230f529130780d4d7f9f28b"
                        + "04f5841803c81f14f69b100ab1d4a6f90b8094ebdc03f72a120380a202f775150cd08ca7f90b8094ebdc03a038e7f30a"
                        + "b0d4a6f90b8094ebdc03ff90140ad08ca7f90b8094ebdc030053a804e901ac41d58201050161c5ff0108514f016b1a52"
                        + "02000a010904466f726bf27f007a9c05475245454e9fb9044c6561660000a6850283013ff000000000000000bcef0205"
                        + "01610162fd6e1a0402ff6a04";

        assertThat(HexFormat.of().formatHex(EVERYTHING.encode(value))).isEqualTo(golden);
        assertThat(decode(EVERYTHING, HexFormat.of().parseHex(golden))).isEqualTo(value);
        assertThat(Codecs.record(Tree.class).format())
                .isEqualTo("record/1[sealed(Fork:1,Leaf:2);record(colour:3,left:0,right:0);record();enum(GREEN,RED)]");
    }

    @Test
    void aFieldCostsTwoBytesMoreThanItsNumber() {
        assertThat(Codecs.record(Slot.class).encode(new Slot(50, Long.MIN_VALUE)))
                .hasSize(2 + 1 + 2 + 9);
    }

    @Test
    void anyValueComesBackEqualAndCanBeSkipped() {
        record Outer(Everything gone, long after, long before) {}
        record Later(long before, long after) {}
        Codec<Outer> outer = Codecs.record(Outer.class);
        Codec<Later> later = Codecs.record(Later.class);
        for (int seed = 0; seed < 3000; seed++) {
            Everything value = new Maker(seed).everything();
            assertThat(decode(EVERYTHING, EVERYTHING.encode(value))).isEqualTo(value);
            assertThat(decode(later, outer.encode(new Outer(value, 1, 2)))).isEqualTo(new Later(2, 1));
        }
    }

    @Test
    void arraysComeBack() {
        record Arrayed(byte[] bytes, long[] longs, String[][] words, List<Boolean>[] lists) {}
        Arrayed value = new Arrayed(new byte[] {1}, new long[] {-1, 9}, new String[][] {{"a", null}, null, {}}, null);
        assertThat(convert(value, Arrayed.class)).usingRecursiveComparison().isEqualTo(value);
    }

    @Test
    void equalValuesGiveEqualBytes() {
        record Bag(Set<Long> set, Map<String, Integer> map, double nan) {}
        Codec<Bag> codec = Codecs.record(Bag.class);
        List<Long> numbers = new ArrayList<>(Arrays.asList(1L, -5L, 900L, null, 0L));
        Set<String> encodings = new LinkedHashSet<>();
        for (int seed = 0; seed < 20; seed++) {
            Collections.shuffle(numbers, new Random(seed));
            Map<String, Integer> map = new LinkedHashMap<>();
            numbers.forEach(number -> map.put("" + number, ("" + number).length()));
            double nan = Double.longBitsToDouble(0x7FF8_0000_0000_0000L + seed);
            encodings.add(Arrays.toString(codec.encode(new Bag(new LinkedHashSet<>(numbers), map, nan))));
        }
        assertThat(encodings).hasSize(1);
    }

    @Test
    void fieldsMayBeReorderedAddedAndRemoved() {
        record Swapped(long seal, long wh) {}
        record Grown(int n, long wh, String text, List<String> list, Optional<Long> maybe, Map<Long, Long> map) {}

        assertThat(convert(new Slot(1, 2), Swapped.class)).isEqualTo(new Swapped(2, 1));
        assertThat(Codecs.record(Swapped.class).format())
                .isEqualTo(Codecs.record(Slot.class).format());
        assertThat(convert(new Slot(1, 2), Grown.class))
                .isEqualTo(new Grown(0, 1, null, List.of(), Optional.empty(), Map.of()));
        assertThat(obstacle(Grown.class, Slot.class)).isEmpty();
    }

    @Test
    void aChangedTypeIsAnErrorBothInTheBytesAndAtAnUpgrade() {
        record AsDouble(double wh) {}
        record AsInt(int wh) {}
        record Boxed(Long wh) {}
        record Longs(List<Long> all) {}
        record Texts(List<String> all) {}

        assertThatThrownBy(() -> convert(new Slot(0, 0), AsDouble.class))
                .hasMessage("AsDouble.wh: it is stored as integer, but declared as double");
        assertThatThrownBy(() -> convert(new Slot(1L << 40, 0), AsInt.class)).isInstanceOf(BadRecordException.class);
        assertThatThrownBy(() -> convert(new Boxed(null), Slot.class)).isInstanceOf(BadRecordException.class);
        assertThatThrownBy(() -> convert(new Longs(List.of(1L)), Texts.class)).isInstanceOf(BadRecordException.class);
        assertThat(obstacle(AsDouble.class, Slot.class)).contains("value.wh is declared as double, but stored as long");
        assertThat(obstacle(AsInt.class, Slot.class)).isNotEmpty();
        assertThat(obstacle(Slot.class, Boxed.class)).isNotEmpty();
        assertThat(obstacle(Texts.class, Longs.class)).contains("value.all.element");
        assertThat(obstacle(Slot.class, AsInt.class)).isEmpty();
        assertThat(convert(new AsInt(-7), Slot.class)).isEqualTo(new Slot(-7, 0));
    }

    @Test
    void constantsMayBeAddedButNotRemoved() {
        enum More {
            BLUE,
            GREEN,
            RED
        }
        record Before(Colour colour) {}
        record After(More colour) {}

        assertThat(convert(new Before(Colour.RED), After.class)).isEqualTo(new After(More.RED));
        assertThat(obstacle(After.class, Before.class)).isEmpty();
        assertThat(obstacle(Before.class, After.class)).contains("BLUE");
        assertThatThrownBy(() -> convert(new After(More.BLUE), Before.class)).hasMessageContaining("BLUE");
    }

    @Test
    void namesWithOneHashShareARecordButNotOneAfterTheOther() {
        record Both(long minLength, long oldDepth) {}
        record First(long minLength) {}
        record Second(long oldDepth) {}
        assertThat(RecordFormat.hashOfField("minLength")).isEqualTo(RecordFormat.hashOfField("oldDepth"));

        assertThat(convert(new Both(1, 2), Both.class)).isEqualTo(new Both(1, 2));
        assertThat(convert(new Both(1, 2), Second.class)).isEqualTo(new Second(2));
        assertThat(obstacle(Second.class, Both.class)).isEmpty();
        assertThat(obstacle(Second.class, First.class)).contains("give it another name");
        assertThat(obstacle(Both.class, First.class)).contains("give it another name");
        assertThatThrownBy(() -> convert(new First(1), Both.class)).hasMessageContaining("rename the newer");
    }

    @Test
    void damagedBytesAreAValueOrABadRecord() {
        Codec<Leaf> skipping = Codecs.record(Leaf.class);
        Random random = new Random(1);
        for (int seed = 0; seed < 20_000; seed++) {
            byte[] bytes = EVERYTHING.encode(new Maker(seed).everything());
            bytes = seed % 4 == 0 ? Arrays.copyOf(bytes, 1 + random.nextInt(bytes.length)) : bytes;
            for (int i = random.nextInt(4); i > 0; i--) {
                bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            }
            for (Codec<?> codec : List.of(EVERYTHING, skipping)) {
                try {
                    assertThat(decode(codec, bytes)).isNotNull();
                } catch (BadRecordException expected) {
                    assertThat(expected).hasMessageNotContaining("IndexOutOfBounds");
                }
            }
        }
    }

    @Test
    void depthAndLengthsAreBounded() {
        Codec<Chain> codec = Codecs.record(Chain.class);
        Chain deepest = Stream.iterate(new Chain(null), Chain::new)
                .skip(ValueReader.MAX_DEPTH - 1)
                .findFirst()
                .orElseThrow();
        String link = HexFormat.of().formatHex(codec.encode(deepest), 0, 2);
        byte[] endless = HexFormat.of().parseHex(link.repeat(100_000));
        byte[] hugeList = HexFormat.of().parseHex("a000ffffffff0701");

        assertThat(convert(deepest, Chain.class)).isEqualTo(deepest);
        assertThatThrownBy(() -> codec.encode(new Chain(deepest))).isInstanceOf(IllegalArgumentException.class);
        assertThatThrownBy(() -> decode(codec, endless)).hasMessageContaining("nested more than");
        assertThatThrownBy(() -> decode(Codecs.record(Leaf.class), endless)).hasMessageContaining("nested more than");
        assertThatThrownBy(() -> decode(codec, hugeList)).hasMessageContaining("a length goes beyond");
    }

    @Test
    void whatCannotBeStoredIsRefusedAtOnce() {
        record Vague(List<Object> things) {}
        assertThatThrownBy(() -> Codecs.record(Vague.class)).hasMessageContaining("an element of Vague.things");
        assertThatThrownBy(() -> Codecs.record(Pair.class)).hasMessageContaining("Pair.first");
        assertThatThrownBy(() -> Codecs.record(String.class)).hasMessageContaining("neither a record");
    }

    private static String obstacle(Class<?> reader, Class<?> writer) {
        return RecordFormat.obstacle(
                        Codecs.record(reader).format(), Codecs.record(writer).format())
                .orElse("");
    }

    @SuppressWarnings("unchecked")
    private static <T> T convert(Record value, Class<T> type) {
        return decode(
                Codecs.record(type),
                Codecs.record((Class<Record>) value.getClass()).encode(value));
    }

    private static <T> T decode(Codec<T> codec, byte[] bytes) {
        byte[] padded = new byte[bytes.length + 5];
        System.arraycopy(bytes, 0, padded, 3, bytes.length);
        return codec.decode(padded, 3, bytes.length);
    }

    private static Times timesAt(ZonedDateTime time) {
        return new Times(
                time.toInstant(),
                Duration.between(time.toInstant(), Instant.EPOCH),
                Period.between(LocalDate.EPOCH, time.toLocalDate()),
                time.toLocalDate(),
                time.toLocalTime(),
                time.toLocalDateTime(),
                time.toOffsetDateTime(),
                time,
                time.getZone(),
                YearMonth.from(time));
    }

    /** Random values, with nulls anywhere and numbers of every length. */
    private static final class Maker {
        private final Random random;

        Maker(long seed) {
            random = new Random(seed);
        }

        Everything everything() {
            Map<Pair<String, Integer>, List<Tree>> map = new LinkedHashMap<>();
            list(() -> new Pair<>(text(), orNull((int) number())))
                    .forEach(key -> map.put(key, orNull(list(this::tree))));
            Instant instant = Instant.ofEpochSecond(number() >> 24, random.nextInt(1_000_000_000));
            return new Everything(
                    orNull(numbers()),
                    orNull(timesAt(instant.atZone(ZoneId.of(random.nextBoolean() ? "Asia/Kathmandu" : "-03:30")))),
                    text(),
                    orNull(BigDecimal.valueOf(number(), (int) number())),
                    orNull(BigInteger.valueOf(number()).pow(3)),
                    orNull(new UUID(number(), number())),
                    orNull(Optional.ofNullable(text())),
                    orNull(list(() -> Double.longBitsToDouble(number()))),
                    orNull(new LinkedHashSet<>(list(this::text))),
                    orNull(map));
        }

        private Numbers numbers() {
            return new Numbers(
                    random.nextBoolean(),
                    (byte) number(),
                    (short) number(),
                    (char) number(),
                    (int) number(),
                    number(),
                    Float.intBitsToFloat((int) number()),
                    Double.longBitsToDouble(number()),
                    orNull(number()));
        }

        private Tree tree() {
            return orNull(random.nextInt(3) > 0 ? new Leaf() : new Fork(tree(), tree(), orNull(Colour.RED)));
        }

        private String text() {
            StringBuilder text = new StringBuilder();
            int most = random.nextBoolean() ? 128 : 1 << 16;
            for (int i = random.nextInt(random.nextInt(200) + 1); i > 0; i--) {
                text.append((char) random.nextInt(most));
            }
            return orNull(text.toString());
        }

        private long number() {
            return random.nextLong() >> random.nextInt(64);
        }

        private <T> List<T> list(Supplier<T> elements) {
            List<T> list = new ArrayList<>();
            for (int i = random.nextInt(4); i > 0; i--) {
                list.add(orNull(elements.get()));
            }
            return list;
        }

        private <T> T orNull(T value) {
            return random.nextInt(8) == 0 ? null : value;
        }
    }
}
