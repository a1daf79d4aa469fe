package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.ListState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Output;
import dev.tidewater.api.Scan;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random operations on every kind of state, where each call must read what it would read from plain collections. */
class StateModelTest {
    private static final Output<String, String> SEEN = Output.appends("seen", Codecs.STRING, Codecs.STRING);
    private static final Duration LIFETIME = Duration.ofSeconds(20);
    private static final String EXPIRING = "-expiring";

    /** Each kind without a time to live, and then with one. */
    private static final List<ValueSpec<byte[]>> VALUES =
            names("value").map(name -> new ValueSpec<>(name, Codecs.BYTES)).toList();

    private static final List<MapSpec<byte[], byte[]>> MAPS = names("map")
            .map(name -> new MapSpec<>(name, Codecs.BYTES, Codecs.BYTES))
            .toList();
    private static final List<ListSpec<byte[]>> LISTS =
            names("list").map(name -> new ListSpec<>(name, Codecs.BYTES)).toList();

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyCallReadsWhatPlainCollectionsHold(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        JobHarness harness = JobHarness.start(StateModelTest::job, seed % 2 == 0 ? Disruption.MOVE : Disruption.CRASH);
        Input<byte[], Long> input = harness.input("in", Codecs.BYTES, Codecs.LONG);
        List<byte[]> keys = List.of(new byte[1], new byte[2], new byte[50_000]);
        List<PlainCollections> models = keys.stream()
                .map(_ -> new PlainCollections(name -> name.endsWith(EXPIRING) ? LIFETIME.toMillis() : 1L << 50))
                .toList();

        for (int round = 0; round < 25; round++) {
            List<String> expected = new ArrayList<>();
            harness.atOnce(() -> {
                for (int left = random.nextInt(1, 40); left > 0; left--) {
                    int key = random.nextInt(1 + random.nextInt(keys.size()));
                    long event = random.nextLong();
                    expected.add(new Call(event).on(models.get(key).at(harness.nowMillis())));
                    input.send(keys.get(key), event);
                }
            });
            assertThat(harness.take(SEEN)).extracting(Map.Entry::getValue).isEqualTo(expected);
            if (random.nextBoolean()) {
                harness.advance(Duration.ofSeconds(random.nextInt(1, 12)));
            }
        }
    }

    @Test
    void aListAndAMapFarLargerThanOneCallMayWriteAreClearedInOneCall() {
        JobHarness harness = JobHarness.start(() -> Job.reading("in", Codecs.STRING, Codecs.LONG)
                .process((_, first, context) -> {
                    ListState<byte[]> list = context.state(LISTS.getFirst());
                    MapState<byte[], byte[]> map = context.state(MAPS.getFirst());
                    for (long i = first; first >= 0 && i < first + 50_000; i++) {
                        list.add(new byte[0]);
                        map.put(Codecs.LONG.encode(i), new byte[0]);
                    }
                    if (first < 0) {
                        list.clear();
                        map.clear();
                    }
                }));
        Input<String, Long> input = harness.input("in", Codecs.STRING, Codecs.LONG);
        IntStream.range(0, 9).forEach(i -> input.send("key", 50_000L * i));

        input.send("key", -1L);

        assertThat(harness.state("in", "key", LISTS.getFirst())).isEmpty();
        assertThat(harness.state("in", "key", MAPS.getFirst())).isEmpty();
    }

    private static Job job() {
        Ttl ttl = Ttl.inProcessingTime(LIFETIME);
        return Job.reading("in", Codecs.BYTES, Codecs.LONG)
                .writing(SEEN)
                .expiring(VALUES.getLast(), ttl)
                .expiring(MAPS.getLast(), ttl)
                .expiring(LISTS.getLast(), ttl)
                .process((_, event, context) -> context.emit(SEEN, "", new Call(event).on(context)));
    }

    private static Stream<String> names(String kind) {
        return Stream.of(kind, kind + EXPIRING);
    }

    /** A few operations that are drawn from an event's number. */
    private static final class Call {
        private final SplittableRandom random;
        private final StringBuilder seen = new StringBuilder();
        private boolean mayBeHuge = true;

