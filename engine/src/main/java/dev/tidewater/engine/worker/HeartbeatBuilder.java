package dev.tidewater.engine.worker;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.protocol.Checkup;
import dev.tidewater.engine.protocol.Demand;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.Gap;
import dev.tidewater.engine.protocol.PendingOutputs;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Readiness;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.StoreCheck;
import dev.tidewater.engine.protocol.TermFigures;
import dev.tidewater.engine.protocol.TopicFloors;
import dev.tidewater.engine.protocol.Vitals;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.store.StoreGuard;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.worker.commit.Committer;
import dev.tidewater.engine.worker.commit.TermOutputs;
import dev.tidewater.engine.worker.lsm.DiskCache;
import dev.tidewater.engine.worker.metrics.Sampler;
import dev.tidewater.engine.worker.metrics.TroubleLog;
import dev.tidewater.engine.worker.task.RangeTask;
import dev.tidewater.engine.worker.task.TaskContext;
import dev.tidewater.engine.worker.term.TermContext;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What a term says of itself, to the controller and in its own metrics. */
final class HeartbeatBuilder {
    /** What the leader acts on in a report that has no trouble in it. The rest is figures, which can wait for a few heartbeats. */
    private record Gist(Readiness stance, StoreCheck store, Optional<Long> idleUntilWatermark, List<Epoch> settled) {}

    private final TaskContext taskContext;
    private final TermContext termContext;
    private final Collection<RangeTask> ranges;
    private final JobIdleness idleness;
    private final StoreGuard guard;
    private final StoreBacklog backlog;
    private final Scrubber scrubber;
    private final Supplier<Readiness> stance;
    private final Supplier<Optional<String>> diskFault;
    private final UnreachedInputs unreachedInputs;
    private final Supplier<List<Problem>> problems;
    private final FallbackOffers fallbacks;
    private final Checkups checkups;
    private final TroubleLog troubleLog = new TroubleLog();
    private Optional<Gist> reported = Optional.empty();

    HeartbeatBuilder(
            TaskContext taskContext,
            Collection<RangeTask> ranges,
            JobIdleness idleness,
            StoreGuard guard,
            StoreBacklog backlog,
            Scrubber scrubber,
            WorkerContext worker,
            Supplier<List<Problem>> problems) {
        this.taskContext = taskContext;
        this.termContext = taskContext.termContext();
        this.ranges = ranges;
        this.idleness = idleness;
        this.guard = guard;
        this.backlog = backlog;
        this.scrubber = scrubber;
        this.stance = worker.readiness();
        this.diskFault = worker.disk()::fault;
        this.unreachedInputs = worker.unreachedInputs();
        this.problems = problems;
        this.fallbacks = new FallbackOffers(taskContext, ranges);
        this.checkups = new Checkups(
                termContext.ports(), termContext.settings(), worker.disk(), this::waitNanos, taskContext.reportSoon());
    }

    void start() {
        checkups.start();
    }

    Report forHeartbeat() {
        Report report = report(
                taskContext.latencyLog().sampler().takeVitals(behindMillis(), gaps()),
                fallbacks.take(),
                checkups.take(),
                taskContext
                        .committer()
                        .outputs()
                        .takeSettledFloors(taskContext.committer().recoveryPoint()));
        reported = gistOf(report);
        report.vitals().ifPresent(vitals -> troubleLog.onReport(report, vitals));
        report.ranges().stream()
                .filter(RangeStatus::mayFailToRead)
                .flatMap(status -> status.bySource().stream())
                .filter(source -> source.reading() == RangeStatus.Reading.UNKNOWN)
                .forEach(source -> unreachedInputs.onReadFailed(
                        taskContext.inputs().layout().locate(source.partition())));
        return report;
    }

    /** Since the last report. News that this overlooks is only a little late, as after a lost heartbeat. */
    boolean hasNews() {
        return reported.isEmpty()
                || !reported.equals(gistOf(report(Optional.empty(), List.of(), Optional.empty(), List.of())));
    }

    Optional<Checkup> takeCheckup() {
        return checkups.take();
    }

    private Optional<Gist> gistOf(Report report) {
        boolean isWell = report.stalledMillis()
                        < termContext.settings().heartbeatInterval().toMillis()
                && report.fault().isEmpty()
                && Stream.of(
                                report.problems(),
                                report.released(),
                                report.pendingOutputs(),
                                report.stuckOutputs(),
                                report.outputDoubts(),
                                report.keySchemas(),
                                report.verdicts())
                        .allMatch(List::isEmpty)
                && report.ranges().stream()
                        .allMatch(range -> range.phase() == RangeStatus.Phase.SETTLED
                                && range.problem().isEmpty()
                                && range.sightings().isEmpty());
        List<Epoch> epochs = report.ranges().stream().map(RangeStatus::epoch).toList();
        return Optional.of(new Gist(report.stance(), report.store(), report.idleUntilWatermark(), epochs))
                .filter(_ -> isWell);
    }

