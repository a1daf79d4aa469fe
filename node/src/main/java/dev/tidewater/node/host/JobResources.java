package dev.tidewater.node.host;

import dev.tidewater.engine.port.JobFailure;
import dev.tidewater.engine.worker.OpenResources;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.setup.LoadedJob;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens a job's resources in a worker's process, and closes them as that ends. */
final class JobResources {
    private static final Logger LOG = LoggerFactory.getLogger(JobResources.class);
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final OpenResources open;
    private final Executor loop;

    private JobResources(OpenResources open, Executor loop) {
        this.open = open;
        this.loop = loop;
    }

    /** It is not done on the loop, which must answer health probes however long this takes. */
    static JobResources open(LoadedJob loaded, Executor loop) {
        ClassLoader own = Thread.currentThread().getContextClassLoader();
        loaded.claimThread();
        try {
            return new JobResources(OpenResources.of(loaded.job()), loop);
        } catch (Exception | LinkageError e) {
            Throwable failure = JobFailure.of(e);
            LOG.error("A resource of the job could not be opened", failure);
            throw new ProblemException(
                    "the job's open() threw " + failure + "; mend that, and start the worker again", failure);
        } finally {
            Thread.currentThread().setContextClassLoader(own);
        }
    }

    /**
     * Stops the engine for good first. A call that found its resource closed would throw, and that could be committed as a sound event's
     * dead letter.
     */
    void close() {
        if (open.isEmpty()) {
            return;
        }
        CompletableFuture<Boolean> closed = new CompletableFuture<>();
        loop.execute(() -> {
            open.close(failure -> LOG.warn("A resource of the job could not be closed", JobFailure.of(failure)));
            closed.complete(true);
            while (true) {
                LockSupport.park();
            }
        });
        if (!closed.completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .join()) {
            LOG.warn("The job's resources were not closed within {} s; exiting all the same", PATIENCE.toSeconds());
        }
    }
}
