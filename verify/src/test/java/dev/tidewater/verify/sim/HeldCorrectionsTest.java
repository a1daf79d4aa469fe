package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A window behind a {@code keyBy} holds a correction, since one partition is behind. An event is its own time, and a window lists its events. */
class HeldCorrectionsTest {
    private static final List<String> NEW_WORKERS = List.of("new1", "new2");
    private final Shape first = new Shape("window", true, Codecs.STRING, Extra.NONE);
    private StagedChange job = staged(first);

    private enum Extra {
        NONE,
        STAGE,
        ERASURE
    }

    /** @param codec of the records between the stages */
    private record Shape(String name, boolean merges, Codec<String> codec, Extra extra) {
        Shape with(Extra other) {
            return new Shape(name, merges, codec, other);
        }

        Shape unmerged() {
            return new Shape(name, false, codec, extra);
        }
    }

    @Test
    void itOutlastsAChangeOfTheGraph() {
        start();
        holdACorrection(keyIn(0, 0));
        changeTo(first.with(Extra.STAGE));

        assertFinalBills("CLOSED 10", "CORRECTION 10 20");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soItDoesIfItsAggregateCannotMerge(boolean gainsAMerge) {
        job = staged(first.unmerged());
        start();
        holdTwoCorrectionsAndOvertakeThem();
        changeTo((gainsAMerge ? first : first.unmerged()).with(Extra.STAGE));

        assertFinalBills("CLOSED 10 40", "CORRECTION 10 40 20", "CORRECTION 10 40 20 30");
    }

    @Test
    void aNewCodecIsNotGivenTheBytesOfAHeldRecord() {
        job = staged(first.unmerged());
        start();
        holdTwoCorrectionsAndOvertakeThem();
        changeTo(new Shape("window", false, new Numbers(), Extra.STAGE));

        assertFinalBills("CLOSED 10 40", "CORRECTION 10 20 40", "CORRECTION 10 20 30 40");
    }

    @Test
    void aBusyWindowWaitsForACodecThatReadsWhatItHolds() {
        job = staged(first.unmerged());
        start();
        holdACorrection(keyIn(0, 0));
        IntStream.range(0, 99).forEach(_ -> job.send("uses", keyIn(0, 0), "20"));
        job.world.timeline().runFor(5 * Timeline.SECONDS);
        changeTo(new Shape("window", false, new Numbers(), Extra.STAGE));
        job.completeChange();

        assertFinalBills("CLOSED 10");
        assertThat(job.operator.status().toString()).contains("give the codec its olderFormats()");

        List<Machine> blocked = List.copyOf(job.cluster.workers());
        Shape mended = new Shape("window", false, new NumbersOrTexts(), Extra.STAGE);
        job.offer(listing(mended), List.of(), InputStarts.NONE, List.of("mended1", "mended2"));
        blocked.forEach(Machine::kill);
        job.world.timeline().runFor(60 * Timeline.SECONDS);

        assertThat(job.bills).hasSize(101).last().isEqualTo("CORRECTION 10" + " 20".repeat(100));
    }

    @Test
    void oneThatWasHeldAtLevelTwoComesInItsTurnAfterTheLevelHasRisen() {
        job.cluster.pinFeatureLevel(2);
        start();
        holdACorrection(keyIn(0, 0));
        job.cluster.unpinFeatureLevel();
        for (Machine controller : job.cluster.controllers()) {
            controller.kill();
            job.cluster.boot(controller);
        }
        job.await(
                "level 3",
                () -> job.operator
                        .status()
                        .flatMap(JobStatus::features)
                        .filter(features -> features.level() == 3)
                        .isPresent());
        job.world.timeline().runFor(5 * Timeline.SECONDS);
        job.send("uses", keyIn(0, 0), "30");

        assertFinalBills("CLOSED 10", "CORRECTION 10 20", "CORRECTION 10 20 30");
    }

    @Test
    void atLevelTwoAWindowThatCannotMergeHoldsNothing() {
        job = staged(first.unmerged());
        job.cluster.pinFeatureLevel(2);
        start();
        holdACorrection(keyIn(0, 0));

        assertFinalBills("CLOSED 10 20");
    }

    @Test
    void anErasureThatTheWindowGainsReachesWhatItHolds() {
        job = staged(first.unmerged());
        start();
        holdTwoCorrectionsAndOvertakeThem();
        changeTo(first.unmerged().with(Extra.ERASURE));
        job.cluster
                .kafka()
                .partitions("gone")
                .get(job.scenario.partitionOf("all"))
                .produce(List.of(new Entry(Codecs.STRING.encode("all"), null, List.of())), 50, 0);
        IntStream.range(0, 20).forEach(key -> job.send("gone", "last" + key, "900"));

        assertFinalBills();
    }

    @Test
    void itsStageIsNotDroppedUnasked() {
        start();
        job.send("uses", keyIn(0, 0), "500");
        job.send("uses", keyIn(0, 0), "20");
        job.world.timeline().runFor(5 * Timeline.SECONDS);
        job.offer(
                listing(new Shape("other", true, Codecs.STRING, Extra.NONE)),
                List.of("window"),
                InputStarts.NONE,
                NEW_WORKERS);
        job.await("the refusal", () -> job.operator.status().toString().contains("add --drop window:held"));

        assertFinalBills("CLOSED 20");
    }

    @Test
    void itsKeysNextRecordDoesNotOvertakeItAfterAGrowth() {
        start();
        String moved = keyIn(0, 1);
        job.world.timeline().runFor(5 * Timeline.SECONDS);
        // With a controller the growth would have a cut, and the next record would be late too.
        job.cluster.machines().forEach(Machine::kill);
        holdACorrection(moved);
        job.cluster.kafka().grow("uses", 3);
        job.send("uses", moved, "30");
        job.cluster.machines().forEach(job.cluster::boot);

        assertFinalBills("CLOSED 10 20 30");
    }

    private static StagedChange staged(Shape shape) {
        return new StagedChange(listing(shape), listing(shape.with(Extra.ERASURE)));
    }

    private void start() {
        job.start(NEW_WORKERS.size());
    }

    private void changeTo(Shape next) {
        job.offer(listing(next), List.of(), InputStarts.NONE, NEW_WORKERS);
        job.await("the change", job::hasChanged);
    }

    private void holdTwoCorrectionsAndOvertakeThem() {
        holdACorrection(keyIn(0, 0));
        job.send("uses", keyIn(0, 0), "30");
        job.world.timeline().runFor(5 * Timeline.SECONDS);
        job.send("uses", keyIn(1, 0), "40");
        job.world.timeline().runFor(5 * Timeline.SECONDS);
    }

    private void holdACorrection(String key) {
        List.of("10", "500", "20").forEach(millis -> job.send("uses", key, millis));
        job.world.timeline().runFor(5 * Timeline.SECONDS);
        assertThat(job.bills).isEmpty();
    }

    private void assertFinalBills(String... bills) {
        IntStream.range(0, 20).forEach(key -> job.send("uses", "last" + key, "900"));
        job.world.timeline().runFor(20 * Timeline.SECONDS);
        assertThat(job.bills).containsExactly(bills);
    }

    private String keyIn(int ofTwo, int ofThree) {
        return IntStream.range(0, 99)
                .mapToObj(number -> "k" + number)
                .filter(key -> job.scenario.partitionOf(key, 2) == ofTwo && job.scenario.partitionOf(key, 3) == ofThree)
                .findFirst()
                .orElseThrow();
    }

    private static Job listing(Shape shape) {
        EventTime<String> time = EventTime.<String>of(Long::parseLong, Duration.ZERO)
                .allowingLateness(Duration.ofHours(1))
                .lateTo("late");
        Pipeline pipeline = new Pipeline();
        KeyedFlow<String, String> all = pipeline.from(
                        Job.reading("uses", Codecs.STRING, Codecs.STRING).eventTime(time))
                .filter(millis -> Long.parseLong(millis) < 100)
                .keyBy(_ -> "all", Codecs.STRING, shape.codec());
        BinaryOperator<String> list = (soFar, more) -> (soFar + " " + more).strip();
        Aggregate<String, String> aggregate = Aggregate.of(Codecs.STRING, () -> "", list);
        KeyedFlow<String, String> kept = shape.extra() == Extra.ERASURE
                ? all.erasedBy(pipeline.table(Job.reading("gone", Codecs.STRING, Codecs.STRING)
                        .eventTime(EventTime.<String>of(Long::parseLong, Duration.ZERO)
                                .lateTo("late"))))
                : all;
        kept.window(Windows.tumbling(Duration.ofMillis(100)))
                .withUpdates()
                .aggregate(shape.name(), shape.merges() ? aggregate.merging(list) : aggregate)
                .map(update -> update.kind() + " " + update.value())
                .to(StagedChange.BILLS);
        if (shape.extra() == Extra.STAGE) {
            all.reduce("added", (_, millis) -> millis).to(StagedChange.BILLS);
        }
        return pipeline.job();
    }

    private static final class NumbersOrTexts extends Numbers {
        @Override
        public String decode(byte[] bytes, int offset, int length) {
            return length == Long.BYTES
                    ? super.decode(bytes, offset, length)
                    : Codecs.STRING.decode(bytes, offset, length);
        }

        @Override
        public Set<String> olderFormats() {
            return Set.of(Codecs.STRING.format());
        }
    }

    private static class Numbers implements Codec<String> {
        @Override
        public byte[] encode(String millis) {
            return Codecs.LONG.encode(Long.parseLong(millis));
        }

        @Override
        public String decode(byte[] bytes, int offset, int length) {
            return Codecs.LONG.decode(bytes, offset, length).toString();
        }

        @Override
        public String format() {
            return "numbers/1";
        }

        @Override
        public Map<String, String> examples() {
            return Map.of("seven", "7");
        }
    }
}
