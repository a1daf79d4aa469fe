package dev.tidewater.node.metrics;

import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Observation;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Vitals;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.protocol.problem.ProblemCode;
import dev.tidewater.node.document.Health;
import dev.tidewater.node.document.StageProgress;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** What a controller exports. Only the leader speaks for the job, in a number of series that does not grow with it. */
final class ControllerMetrics {
    private ControllerMetrics() {}

    record Figures(Observation observation, Optional<Long> lastSavedMillis) {}

    static void write(Optional<Figures> ofLeader, Sheet sheet) {
        sheet.flag("controller_leading", "Whether this controller leads the job.", ofLeader.isPresent());
        ofLeader.ifPresent(figures -> {
            Observation seen = figures.observation();
            sheet.single(
                    "job_savepoint_age_seconds",
                    "The time since the job's last complete savepoint was begun; +Inf if it knows of none.",
                    figures.lastSavedMillis()
                            .map(millis -> Math.max(0, seen.wallMillis() - millis) / 1000.0)
                            .orElse(Double.POSITIVE_INFINITY));
            writeShape(seen.status(), sheet);
            writePlan(seen.status(), seen.wallMillis(), sheet);
            writeLoad(seen, sheet);
            writeStages(StageProgress.of(seen.status(), seen.wallMillis()), sheet);
        });
    }

    private static void writeShape(JobStatus status, Sheet sheet) {
        List<RangeStatus> ranges = status.ranges();
        Health health = Health.of(status);
        sheet.flag("job_healthy", "Whether the status says that the job is healthy.", health.healthy());
        sheet.flag("job_running", "Whether every range has an owner that has taken it up.", status.running());
        sheet.gauge(
                "job_problems",
                "How many reasons the status gives for ill health.",
                health.reasons().size());
        writeProblems(status, sheet);
        sheet.gauge("job_wanted_workers", "How many workers the job should have.", status.wantedWorkers());
        sheet.gauge(
                "job_wanted_machines",
                "How many workers should be running, for whatever starts them.",
                status.capacity().wantedMachines());
        sheet.gauges(
                "job_workers",
                "The workers that have joined.",
                List.of(JobStatus.Role.values()),
                role -> labelled("role", role),
                role -> status.workers().stream()
                        .filter(it -> it.role() == role)
                        .count());
        sheet.gauges(
                "job_ranges",
                "Ranges, by how far they are through a move.",
                List.of(RangeStatus.Phase.values()),
                phase -> labelled("phase", phase),
                phase -> ranges.stream().filter(it -> it.phase() == phase).count());
        sheet.gauge(
                "job_blocked_ranges",
                "Ranges that report a problem of their own.",
                ranges.stream().filter(it -> it.problem().isPresent()).count());
        sheet.gauges(
                "job_stalled_ranges",
                "Ranges that have made no progress for too long, by what they wait for.",
                List.of(Wait.values()),
                wait -> labelled("waits_for", wait),
                wait -> ranges.stream()
                        .filter(it -> it.isStalled() && it.waitsFor().equals(Optional.of(wait)))
                        .count());
        sheet.gauge(
                "job_state_bytes",
                "The size of all state.",
                ranges.stream().mapToLong(RangeStatus::bytes).sum());
    }

    private static void writePlan(JobStatus status, long nowMillis, Sheet sheet) {
        JobStatus.Plan plan = status.plan();
        // Not by its moving ranges: to a leader that has just taken over, those of an old plan all seem to be.
        boolean over = plan.number() == 0 || status.history().stream().anyMatch(past -> past.number() == plan.number());
        sheet.gauge("plan_number", "The number of the latest plan.", plan.number());
        sheet.seconds(
                "plan_moving",
                "How long the latest plan's ranges have been moving, or 0 once they have landed.",
                over ? 0 : Math.max(0, nowMillis - plan.startedMillis()));
        sheet.gauge("plan_landed_bytes", "State that the latest plan has moved.", plan.bytesLanded());
        sheet.gauge("plan_left_bytes", "State that the latest plan has yet to move.", plan.bytesLeft());
    }

