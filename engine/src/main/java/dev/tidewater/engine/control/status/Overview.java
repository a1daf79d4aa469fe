package dev.tidewater.engine.control.status;

import dev.tidewater.api.Job;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.control.log.ControlEvent;
import dev.tidewater.engine.control.log.ControlState;
import dev.tidewater.engine.control.log.LeaderContext;
import dev.tidewater.engine.control.log.Member;
import dev.tidewater.engine.control.log.Tenure;
import dev.tidewater.engine.control.membership.Admissions;
import dev.tidewater.engine.control.membership.ClosingTerms;
import dev.tidewater.engine.control.membership.Roster;
import dev.tidewater.engine.control.planning.Planning;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Counters;
import dev.tidewater.engine.protocol.Grant;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.JobStatus.Role;
import dev.tidewater.engine.protocol.Layout;
import dev.tidewater.engine.protocol.Observation;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.Vitals;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** What the leader tells operators and readers. */
public final class Overview {
    private final LeaderContext context;
    private final ControlState state;
    private final Roster roster;
    private final Admissions admissions;
    private final ClosingTerms closingTerms;
    private final Planning planning;
    private final PlanProgress progress;
    private final Trends trends;
    private final SettingsWatch topicSettings;
    private final List<Supplier<List<String>>> causes = new ArrayList<>();

    /** What to say of each input that has gained partitions. */
    private final Map<String, String> grownInputs = new TreeMap<>();

    public Overview(
            LeaderContext context, Roster roster, Admissions admissions, ClosingTerms closingTerms, Planning planning) {
        this.context = context;
        this.state = context.state();
        this.roster = roster;
        this.admissions = admissions;
        this.closingTerms = closingTerms;
        this.planning = planning;
        this.topicSettings = new SettingsWatch(context.ports(), context.topics());
        this.progress = new PlanProgress(context, roster);
        this.trends = new Trends(context, roster);
    }

    /** Adds problems that explain others, and so come first. */
    public void alsoReport(Supplier<List<String>> source) {
        causes.add(source);
    }

    public void start() {
        state.layout().inputs().forEach(this::watch);
        progress.start();
        trends.start();
        topicSettings.start(context.topics().usedBy(context.job()));
    }

    /** Sees an event before it is applied. */
    public void onEvent(ControlEvent event) {
        progress.onEvent(event);
    }

    public void onVitals(Term term, Vitals vitals) {
        trends.onVitals(term, vitals);
    }

    /** @param lastMillis how far back samples are wanted */
    public Observation observe(long lastMillis) {
        return trends.observe(status(), progress.moves(), lastMillis);
    }

    /** Records in partitions that were added later are never read, and no worker would notice. */
    private void watch(Layout.Input input) {
        context.ports().log().countPartitions(input.topic(), result -> {
            if (result instanceof Result.Ok<Integer>(Integer count) && count > input.partitions()) {
                grownInputs.put(input.topic(), Layout.repartitioned(input.topic(), input.partitions(), count));
            }
            context.ports().loop().schedule(context.settings().collectionInterval(), () -> watch(input));
        });
    }

    public Response locate(String stageName, byte[] key) {
        int stage = Layout.stageNamed(context.job(), stageName).orElse(-1);
        if (stage < 0) {
            return new Response.Declined("the job has no stage called " + stageName);
        }
        int partitions = state.layout().inputs().get(stage).partitions();
        Partitioner partitioner = context.job().stages().get(stage).partitioner();
        if (partitioner == Partitioner.NONE) {
            return new Response.Declined("the stage is not keyed, so it answers no reads");
        }
        int partition =
                state.layout().firstPartitionOf(stage) + Keys.partition(partitioner, key, 0, key.length, partitions);
        List<Grant.Source> owners = state.overlapping(Range.whole(partition))
                .filter(tenure -> tenure.isCurrent() && roster.isAlive(tenure.owner()))
                .map(tenure -> new Grant.Source(
                        tenure.epoch(),
                        tenure.range(),
                        state.member(tenure.owner()).address()))
                .toList();
        return new Response.Owners(state.layout().instance(), partitioner, partitions, owners);
    }

