package dev.tidewater.node.setup;

import dev.tidewater.api.Job;
import dev.tidewater.engine.schema.Code;
import java.util.function.Supplier;

/**
 * A job that is ready to run.
 *
 * @param another builds it again, with functions and codecs of its own
 * @param choice names its provider and itself, even if the operator did not
 * @param build a hash of its jars and its parameters
 */
public record LoadedJob(
        String name, Job job, Supplier<Job> another, JobChoice choice, String build, ClassLoader loader) {
    public Code code() {
        return Code.of(job, build, choice.inheritance().abandoned());
    }

    /**
     * To be called first on any thread that runs the job's code. Its libraries look for their plug-ins through the
     * thread's class loader, and would otherwise find ours.
     */
    public void claimThread() {
        Thread.currentThread().setContextClassLoader(loader);
    }
}
