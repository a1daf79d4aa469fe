package dev.tidewater.node.host;

import dev.tidewater.adapters.kafka.KafkaLog;
import dev.tidewater.adapters.kafka.NativeCompression;
import dev.tidewater.adapters.kafka.OutputChanges;
import dev.tidewater.adapters.runtime.EventLoop;
import dev.tidewater.adapters.runtime.LowPriority;
import dev.tidewater.adapters.runtime.ResidentCode;
import dev.tidewater.adapters.runtime.TaskPools;
import dev.tidewater.adapters.transport.TcpNetwork;
import dev.tidewater.api.Output;
import dev.tidewater.engine.controller.Controller;
import dev.tidewater.engine.controller.autoscale.Scaling;
import dev.tidewater.engine.controller.graph.Orders;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.controller.savepoints.SavepointSchedule;
import dev.tidewater.engine.controller.storage.Site;
import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.port.JobFailure;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.ControllerLevels;
import dev.tidewater.engine.protocol.Observation;
import dev.tidewater.engine.protocol.WorkerInfo;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.storage.schema.KeyLayouts;
import dev.tidewater.engine.wire.UnsupportedFormatException;
import dev.tidewater.engine.worker.CallWatch;
import dev.tidewater.engine.worker.Worker;
import dev.tidewater.engine.worker.call.CallTrace;
import dev.tidewater.node.console.Console;
import dev.tidewater.node.drill.FailoverDrill;
import dev.tidewater.node.drill.InputSampler;
import dev.tidewater.node.drill.PlannerDrill;
import dev.tidewater.node.drill.WarmUp;
import dev.tidewater.node.http.ApiServer;
import dev.tidewater.node.metrics.Monitor;
import dev.tidewater.node.openapi.OpenApi;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.security.Defences;
import dev.tidewater.node.setup.Endpoint;
import dev.tidewater.node.setup.Inheritance;
import dev.tidewater.node.setup.Jobs;
import dev.tidewater.node.setup.StageOptions;
import dev.tidewater.node.state.SavepointRoutes;
import dev.tidewater.node.state.StateRoutes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes this process a worker or a controller. A worker drains on SIGTERM, but nothing is ever closed, because a node must be
 * safe to kill at any moment anyway: it holds its threads, sockets and files until the process ends.
 */
public final class Node {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final int EXIT_CRASHED = 70;
    private static final byte[] HEAP_IS_FULL =
            "tidewater: this node crashed: java.lang.OutOfMemoryError\n".getBytes(StandardCharsets.US_ASCII);

    private final Defences defences;
    private final ObjectStore store;
    private final ApiServer api;
    private final EventLoop loop;
    private final Monitor monitor;
    private final Shutdown shutdown = Shutdown.install();
    private final CompletableFuture<Boolean> dismissed = new CompletableFuture<>();

    /** Tells the next process that this one was not killed. It must allocate nothing. */
    private final Runnable onOutOfMemory;

    private final TaskPools tasks;

    /** Changes once at most, before the engine starts: see {@link #followKeyLayouts}. */
    private NodeConfig config;

    private Node(NodeConfig config, Optional<Path> ownDirectory, Runnable onOutOfMemory) {
        this.onOutOfMemory = onOutOfMemory;
        Logs.start();
        Thread.setDefaultUncaughtExceptionHandler(this::onUncaught);
        NativeCompression.load(ownDirectory);
        this.config = config;
        this.defences = Defences.raise(config.protection(), config.listen(), config.http());
        if (!config.kafka().isEncrypted() && defences.peers().isPresent()) {
            LOG.warn("Kafka is reached without TLS, and the journal there holds the job's state; see --kafka-config");
        }
        this.store = Services.openStore(config.store());
        this.api = bindApi(config, defences);
        this.loop = new EventLoop("engine", this::crash);
        loop.execute(config.loaded()::claimThread);
        this.tasks = new TaskPools(loop);
        this.monitor = new Monitor(loop, System::nanoTime);
        api.add(monitor.routes());
        api.add(OpenApi.routes(api::routes));
    }

