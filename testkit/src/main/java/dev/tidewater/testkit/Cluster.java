package dev.tidewater.testkit;

import dev.tidewater.api.Job;
import dev.tidewater.engine.controller.Controller;
import dev.tidewater.engine.controller.autoscale.Scaling;
import dev.tidewater.engine.controller.graph.Orders;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.controller.starts.EndOrder;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.controller.storage.Site;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.CoverageSink;
import dev.tidewater.engine.port.Lifetime;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryLog;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.ControllerLevels;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.MetricChanges;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.protocol.Until;
import dev.tidewater.engine.protocol.Verdict;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.protocol.WorkerInfo;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.worker.OpenResources;
import dev.tidewater.engine.worker.Worker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A controller and one worker at a time, as they ship, on ports in memory. Nothing happens between calls. */
final class Cluster {
    private static final Topics TOPICS = new Topics("test");
    private static final List<Address> CONTROLLERS = List.of(new Address("controller:1"));
    private static final Settings SETTINGS = new Settings(
            Duration.ofMillis(10),
            Settings.DEFAULTS.commitBytes(),
            32 << 20,
            Settings.DEFAULTS.snapshotJournalBytes(),
            Duration.ofSeconds(5),
            Settings.DEFAULTS.blockBytes(),
            Settings.DEFAULTS.transferChunkBytes(),
            1L << 30,
            Settings.DEFAULTS.moveDeadline(),
            Settings.DEFAULTS.failureTimeout(),
            Settings.DEFAULTS.collectionInterval(),
            Settings.DEFAULTS.callTimeout(),
            /* latencyObjective= */ Duration.ofDays(1),
            /* slowWorkersPercent= */ 0,
            Settings.DEFAULTS.storeOutageBytes());

    /** No port takes any time, so after this long without progress there is none to come, and the status is up to date. */
    private static final long QUIET_NANOS =
            SETTINGS.heartbeatInterval().plus(SETTINGS.tickInterval()).toNanos();

    private static final long PATIENCE_NANOS = Duration.ofMinutes(2).toNanos();

    private static final long SCHEMA_RETRY_NANOS =
            SETTINGS.failureTimeout().multipliedBy(2).toNanos();

    private static final long MAX_TIMER_CALLS = 1_000_000;

    /** The job is quiet while the controller finds out that a table is loaded. After so long, the status reports a stall. */
    private static final int MAX_ROUNDS_FOR_TABLES = 100;

    /** Fills the store and the log before the job is created, and names the savepoint that it starts from, if any. */
    interface Past {
        Past NONE = (_, _) -> Optional.empty();

        Optional<Origin> layOut(MemoryStore store, MemoryLog log);
    }

    private record Node(String id, Address address, Lifetime lifetime, Worker engine, OpenResources resources) {}

    private final Supplier<Job> jobs;
    private final LongSupplier timerCalls;
    private final ManualLoop loop = new ManualLoop();
    private final MemoryNetwork network = new MemoryNetwork(loop);
    private final MemoryStore store = new MemoryStore();
    private final SplittableRandom random = new SplittableRandom(0);
    private final WatchedLog log;
    private final Optional<Origin> origin;
    private final List<String> abandoned = new ArrayList<>();
    private final List<String> sameFields;
    private final Map<String, Node> running = new LinkedHashMap<>();
    private final MetricChanges metricsOfEnded = new MetricChanges();

    /** Null until the job is created, as is the worker. */
    private @Nullable Client client;

    private @Nullable Node worker;
    private int workersStarted;
    private @Nullable Throwable thrown;

    Cluster(Supplier<Job> jobs, LongSupplier timerCalls, int partitions, Past past) {
        this.timerCalls = timerCalls;
        this.jobs = jobs;
        Job job = jobs.get();
        this.log = new WatchedLog(loop, TOPICS, job.outputTopics(), partitions);
        this.origin = past.layOut(store, log);
        this.sameFields = origin.map(it -> it.schema().sameFields()).orElse(List.of());
    }

    /** Creates the job, and has its first worker take it up. */
    void start() {
        Job job = create(Optional.empty());
        command(new Command.Rescale(1));
        job.stages().stream()
                .filter(stage ->
                        stage.tableLookup() != null || !stage.broadcastTables().isEmpty())
                .forEach(join -> orderByArrival(join.name()));
    }

