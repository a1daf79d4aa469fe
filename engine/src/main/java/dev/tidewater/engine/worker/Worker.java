package dev.tidewater.engine.worker;

import dev.tidewater.api.Job;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Lifetime;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.MetricChanges;
import dev.tidewater.engine.protocol.OwnJob;
import dev.tidewater.engine.protocol.Readiness;
import dev.tidewater.engine.protocol.RpcEndpoint;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.StoreCheck;
import dev.tidewater.engine.protocol.TermFigures;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.protocol.WorkerInfo;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.protocol.store.StoreGuard;
import dev.tidewater.engine.repartition.PieceRewriter;
import dev.tidewater.engine.storage.checkpoint.SstName;
import dev.tidewater.engine.storage.schema.AbandonedTimers;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.worker.call.CallTrace;
import dev.tidewater.engine.worker.call.RunningCall;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One worker process. It lives one term after another: when a term is fenced, it forgets everything and joins again. */
public final class Worker {
    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

    private final DiskWatch diskWatch;
    private final UnreachedInputs unreachedInputs;
    private final Ports ports;
    private final Settings settings;
    private final Topics topics;
    private final Job job;
    private final WorkerInfo info;
    private final List<Address> controllers;
    private final Runnable onDismissed;
    private final RpcEndpoint exchange;
    private final Client client;
    private volatile @Nullable WorkerTerm current;
    private MetricChanges lastJobMetrics = new MetricChanges();
    private boolean everAdmitted;
    private Runnable onGranted = () -> {};
    private Consumer<String> onRefused = _ -> {};
    private Code code;
    private CallTrace trace = new CallTrace(ByteBuffer.allocate(CallTrace.BYTES));
    private Set<String> untried = Set.of();
    private BooleanSupplier warm = () -> true;
    private @Nullable GracefulShutdown farewell;

    private Worker(
            Ports ports,
            Settings settings,
            Topics topics,
            Job job,
            WorkerInfo info,
            List<Address> controllers,
            Runnable onDismissed) {
        this.diskWatch = new DiskWatch(ports, settings);
        this.unreachedInputs = new UnreachedInputs(ports, settings);
        this.ports = ports.withDisk(diskWatch);
        this.settings = settings;
        this.topics = topics;
        this.job = job.requireWhole();
        this.code = Code.unnamed(job);
        this.info = info;
        this.controllers = List.copyOf(controllers);
        this.onDismissed = onDismissed;
        this.exchange = new RpcEndpoint(ports.loop(), ports.network(), ports.random());
        this.client = new Client(ports.loop(), exchange, ports.random(), settings, controllers).knowing(job);
    }

    /** @param onDismissed runs when the job has released this worker and nobody needs its state any more */
    public static Worker start(
            Ports ports,
            Settings settings,
            String jobName,
            Job job,
            WorkerInfo info,
            List<Address> controllers,
            Runnable onDismissed) {
        return start(ports, settings, new Topics(jobName), job, info, controllers, onDismissed);
    }

    /** The same for a job whose topics may have another prefix. */
    public static Worker start(
            Ports ports,
            Settings settings,
            Topics topics,
            Job job,
            WorkerInfo info,
            List<Address> controllers,
            Runnable onDismissed) {
        Worker worker = new Worker(ports, settings, topics, job, info, controllers, onDismissed);
        worker.diskWatch.start();
        worker.client.keepRoutesOf(worker.job);
        OwnJob.watch(ports, settings, worker.topics, worker.exchange, worker::beginLife);
        return worker;
    }

    /**
     * Says more exactly what code this is. It must be called in the same turn of the loop as {@link #start}.
     *
     * @param onUnfit is told why the job will not have this code, unless it has had it before; after that the worker does nothing more
     */
    public void introduce(Code exactCode, Consumer<String> onUnfit) {
        code = exactCode;
        onRefused = onUnfit;
    }

    /** Names what its code is not to be tried on. It must be called in the same turn of the loop as {@link #start}. */
    public void skipTrialOf(List<String> names) {
        untried = Set.copyOf(names);
    }

    /**
     * Lets it say in which call its last process ended. It must be called in the same turn of the loop as {@link #start}.
     *
     * @param memory has {@link CallTrace#BYTES}, which are as that process left them
     */
    public void traceCallsIn(ByteBuffer memory) {
        trace = new CallTrace(memory);
    }

    public Client client() {
        return client;
    }

    /** May be called on any thread. */
    public boolean hasTerm() {
        return current != null;
    }

    /** Whether it has yet to read a broadcast table to its end. It is then given ranges only if the job cannot wait. */
    public boolean isLoadingTables() {
        WorkerTerm term = current;
        return term != null && term.isLoadingTables();
    }

    /** Empty between terms. */
    public Optional<TermFigures> figures() {
        return Optional.ofNullable(current).map(WorkerTerm::figures);
    }

    /** The job's own metrics, by the commits of its present term, or else of its last. */
    public MetricChanges jobMetrics() {
        return Optional.ofNullable(current).map(WorkerTerm::jobMetrics).orElse(lastJobMetrics);
    }

    /** The record or timer that the job's code is running for. Any thread may ask; see {@link RunningCall}. */
    public Optional<CallSite> runningCall() {
        return glimpse().flatMap(CallWatch.Glimpse::call).map(RunningCall.Place::site);
    }