    /** Returns when the worker is dismissed. */
    public static void runWorker(
            NodeConfig config,
            WorkerName name,
            Path directory,
            long diskBytes,
            Duration warmUp,
            Duration drainTimeout,
            boolean awaitOutputs)
            throws IOException {
        WorkerDirectory.requireApart(directory, config.store());
        try (WorkerDirectory disk = WorkerDirectory.take(directory, diskBytes)) {
            ByteBuffer lastCall = disk.mapLastCall();
            Node node = new Node(config, Optional.of(directory), new CallTrace(lastCall)::markExhausted);
            node.followKeyLayouts(Optional.empty());
            Optional<WarmUp> drill = warmUp.isZero()
                    ? Optional.empty()
                    : Optional.of(WarmUp.begin(
                            node.config.loaded(),
                            config.store(),
                            node.defences.peers(),
                            directory.resolve(WorkerDirectory.WARM_UP),
                            warmUp));
            node.work(name, directory, disk, lastCall, drill, drainTimeout, awaitOutputs);
        }
    }

    /** Returns only if the job was started with an end, and has reached it. */
    public static void runController(
            NodeConfig config,
            Optional<Integer> partitionsOfNewTopics,
            OptionalInt replicas,
            Scaling scaling,
            Optional<SavepointSchedule> savepoints,
            ControllerLevels levels,
            Optional<String> consumerGroup) {
        new Node(config, Optional.empty(), () -> {})
                .control(partitionsOfNewTopics, replicas, scaling, savepoints, levels, consumerGroup);
    }

    /**
     * Returns whether the job's stages may have changed.
     *
     * @param levelOfNewJob empty for a worker
     */
    private boolean followKeyLayouts(Optional<Integer> levelOfNewJob) {
        if (!KeyLayouts.matterTo(config.job())) {
            return false;
        }
        Services.awaitKafka(config, api::waitsFor);
        KeyLayouts layouts = Services.awaitKeyLayouts(config, levelOfNewJob, loop, tasks, store, api::waitsFor);
        config = config.with(config.loaded().laidOutBy(layouts));
        return true;
    }

    private void work(
            WorkerName name,
            Path directory,
            WorkerDirectory disk,
            ByteBuffer lastCall,
            Optional<WarmUp> drill,
            Duration drainTimeout,
            boolean awaitOutputs) {
        // It may read much bytecode, which must not hold up the loop.
        Code code = config.loaded().code();
        TcpNetwork network = bindNetwork();
        shutdown.endWith(JobResources.open(config.loaded(), loop)::close);
        Services.awaitKafka(config, api::waitsFor);
        Services.awaitController(config, api::waitsFor);
        if (!awaitOutputs) {
            Services.awaitTopics(config, api::waitsFor);
        }
        if (!config.job().broadcastTables().isEmpty()) {
            // An upgrade may bring the job's first table, and reaches the controllers last.
            Services.prepareTicks(config);
        }
        KafkaLog log = Services.openLog(config, loop);
        log.readNearby(config.loaded().topics(), config.job());
        name.zone().ifPresent(zone -> log.readSharedLogsIn(zone, config.loaded().topics(), config.job()));
        Ports ports = ports(log, network, disk);
        String id = name.id();
        WorkerInfo info = new WorkerInfo(
                        id,
                        network.address(),
                        api.url(),
                        ProcessHandle.current().pid(),
                        directory.toString())
                .locatedAt(Optional.of(name.host()), name.zone());
        ResidentCode.lock();
        LOG.info("Worker {} of {} listens at {}, with its API at {}", id, config.jobName(), info.address(), api.url());
        CompletableFuture<Boolean> granted = new CompletableFuture<>();
        var _ = granted.thenRunAsync(() -> {
            LowPriority.forJvmBackgroundWork();
            EarlyCollections.start(loop);
        });
        BooleanSupplier warm = () -> drill.map(WarmUp::isWarm).orElse(true);
        AtomicBoolean hasTables = new AtomicBoolean();
        run(() -> warm.getAsBoolean() && monitor.hasJoined() && hasTables.get(), () -> {
            Worker worker = Worker.start(
                    ports,
                    config.settings(),
                    config.loaded().topics(),
                    config.job(),
                    info,
                    config.controllerAddresses(),
                    () -> dismissed.complete(true));
            worker.introduce(code, why -> refuse("the job has refused this code: " + why));
            worker.skipTrialOf(config.loaded().choice().inheritance().untried().orElse(List.of()));
            worker.traceCallsIn(lastCall);
            monitor.watchWorker(config.stagesWithLateTopics(), worker::figures);
            monitor.joinedWhen(worker::hasTerm);
            new Watchdog(Thread.currentThread(), monitor::stall, worker::runningCall, worker::reportStuck).start();
            CallWatch calls = CallWatchThread.start(worker, config.settings().heartbeatInterval());
            monitor.excuseStalls(calls::hasMovedLately);
            worker.warmWhen(warm);
            noteOnceLoaded(worker, hasTables);
            shutdown.drainFirst(loop, worker, drainTimeout);
            worker.whenGranted(() -> {
                if (granted.complete(true)) {
                    drill.ifPresent(WarmUp::stop);
                }
            });
            drill.ifPresent(running -> {
                running.sampleWith(new InputSampler(loop, ports.log(), worker.client()::status, publishedTopics()));
                exerciseDuring(running, worker);
            });
            return worker.client();
        });
        shutdown.nothingToDrain();
        LOG.info("Worker {} has been released, and exits", id);
    }