    public JobStatus status() {
        // Whoever sees a spare counts on it for their next command, and plans use only those that are responsive.
        List<JobStatus.Worker> workers = state.members().stream()
                .filter(member -> member.role() != Role.SPARE
                        || roster.reportOf(member.term()).isPresent())
                .map(this::workerOf)
                .toList();
        List<Tenure> current =
                state.tenures().stream().filter(Tenure::isCurrent).toList();
        boolean running = current.stream().allMatch(tenure -> tenure.adopted() && roster.isResponsive(tenure.owner()));
        int moving = (int)
                current.stream().filter(tenure -> !roster.hasLanded(tenure)).count();
        List<Observation.Move> moves = progress.moves();
        long bytesLanded =
                moves.stream().mapToLong(Observation.Move::bytesLanded).sum();
        long bytesLeft = moves.stream().mapToLong(Observation.Move::bytes).sum() - bytesLanded;
        long active = count(workers, Role.ACTIVE);
        ControlEvent.Plan plan = state.plan();
        boolean finished = running
                && moving == 0
                && current.size() == state.tenures().size()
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
                problems(workers, active),
                List.copyOf(state.history()));
    }

    private JobStatus.Stage stageOf(int number) {
        Layout.Input input = state.layout().inputs().get(number);
        Job job = context.job();
        // A controller's own code is not vetted, so it may lack a stage of the running job.
        Optional<Stage<?, ?>> stage = job.stages().stream()
                .filter(it -> it.name().equals(input.stage()))
                .findFirst();
        return new JobStatus.Stage(
                input.stage(),
                input.topic(),
                state.layout().firstPartitionOf(number),
                input.partitions(),
                stage.filter(job::hasEventTime).isPresent(),
                stage.stream()
                        .flatMap(it -> job.sendersTo(it).stream())
                        .map(Stage::name)
                        .toList());
    }

    /** With several stages, a range's number does not say where to look in Kafka. */
    private String placeOf(Range range) {
        Layout layout = state.layout();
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
        List<RangeStatus> ranges = state.tenuresOf(member.term())
                .filter(Tenure::isCurrent)
                .map(tenure ->
                        roster.statusOf(tenure).orElseGet(() -> RangeStatus.waiting(tenure.range(), tenure.epoch())))
                .sorted(Comparator.comparing(RangeStatus::range))
                .toList();
        return new JobStatus.Worker(
                member.admission().info(),
                member.term(),
                roster.isAlive(member.term()) ? member.role() : Role.FAILED,
                roster.stanceOf(member.term()),
                ranges,
                roster.reportOf(member.term()).map(Report::counters).orElse(Counters.ZERO));
    }

    private List<String> problems(List<JobStatus.Worker> workers, long active) {
        List<String> problems = new ArrayList<>(grownInputs.values());
        causes.forEach(source -> problems.addAll(source.get()));
        List<String> blockedFailovers = closingTerms.problems();
        problems.addAll(blockedFailovers);
        // More workers would only wait for the same failover.
        if (active < state.plan().wantedWorkers() && blockedFailovers.isEmpty()) {
            problems.add(state.plan().wantedWorkers() + " workers are wanted and " + active + " are at work; "
                    + (active + count(workers, Role.SPARE) < state.plan().wantedWorkers()
                            ? "start more"
                            : "the rest are warming up"));
        }
        context.decisions().problem().ifPresent(problems::add);
        problems.addAll(admissions.problems());
        problems.addAll(topicSettings.problems());
        admissions.waitingIds().stream()
                .filter(id -> !closingTerms.isStuck(id))
                .forEach(id -> problems.add("a worker called " + id + " cannot join while another has that id"));
        for (JobStatus.Worker worker : workers) {
            String id = worker.info().id();
            if (worker.role() != Role.LEAVING && roster.isAlive(worker.term()) && roster.isOverdue(worker.term())) {
                problems.add(id + " has gone silent");
            }
            roster.reportOf(worker.term())
                    .ifPresent(report -> report.problems().forEach(problem -> problems.add(id + " " + problem)));
            worker.ranges()
                    .forEach(range -> range.problem()
                            .ifPresent(problem -> problems.add(
                                    range.range() + " on " + id + placeOf(range.range()) + ": " + problem)));
        }
        return problems;
    }

    private static long count(List<JobStatus.Worker> workers, Role role) {
        return workers.stream().filter(worker -> worker.role() == role).count();
    }
}
