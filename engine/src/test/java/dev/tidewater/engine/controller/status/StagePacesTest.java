package dev.tidewater.engine.controller.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.engine.protocol.Histogram;
import dev.tidewater.engine.protocol.Observation.EndToEnd;
import dev.tidewater.engine.protocol.Observation.StagePace;
import dev.tidewater.engine.protocol.Vitals;
import java.util.List;
import org.junit.jupiter.api.Test;

class StagePacesTest {
    private static final Output<String, String> SUMS = Output.internal("sums", Codecs.STRING, Codecs.STRING);
    private static final Job JOB = Job.reading("fast", Codecs.STRING, Codecs.STRING)
            .writing(SUMS)
            .process((_, _, _) -> {})
            .then(Job.reading("slow", Codecs.STRING, Codecs.STRING)
                    .writing(SUMS)
                    .process((_, _, _) -> {}))
            .then(Job.reading(SUMS).process((_, _, _) -> {}));

    @Test
    void theJobCountsItsInputsOnceAndTakesAsLongAsItsSlowestPath() {
        StagePaces paces = new StagePaces(
                JOB,
                List.of(
                        worker(3500, stage("fast", 1000, 2), stage("sums", 2500, 3)),
                        worker(2500, stage("slow", 2000, 5), stage("sums", 500, 3))));

        assertThat(paces.endToEnd()).contains(new EndToEnd(3000, 8, 8));
        assertThat(paces.stages().getLast()).isEqualTo(new StagePace("sums", 3000, 30_000, 25_000, 3, 3));
    }

    @Test
    void anIdleJobHasNoLatency() {
        assertThat(new StagePaces(JOB, List.of(worker(0))).endToEnd()).contains(new EndToEnd(0, -1, -1));
    }

    @Test
    void nothingIsClaimedWhileABusyWorkerNamesNoStages() {
        StagePaces paces = new StagePaces(JOB, List.of(worker(10), worker(10, stage("fast", 10, 2))));

        assertThat(paces.endToEnd()).isEmpty();
        assertThat(paces.stages()).isEmpty();
    }

    private static Vitals worker(long events, Vitals.OfStage... stages) {
        return new Vitals(events, 0, 0, new Histogram().counts(), List.of(), List.of(), List.of(stages), List.of());
    }

    private static Vitals.OfStage stage(String name, long events, long millis) {
        Histogram latency = new Histogram();
        latency.add(millis, events);
        return new Vitals.OfStage(name, events, 10 * events, latency.counts());
    }
}