    /** A worker stays ready while it reads a table again, as all may do at once. */
    private void noteOnceLoaded(Worker worker, AtomicBoolean hasTables) {
        boolean needsNone = config.job().broadcastTables().isEmpty();
        hasTables.set(needsNone || (worker.hasTerm() && !worker.isLoadingTables()));
        if (!hasTables.get()) {
            loop.schedule(config.settings().heartbeatInterval(), () -> noteOnceLoaded(worker, hasTables));
        }
    }

    private List<String> publishedTopics() {
        return config.job().outputs().stream()
                .filter(output -> !output.isInternal())
                .map(Output::topic)
                .toList();
    }

    /** The drill has a log in memory, so the real one needs warming beside it. */
    private void exerciseDuring(WarmUp drill, Worker worker) {
        if (!drill.isWarm()) {
            worker.exercise();
            loop.schedule(config.settings().commitInterval().plusMillis(1), () -> exerciseDuring(drill, worker));
        }
    }

    private void control(
            Optional<Integer> partitionsOfNewTopics,
            OptionalInt replicas,
            Scaling scaling,
            Optional<SavepointSchedule> savepoints,
            ControllerLevels levels,
            Optional<String> consumerGroup) {
        Thread.ofPlatform().name("planner-drill").daemon().start(PlannerDrill::run);
        Thread.ofPlatform().name("failover-drill").daemon().start(() -> FailoverDrill.run(defences.peers()));
        Services.awaitKafka(config, api::waitsFor);
        StageOptions stages = config.loaded().choice().inheritance().stageOptions();
        Orders orders = new Orders(
                config.loaded().build(),
                stages.graphVersion(),
                KeyLayouts.withFronts(stages.drops()),
                stages.startsFor(config.job(), config.kafka()),
                stages.endFor(config.job(), config.kafka()));
        Services.prepareTopics(config, partitionsOfNewTopics, replicas, api::waitsFor);
        if (followKeyLayouts(Optional.of(levels.wanted()))) {
            Services.prepareTopics(config, partitionsOfNewTopics, replicas, api::waitsFor);
        }
        Services.prepareTicks(config);
        Optional<Origin> origin = origin();
        boolean isRecovered =
                config.loaded().choice().inheritance().recoveredJob().isPresent();
        Services.checkStamps(config, isRecovered, api::waitsFor);
        Site site = new Site(
                Services.kafkaClusterId(config, api::waitsFor),
                config.loaded().choice().inheritance().abandonedJobs(),
                config.loaded().choice().inheritance().recoveredJob(),
                config.loaded().choice().inheritance().topicsWithOldRows().orElse(List.of()));
        TcpNetwork network = bindNetwork();
        KafkaLog log = Services.openLog(config, loop);
        replicas.ifPresent(log::acceptReplicas);
        OutputChanges.announce(log, config.loaded().topics(), config.job());
        Ports ports = ports(log, network, new ScratchDisk());
        LOG.info(
                "A controller of {} listens at {}, with its API at {}", config.jobName(), network.address(), api.url());
        // A rolling restart with the wrong code must stop at the first controller, so none is ready until it has been
        // vetted.
        AtomicBoolean couldLead = new AtomicBoolean();
        run(couldLead::get, () -> {
            Controller controller = Controller.start(
                            ports,
                            config.settings(),
                            config.loaded().topics(),
                            config.job(),
                            config.controllerAddresses(),
                            origin,
                            scaling,
                            site,
                            levels)
                    .takingSavepoints(savepoints)
                    .following(orders);
            new Watchdog(Thread.currentThread(), monitor::stall, Optional::empty, (_, _) -> {}).start();
            controller.whenVetted(couldLead::set);
            controller.whenEnded(() -> dismissed.complete(true));
            monitor.watchController(controller::observe, controller::lastSavedMillis);
            consumerGroup.ifPresent(group -> OffsetMirror.start(
                    config.kafka(), group, loop, () -> controller.observe(0).map(Observation::status)));
            return controller.client();
        });
        LOG.info("Job {} has ended, and this controller exits", config.jobName());
    }