        Call(long event) {
            random = new SplittableRandom(event);
        }

        /** Returns an account of what it did and read. */
        String on(KeyState state) {
            int kind = random.nextInt(6);
            int which = random.nextInt(2);
            for (int left = random.nextInt(1, 6); left > 0; left--) {
                switch (random.nextInt(4) == 0 ? random.nextInt(6) : kind) {
                    case 0 -> use(state.state(VALUES.get(which)));
                    case 1, 2 -> use(state.state(LISTS.get(which)));
                    default -> use(state.state(MAPS.get(which)));
                }
            }
            return seen.toString();
        }

        private void use(ValueState<byte[]> value) {
            switch (choose("value", 4)) {
                case 0 -> value.set(value());
                case 1 -> value.clear();
                default -> see(value.get());
            }
        }

        private void use(ListState<byte[]> list) {
            switch (choose("list", 12)) {
                case 0, 1, 2, 3 -> IntStream.range(0, count()).forEach(_ -> list.add(value()));
                case 4 -> list.removeFirst(count());
                case 5 -> list.removeLast(count());
                case 6 -> list.get().forEach(this::see);
                case 7 -> seen.append(list.size());
                case 8 -> {
                    if (random.nextInt(4) == 0) {
                        list.clear();
                    }
                }
                default -> vary(list.scan()).forEach(this::see);
            }
        }

        private void use(MapState<byte[], byte[]> map) {
            switch (choose("map", 12)) {
                case 0, 1, 2, 3 -> IntStream.range(0, count()).forEach(_ -> map.put(key(), value()));
                case 4 -> map.remove(key());
                case 5 -> see(map.get(key()));
                case 6 -> map.removeRange(bound(), bound());
                case 7 -> map.entries(key(), key()).forEach(this::see);
                case 8 -> map.entries().forEach(this::see);
                case 9 -> vary(map.scan(bound(), bound())).forEach(this::see);
                default -> changeOnTheWay(map);
            }
        }

        private void changeOnTheWay(MapState<byte[], byte[]> map) {
            for (Map.Entry<byte[], byte[]> entry :
                    vary(map.scan(bound(), bound())).limit(30)) {
                see(entry);
                switch (random.nextInt(20)) {
                    case 0, 1, 2 -> map.remove(entry.getKey());
                    case 3, 4 -> map.put(key(), value());
                    case 5 -> map.remove(key());
                    case 6 -> map.removeRange(key(), key());
                    default -> {}
                }
            }
        }

        private <T> Scan<T> vary(Scan<T> scan) {
            Scan<T> directed = random.nextBoolean() ? scan : scan.descending();
            return random.nextBoolean() ? directed : directed.limit(count());
        }

        private int choose(String kind, int choices) {
            int choice = random.nextInt(choices);
            seen.append(' ').append(kind).append(choice).append(':');
            return choice;
        }

        private int count() {
            return random.nextInt(1 << random.nextInt(8));
        }

        private byte[] bound() {
            return random.nextInt(4) == 0 ? null : key();
        }

        /** Often empty or the start of another, and now and then long. */
        private byte[] key() {
            byte[] key = new byte[random.nextInt(2_000) == 0 ? 100_000 : random.nextInt(6)];
            for (int i = 0; i < Math.min(key.length, 5); i++) {
                key[i] = (byte) (random.nextInt(4) - 1);
            }
            return key;
        }

        private byte[] value() {
            boolean huge = mayBeHuge && random.nextInt(500) == 0;
            mayBeHuge &= !huge;
            byte[] value = new byte[huge ? random.nextInt(3 << 20) : random.nextInt(1 << random.nextInt(10))];
            random.nextBytes(value);
            return value;
        }

        private void see(Map.Entry<byte[], byte[]> entry) {
            see(entry.getKey());
            see(entry.getValue());
        }

        private void see(byte[] bytes) {
            seen.append(bytes == null ? "none" : Integer.toHexString(Arrays.hashCode(bytes) & 0xFFFF))
                    .append(',');
        }
    }
}
