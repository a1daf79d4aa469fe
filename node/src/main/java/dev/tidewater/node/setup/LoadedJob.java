package dev.tidewater.node.setup;

import dev.tidewater.api.Job;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.storage.schema.KeyLayouts;
import dev.tidewater.node.problem.ProblemException;
import java.util.List;
import java.util.function.Supplier;

/**
 * A job that is ready to run.
 *
 * @param another loads and builds it again, so that it shares no object with this one
 * @param choice names its provider and itself, even if the operator did not
 * @param build a hash of its jars and its parameters
 * @param allowsWarmUp whether its code is known to have no effects of its own, as the examples' is
 */
public record LoadedJob(
        String name,
        Job job,
        Supplier<Copy> another,
        JobChoice choice,
        String build,
        ClassLoader loader,
        boolean allowsWarmUp) {
    /** The job once more, for a warm-up, with the loader of its classes. */
    public record Copy(Job job, ClassLoader loader) {}

    /** The job with the stages that a record gives it. A loaded job has its author's until then. */
    public LoadedJob laidOutBy(KeyLayouts layouts) {
        List<String> vouchedFor = choice.inheritance().stageOptions().vouchedStages();
        Supplier<Copy> copies = () -> {
            Copy copy = another.get();
            return new Copy(layouts.applyTo(copy.job(), vouchedFor), copy.loader());
        };
        try {
            return new LoadedJob(name, layouts.applyTo(job, vouchedFor), copies, choice, build, loader, allowsWarmUp);
        } catch (IllegalArgumentException e) {
            throw new ProblemException(name + ": " + e.getMessage(), e);
        }
    }

    public Topics topics() {
        return new Topics(choice.topicPrefix().orElse(Topics.USUAL_PREFIX), name);
    }

    public Code code() {
        return Code.of(job, build, choice.inheritance().abandoned())
                .withSameFields(choice.inheritance().sameFields().orElse(List.of()))
                .withGraphVersion(choice.inheritance().stageOptions().graphVersion());
    }

    /**
     * To be called first on any thread that runs the job's code. Its libraries look for their plug-ins through the
     * thread's class loader, and would otherwise find ours.
     */
    public void claimThread() {
        JobThreads.watchCurrent();
        Thread.currentThread().setContextClassLoader(loader);
    }
}