    /**
     * Makes what keeps this worker from being fenced while it is busy, and gives up on a call that hangs. Call it after {@link #introduce}.
     *
     * @param stack of the engine's thread
     * @param exit must end the process, and is called on any thread
     */
    public CallWatch watchCalls(Supplier<List<StackTraceElement>> stack, Runnable exit) {
        return new CallWatch(settings, exchange, controllers, code.build(), this::glimpse, stack, () -> {
            // The hang has been reported, and is not to count as a death too.
            trace.leave();
            exit.run();
        });
    }

    /** Tells the controllers that the loop does not come back. It runs on another thread, so the network must allow that. */
    public void reportStuck(Optional<CallSite> site, String frame) {
        Optional<Epoch> newest = glimpse().flatMap(CallWatch.Glimpse::newestEpoch);
        Message.Stuck report = new Message.Stuck(topics.job(), info.id(), site, frame, newest, exchange.job());
        controllers.forEach(controller -> exchange.send(controller, report));
    }

    /** The action runs whenever the worker is told of ranges that it is to hold, so first when it stops being a spare. */
    public void whenGranted(Runnable action) {
        onGranted = action;
    }

    /** Until this holds, the worker is given ranges only if the job cannot wait. */
    public void warmWhen(BooleanSupplier condition) {
        warm = condition;
    }

    /** Asks the job to take this worker's ranges, and says when its process may exit. Call it once. */
    public void stop(Duration patience, Consumer<GracefulShutdown.Outcome> then) {
        if (current == null) {
            then.accept(GracefulShutdown.Outcome.DRAINED);
        } else {
            farewell = new GracefulShutdown(ports.loop(), settings, current, patience, then);
            current.leaveWithin(patience);
            farewell.watch();
        }
    }

    /**
     * Has a spare make an empty commit and read a little input. That opens its connections to the brokers and, done often,
     * warms the code behind the log port.
     */
    public void exercise() {
        if (current != null) {
            current.exercise();
        }
    }

    private Optional<CallWatch.Glimpse> glimpse() {
        return Optional.ofNullable(current).map(WorkerTerm::glimpse);
    }

    private Readiness stance() {
        if (farewell != null) {
            return Readiness.STOPPING;
        }
        return warm.getAsBoolean() && !isLoadingTables() ? Readiness.WARM : Readiness.WARMING;
    }

    private WorkerContext context() {
        return new WorkerContext(
                settings,
                topics,
                AbandonedTimers.ignoredBy(job, code.schema().abandoned()),
                code,
                trace,
                exchange,
                controllers,
                this::stance,
                diskWatch,
                unreachedInputs,
                () -> onGranted.run());
    }

    private void beginLife() {
        exchange.handleWith(new RpcEndpoint.Handler() {});
        new Backoff(ports.loop())
                .<List<String>>persist(
                        then -> ports.tasks().submit(Tasks.Kind.UPKEEP, this::listRuns, then), this::apply);
    }

    private List<String> listRuns() throws IOException {
        return ports.disk().list().stream()
                .filter(name -> SstName.parse(name).isPresent())
                .toList();
    }

    private void onTermEnded(Term term, WorkerTerm.Ending ending) {
        lastJobMetrics = jobMetrics();
        current = null;
        if (farewell != null) {
            exchange.handleWith(new RpcEndpoint.Handler() {});
            farewell.onTermEnded(ending);
            return;
        }
        switch (ending) {
            case FENCED -> {
                LOG.warn("Term {} was fenced; joining again with no state", term);
                beginLife();
            }
            case DISMISSED -> {
                LOG.info("Term {} is dismissed: the job no longer needs it", term);
                exchange.handleWith(new RpcEndpoint.Handler() {});
                onDismissed.run();
            }
        }
    }

    private void apply(List<String> leftovers) {
        Lifetime life = new Lifetime(ports);
        Message.Join join = new Message.Join(
                topics.job(),
                ports.random().nextLong(),
                info,
                code,
                false,
                Optional.empty(),
                StoreCheck.NONE,
                Optional.empty(),
                exchange.job(),
                settings.failureTimeout().toMillis(),
                everAdmitted,
                List.of());
        JoinRequester.Outcome outcome = new JoinRequester.Outcome() {
            @Override
            public void onAdmitted(Message.Assignment assignment, StoreGuard guard) {
                Term term = assignment.admission().term();
                LOG.info("Joined as term {}", term);
                everAdmitted = true;
                current = WorkerTerm.start(context(), guard, leftovers, assignment, ending -> {
                    life.end();
                    onTermEnded(term, ending);
                });
            }

            @Override
            public void onRefused(String reason) {
                if (everAdmitted) {
                    // As a rule it was fenced in the middle of an upgrade, which would have released it next.
                    LOG.warn("The job no longer takes this worker's code, and so releases it: {}", reason);
                    onDismissed.run();
                } else {
                    LOG.error("The job has refused this worker's code: {}", reason);
                    onRefused.accept(reason);
                }
            }
        };
        new JoinRequester(
                        life,
                        settings,
                        exchange,
                        controllers,
                        join,
                        trace.lastCall(code.build())
                                .map(call -> new Message.Died(trace.nonce(), call, Optional.empty())),
                        new StateCompatibilityProbe(ports, settings, topics, job, untried),
                        new PieceRewriter(life.ports(), settings, job),
                        outcome)
                .apply();
    }
}
