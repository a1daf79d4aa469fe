package dev.tidewater.api;

import java.util.Map;

/** Names a job so that nodes can find it. Register it as a service, in {@code META-INF/services}. */
public interface JobProvider {
    String name();

    /**
     * Every node calls this for itself, so the same parameters must always give the same job. A spare worker that
     * {@linkplain #allowsWarmUp may warm up on the job} also calls it on another provider, whose classes it has loaded a second time.
     */
    Job job(Parameters parameters);

    // Has spares compile the engine's paths that this job takes. Off by default, since it repeats any effect that the
    // job has outside its context. Turn it on when the job has none. On a crowded machine a grow added 45 to 203 ms
    // to p99 with it, and 188 and 391 ms without. That was before the job's own classes were left cold, and the gain
    // has not been measured since. See journal/bugs/bug-K41-spares-repeat-effects.md and
    // journal/decisions/warm-up-on-real-input.md.
    /**
     * Whether spare workers may run the job again and again on old input records, with empty state, so that a rescale is felt
     * less. Say yes only if neither building the job nor its functions act on the world except through their context.
     */
    default boolean allowsWarmUp() {
        return false;
    }

    /** Builds the job as a node does, which refuses any parameter that the job does not ask for. */
    default Job jobWith(Map<String, String> values) {
        Parameters parameters = Parameters.of(values);
        Job job = job(parameters);
        parameters.refuseUnasked();
        return job;
    }
}
