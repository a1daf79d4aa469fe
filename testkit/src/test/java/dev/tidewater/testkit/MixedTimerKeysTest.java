package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Timer;
import dev.tidewater.engine.keyspace.KeyGroups;
import dev.tidewater.engine.keyspace.Keys;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Keys of all sizes share two key groups, and set and cancel timers at random. Each must see what it would if it were small.
 * {@code -D mixes=N} tries more seeds.
 */
class MixedTimerKeysTest {
    private static final Output<String, String> SEEN = Output.appends("seen", Codecs.STRING, Codecs.STRING);
    /** Around the longest usual name, and the longest that a load brings unasked. */
    private static final int[] PADDINGS = {0, 105, 3_000, 8_170, 8_170, 20_000};

    private static final int KEYS = 10;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("mixes", 3));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void theSizeOfAKeyChangesNothingThatItSees(long seed) {
        SplittableRandom random = new SplittableRandom(~seed);
        List<String> small = IntStream.range(0, KEYS).mapToObj(key -> " " + key).toList();
        List<String> mixed = small.stream().map(key -> padded(key, random)).toList();

        assertThat(seenBy(mixed, Disruption.values()[(int) (seed % 3)], seed))
                .anyMatch(seen -> seen.getValue().startsWith("fired"))
                .isEqualTo(seenBy(small, Disruption.NONE, seed));
    }

    private static String padded(String key, SplittableRandom random) {
        String padding = "x".repeat(PADDINGS[random.nextInt(PADDINGS.length)] + random.nextInt(3));
        boolean sharesPrefix = random.nextBoolean();
        return IntStream.iterate(1000, salt -> salt + 1)
                .mapToObj(salt -> (sharesPrefix ? padding + salt : salt + padding) + key)
                .filter(text -> KeyGroups.of(Keys.hash(Codecs.STRING.encode(text))) < 2)
                .findFirst()
                .orElseThrow();
    }

    /** By key, and then in the order in which the key saw them. */
    private static List<Map.Entry<String, String>> seenBy(List<String> keys, Disruption disruption, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        JobHarness harness = JobHarness.start(MixedTimerKeysTest::job, disruption, 1);
        Input<String, Long> input = harness.input("in", Codecs.STRING, Codecs.LONG);
        for (long millis = 100; millis < 130; millis += random.nextInt(4)) {
            long nowMillis = millis;
            harness.atOnce(() -> {
                for (int left = random.nextInt(20); left > 0; left--) {
                    long dueMillis = nowMillis + random.nextInt(-2, 8);
                    input.send(
                            keys.get(random.nextInt(KEYS)), random.nextInt(3) == 0 ? -dueMillis : dueMillis, nowMillis);
                }
            });
        }
        input.send(keys.getFirst(), -1L, 1000);
        return harness.take(SEEN).stream().sorted(Map.Entry.comparingByKey()).toList();
    }

    /** A negative time cancels its timer. */
    private static Job job() {
        return Job.reading("in", Codecs.STRING, Codecs.LONG)
                .eventTime(EventTime.<Long>ofRecords(Duration.ZERO).lateTo("late"))
                .writing(SEEN)
                .onTimer((key, timer, context) -> {
                    context.emit(SEEN, unpadded(key), "fired " + timer.atMillis() + timer.tag());
                    if (timer.tag().isEmpty()) {
                        long againMillis = timer.atMillis() + timer.atMillis() % 3;
                        context.timers().set(Timer.inEventTime(againMillis).tagged("again"));
                    }
                })
                .process((key, millis, context) -> {
                    context.emit(SEEN, unpadded(key), "read " + millis);
                    if (millis < 0) {
                        context.timers().cancel(Timer.inEventTime(-millis));
                    } else {
                        context.timers().set(Timer.inEventTime(millis));
                    }
                });
    }

    private static String unpadded(String key) {
        return key.substring(key.indexOf(' ') + 1);
    }
}
