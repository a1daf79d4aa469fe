package dev.tidewater.engine.controller.status;

import dev.tidewater.api.Job;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.membership.Admissions;
import dev.tidewater.engine.controller.membership.ClosingTerms;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.membership.StuckWorkers;
import dev.tidewater.engine.controller.planning.Planning;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Counters;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.FeatureStatus;
import dev.tidewater.engine.protocol.Grant;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.JobStatus.Role;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Observation;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Readiness;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.protocol.Vitals;
import dev.tidewater.engine.protocol.problem.CallProblem;
import dev.tidewater.engine.protocol.problem.JobProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.UpgradeProblem;
import dev.tidewater.engine.protocol.problem.WorkerProblem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the leader tells operators and readers. */
public final class StatusBuilder {
    /** So many failures with no progress in between point at a record rather than at the machines. */
    private static final int OWNERS_LOST_TO_A_RECORD = 3;

    private static final Duration LONGEST_PAUSE_OF_AN_UPGRADE = Duration.ofMinutes(10);

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final Admissions admissions;
    private final ClosingTerms closingTerms;
    private final StuckWorkers stuck;
    private final Planning planning;
    private final Supplier<FeatureStatus> features;
    private final RangeProgress ranges;
    private final PlanProgress progress;
    private final Trends trends;
    private final SettingsWatch topicSettings;
    private final OutputSizes outputSizes;
    private final Supplier<List<Problem>> causes;
    private final RouteQuota routeQuota = new RouteQuota();
    private long plannedNanos;

    /** @param causes gives the problems that explain others, and so come first */
    public StatusBuilder(
            LeaderContext context,
            HeartbeatTracker heartbeats,
            Admissions admissions,
            ClosingTerms closingTerms,
            StuckWorkers stuck,
            Planning planning,
            Supplier<List<Problem>> causes,
            Supplier<FeatureStatus> features) {
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
        this.admissions = admissions;
        this.closingTerms = closingTerms;
        this.stuck = stuck;
        this.planning = planning;
        this.features = features;
        this.causes = causes;
        this.plannedNanos = context.nanos();
        this.topicSettings = new SettingsWatch(context.ports(), context.topics());
        this.outputSizes = new OutputSizes(context);
        this.progress = new PlanProgress(context, heartbeats);
        this.ranges = new RangeProgress(context, heartbeats, stuck);
        this.trends = new Trends(context, heartbeats, ranges);
    }

    public void start() {
        progress.start();
        trends.start();
        outputSizes.start();
        topicSettings.start(context.topics().usedBy(context.job()));
        Topics.timedInputsOf(context.job()).forEach(topicSettings::watchStamps);
    }

    /** Sees an event before it is applied. */
    public void onEvent(ControlEvent event) {
        if (event instanceof ControlEvent.Planned) {
            plannedNanos = context.nanos();
        }
        progress.onEvent(event);
        ranges.onEvent(event);
    }

    public void onVitals(Term term, Vitals vitals) {
        trends.onVitals(term, vitals);
    }

    /** @param lastMillis how far back samples are wanted */
    public Observation observe(long lastMillis) {
        return trends.observe(status(), progress.moves(), lastMillis);
    }

    public Response locate(Request.Locate request) {
        String stageName = request.stage();
        byte[] key = request.key();
        int stage = JobTopology.stageNamed(context.job(), stageName).orElse(-1);
        if (stage < 0) {
            return new Response.Declined("the job has no stage called " + stageName);
        }
        int partitions = state.layout().inputs().get(stage).partitions();
        Partitioner partitioner = context.job().stages().get(stage).partitioner();
        if (partitioner == Partitioner.NONE) {
            return new Response.Declined("the stage is not keyed, so it answers no reads");
        }
        boolean answersScans = state.layout().has(Feature.SCANS);
        int asked = request.partition()
                .filter(_ -> answersScans)
                .map(named -> Math.clamp(named, 0, partitions - 1))
                .orElseGet(() -> Keys.partition(partitioner, key, 0, key.length, partitions));
        int partition = state.layout().partitionOf(stage, asked);
        Optional<Response.AllOwners> all = request.knownPlan()
                .filter(known -> known != state.plan().number() && routeQuota.take(context.nanos()))
                .map(_ -> new Response.AllOwners(
                        state.plan().number(),
                        state.layout().ids().ofStage(stage),
                        IntStream.range(0, partitions)
                                .mapToObj(index -> ownersOf(state.layout().partitionOf(stage, index)))
                                .flatMap(List::stream)
                                .toList()));
        return new Response.Owners(
                state.layout().instance(),
                partitioner.name(),
                partitions,
                ownersOf(partition),
                all,
                state.layout().hasCanonicalKeys(),
                answersScans,
                context.decisions().isSlow() && state.layout().has(Feature.DOUBTFUL_ROUTES));
    }

