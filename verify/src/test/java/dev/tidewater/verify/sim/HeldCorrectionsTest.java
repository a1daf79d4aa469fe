package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A window behind a {@code keyBy} holds a correction, since one partition is behind. An event is its own time, and a window lists its events. */
class HeldCorrectionsTest {
    private static final List<String> NEW_WORKERS = List.of("new1", "new2");
    private final StagedChange job = new StagedChange(listing("window", false), listing("window", false));

    @BeforeEach
    void start() {
        job.start(NEW_WORKERS.size());
    }

    @Test
    void itOutlastsAChangeOfTheGraph() {
        holdACorrection(keyIn(0, 0));
        job.offer(listing("window", true), List.of(), InputStarts.NONE, NEW_WORKERS);
        job.await("the change", job::hasChanged);

        assertFinalBills("CLOSED 10", "CORRECTION 10 20");
    }

    @Test
    void itsStageIsNotDroppedUnasked() {
        job.send("uses", keyIn(0, 0), "500");
        job.send("uses", keyIn(0, 0), "20");
        job.world.timeline().runFor(5 * Timeline.SECONDS);
        job.offer(listing("other", false), List.of("window"), InputStarts.NONE, NEW_WORKERS);
        job.await("the refusal", () -> job.operator.status().toString().contains("add --drop window:held"));

        assertFinalBills("CLOSED 20");
    }

    @Test
    void itsKeysNextRecordDoesNotOvertakeItAfterAGrowth() {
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

    private static Job listing(String name, boolean hasAnotherStage) {
        EventTime<String> time = EventTime.<String>of(Long::parseLong, Duration.ZERO)
                .allowingLateness(Duration.ofHours(1))
                .lateTo("late");
        Pipeline pipeline = new Pipeline();
        KeyedFlow<String, String> all = pipeline.from(
                        Job.reading("uses", Codecs.STRING, Codecs.STRING).eventTime(time))
                .filter(millis -> Long.parseLong(millis) < 100)
                .keyBy(_ -> "all", Codecs.STRING, Codecs.STRING);
        all.window(Windows.tumbling(Duration.ofMillis(100)))
                .withUpdates()
                .reduce(name, (soFar, millis) -> soFar + " " + millis)
                .map(update -> update.kind() + " " + update.value())
                .to(StagedChange.BILLS);
        if (hasAnotherStage) {
            all.reduce("added", (_, millis) -> millis).to(StagedChange.BILLS);
        }
        return pipeline.job();
    }
}
