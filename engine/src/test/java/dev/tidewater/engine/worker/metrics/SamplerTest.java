package dev.tidewater.engine.worker.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.TermCounters;
import dev.tidewater.engine.protocol.Vitals;
import dev.tidewater.engine.wire.WireFormat;
import dev.tidewater.engine.worker.input.InputBatch;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class SamplerTest {
    private static final Range RANGE = Range.whole(3);

    private final TermCounters counters = new TermCounters();
    private long millis = 1_000_000;
    private int samples;
    private final Sampler sampler = new Sampler(
            new Loop() {
                @Override
                public long nanos() {
                    return millis * 1_000_000;
                }

                @Override
                public long wallMillis() {
                    return millis;
                }

                @Override
                public void schedule(long delayNanos, Runnable action) {}
            },
            counters);

    @Test
    void aFewThousandSamplesStandForABurstOfAnySize() {
        second(10, event -> "calm", event -> 5);
        Vitals burst = second(1_000_000, event -> "k" + event, event -> event % 20 == 0 ? 900 : 30);

        assertThat(samples).isLessThan(10_000);
        assertThat(burst.eventsPerSecond()).isEqualTo(1_000_000);
        assertThat(burst.latency().total()).isCloseTo(1_000_000, withinPercentage(1));
        assertThat(burst.latency().percentileMillis(50)).isBetween(25L, 32L);
        assertThat(burst.latency().percentileMillis(99)).isBetween(800L, 1000L);
        assertThat(burst.stages()).map(Vitals.OfStage::latency).containsExactly(burst.latency());
    }

    @Test
    void theCalmAfterABurstIsMeasuredWithinTwoSeconds() {
        second(1_000_000, event -> "k", event -> 30);
        second(5, event -> "k", event -> 30);

        assertThat(second(5, event -> "k", event -> 400).latency().percentileMillis(99))
                .isEqualTo(400);
    }

    @Test
    void aHotKeyIsFoundEvenIfItComesAtAFixedInterval() {
        Vitals last = null;
        for (int i = 0; i < 8; i++) {
            last = second(102_400, event -> event % 10 == 3 ? "hot" : "cold-" + event, event -> 0);
        }

        assertThat(last.hotKeys()).singleElement().satisfies(hot -> {
            assertThat(new String(hot.key(), UTF_8)).isEqualTo("hot");
            assertThat(hot.eventsPerSecond()).isCloseTo(10_240, withinPercentage(20));
        });
    }

    @Test
    void aRejectIsToldOnlyOnceItIsPublished() {
        sampler.onRejected(RANGE, batchOf("bad", 0).records(), 0, "no value");
        sampler.onSealed();
        millis += 1000;
        assertThat(sampler.takeVitals(0, List.of()).orElseThrow().rejects()).isEmpty();

        sampler.onPublished();
        millis += 1000;
        assertThat(sampler.takeVitals(0, List.of()).orElseThrow().rejects())
                .extracting(Vitals.Reject::reason)
                .containsExactly("no value");
    }

    @Test
    void noInputMakesVitalsLarge() {
        Vitals last = null;
        for (int i = 0; i < 4; i++) {
            for (int reject = 0; reject < 1000; reject++) {
                sampler.onRejected(RANGE, batchOf("x".repeat(5000), 0).records(), 0, "y".repeat(5000));
            }
            last = second(5000, event -> event % 20 + "z".repeat(1000), event -> (long) event * event);
        }

        assertThat(last.hotKeys()).isNotEmpty();
        assertThat(last.rejects()).isNotEmpty();
        assertThat(new WireFormat<>(Vitals.class, 1).encode(last)).hasSizeLessThan(1500);
    }

    /** A second's events, in one commit that is published at its end. */
    private Vitals second(int events, IntFunction<String> key, IntToLongFunction waitMillis) {
        millis += 1000;
        for (int event = 0; event < events; event++) {
            counters.events++;
            if (sampler.wantsThisEvent()) {
                samples++;
                sampler.sample(
                        sampler.meterOf("in"),
                        RANGE,
                        batchOf(key.apply(event), millis - waitMillis.applyAsLong(event)),
                        0);
            }
        }
        sampler.onSealed();
        sampler.onPublished();
        return sampler.takeVitals(0, List.of()).orElseThrow();
    }

    private static InputBatch batchOf(String key, long timestamp) {
        byte[] bytes = key.getBytes(UTF_8);
        int[] zero = {0};
        Records records = new Records(
                1, bytes, new long[1], new long[] {timestamp}, zero, new int[] {bytes.length}, zero, zero, 1, 1);
        return new InputBatch(0, 0, 1, 0, 0, 0, 0, records, new int[] {Keys.hash(bytes)}, bytes.length);
    }
}
