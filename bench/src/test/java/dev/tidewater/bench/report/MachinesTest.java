package dev.tidewater.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.bench.check.Answers;
import dev.tidewater.bench.check.Timeline;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MachinesTest {
    private static final Stretch STEADY = new Stretch(
            "steady", Stretch.Kind.STEADY, 1001, 1003, 0, 0, Map.of(), Map.of(), new Cost(2, 1, 0, 0, 0, 0));

    @Test
    void aStretchCountsItsOwnSecondsAndOnlyMachinesWhoseProcessRan() {
        List<Samples> machines = List.of(worker(20, 10), worker(40, 30), worker(90, 80), worker(1, 0));

        assertThat(Machines.lines(machines, recording(List.of(STEADY))).getLast())
                .containsPattern("worker +3 +40/90 +7/7 +0/0 +0.30/0.80 +1.2 ");
    }

    @Test
    void aRunThatBrokeOffIsStillDescribed() {
        assertThat(Machines.lines(List.of(worker(40, 30)), recording(List.of())))
                .contains("from second 0");
    }

    /** Flat out before the stretch, and copied while its last line was being written. */
    private static Samples worker(int busyPercent, int processPercent) {
        return Samples.parse(SampleFiles.wholeLines("""
                # w1 worker 1 1000
                second,busy,stolen,process
                1,100,0,100
                2,%1$d,7,%2$d
                3,%1$d,7,%2$d
                4,10""".formatted(busyPercent, processPercent)));
    }

    private static Recording recording(List<Stretch> stretches) {
        Recording.Second second = new Recording.Second(1001, 0, 0, Timeline.newHistogram(), Map.of());
        return new Recording("test", stretches, List.of(second), new Answers(0, 0, 0, 0, 0, 0, List.of()), List.of());
    }
}
