package dev.tidewater.node.metrics;

import dev.tidewater.engine.protocol.Counters;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.TermFigures;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** What one worker exports. Its counters start again with each term, which Prometheus takes for a restart. */
final class WorkerMetrics {
    private WorkerMetrics() {}

    static void write(Optional<TermFigures> figures, List<String> stagesWithLateTopics, Sheet sheet) {
        sheet.flag("worker_joined", "Whether this worker has a term, and its engine answers.", figures.isPresent());
        figures.ifPresent(term -> {
            writeWaits(term, sheet);
            writeCounters(term.report().counters(), sheet);
            // Each starts at zero, or Prometheus would not see its first event as an increase.
            sheet.counters(
                    "late_events",
                    "Records that a stage has sent to its topic for late events.",
                    stagesWithLateTopics,
                    stage -> Labels.of("stage", stage),
                    term.report().counters()::lateIn);
            writeStages(term.stages(), sheet);
            writeRanges(term.report().ranges(), sheet);
            JobMetrics.write(term.jobMetrics(), sheet);
        });
    }

    private static void writeWaits(TermFigures term, Sheet sheet) {
        sheet.gauge(
                "worker_term",
                "The number of this worker's term. It changes when the worker is fenced.",
                term.term().number());
        sheet.histogram(
                "latency",
                "From a record's timestamp until its outputs were published, estimated from a sample.",
                term.latency());
        sheet.histogram("commit_latency", "From sealing a commit until Kafka acknowledged it.", term.commitLatency());
        sheet.seconds(
                "commit_stalled",
                "How long the commit in flight, or a release, has been waiting for Kafka.",
                term.report().stalledMillis());
        sheet.seconds("behind", "The age of the oldest record that is read and not processed.", term.behindMillis());
    }

    private static void writeStages(List<TermFigures.OfStage> stages, Sheet sheet) {
        Function<TermFigures.OfStage, Labels> labels = stage -> Labels.of("stage", stage.name());
        sheet.counters(
                "stage_busy_seconds",
                "Time that the engine's thread has spent in a stage's calls.",
                stages,
                labels,
                stage -> stage.busyNanos() / 1e9);
        sheet.histograms(
                "stage_latency",
                "From the timestamp of a record in a stage's own topic until its outputs were published, estimated from a sample.",
                stages,
                labels,
                TermFigures.OfStage::latency);
    }

    private static void writeCounters(Counters counters, Sheet sheet) {
        sheet.counter("events", "Records processed, rejects included.", counters.events());
        sheet.counter("rejects", "Records sent to the dead-letter topic.", counters.deadLetters());
        sheet.counter("commits", "Commits that counted.", counters.commits());
        sheet.counter("journal_bytes", "Bytes appended to the journal.", counters.journalBytes());
        sheet.counter("snapshots", "Snapshots written to the store.", counters.snapshots());
        sheet.counter("merges", "Merges of runs.", counters.merges());
        sheet.counter("cache_misses", "Times that a range waited for state that was not in memory.", counters.misses());
        sheet.counter("stopping_misses", "Misses for which a whole range had to wait.", counters.stoppingMisses());
        sheet.counter("first_touch_fetches", "Pages that events asked an old owner for.", counters.firstTouchFetches());
        sheet.counter("moved_bytes", "State received in the background.", counters.movedBytes());
        sheet.counter(
                "twin_reads", "Reads of Kafka or the store for what no old owner could give.", counters.twinReads());
        sheet.gauge("cache_bytes", "Memory that holds state.", counters.cacheBytes());
        sheet.gauge("disk_capacity_bytes", "How much state the disk can hold.", counters.diskCapacityBytes());
        sheet.gauge(
                "store_only_bytes",
                "State that is read from the store, since the disk has no room for it.",
                counters.storeOnlyBytes());
        sheet.gauge(
                "ranges_lacking_working_set",
                "Ranges whose saved working set is missing or lacks many keys.",
                counters.rangesLackingWorkingSet());
        sheet.gauge(
                "unsaved_keys",
                "Keys in use that a failover would read from the store one by one.",
                counters.unsavedKeys());
    }

    private static void writeRanges(List<RangeStatus> all, Sheet sheet) {
        // Epochs of one range can wait in a row when plans come quickly. Only the last will stay.
        List<RangeStatus> ranges = all.stream()
                .filter(range -> all.stream()
                        .noneMatch(later -> later.range().equals(range.range())
                                && later.epoch().compareTo(range.epoch()) > 0))
                .toList();
        each(
                ranges,
                sheet,
                "range_epoch",
                "The range's epoch.",
                it -> it.epoch().number());
        each(
                ranges,
                sheet,
                "range_lag_records",
                "How far its partition goes on beyond its last commit, as last read.",
                it -> Sheet.unlessUnknown((double) it.lag()));
        each(ranges, sheet, "range_state_bytes", "The size of its state.", RangeStatus::bytes);
        each(ranges, sheet, "range_landing_bytes", "State that has yet to land.", RangeStatus::bytesLeft);
        each(
                ranges,
                sheet,
                "range_blocked",
                "Whether it has a problem.",
                it -> it.problem().isPresent() ? 1 : 0);
    }

    private static void each(
            List<RangeStatus> ranges, Sheet sheet, String name, String help, ToDoubleFunction<RangeStatus> value) {
        sheet.gauges(
                name, help, ranges, status -> Labels.of("range", status.range().toString()), value);
    }
}
