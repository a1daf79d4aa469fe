package dev.tidewater.engine.storage.schema;

import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which outputs may hold results of which inputs' records.
 *
 * @param isComplete false if some code that has been at work did not say
 */
public record Lineage(@Field(1) List<Link> links, @Field(2) boolean isComplete) {
    public static final Lineage UNKNOWN = new Lineage(List.of(), false);

    /** Two topics, of which the first has events that lead to the second. */
    public record Link(@Field(1) String input, @Field(2) String output) {}

    public static Lineage of(Job job) {
        List<String> external = job.outputTopics();
        return new Lineage(
                job.stages().stream()
                        .flatMap(writer -> inputsBehind(writer, job)
                                .flatMap(input -> writer.outputs().stream()
                                        .map(Output::topic)
                                        .filter(external::contains)
                                        .map(output -> new Link(input, output))))
                        .distinct()
                        .toList(),
                true);
    }

    public Lineage and(Lineage other) {
        return new Lineage(
                Stream.concat(links.stream(), other.links.stream()).distinct().toList(),
                isComplete && other.isComplete);
    }

    private static Stream<String> inputsBehind(Stage<?, ?> stage, Job job) {
        return stage.isInternal()
                ? job.sendersTo(stage).stream()
                        .filter(sender -> !stage.takesOnlyRowsFrom(sender))
                        .flatMap(sender -> inputsBehind(sender, job))
                : Stream.of(stage.input());
    }
}
