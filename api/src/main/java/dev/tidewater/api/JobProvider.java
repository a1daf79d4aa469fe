package dev.tidewater.api;

import java.util.Map;

/** Names a job so that nodes can find it. Register it as a service, in {@code META-INF/services}. */
public interface JobProvider {
    String name();

    /**
     * Every node calls this for itself, so the same parameters must always give the same job. A spare worker also calls it
     * for its warm-up, on another provider, whose classes it has loaded a second time.
     */
    Job job(Parameters parameters);

    /** Builds the job as a node does, which refuses any parameter that the job does not ask for. */
    default Job jobWith(Map<String, String> values) {
        Parameters parameters = Parameters.of(values);
        Job job = job(parameters);
        parameters.refuseUnasked();
        return job;
    }
}
