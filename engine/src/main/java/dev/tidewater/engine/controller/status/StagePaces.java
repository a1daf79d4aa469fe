package dev.tidewater.engine.controller.status;

import static java.util.stream.Collectors.groupingBy;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.protocol.Histogram;
import dev.tidewater.engine.protocol.Observation.EndToEnd;
import dev.tidewater.engine.protocol.Observation.StagePace;
import dev.tidewater.engine.protocol.Vitals;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * Adds workers' vitals up for each stage, and the stages up for the job. No record carries its input's timestamp all the way, so the time
 * from end to end is the sum of the stages' times along the slowest path. A sum of percentiles is an estimate, and mostly too high.
 */
final class StagePaces {
    private final Job job;
    private final List<StagePace> stages;
    private final boolean isWhole;

    StagePaces(Job job, List<Vitals> workers) {
        Map<String, List<Vitals.OfStage>> byStage =
                workers.stream().flatMap(vitals -> vitals.stages().stream()).collect(groupingBy(Vitals.OfStage::stage));
        this.job = job;
        this.stages = job.stages().stream()
                .map(stage -> paceOf(stage.name(), byStage.getOrDefault(stage.name(), List.of())))
                .toList();
        this.isWhole = workers.stream()
                .allMatch(vitals ->
                        vitals.eventsPerSecond() == 0 || !vitals.stages().isEmpty());
    }

    /** In the job's order. Empty while the feature level keeps a worker from reporting them. */
    List<StagePace> stages() {
        return isWhole ? stages : List.of();
    }

    Optional<EndToEnd> endToEnd() {
        long inputs = 0;
        for (int i = 0; i < stages.size(); i++) {
            inputs += job.stages().get(i).isInternal() ? 0 : stages.get(i).eventsPerSecond();
        }
        return isWhole
                ? Optional.of(
                        new EndToEnd(inputs, slowestPath(StagePace::p50Millis), slowestPath(StagePace::p99Millis)))
                : Optional.empty();
    }

    /** A job lists each stage after its senders. */
    private long slowestPath(ToLongFunction<StagePace> millis) {
        Map<String, Long> through = new HashMap<>();
        long slowest = -1;
        for (int i = 0; i < stages.size(); i++) {
            Stage<?, ?> stage = job.stages().get(i);
            long own = millis.applyAsLong(stages.get(i));
            if (own >= 0) {
                long before = job.sendersTo(stage).stream()
                        .mapToLong(sender -> through.getOrDefault(sender.name(), 0L))
                        .max()
                        .orElse(0);
                through.put(stage.name(), before + own);
                slowest = Math.max(slowest, before + own);
            }
        }
        return slowest;
    }

    private static StagePace paceOf(String stage, List<Vitals.OfStage> workers) {
        Histogram sum = new Histogram();
        workers.forEach(worker -> sum.add(worker.latency()));
        Histogram.Counts latency = sum.counts();
        return new StagePace(
                stage,
                workers.stream().mapToLong(Vitals.OfStage::eventsPerSecond).sum(),
                workers.stream().mapToLong(Vitals.OfStage::busyMicrosPerSecond).sum(),
                workers.stream()
                        .mapToLong(Vitals.OfStage::busyMicrosPerSecond)
                        .max()
                        .orElse(0),
                latency.percentileMillis(50),
                latency.percentileMillis(99));
    }
}