    TermFigures figures() {
        Sampler sampler = taskContext.latencyLog().sampler();
        return new TermFigures(
                termContext.admission().term(),
                report(Optional.empty(), List.of(), Optional.empty(), List.of()),
                behindMillis(),
                sampler.latency(),
                sampler.commitLatency(),
                sampler.stages(),
                termContext.counters().committedMetrics.copy());
    }

    private long waitNanos() {
        long now = termContext.ports().loop().nanos();
        long unpublishedNanos = taskContext.committer().unpublishedNanos();
        return ranges.stream()
                .flatMap(range -> range.whileOpen().stream())
                .mapToLong(range -> Math.max(
                        inTurn(range.reporter().oldestEventNanos(now), unpublishedNanos),
                        range.reporter().unreadNanos(now)))
                .max()
                .orElse(0);
    }

    /** An event waits for its commit, and then to be published. If both waits are long, they are one stall that is seen twice. */
    private long inTurn(long firstNanos, long secondNanos) {
        long shortNanos = termContext.settings().heartbeatInterval().toNanos();
        return Math.min(firstNanos + secondNanos, Math.max(firstNanos, secondNanos) + shortNanos);
    }

    private List<Gap> gaps() {
        return taskContext.termContext().features().has(Feature.WATCHED_WINDOWS)
                ? taskContext.stages().order().gaps().recent()
                : List.of();
    }

    private long behindMillis() {
        long now = termContext.ports().loop().wallMillis();
        return ranges.stream().mapToLong(range -> range.behindMillis(now)).max().orElse(0);
    }

    private Report report(
            Optional<Vitals> vitals,
            List<Checkpoint> stored,
            Optional<Checkup> checkup,
            List<TopicFloors> settledFloors) {
        Committer committer = taskContext.committer();
        List<Checkpoint> released = ranges.stream()
                .flatMap(range -> range.unloggedClosing().stream())
                .toList();
        TermOutputs outputs = committer.outputs();
        List<PendingOutputs> pending = outputs.unloggedPending();
        DiskCache disk = termContext.localFiles().cache();
        return new Report(
                stance.get(),
                committer.restatement(),
                committer.recoveryPoint(),
                released,
                ranges.stream().flatMap(range -> range.status().stream()).toList(),
                Duration.ofNanos(committer.stalledNanos()).toMillis(),
                termContext
                        .counters()
                        .toCounters(termContext.memory().usedBytes(), disk.capacityBytes(), disk.leftOutBytes()),
                problems.get(),
                vitals,
                taskContext.skips().skippedTimers(),
                guard.check(),
                Optional.of(scrubber.status()),
                committer.isThrottled(),
                committer.timeoutMillis(),
                outputs.doubts(),
                committer.stuckOutputs(),
                outputs.isAnyRefused(),
                diskFault
                        .get()
                        .or(() -> Optional.of("it cannot reach the store").filter(_ -> guard.isUnreachable())),
                outputs.lost(),
                stored,
                outputs.unjournaledReceipts(),
                unreachedInputs.partitions(),
                outputs.repeats(),
                released.isEmpty() && stored.isEmpty() && pending.isEmpty() ? List.of() : outputs.lateCopies(),
                ranges.stream().flatMap(RangeTask::unreadTimes).toList(),
                ranges.stream().flatMap(RangeTask::verdictReports).toList(),
                pending,
                demands(),
                leftoverFiles(),
                outputs.scatteredTopics(),
                ranges.stream()
                        .flatMap(RangeTask::unrecordedKeySchemas)
                        .distinct()
                        .filter(_ -> termContext.features().has(Feature.RECORDED_KEY_IDS))
                        .toList(),
                backlog.isEndless(),
                idleness.ofTerm(),
                settledFloors,
                checkup);
    }

    private List<Integer> leftoverFiles() {
        return ranges.isEmpty()
                ? termContext.localFiles().leftovers().stream()
                        .map(Report::hashOfFile)
                        .toList()
                : List.of();
    }

    private List<Demand> demands() {
        return ranges.stream()
                .flatMap(range ->
                        range.whileOpen().flatMap(open -> open.reporter().demand()).stream())
                .toList();
    }
}