    private Optional<Origin> origin() {
        Inheritance inheritance = config.loaded().choice().inheritance();
        return inheritance
                .savepoint()
                .map(id -> new Origin(
                        new SavepointId(id),
                        config.loaded().code().schema(),
                        config.loaded().build(),
                        inheritance.freshInput(),
                        inheritance.sameInput().orElse(false),
                        inheritance.skipLostInput(),
                        inheritance.allowRepeats().orElse(false),
                        inheritance.skipCheck().orElse(false),
                        this::refuse));
    }

    /** Ends the process with this as its last words. */
    private void refuse(String why) {
        shutdown.nothingToDrain();
        dismissed.completeExceptionally(new ProblemException(why));
    }

    private void run(BooleanSupplier warm, Supplier<Client> startEngine) {
        Logs.includeKafkaWarnings();
        loop.execute(() -> {
            LoopAccess access = new LoopAccess(config.job(), loop, startEngine.get(), warm);
            api.add(Console.routes(access::observe));
            api.add(new StateRoutes(config.job(), access).routes());
            api.add(new SavepointRoutes(config.job(), access, store).routes());
            api.serve(access, Endpoint.join(config.bootstrap()));
        });
        try {
            dismissed.join();
        } catch (CompletionException e) {
            Logs.flush();
            throw e.getCause() instanceof ProblemException problem ? problem : e;
        }
    }

    private Ports ports(KafkaLog log, TcpNetwork network, Disk disk) {
        // A seed from the clock would be the same in processes that start together.
        SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());
        return new Ports(loop, log, network, tasks, disk, store, random);
    }

    private TcpNetwork bindNetwork() {
        try {
            return TcpNetwork.bind(config.listen().resolve(), config.advertisedHost(), defences.peers(), loop);
        } catch (IOException e) {
            throw cannotListen("--listen", config.listen(), e);
        }
    }

    private static ApiServer bindApi(NodeConfig config, Defences defences) {
        Endpoint http = config.http();
        boolean everywhere = http.resolve().getAddress().isAnyLocalAddress();
        try {
            return ApiServer.bind(
                    http.resolve(),
                    everywhere ? config.advertisedHost() : http.host(),
                    defences.https(),
                    defences.guard());
        } catch (IOException e) {
            throw cannotListen("--http", http, e);
        }
    }

    private static ProblemException cannotListen(String option, Endpoint endpoint, IOException cause) {
        return new ProblemException(
                "cannot listen at " + endpoint + " (" + cause.getMessage() + "); choose another " + option, cause);
    }

    private void onUncaught(Thread thread, Throwable failure) {
        if (Jobs.endedOwnThread(failure)) {
            LOG.error("The job's own thread {} failed", thread.getName(), JobFailure.of(failure));
        } else {
            crash(failure);
        }
    }

    /**
     * Nothing that is committed depends on this process, so it is safer dead than in a state that nobody foresaw.
     *
     * <p>The JVM runs the launcher's hook only for the first thread that finds the heap full. Another may come here, and halt before that.
     */
    private void crash(Throwable failure) {
        boolean isRefusal = false;
        try {
            isRefusal = failure instanceof UnsupportedFormatException;
            if (failure instanceof OutOfMemoryError) {
                onOutOfMemory.run();
            }
            LOG.error("Thread {} failed", Thread.currentThread().getName(), failure);
            Logs.flush();
            System.err.println(
                    isRefusal
                            ? "tidewater: this build cannot run the job: " + failure.getMessage()
                            : "tidewater: this node crashed: " + failure);
        } catch (OutOfMemoryError _) {
            onOutOfMemory.run();
            System.err.write(HEAP_IS_FULL, 0, HEAP_IS_FULL.length);
        } finally {
            Runtime.getRuntime().halt(isRefusal ? 1 : EXIT_CRASHED);
        }
    }
}