    private List<Grant.Source> ownersOf(int partition) {
        return state.currentIn(Range.whole(partition))
                .filter(epochState -> heartbeats.isAlive(epochState.owner()))
                .map(epochState -> new Grant.Source(
                        epochState.epoch(),
                        epochState.range(),
                        state.member(epochState.owner()).address()))
                .toList();
    }

    public JobStatus status() {
        // Whoever sees a spare counts on it for their next command, and plans use only those that have committed.
        List<JobStatus.Worker> workers = state.members().stream()
                .filter(member -> member.role() != Role.SPARE || !heartbeats.isUntried(member.term()))
                .map(this::workerOf)
                .toList();
        List<EpochState> current =
                state.epochStates().stream().filter(EpochState::isCurrent).toList();
        List<RangeStatus> unowned = current.stream()
                .filter(epochState -> state.findMember(epochState.owner()).isEmpty())
                .map(ranges::statusOf)
                .sorted(Comparator.comparing(RangeStatus::range))
                .toList();
        boolean running = current.stream()
                .allMatch(epochState -> epochState.adopted() && heartbeats.isResponsive(epochState.owner()));
        int moving = (int) current.stream()
                .filter(epochState -> !heartbeats.hasLanded(epochState))
                .count();
        List<Observation.Move> moves = progress.moves();
        long bytesLanded =
                moves.stream().mapToLong(Observation.Move::bytesLanded).sum();
        long bytesLeft = moves.stream().mapToLong(Observation.Move::bytes).sum() - bytesLanded;
        long active = count(workers, Role.ACTIVE);
        ControlEvent.Plan plan = state.plan();
        boolean finished = running
                && moving == 0
                && current.size() == state.epochStates().size()
                && count(workers, Role.LEAVING) + count(workers, Role.FAILED) == 0
                && (active >= plan.wantedWorkers() || count(workers, Role.SPARE) == 0);
        return new JobStatus(
                context.topics().job(),
                context.exchange().address(),
                IntStream.range(0, state.layout().inputs().size())
                        .mapToObj(this::stageOf)
                        .toList(),
                plan.wantedWorkers(),
                planning.capacity(),
                running,
                new JobStatus.Plan(
                        plan.number(),
                        plan.reason(),
                        plan.startedMillis(),
                        finished,
                        moving,
                        bytesLeft,
                        Math.max(moving, moves.size()),
                        bytesLanded),
                workers,
                state.layout().hasEnded() ? List.of() : problems(workers, unowned),
                List.copyOf(state.history()),
                unowned,
                state.remedies().skipped(),
                Optional.of(features.get()),
                trends.hotKeys(),
                state.layout().until(),
                trends.gaps());
    }

    private JobStatus.Stage stageOf(int number) {
        JobTopology.Input input = state.layout().inputs().get(number);
        Job job = context.job();
        Stage<?, ?> stage = job.stages().get(number);
        return new JobStatus.Stage(
                input.stage(),
                input.topic(),
                state.layout().ids().ofStage(number),
                job.hasEventTime(stage),
                job.sendersTo(stage).stream().map(Stage::name).toList(),
                input.topicPartitions() - input.partitions(),
                input.history().mostReaders(),
                input.history().hasGrown() && input.state().countUsedByAll() < input.topicPartitions(),
                input.sharedLogs());
    }

