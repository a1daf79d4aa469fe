package dev.tidewater.node.drill;

import dev.tidewater.adapters.disk.LocalDisk;
import dev.tidewater.adapters.runtime.EventLoop;
import dev.tidewater.adapters.runtime.LowPriority;
import dev.tidewater.adapters.runtime.TaskPools;
import dev.tidewater.adapters.snapshots.OpenStore;
import dev.tidewater.adapters.snapshots.Stores;
import dev.tidewater.adapters.transport.MutualTls;
import dev.tidewater.adapters.transport.TcpNetwork;
import dev.tidewater.api.Job;
import dev.tidewater.engine.controller.Controller;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Lifetime;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.memory.MemoryLog;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.WorkerInfo;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.worker.Worker;
import dev.tidewater.node.setup.PrivateFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * A throwaway cluster inside this process: the real engine and job, on real sockets and files, with a log in memory. Its
 * workers process a sample of the input and pass ranges back and forth, and one of them dies. That takes the JVM through
 * both sides of a move and through a failover while nobody is waiting.
 */
public final class Drill {
    /** Also starts the names of its threads. */
    public static final String NAME = "drill";

    private static final Logger LOG = LoggerFactory.getLogger(Drill.class);
    private static final Duration HUNG_AFTER = Duration.ofSeconds(10);
    private static final int PLANS_BEFORE_FAILOVER = 6;
    private static final int PLANS_BEFORE_EARLY_FAILOVER = 3;
    private static final int WORKERS = 3;
    private static final Duration BETWEEN_MOVES = Duration.ofMillis(60);

    /** Small enough that eviction, snapshots and merges all happen within a second. */
    private static final Settings SETTINGS = new Settings(
            Duration.ofMillis(1),
            256 << 10,
            4 << 20,
            1 << 20,
            Duration.ofSeconds(1),
            Settings.DEFAULTS.blockBytes(),
            64 << 10,
            0,
            Duration.ofMillis(100),
            Duration.ofMillis(900),
            Duration.ofMillis(500),
            Settings.DEFAULTS.callTimeout());

    private record Host(TcpNetwork network, Lifetime lifetime) {}

    private record Ending(long afterPlan, String why) {}

    private final Job job;
    private final Path directory;
    private final boolean storeIsS3;
    private final Optional<MutualTls> tls;
    private final CompletableFuture<String> ended = new CompletableFuture<>();
    private final CompletableFuture<Boolean> closedCleanly = new CompletableFuture<>();
    private final CompletableFuture<Thread> loopThread = new CompletableFuture<>();
    private final int sampled;
    private final EventLoop loop = new EventLoop(NAME + "-loop", ended::completeExceptionally);
    private final TaskPools tasks = new TaskPools(loop, NAME + "-");
    private final MemoryLog log = new MemoryLog(loop, WORKERS, topic -> topic.startsWith("tidewater." + NAME + "."));
    private final List<Host> hosts = new ArrayList<>();
    private final List<LocalDisk> disks = new ArrayList<>();
    private final SampleFeed feed;
    private final CompilerWatch compiler = new CompilerWatch();
    private volatile long plans;
    private volatile boolean storeIsWarm;
    private volatile boolean onlyFailsOver;
    private boolean lostAWorker;
    private @Nullable Ending ending;

    /** @param claimThread runs first on the thread that runs the job's code */
    Drill(
            Job job,
            InputSample sample,
            Runnable claimThread,
            boolean storeIsS3,
            Optional<MutualTls> tls,
            Path directory) {
        this.job = job;
        this.sampled = sample.size();
        this.tls = tls;
        this.storeIsS3 = storeIsS3;
        // Other nodes may share these cores, and have a backlog or a failover to see to.
        loop.execute(LowPriority::forThisThread);
        this.directory = directory;
        this.feed = new SampleFeed(job, sample, log, loop, WORKERS);
        loop.execute(claimThread);
        loop.execute(() -> loopThread.complete(Thread.currentThread()));
    }

