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
