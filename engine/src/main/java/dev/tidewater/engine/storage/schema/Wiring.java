package dev.tidewater.engine.storage.schema;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a stage's records come from. Stored schemas have it only as words, which {@link JobSchema} writes and this reads.
 *
 * @param partitioner empty for an internal topic
 * @param senders the stages that write the topic, if it is internal
 */
record Wiring(String topic, Optional<String> partitioner, List<String> senders, boolean hasEventTime) {
    private static final Pattern WORDS = Pattern.compile(
            "reads (?:the internal topic (?<internal>.+?) from \\[(?<senders>.*)]|(?<topic>.+) partitioned by (?<partitioner>\\w+)), (?<time>with|without) event time and .*",
            Pattern.DOTALL);

    static Wiring of(JobSchema.StageSchema stage) {
        Matcher words = WORDS.matcher(stage.wiring());
        if (!words.matches()) {
            throw new IllegalArgumentException(
                    "stage " + stage.name() + " has a wiring that this build does not know: " + stage.wiring());
        }
        boolean hasEventTime = words.group("time").equals("with");
        return words.group("internal") == null
                ? new Wiring(words.group("topic"), Optional.of(words.group("partitioner")), List.of(), hasEventTime)
                : new Wiring(words.group("internal"), Optional.empty(), namesIn(words.group("senders")), hasEventTime);
    }

    static Wiring of(String stage, JobSchema schema) {
        return of(schema.stageNamed(stage).orElseThrow());
    }

    /** The stages whose records reach this one, directly or through others. */
    static Set<String> upstreamOf(String stage, JobSchema schema) {
        return withUpstream(of(stage, schema).senders(), schema);
    }

    /** Senders come before their readers, so one pass from the end finds them all. */
    static Set<String> withUpstream(List<String> stages, JobSchema schema) {
        Set<String> found = new TreeSet<>(stages);
        for (JobSchema.StageSchema stage : schema.stages().reversed()) {
            if (found.contains(stage.name())) {
                found.addAll(of(stage).senders());
            }
        }
        return found;
    }

    /** @param list as {@link List#toString} writes it, without the brackets */
    static List<String> namesIn(String list) {
        return List.of(list.split(", ", -1));
    }

    boolean isInternal() {
        return partitioner.isEmpty();
    }

    boolean hasTheSourceOf(Wiring other) {
        return topic.equals(other.topic) && partitioner.equals(other.partitioner);
    }

    String source() {
        return partitioner
                .map(name -> "topic " + topic + " partitioned by " + name)
                .orElse("the internal topic " + topic);
    }
}
