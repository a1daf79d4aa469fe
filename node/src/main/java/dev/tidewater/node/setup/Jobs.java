package dev.tidewater.node.setup;

import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.node.problem.ProblemException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;

/** The jobs on the class path. */
public final class Jobs {
    private Jobs() {}

    public static Job named(String name) {
        List<String> known = new ArrayList<>();
        for (JobProvider provider : ServiceLoader.load(JobProvider.class)) {
            if (provider.name().equals(name)) {
                return provider.jobWith(Map.of());
            }
            known.add(provider.name());
        }
        throw new ProblemException("there is no job named '" + name + "'; the jobs are: " + String.join(", ", known));
    }
}
