package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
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
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A window behind a {@code keyBy} holds a correction, since one partition is behind. An event is its own time, and a window lists its events. */
class HeldCorrectionsTest {
    private static final List<String> NEW_WORKERS = List.of("new1", "new2");
    private static final BinaryOperator<String> LIST = (soFar, more) -> (soFar + " " + more).strip();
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
    void aNewCodecThatListsTheOldFormatReadsTheHeldRecords() {
        job = staged(first.unmerged());
        start();
        holdTwoCorrectionsAndOvertakeThem();
        changeTo(new Shape("window", false, new NumbersOrTexts(), Extra.STAGE));

        assertFinalBills("CLOSED 10 40", "CORRECTION 10 40 20", "CORRECTION 10 40 20 30");
    }

    @Test
    void aNewCodecIsNotGivenTheBytesOfAHeldRecord() {
        job = staged(first.unmerged());
        start();
        holdACorrection(keyIn(0, 0));
        job.send("uses", keyIn(1, 0), "40");
        job.world.timeline().runFor(5 * Timeline.SECONDS);
        changeTo(new Shape("window", false, new Numbers(), Extra.STAGE));

        assertFinalBills("CLOSED 10 40", "CORRECTION 10 20 40");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void severalThatItCannotReadWaitForMendedCode(boolean gainsAMerge) {
        job = staged(first.unmerged());
        start();
        holdTwoCorrectionsAndOvertakeThem();
        changeTo(new Shape("window", false, new Numbers(), Extra.STAGE));
        job.completeChange();

        assertFinalBills("CLOSED 10 40");
        assertThat(job.operator.status().toString()).contains("give the codec its olderFormats()");

        upgradeTo(listing(
                new Shape("window", gainsAMerge, gainsAMerge ? new Numbers() : new NumbersOrTexts(), Extra.STAGE)));

        assertFinalBills("CLOSED 10 40", "CORRECTION 10 40 20", "CORRECTION 10 40 20 30");
    }

    @Test
    void snapshotsOutlastAnUpgradeThatGivesTheRecordsACodec() {
        Aggregate<String, String> list = Aggregate.of(Codecs.STRING, () -> "", LIST);
        job = new StagedChange(chained(Flow::chained, list), chained(Flow::chained, list));
        start();
        holdTwoCorrectionsAndOvertakeThem();
        upgradeTo(chained(flow -> flow.chained(Codecs.STRING), list));
        job.send("uses", keyIn(0, 0), "60");
        job.world.timeline().runFor(5 * Timeline.SECONDS);
        job.send("uses", keyIn(1, 0), "50");

        assertFinalBills(
                "CLOSED 10 40 50",
                "CORRECTION 10 20 40 50",
                "CORRECTION 10 20 30 40 50",
                "CORRECTION 10 20 30 40 60 50");
    }

    @Test
    void snapshotsThatPassTheLimitOfACallBlockUntilTheAggregateCanMerge() {
        String padding = " ".repeat(100_000);
        BinaryOperator<String> sum =
                (soFar, more) -> (Long.parseLong(soFar.strip()) + Long.parseLong(more.strip())) + padding;
        Aggregate<String, String> padded = Aggregate.of(Codecs.STRING, () -> "0", sum);
        job = new StagedChange(chained(Flow::chained, padded), chained(Flow::chained, padded));
        start();
        holdACorrection(keyIn(0, 0));
        IntStream.range(1, 50).forEach(_ -> job.send("uses", keyIn(0, 0), "20"));
        job.world.timeline().runFor(5 * Timeline.SECONDS);
        job.send("uses", keyIn(1, 0), "40");

        assertFinalBills();
        assertThat(job.operator.status().toString()).contains("one event wrote and emitted more than");

        upgradeTo(chained(Flow::chained, padded.merging(sum)));

        assertFinalBills(IntStream.rangeClosed(0, 50)
                .mapToObj(late -> (late == 0 ? "CLOSED " : "CORRECTION ") + (50 + 20 * late))
                .toArray(String[]::new));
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
                "level 4",
                () -> job.operator
                        .status()
                        .flatMap(JobStatus::features)
                        .filter(features -> features.level() == 4)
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

    /** The graph stays as it is. */
    private void upgradeTo(Job next) {
        List<Machine> old = List.copyOf(job.cluster.workers());
        job.offer(next, List.of(), InputStarts.NONE, List.of("later1", "later2"));
        old.forEach(Machine::kill);
        job.world.timeline().runFor(60 * Timeline.SECONDS);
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

    private static KeyedFlow<String, String> merged(Pipeline pipeline, Codec<String> codec) {
        EventTime<String> time = EventTime.<String>of(Long::parseLong, Duration.ZERO)
                .allowingLateness(Duration.ofHours(1))
                .lateTo("late");
        return pipeline.from(Job.reading("uses", Codecs.STRING, Codecs.STRING).eventTime(time))
                .filter(millis -> Long.parseLong(millis) < 100)
                .keyBy(_ -> "all", Codecs.STRING, codec);
    }

    private static Job chained(
            Function<Flow<String, String>, KeyedFlow<String, String>> chain, Aggregate<String, String> aggregate) {
        Pipeline pipeline = new Pipeline();
        Flow<String, String> echoed = merged(pipeline, Codecs.STRING)
                .reduce("echo", (_, millis) -> millis)
                .map(String::strip);
        bill(chain.apply(echoed), "window", aggregate);
        return pipeline.job();
    }

    private static void bill(KeyedFlow<String, String> flow, String name, Aggregate<String, String> aggregate) {
        flow.window(Windows.tumbling(Duration.ofMillis(100)))
                .withUpdates()
                .aggregate(name, aggregate)
                .map(update -> update.kind() + " " + update.value().strip())
                .to(StagedChange.BILLS);
    }

    private static Job listing(Shape shape) {
        Pipeline pipeline = new Pipeline();
        KeyedFlow<String, String> all = merged(pipeline, shape.codec());
        Aggregate<String, String> aggregate = Aggregate.of(Codecs.STRING, () -> "", LIST);
        KeyedFlow<String, String> kept = shape.extra() == Extra.ERASURE
                ? all.erasedBy(pipeline.table(Job.reading("gone", Codecs.STRING, Codecs.STRING)
                        .eventTime(EventTime.<String>of(Long::parseLong, Duration.ZERO)
                                .lateTo("late"))))
                : all;
        bill(kept, shape.name(), shape.merges() ? aggregate.merging(LIST) : aggregate);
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
