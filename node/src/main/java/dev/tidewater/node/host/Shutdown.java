package dev.tidewater.node.host;

import dev.tidewater.engine.worker.GracefulShutdown;
import dev.tidewater.engine.worker.Worker;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node does on SIGTERM or Ctrl-C. The JVM's other threads run on while a shutdown hook does, so a worker drains inside
 * the hook. It must be the only one, or the log would be closed meanwhile.
 */
final class Shutdown {
    private static final Logger LOG = LoggerFactory.getLogger(Shutdown.class);

    /** The worker keeps its own deadline, unless its loop is stuck. */
    private static final Duration FOR_A_STUCK_LOOP = Duration.ofSeconds(2);

    private record Drainable(Executor loop, Worker worker, Duration patience) {}

    private volatile @Nullable Drainable drainable;

    private volatile Runnable lastStep = () -> {};

    private Shutdown() {}

    static Shutdown install() {
        Shutdown shutdown = new Shutdown();
        Runtime.getRuntime().addShutdownHook(new Thread(shutdown::run, "shutdown"));
        return shutdown;
    }

    void drainFirst(Executor loop, Worker worker, Duration patience) {
        drainable = patience.isZero() ? null : new Drainable(loop, worker, patience);
    }

    /** It runs after any drain, and must not block for long. */
    void endWith(Runnable step) {
        lastStep = step;
    }

    /** For a worker that is exiting by itself. */
    void nothingToDrain() {
        drainable = null;
    }

    private void run() {
        Drainable target = drainable;
        boolean drained = target != null && drain(target);
        lastStep.run();
        Logs.flush();
        if (drained) {
            // Otherwise the exit code is the signal's.
            Runtime.getRuntime().halt(0);
        }
    }

    private static boolean drain(Drainable target) {
        LOG.info(
                "Asked to stop; handing over this worker's ranges first, for {} s at most",
                target.patience().toSeconds());
        long startNanos = System.nanoTime();
        CompletableFuture<GracefulShutdown.Outcome> end = new CompletableFuture<>();
        target.loop().execute(() -> target.worker().stop(target.patience(), end::complete));
        GracefulShutdown.Outcome outcome = end.completeOnTimeout(
                        GracefulShutdown.Outcome.OUT_OF_TIME,
                        target.patience().plus(FOR_A_STUCK_LOOP).toMillis(),
                        TimeUnit.MILLISECONDS)
                .join();
        switch (outcome) {
            case DRAINED -> LOG.info("Drained in {} ms; exiting", (System.nanoTime() - startNanos) / 1_000_000);
            case FENCED -> warn("it has been fenced, as it is when no worker is left to take its ranges");
            case NO_CONTROLLER -> warn("no controller answers");
            case OUT_OF_TIME -> warn("--drain-timeout has passed");
        }
        return outcome == GracefulShutdown.Outcome.DRAINED;
    }

    private static void warn(String why) {
        LOG.warn("Exiting undrained, because {}. Nothing is lost: its state is in Kafka and the snapshot store", why);
    }
}
