package dev.tidewater.node.drill;

import dev.tidewater.adapters.kafka.KafkaDrill;
import dev.tidewater.adapters.runtime.LowPriority;
import dev.tidewater.adapters.transport.MutualTls;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.keyspace.Growth;
import dev.tidewater.engine.keyspace.SourceFilter;
import dev.tidewater.engine.port.JobFailure;
import dev.tidewater.engine.storage.checkpoint.AddedSource;
import dev.tidewater.engine.worker.OpenResources;
import dev.tidewater.engine.worker.input.MergedInput;
import dev.tidewater.node.setup.LoadedJob;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a spare's code compiled, by running one {@link Drill} after another on a thread of its own.
 *
 * <ol>
 *   <li>The first has only the {@link StandIn}, since the worker cannot sample the input before it has joined.
 *   <li>As soon as there is a sample, a {@link CodecDrill} runs on it. If the job allows that, a drill of the job then takes
 *       the first one's place. The worker is warm when all have ended, or when the first ends and there is no sample.
 *   <li>Beside those, a {@link KafkaDrill} runs from when the worker joins until it is warm.
 *   <li>It then samples again every minute, because traffic changes, until the worker is needed or the job's code hangs.
 * </ol>
 */
public final class WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final int LONGEST_IN_PATIENCES = 20;
    private static final Duration FIRST_PAUSE = Duration.ofSeconds(2);
    private static final Duration MAX_PAUSE = Duration.ofMinutes(1);

    private final LoadedJob loaded;
    private final CodecDrill codecs;
    private final boolean storeIsS3;
    private final Optional<MutualTls> tls;
    private final Path directory;
    private final Duration longest;
    private final CompletableFuture<Supplier<InputSample>> sampler = new CompletableFuture<>();
    private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();
    private volatile @Nullable Drill current;
    private final long beganNanos = System.nanoTime();
    private volatile boolean warm;

    private WarmUp(LoadedJob loaded, boolean storeIsS3, Optional<MutualTls> tls, Path directory, Duration longest) {
        this.loaded = loaded;
        this.codecs = new CodecDrill(loaded);
        this.storeIsS3 = storeIsS3;
        this.tls = tls;
        this.directory = directory;
        this.longest = longest;
    }

    /**
     * Returns after the given time at most, and goes on in the background. A drill lasts until the compiler has little left to
     * do, which on one core takes half a minute, or for twenty times as long as this waits.
     *
     * @param store the job's store, which is not touched: only its kind matters
     * @param tls the node's own, so that the drill's ports are as closed to strangers, and that code is warmed too
     * @param directory is used and then deleted
     */
    public static WarmUp begin(
            LoadedJob job, String store, Optional<MutualTls> tls, Path directory, Duration patience) {
        WarmUp warmUp =
                new WarmUp(job, store.startsWith("s3://"), tls, directory, patience.multipliedBy(LONGEST_IN_PATIENCES));
        initializeGrowthClasses();
        Drill first = warmUp.drill(StandIn.job(), WarmUp.class.getClassLoader(), InputSample.EMPTY);
        Thread.ofPlatform().name("warm-up").daemon().start(() -> warmUp.run(first));
        first.awaitEnd(patience);
        return warmUp;
    }

    /** Code that is compiled before these exist is thrown away when an input grows, and that is the path of every event. */
    private static void initializeGrowthClasses() {
        for (Class<?> type : List.of(
                MergedInput.class, SourceFilter.class, Growth.class, AddedSource.class, AddedSource.Advance.class)) {
            try {
                MethodHandles.lookup().ensureInitialized(type);
            } catch (IllegalAccessException e) {
                throw new LinkageError(type + " must be public", e);
            }
        }
    }

    /** @param samples is called on this class's thread, and may block for some seconds */
    public void sampleWith(Supplier<InputSample> samples) {
        sampler.complete(samples);
        // Not sooner, since a worker that is given ranges as it joins has real traffic to do this.
        Thread thread = Thread.ofPlatform().name("warm-up-kafka").daemon().unstarted(this::drillKafka);
        thread.setContextClassLoader(WarmUp.class.getClassLoader());
        thread.start();
    }

    private void drillKafka() {
        LowPriority.forThisThread();
        try {
            var _ = KafkaDrill.run(() -> !isWarm());
        } catch (IOException | RuntimeException e) {
            LOG.warn("The warm-up of the Kafka client failed, so the first move may be felt more: {}", e.toString());
        }
    }

    /**
     * Once true, it stays so, since later drills only add a little. On a full machine the compiler hardly runs and a drill
     * takes all its time, so after half of that the worker offers itself as it is.
     */
    public boolean isWarm() {
        return warm || stopped.isDone() || System.nanoTime() - beganNanos > longest.toNanos() / 2;
    }

    /** Waits only for one call of a codec. */
    public void stop() {
        stopped.complete(true);
        codecs.stop();
        Drill drill = current;
        if (drill != null) {
            drill.stop("the worker is needed");
        }
    }

    private void run(Drill first) {
        try {
            LowPriority.forThisThread();
            ClassPreloader.run(loaded, stopped::isDone);
            if (loaded.job().stages().stream().allMatch(Stage::warmsUp)) {
                drillTheJob(first, sampler.join());
            }
        } catch (Throwable e) {
            LOG.warn("The warm-up failed in the job's code, so the first move may be felt more", JobFailure.of(e));
        }
        first.awaitEnd();
        warm = true;
    }

    private void drillTheJob(Drill first, Supplier<InputSample> samples) throws Exception {
        LoadedJob.Copy copy = null;
        Duration pause = FIRST_PAUSE;
        long drilledPosition = -1;
        while (!stopped.isDone()) {
            boolean isLastTry = !first.isRunning();
            warm = warm || (isLastTry && drilledPosition >= 0);
            InputSample sample = samples.get();
            if (!sample.isEmpty() && sample.position() != drilledPosition) {
                drillCodecs(sample);
                if (drilledPosition < 0) {
                    LOG.info("The job's codecs have warmed up on {} records of input", sample.size());
                }
                if (loaded.allowsWarmUp()) {
                    // Its own, since a function may keep scratch fields or a cache that the real one must not see.
                    copy = copy == null ? loaded.another().get() : copy;
                    first.stop("there is input to go on with");
                    first.awaitEnd();
                    if (!drillCopy(copy, sample)) {
                        return;
                    }
                    pause = MAX_PAUSE;
                }
                drilledPosition = sample.position();
            }
            warm = isLastTry || (drilledPosition >= 0 && !first.isRunning());
            if (warm) {
                stopped.copy()
                        .completeOnTimeout(false, pause.toMillis(), TimeUnit.MILLISECONDS)
                        .join();
            } else {
                first.awaitEnd(pause);
            }
            // Each try asks the controller, which may have hundreds of spares.
            pause = Duration.ofMillis(Math.min(pause.toMillis() * 3 / 2, MAX_PAUSE.toMillis()));
        }
    }

    /** Returns whether the drill ended well. The copy has resources of its own, which are open only meanwhile. */
    private boolean drillCopy(LoadedJob.Copy copy, InputSample sample) throws Exception {
        OpenResources resources = within(copy.loader(), () -> OpenResources.of(copy.job()));
        try {
            return drill(StandIn.beside(copy.job()), copy.loader(), sample).awaitEnd();
        } finally {
            var _ = within(
                    copy.loader(),
                    Executors.callable(() -> resources.close(failure ->
                            LOG.warn("A resource of the warm-up could not be closed", JobFailure.of(failure)))));
        }
    }

    private static <T> T within(ClassLoader loader, Callable<T> step) throws Exception {
        Thread.currentThread().setContextClassLoader(loader);
        try {
            return step.call();
        } finally {
            Thread.currentThread().setContextClassLoader(WarmUp.class.getClassLoader());
        }
    }

    /** Only meanwhile has this thread the job's class loader, which the threads of a drill must not inherit. */
    private void drillCodecs(InputSample sample) {
        loaded.claimThread();
        try {
            codecs.run(sample, longest.dividedBy(4));
        } finally {
            Thread.currentThread().setContextClassLoader(WarmUp.class.getClassLoader());
        }
    }

    private Drill drill(Job job, ClassLoader loader, InputSample sample) {
        Runnable claimThread = () -> Thread.currentThread().setContextClassLoader(loader);
        Drill drill = new Drill(job, sample, claimThread, storeIsS3 && !warm, tls, directory);
        current = drill;
        if (stopped.isDone()) {
            drill.stop("the worker is needed");
        }
        drill.begin(longest, warm);
        return drill;
    }
}