    /** Creates the job with an end, and runs it until it has come there. */
    void runUntil(long millis) {
        var _ = create(Optional.of(EndOrder.at(millis)));
        var _ = this.<Verdict>ask((asked, then) -> asked.command(new Command.Rescale(1), then));
        await("the job to end", status -> status.until().filter(Until::hasEnded).isPresent());
        stop();
    }

    boolean isCreated() {
        return client != null;
    }

    private Job create(Optional<EndOrder> until) {
        Job job = jobs.get();
        this.client = Controller.start(
                        portsAt(CONTROLLERS.getFirst()),
                        SETTINGS,
                        TOPICS.job(),
                        job,
                        CONTROLLERS,
                        origin,
                        Scaling.MANUAL,
                        Site.UNNAMED,
                        ControllerLevels.UNPINNED)
                .following(new Orders("", 0, List.of(), InputStarts.NONE, until))
                .client();
        this.worker = startWorker();
        return job;
    }

    private void orderByArrival(String stage) {
        Remedy order = new Remedy.OrderJoin(stage, JoinOrder.ARRIVAL);
        RemedyAnswer answer = ask((asked, then) -> asked.remedy(order, true, then));
        if (answer.kind() != RemedyAnswer.Kind.APPLIED) {
            throw new AssertionError(order + " was refused: " + answer);
        }
    }

    void abandonState(String name) {
        abandoned.add(name);
    }

    ManualLoop loop() {
        return loop;
    }

    WatchedLog log() {
        return log;
    }

    void move() {
        Node old = Objects.requireNonNull(worker);
        worker = startWorker();
        command(new Command.Drain(old.id()));
    }

    /**
     * If there turns out to be nothing to commit, the worker dies idle.
     *
     * @param sinceMillis the time before the change that is lost. The new worker begins then and lives through any leap of
     *     the clock again, or it could never see a partition go idle.
     */
    void crashAtNextCommit(long sinceMillis) {
        Node doomed = Objects.requireNonNull(worker);
        log.insteadOfNextCommit(() -> end(doomed));
        runUntilQuiet();
        log.insteadOfNextCommit(null);
        end(doomed);
        long nowMillis = loop.wallMillis();
        loop.setWallMillis(sinceMillis);
        worker = startWorker();
        awaitHandover();
        if (nowMillis != sinceMillis) {
            var _ = runUntilAnswered();
            loop.setWallMillis(nowMillis);
        }
    }

    /** Runs until the job has nothing left to do, and throws if that is because it is stuck. */
    void settle() {
        JobStatus status = runUntilAnswered();
        for (int round = 0; round < MAX_ROUNDS_FOR_TABLES && awaitsOtherStages(status); round++) {
            status = runUntilAnswered();
        }
        // A registry may have come back since the job last asked it.
        for (long since = loop.nanos(); awaitsSchemas(status) && loop.nanos() - since < SCHEMA_RETRY_NANOS; ) {
            status = runUntilAnswered();
        }
        List<String> problems = status.problems().stream().map(Problem::text).toList();
        if (!problems.isEmpty()) {
            throw new AssertionError("the job is stuck: " + String.join("; ", problems));
        }
    }

    private static boolean awaitsSchemas(JobStatus status) {
        return status.problems().stream()
                .anyMatch(
                        problem -> problem.is(InputProblem.SCHEMA_PENDING) || problem.is(InputProblem.UNKNOWN_SCHEMA));
    }

    private static boolean awaitsOtherStages(JobStatus status) {
        return status.workers().stream()
                .flatMap(member -> member.ranges().stream())
                .flatMap(range -> range.waitsFor().stream())
                .anyMatch(wait -> wait == Wait.TABLE || wait == Wait.EARLIER_STAGE);
    }

    <T> T ask(BiConsumer<Client, Consumer<Result<T>>> question) {
        List<Result<T>> answers = new ArrayList<>();
        question.accept(Objects.requireNonNull(client, "the job has yet to be created"), answers::add);
        while (answers.isEmpty()) {
            step();
        }
        return switch (answers.getFirst()) {
            case Result.Ok<T>(T answer) -> answer;
            case Result.Failed<T> failed -> throw new AssertionError("the job did not answer: " + failed.detail());
        };
    }

