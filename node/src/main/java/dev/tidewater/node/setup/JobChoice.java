package dev.tidewater.node.setup;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Which job an operator has asked for. {@link Jobs#load} finds it.
 *
 * @param provider may be left out if the jars hold only one
 * @param jars the job's own and its libraries; with none, it is one of the examples
 * @param parameters each as NAME=VALUE
 * @param name names its topics and its snapshots; without one, it has its provider's
 * @param topicPrefix comes before that name in those of its own topics
 */
public record JobChoice(
        Optional<String> provider,
        List<String> jars,
        List<String> parameters,
        Optional<String> name,
        Optional<String> topicPrefix,
        Inheritance inheritance) {
    public static final JobChoice NONE =
            new JobChoice(Optional.empty(), List.of(), List.of(), Optional.empty(), Optional.empty(), Inheritance.NONE);

    /** Whatever this leaves out stays as it was. */
    public JobChoice over(JobChoice before) {
        return new JobChoice(
                provider.or(before::provider),
                jars.isEmpty() ? before.jars : jars,
                parameters.isEmpty() ? before.parameters : parameters,
                name.or(before::name),
                topicPrefix.or(before::topicPrefix),
                inheritance.over(before.inheritance));
    }

    /** Whether this is the other again. What holds for one code alone need not be said again for that code. */
    public boolean repeats(JobChoice running) {
        return running.equals(
                new JobChoice(provider, jars, parameters, name, topicPrefix, inheritance.besides(running.inheritance)));
    }

    public JobChoice withJars(List<String> paths) {
        return new JobChoice(provider, paths, parameters, name, topicPrefix, inheritance);
    }

    public JobChoice withTopicPrefix(Optional<String> prefix) {
        return new JobChoice(provider, jars, parameters, name, prefix, inheritance);
    }

    /** The same as the graph that follows another choice's. */
    public JobChoice asGraphAfter(JobChoice before) {
        int version = Math.max(1, before.inheritance.stageOptions().graphVersion()) + 1;
        return new JobChoice(
                provider,
                jars,
                parameters,
                name,
                topicPrefix,
                inheritance.with(inheritance.stageOptions().withGraphVersion(version)));
    }

    /** The options that make this choice. */
    public List<String> toArguments() {
        List<String> arguments = new ArrayList<>();
        provider.ifPresent(job -> arguments.add("--job=" + job));
        jars.forEach(jar -> arguments.add("--jar=" + jar));
        parameters.forEach(parameter -> arguments.add("--param=" + parameter));
        name.ifPresent(own -> arguments.add("--name=" + own));
        topicPrefix.ifPresent(prefix -> arguments.add("--topic-prefix=" + prefix));
        arguments.addAll(inheritance.toArguments());
        return arguments;
    }
}