    /** With several stages, a range's number does not say where to look in Kafka. */
    private String placeOf(Range range) {
        JobTopology layout = state.layout();
        return layout.inputs().size() == 1
                ? ""
                : " (stage %s, %s)"
                        .formatted(
                                layout.inputs()
                                        .get(layout.stageOf(range.partition()))
                                        .stage(),
                                layout.locate(range.partition()));
    }

    private JobStatus.Worker workerOf(Member member) {
        List<RangeStatus> owned = state.epochStatesOf(member.term())
                .filter(EpochState::isCurrent)
                .map(ranges::statusOf)
                .sorted(Comparator.comparing(RangeStatus::range))
                .toList();
        return new JobStatus.Worker(
                member.admission().info(),
                member.term(),
                heartbeats.isAlive(member.term()) ? member.role() : Role.FAILED,
                heartbeats.stanceOf(member.term()),
                owned,
                heartbeats.reportOf(member.term()).map(Report::counters).orElse(Counters.ZERO));
    }

    /** Causes come first, and then what follows from them. */
    private List<Problem> problems(List<JobStatus.Worker> workers, List<RangeStatus> unowned) {
        List<Problem> problems = new ArrayList<>(causes.get());
        context.decisions().problem().ifPresent(why -> problems.add(why.prefixed("the controller ")));
        List<Problem> obstacles = obstaclesToNewWorkers(workers, unowned);
        problems.addAll(obstacles);
        if (obstacles.isEmpty()) {
            shortage(workers).ifPresent(problems::add);
        }
        if (!unowned.isEmpty()
                && !state.members().isEmpty()
                && state.members().stream().allMatch(state::isOutdated)) {
            problems.add(
                    UpgradeProblem.NEW_CODE_NEEDED.of(
                            context.topics().job(),
                            "the failover waits for a worker with the newest code, since none that is here can read what that code wrote; start one"));
        }
        problems.addAll(admissions.problems());
        mixedBuilds().ifPresent(problems::add);
        problems.addAll(topicSettings.problems());
        problems.addAll(outputSizes.problems());
        Stalls stalls = new Stalls();
        LateRanges late = new LateRanges(context.settings().latencyObjective());
        for (JobStatus.Worker worker : workers) {
            addProblemsOf(worker, problems);
            for (RangeStatus range : worker.ranges()) {
                stalls.add(range, Optional.of(worker.info().id()));
                late.add(range, worker.info().id(), ranges.oldestEventOf(range));
            }
        }
        unowned.forEach(range -> stalls.add(range, Optional.empty()));
        problems.addAll(stalls.problems());
        late.problem().ifPresent(problems::add);
        if (problems.isEmpty() && rangesOf(workers, unowned).anyMatch(ranges::isUnproven)) {
            problems.add(
                    JobProblem.CONTROLLER_TAKING_OVER.of(
                            context.topics().job(),
                            "the controller has just taken over, and has yet to see every range make progress through the input that it found waiting"));
        }
        return problems;
    }

    /** The job takes other code or other parameters for an upgrade, but one that makes no progress may be a mistake. */
    private Optional<Problem> mixedBuilds() {
        Map<String, String> oneOfEach = new TreeMap<>();
        state.members().stream()
                .filter(member -> member.role() == Role.ACTIVE)
                .forEach(member -> oneOfEach.putIfAbsent(member.code().build(), member.id()));
        return oneOfEach.size() < 2 || context.nanos() - plannedNanos < LONGEST_PAUSE_OF_AN_UPGRADE.toNanos()
                ? Optional.empty()
                : Optional.of(
                        UpgradeProblem.MIXED_BUILDS.of(
                                context.topics().job(),
                                String.join(" and ", oneOfEach.values())
                                        + " run different code or parameters, so keys may get different results; finish the upgrade, or replace the workers that are wrong"));
    }