    private Node startWorker() {
        String id = "w" + ++workersStarted;
        Address address = new Address(id + ":1");
        Lifetime lifetime = new Lifetime(portsAt(address));
        WorkerInfo info = new WorkerInfo(id, address, "", 0, "");
        Job job = jobs.get();
        OpenResources resources = open(job);
        Worker engine = Worker.start(lifetime.ports(), SETTINGS, TOPICS.job(), job, info, CONTROLLERS, () -> stop(id));
        Node node = new Node(id, address, lifetime, engine, resources);
        running.put(id, node);
        engine.introduce(Code.of(job, "", abandoned).withSameFields(sameFields), why -> {
            throw new AssertionError("the job refuses this version of its code: " + why);
        });
        await(
                id + " to join",
                status -> status.workers().stream()
                        .anyMatch(joined -> joined.info().equals(info)));
        return node;
    }

    private static OpenResources open(Job job) {
        try {
            return OpenResources.of(job);
        } catch (Exception e) {
            throw Cluster.<RuntimeException>unchecked(e);
        }
    }

    /** As a worker exits in order. */
    private void stop(String id) {
        Node node = running.get(id);
        if (node != null) {
            end(node);
            node.resources().close(failure -> thrown = failure);
        }
    }

    /** Stops every worker, and throws what a resource's {@code close} threw. */
    void stop() {
        Throwable earlier = thrown;
        thrown = null;
        List.copyOf(running.keySet()).forEach(this::stop);
        Throwable fromClose = thrown;
        thrown = earlier != null ? earlier : new IllegalStateException("the job has been stopped");
        if (fromClose != null) {
            throw Cluster.<RuntimeException>unchecked(fromClose);
        }
    }

    /** Of all the workers that the job has had. */
    MetricChanges metrics() {
        MetricChanges all = metricsOfEnded.copy();
        running.values().forEach(node -> all.add(node.engine().jobMetrics()));
        return all;
    }

    private void end(Node node) {
        if (running.remove(node.id()) != null) {
            metricsOfEnded.add(node.engine().jobMetrics());
        }
        node.lifetime().end();
        network.leave(node.address());
    }

    private void command(Command command) {
        if (this.<Verdict>ask((asked, then) -> asked.command(command, then))
                instanceof Verdict.Refused(String reason)) {
            throw new AssertionError(command + " was refused: " + reason);
        }
        awaitHandover();
    }

    private void awaitHandover() {
        await(
                Objects.requireNonNull(worker).id() + " to take over",
                status -> status.plan().finished() && status.workers().size() == 1);
    }

    private void await(String what, Predicate<JobStatus> condition) {
        long startNanos = loop.nanos();
        for (JobStatus status = ask(Client::status); !condition.test(status); status = ask(Client::status)) {
            if (loop.nanos() - startNanos > PATIENCE_NANOS) {
                throw new AssertionError("gave up waiting for " + what + ": " + status);
            }
            for (long since = loop.nanos();
                    loop.nanos() - since < SETTINGS.tickInterval().toNanos(); ) {
                step();
            }
        }
    }

    /** After a crash the new worker holds its requests back for a while, which may be long enough to count as a stall. */
    private JobStatus runUntilAnswered() {
        long startNanos = loop.nanos();
        while (true) {
            runUntilQuiet();
            JobStatus status = ask(Client::status);
            if (loop.nanos() - startNanos > PATIENCE_NANOS
                    || status.ranges().stream()
                            .noneMatch(range -> range.waitsFor().equals(Optional.of(Wait.SERVICE)))) {
                return status;
            }
        }
    }

    private void runUntilQuiet() {
        long startNanos = loop.nanos();
        long callsBefore = timerCalls.getAsLong();
        while (loop.nanos() - Math.max(startNanos, log.progressNanos()) < QUIET_NANOS) {
            if (loop.nanos() - startNanos > PATIENCE_NANOS || timerCalls.getAsLong() - callsBefore > MAX_TIMER_CALLS) {
                throw new AssertionError("the job never comes to rest; does a timer keep setting another that is due?");
            }
            step();
        }
    }

    private void step() {
        loop.step();
        if (thrown != null) {
            throw Cluster.<RuntimeException>unchecked(thrown);
        }
    }

    private Ports portsAt(Address address) {
        CoverageSink witness = new CoverageSink() {
            @Override
            public void saw(CoverageMark rare) {}

            @Override
            public void sawJobThrow(Throwable error) {
                thrown = error;
            }
        };
        return new Ports(loop, log, network.join(address), loop, new MemoryDisk(), store, random.split(), witness);
    }

    /** A test should see the very exception that its job threw, even a checked one. */
    @SuppressWarnings("unchecked")
    private static <E extends Throwable> RuntimeException unchecked(Throwable error) throws E {
        throw (E) error;
    }
}
