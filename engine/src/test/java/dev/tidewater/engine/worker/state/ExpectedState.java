package dev.tidewater.engine.worker.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Scan;
import dev.tidewater.api.ValueSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;

/** What one key's state must be, in plain collections. It makes each change to both itself and the state, and compares what they read. */
final class ExpectedState {
    /** Their names sort before, between and after those of the collections. */
    private static final List<ValueSpec<String>> VALUES = List.of(
            new ValueSpec<>("a", Codecs.STRING),
            new ValueSpec<>("meter", Codecs.STRING),
            new ValueSpec<>("z", Codecs.STRING));

    private static final MapSpec<Long, String> NUMBERED = new MapSpec<>("numbered", Codecs.LONG, Codecs.STRING);
    private static final MapSpec<String, String> NAMED = new MapSpec<>("named", Codecs.STRING, Codecs.STRING);
    private static final ListSpec<String> LIST = new ListSpec<>("list", Codecs.STRING);

    /** How far behind its newest entry a key that walks reads and deletes. */
    private static final int TRAIL = 40;

    private final Map<String, String> values = new HashMap<>();
    private final TreeMap<Long, String> numbered = new TreeMap<>();
    private final TreeMap<String, String> named = new TreeMap<>();
    private final List<String> list = new ArrayList<>();
    private long newest = 240;

    ExpectedState copy() {
        ExpectedState copy = new ExpectedState();
        copy.values.putAll(values);
        copy.numbered.putAll(numbered);
        copy.named.putAll(named);
        copy.list.addAll(list);
        copy.newest = newest;
        return copy;
    }

    /** @param isRegular whether it mostly does the same with values of one length, as a meter does */
    void useAtRandom(KeyState state, Random random, boolean isRegular) {
        switch (isRegular && random.nextInt(16) > 0 ? 0 : random.nextInt(6)) {
            case 0 -> walk(state, random);
            case 1 -> useValue(state, random);
            case 2, 3 -> useNumbered(state, random);
            case 4 -> useNamed(state, random);
            default -> useList(state, random);
        }
    }

    void assertIsIn(KeyState state) {
        VALUES.forEach(spec -> assertThat(state.state(spec).get()).isEqualTo(values.get(spec.name())));
        assertThat(state.state(NUMBERED).entries()).isEqualTo(List.copyOf(numbered.entrySet()));
        assertThat(state.state(NAMED).entries()).isEqualTo(List.copyOf(named.entrySet()));
        assertThat(state.state(LIST).get()).isEqualTo(list);
    }

    private void walk(KeyState state, Random random) {
        ValueSpec<String> meter = VALUES.get(1);
        String text = "%08x".formatted(random.nextInt());
        assertThat(state.state(meter).get()).isEqualTo(values.get(meter.name()));
        if (random.nextInt(3) == 0) {
            long oldest = ++newest - TRAIL;
            assertThat(state.state(NUMBERED).entries(oldest, oldest + 1))
                    .isEqualTo(List.copyOf(numbered.subMap(oldest, oldest + 1).entrySet()));
            state.state(NUMBERED).remove(oldest);
            numbered.remove(oldest);
        }
        for (long at : List.of(newest, newest - TRAIL / 2)) {
            assertThat(state.state(NUMBERED).get(at)).isEqualTo(numbered.get(at));
        }
        state.state(NUMBERED).put(newest, text);
        numbered.put(newest, text);
        state.state(meter).set(text);
        values.put(meter.name(), text);
    }

    private void useValue(KeyState state, Random random) {
        ValueSpec<String> spec = VALUES.get(random.nextInt(VALUES.size()));
        switch (random.nextInt(5)) {
            case 0 -> {
                state.state(spec).clear();
                values.remove(spec.name());
            }
            case 1, 2 -> {
                String text = someText(random);
                state.state(spec).set(text);
                values.put(spec.name(), text);
            }
            default -> assertThat(state.state(spec).get()).isEqualTo(values.get(spec.name()));
        }
    }

    private void useNumbered(KeyState state, Random random) {
        long at = newest + 10 - random.nextInt(80);
        long until = at + random.nextInt(random.nextInt(10) == 0 ? 60 : 4);
        switch (random.nextInt(8)) {
            case 0 -> {
                state.state(NUMBERED).remove(at);
                numbered.remove(at);
            }
            case 1 -> {
                state.state(NUMBERED).removeRange(at, until);
                numbered.subMap(at, until).clear();
            }
            case 2 ->
                assertScans(state.state(NUMBERED).scan(at, until), numbered.subMap(at, true, until, false), random);
            case 3, 4 -> assertThat(state.state(NUMBERED).get(at)).isEqualTo(numbered.get(at));
            default -> {
                String text = someText(random);
                for (long next = at; next <= until; next++) {
                    state.state(NUMBERED).put(next, text);
                    numbered.put(next, text);
                }
            }
        }
    }

    /** The empty name is stored among the values, and a long one is cut short where it bounds a page. */
    private void useNamed(KeyState state, Random random) {
        String name = random.nextInt(8) == 0 ? "" : "n".repeat(random.nextInt(12) == 0 ? 200 : 1) + random.nextInt(12);
        switch (random.nextInt(20)) {
            case 0 -> {
                state.state(NAMED).clear();
                named.clear();
            }
            case 1, 2, 3 -> {
                state.state(NAMED).remove(name);
                named.remove(name);
            }
            case 4, 5, 6 -> assertScans(state.state(NAMED).scan(name, null), named.tailMap(name, true), random);
            case 7, 8, 9, 10 -> assertThat(state.state(NAMED).get(name)).isEqualTo(named.get(name));
            default -> {
                String text = someText(random);
                state.state(NAMED).put(name, text);
                named.put(name, text);
            }
        }
    }

    private void useList(KeyState state, Random random) {
        int count = Math.min(random.nextInt(4), list.size());
        switch (random.nextInt(20)) {
            case 0 -> {
                state.state(LIST).clear();
                list.clear();
            }
            case 1, 2 -> {
                state.state(LIST).removeFirst(count);
                list.subList(0, count).clear();
            }
            case 3, 4 -> {
                state.state(LIST).removeLast(count);
                list.subList(list.size() - count, list.size()).clear();
            }
            case 5, 6, 7 -> assertThat(state.state(LIST).get()).isEqualTo(list);
            default -> {
                list.add(someText(random));
                state.state(LIST).add(list.getLast());
            }
        }
    }

    private static <K> void assertScans(
            Scan<Map.Entry<K, String>> scan, NavigableMap<K, String> expected, Random random) {
        boolean descends = random.nextBoolean();
        int limit = 1 + random.nextInt(20);
        assertThat((descends ? scan.descending() : scan).limit(limit).stream().toList())
                .isEqualTo((descends ? expected.descendingMap() : expected)
                        .entrySet().stream().limit(limit).toList());
    }

    /** A few have a length that takes two bytes, and very few are larger than a page. */
    private static String someText(Random random) {
        int most = random.nextInt(200) == 0 ? 5_000 : random.nextInt(20) == 0 ? 300 : 12;
        return Integer.toString(random.nextInt(36), 36).repeat(random.nextInt(most));
    }
}