    /**
     * Does not wait. The drill goes on until the compiler has little left to do, or its time is up, or it is stopped.
     *
     * @param isRoutine whether its end is not worth a line in the log
     */
    void begin(Duration longest, boolean isRoutine) {
        Thread.ofPlatform().name("warm-up-round").daemon().start(() -> {
            try {
                run(longest, isRoutine);
            } finally {
                closedCleanly.complete(!abandonIfHung() && !ended.isCompletedExceptionally());
            }
        });
    }

    /** Has it lose a worker early, and end as soon as that is over. */
    void keepToOneFailover() {
        onlyFailsOver = true;
    }

    boolean hasFailedOverEarly() {
        return plans > PLANS_BEFORE_EARLY_FAILOVER;
    }

    boolean isRunning() {
        return !ended.isDone();
    }

    /** Does not wait. */
    void stop(String why) {
        ended.complete(why);
    }

    /** Returns false if it failed or hung, in which case another would too. */
    boolean awaitEnd() {
        return closedCleanly.join();
    }

    /** Returns whether it has ended. */
    boolean awaitEnd(Duration patience) {
        return closedCleanly
                .thenApply(_ -> true)
                .completeOnTimeout(false, patience.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private void run(Duration longest, boolean isRoutine) {
        LowPriority.forThisThread();
        long startNanos = System.nanoTime();
        try (OpenStore store = Stores.open(madeAnew(directory).resolve("store").toString());
                AutoCloseable _ = this::close) {
            var _ = ended.completeOnTimeout("its time is up", longest.toMillis(), TimeUnit.MILLISECONDS);
            start(store);
            if (storeIsS3) {
                StoreDrill.run(directory.resolve("uploads"), this::isRunning);
            }
            if (!onlyFailsOver) {
                RestoreDrill.run(directory.resolve("restore"), this::isRunning);
                HistoryDrill.run(this::isRunning);
            }
            storeIsWarm = true;
            String why = awaitReasonToEnd();
            LOG.atLevel(isRoutine ? Level.DEBUG : Level.INFO)
                    .log(
                            "The warm-up ended after {} s and {} plans, on {} records of input: {}",
                            Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(),
                            plans,
                            sampled,
                            why);
        } catch (Exception e) {
            ended.completeExceptionally(e);
            loop.close();
            LOG.warn("The warm-up failed, so the first move may be felt more: {}", withoutMessage(e));
        }
    }

    private String awaitReasonToEnd() {
        while (isRunning()) {
            CompletableFuture<Boolean> answered = new CompletableFuture<>();
            loop.schedule(BETWEEN_MOVES, () -> answered.complete(true));
            CompletableFuture.anyOf(
                            ended, answered.completeOnTimeout(false, HUNG_AFTER.toMillis(), TimeUnit.MILLISECONDS))
                    .join();
            if (!answered.getNow(true)) {
                stop("its loop does not answer");
            }
        }
        return ended.join();
    }

    /** Java cannot stop a thread. This one is interrupted, and if it spins on, it gets only the time that nothing else wants. */
    private boolean abandonIfHung() {
        if (!loopThread.isDone() || !loopThread.join().isAlive()) {
            return false;
        }
        Thread thread = loopThread.join();
        LOG.warn(
                "The warm-up is given up, since a call does not return. It is at {}",
                Stream.of(thread.getStackTrace()).limit(8).toList());
        thread.interrupt();
        LowPriority.forAbandoned(thread);
        return true;
    }

    /** If the job's code threw, the message may quote a record. */
    private String withoutMessage(Throwable failure) {
        Throwable cause = failure instanceof CompletionException
                ? Objects.requireNonNullElse(failure.getCause(), failure)
                : failure;
        return (sampled == 0 ? cause.toString() : cause.getClass().getName()) + " at "
                + Stream.of(cause.getStackTrace()).limit(8).toList();
    }

    private void start(ObjectStore store) throws IOException {
        for (int i = 0; i <= WORKERS; i++) {
            InetAddress loopback = InetAddress.getLoopbackAddress();
            TcpNetwork network =
                    TcpNetwork.bind(new InetSocketAddress(loopback, 0), loopback.getHostAddress(), tls, loop);
            disks.add(new LocalDisk(directory.resolve("disk" + i)));
            hosts.add(new Host(
                    network,
                    new Lifetime(new Ports(
                            loop,
                            log,
                            network,
                            new NoServices(tasks),
                            disks.getLast(),
                            store,
                            new SplittableRandom(i)))));
        }
        List<Address> controllers = List.of(hosts.getFirst().network().address());
        loop.execute(() -> {
            Client client = Controller.start(hosts.getFirst().lifetime().ports(), SETTINGS, NAME, job, controllers)
                    .client();
            for (int i = 1; i <= WORKERS; i++) {
                WorkerInfo info =
                        new WorkerInfo(NAME + i, hosts.get(i).network().address(), "", 0, "");
                Worker.start(hosts.get(i).lifetime().ports(), SETTINGS, NAME, job, info, controllers, () -> {});
            }

            staff(client);
        });
    }

    /** On a busy machine the controller may refuse at first, since it is still creating the job. */
    private void staff(Client client) {
        client.command(new Command.Rescale(WORKERS), verdict -> {
            if (verdict instanceof Result.Ok) {
                observe(client);
            } else {
                loop.schedule(BETWEEN_MOVES, () -> staff(client));
            }
        });
    }

    private void observe(Client client) {
        loop.schedule(
                BETWEEN_MOVES,
                () -> client.status(result -> {
                    if (result instanceof Result.Ok<JobStatus>(JobStatus status) && status.running()) {
                        feed.keepAheadOf(status);
                        if (status.plan().finished()) {
                            act(client, status.plan().number());
                        }
                    }
                    observe(client);
                }));
    }

    private void act(Client client, long plan) {
        plans = plan;
        if (ending != null) {
            if (plan > ending.afterPlan()) {
                ended.complete(ending.why());
            }
        } else if (lostAWorker && onlyFailsOver) {
            if (hasFailedOverEarly()) {
                endAfterAGrowth("it has been through a failover");
            }
        } else if (lostAWorker && storeIsWarm && feed.hasPlayedEnough() && compiler.isQuiet()) {
            endAfterAGrowth("little is left to compile");
        } else if (plan >= (onlyFailsOver ? PLANS_BEFORE_EARLY_FAILOVER : PLANS_BEFORE_FAILOVER) && !lostAWorker) {
            lostAWorker = true;
            hosts.getLast().lifetime().end();
            hosts.getLast().network().close();
        } else {
            Command merge = new Command.Merge(
                    Optional.of(plan / 3 % ((long) WORKERS * job.stages().size())));
            client.command(
                    plan % 3 == 0
                            ? merge
                            : plan % 3 == 1 ? new Command.Split(Optional.empty()) : new Command.Rebalance(),
                    verdict -> {});
            client.read(feed.someKey(), false, answer -> {});
        }
    }

    /** A real growth stops its stage while this code is linked. It comes last, so that the compiler has seen only inputs that never grew. */
    private void endAfterAGrowth(String why) {
        ending = new Ending(plans, why);
        log.growTopic(StandIn.INPUT, WORKERS + 1, _ -> {});
    }

    private void close() throws IOException {
        loop.close();
        tasks.close();
        hosts.forEach(host -> host.network().close());
        disks.forEach(LocalDisk::close);
        emptied(directory);
    }

    /** The state that a drill makes comes from real input. */
    private static Path madeAnew(Path directory) throws IOException {
        PrivateFiles.create(emptied(directory));
        return directory;
    }

    private static Path emptied(Path directory) throws IOException {
        if (Files.exists(directory)) {
            try (Stream<Path> paths = Files.walk(directory)) {
                paths.sorted(Comparator.reverseOrder())
                        .forEach(path -> path.toFile().delete());
            }
        }
        return directory;
    }
}