    /** While there is any, more workers would only wait, or meet the same fate. */
    private List<Problem> obstaclesToNewWorkers(List<JobStatus.Worker> workers, List<RangeStatus> unowned) {
        List<Problem> obstacles = new ArrayList<>(closingTerms.problems());
        obstacles.addAll(stuck.problems());
        admissions.obstacle().ifPresent(why -> obstacles.add(why.prefixed("the controller ")));
        if (obstacles.isEmpty()) {
            rangesOf(workers, unowned)
                    .filter(range -> range.lag() > 0 && ranges.ownersLost(range) >= OWNERS_LOST_TO_A_RECORD)
                    .forEach(range -> obstacles.add(CallProblem.RECORD_KILLS_WORKERS
                            .of(
                                    range.range(),
                                    range.range() + placeOf(range.range())
                                            + " has lost one owner after another at offset "
                                            + PreloadOffsets.shown(range.offset())
                                            + ". If their logs show that a record from there on kills them, mend the job or use"
                                            + " 'tidewater skip-record --force'")
                            .withRemedy("tidewater skip-record --force")));
        }
        return obstacles;
    }

    private Optional<Problem> shortage(List<JobStatus.Worker> workers) {
        int wanted = state.plan().wantedWorkers();
        long active = count(workers, Role.ACTIVE);
        if (active >= wanted) {
            return Optional.empty();
        }
        long returning = workers.stream()
                .filter(worker -> worker.role() == Role.FAILED
                        && admissions.waitingIds().contains(worker.info().id()))
                .count();
        boolean areTooFew = active + count(workers, Role.SPARE) + returning < wanted;
        String advice;
        if (areTooFew) {
            advice = "start more";
        } else if (returning > 0) {
            advice = "the rest join again when their failover has ended";
        } else if (heartbeats.isAnyFit()
                && workers.stream()
                        .noneMatch(worker -> worker.role() == Role.SPARE && heartbeats.isFit(worker.term()))) {
            advice = "the rest are given no ranges until they can commit, and can use their store and their disk";
        } else {
            advice = workers.stream().anyMatch(this::isWarmSpare)
                    ? "spares take their share when the state that is on its way has landed"
                    : "the rest are warming up";
        }
        WorkerProblem code = areTooFew ? WorkerProblem.WORKERS_MISSING : WorkerProblem.WORKERS_NOT_READY;
        return Optional.of(code.of(
                context.topics().job(), wanted + " workers are wanted and " + active + " are at work; " + advice));
    }

    private boolean isWarmSpare(JobStatus.Worker worker) {
        return worker.role() == Role.SPARE && heartbeats.stanceOf(worker.term()) == Readiness.WARM;
    }

    private void addProblemsOf(JobStatus.Worker worker, List<Problem> problems) {
        String id = worker.info().id();
        Term term = worker.term();
        if (heartbeats.isResponsive(term) && admissions.waitingIds().contains(id)) {
            problems.add(WorkerProblem.WORKER_ID_TAKEN.of(
                    id, "a worker called " + id + " cannot join while another has that id"));
        }
        if (worker.role() != Role.LEAVING
                && heartbeats.isAlive(term)
                && heartbeats.isSilent(term)
                && !stuck.isStuck(id)) {
            problems.add(WorkerProblem.WORKER_SILENT.of(id, id + " has gone silent"));
        }
        heartbeats
                .reportOf(term)
                .filter(_ -> heartbeats.isResponsive(term))
                .ifPresent(report -> report.problems().forEach(problem -> problems.add(problem.prefixed(id + " "))));
        for (RangeStatus range : worker.ranges()) {
            range.problem()
                    .ifPresent(problem -> problems.add(
                            problem.prefixed(range.range() + " on " + id + placeOf(range.range()) + ": ")));
        }
    }

    private static Stream<RangeStatus> rangesOf(List<JobStatus.Worker> workers, List<RangeStatus> unowned) {
        return Stream.concat(workers.stream().flatMap(worker -> worker.ranges().stream()), unowned.stream());
    }

    private static long count(List<JobStatus.Worker> workers, Role role) {
        return workers.stream().filter(worker -> worker.role() == role).count();
    }
}