    private static void writeLoad(Observation seen, Sheet sheet) {
        sheet.gauge(
                "job_hottest_key_events_per_second",
                "The rate of the hottest key, or 0 if none stands out.",
                seen.hotKeys().stream()
                        .mapToLong(Vitals.HotKey::eventsPerSecond)
                        .max()
                        .orElse(0));
        if (!seen.seconds().isEmpty()) {
            Observation.Sample last = seen.seconds().getLast();
            sheet.gauge("job_events_per_second", "Records processed in the last second.", last.eventsPerSecond());
            sheet.gaugeUnlessUnknown(
                    "job_lag_records", "Records from each partition's slowest range to its end.", (double) last.lag());
            sheet.gaugeUnlessUnknown(
                    "job_behind_seconds",
                    "The age of the oldest record that is not processed.",
                    last.behindMillis() / 1000.0);
            sheet.gaugeUnlessUnknown(
                    "job_busy_ratio",
                    "The share of the last second that the active workers' engines spent in the job's calls.",
                    last.workers() == 0 || seen.stages().isEmpty() ? -1 : busyWorkers(seen) / last.workers());
            sheet.gaugeUnlessUnknown(
                    "job_end_to_end_p99_seconds",
                    "The stages' p99 latencies added up along the slowest path, in the worst of the last few seconds.",
                    worstEndToEndMillis(seen) / 1000.0);
        }
    }

    private static double busyWorkers(Observation seen) {
        return seen.stages().stream()
                .mapToDouble(stage -> stage.busyMicrosPerSecond() / 1e6)
                .sum();
    }

    private static long worstEndToEndMillis(Observation seen) {
        return seen.seconds().stream()
                .flatMap(sample -> sample.endToEnd().stream())
                .mapToLong(Observation.EndToEnd::p99Millis)
                .max()
                .orElse(-1);
    }

    private static void writeStages(List<StageProgress> stages, Sheet sheet) {
        Function<StageProgress, Labels> labels = stage -> Labels.of("stage", stage.name(), "topic", stage.topic());
        sheet.gauges(
                "stage_events_per_second", "A stage's recent rate.", stages, labels, StageProgress::eventsPerSecond);
        sheet.gauges(
                "stage_lag_records",
                "Records from the slowest range of each of a stage's partitions to its end.",
                stages,
                labels,
                stage -> Sheet.unlessUnknown((double) stage.lag()));
        sheet.gauges(
                "stage_watermark_seconds",
                "The event time that all of a stage has come to, since 1970; -Inf until it has one.",
                stages.stream().filter(stage -> stage.waitsFor().isPresent()).toList(),
                labels,
                stage -> stage.watermark().map(millis -> millis / 1000.0).orElse(Double.NEGATIVE_INFINITY));
        sheet.gauges(
                "stage_watermark_lag_seconds",
                "How far a stage's watermark is behind the time of day, once it has one.",
                stages.stream()
                        .filter(stage -> stage.watermarkLagMillis().isPresent())
                        .toList(),
                labels,
                stage -> stage.watermarkLagMillis().orElseThrow() / 1000.0);
    }

    /** Every code that this build knows has a series, and so has any other that a later build's worker reports. */
    private static void writeProblems(JobStatus status, Sheet sheet) {
        Map<String, Integer> counts = new TreeMap<>();
        ProblemCode.all().forEach(known -> counts.put(known.code(), 0));
        Health.reasonsOf(status).forEach(problem -> counts.merge(problem.code(), 1, Integer::sum));
        sheet.gauges(
                "job_problems_by_code",
                "The reasons for ill health, by the codes that the runbook explains.",
                counts.entrySet(),
                count -> Labels.of("code", count.getKey()),
                Map.Entry::getValue);
    }

    private static Labels labelled(String name, Enum<?> value) {
        return Labels.of(name, value.name().toLowerCase(Locale.ROOT));
    }
}
