package dev.tidewater.engine.protocol;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.port.TopicUse;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * A job's own topics. Whoever starts the job creates them. None is compacted, and only the ticks and those between stages expire.
 *
 * @param prefix comes before the job's name in each of theirs
 */
public record Topics(String prefix, String job) {
    public static final String USUAL_PREFIX = "tidewater.";

    /** The largest record that they are sent. Where they take less, such a record goes in parts. */
    public static final int MAX_RECORD_BYTES = 17 << 20;

    /** What the job's input and outputs are created to accept: a record of 2 MiB, with room for the batch around it. */
    public static final int MAX_JOB_BATCH_BYTES = (2 << 20) + (64 << 10);

    /** What a topic between stages is created to accept: the largest record of a front, with room for any envelope. */
    public static final int MAX_INTERNAL_BATCH_BYTES = 8 << 20;

    public Topics(String job) {
        this(USUAL_PREFIX, job);
    }

    /** Has one partition. */
    public String control() {
        return prefix + job + ".control";
    }

    /** Whether one of a job's own topics is its {@link #control} log. */
    public static boolean isControlLog(String topic) {
        return topic.endsWith(".control");
    }

    /** Has a partition for each worker. The controller adds more when they run out. */
    public String journal() {
        return prefix + job + ".journal";
    }

    /** Has one partition, and exists only if the job {@link #hasTicks}. */
    public String ticks() {
        return prefix + job + ".ticks";
    }

    /** Whether a result can depend on when a record arrived, beside another input or a timer, so that the job's controllers record that. */
    public static boolean hasTicks(Job definition) {
        return !definition.broadcastTables().isEmpty()
                || definition.stages().stream()
                        .anyMatch(stage -> stage.tableLookup() != null
                                || !stage.ordersRowsFrom().isEmpty()
                                || (stage.hasJobsTimers() && !stage.isInternal()));
    }

    /** What to say if something keeps the job from writing or reading its ticks. */
    public String withoutTicks(String why) {
        return ("it cannot record the order of its inputs in topic %s, so a range that falls behind has only its records' timestamps to go by: %s."
                        + " The topic needs one partition, and the job's Kafka user needs READ and WRITE on it. A controller creates it when it starts, if it may")
                .formatted(ticks(), why);
    }

    /** Where its offsets are shown, unless the operator names another group. */
    public String consumerGroup() {
        return prefix + job;
    }

    public String inputOf(Stage<?, ?> stage) {
        return stage.isInternal() ? internal(stage.input()) : stage.input();
    }

    /** All that the job's stages write, their internal topics included. */
    public List<String> outputsOf(Job definition) {
        return Stream.concat(
                        definition.outputTopics().stream(),
                        definition.stages().stream().filter(Stage::isInternal).map(this::inputOf))
                .toList();
    }

    /** All that the job's stages read and write, as opposed to the control log and the journal. */
    public List<String> usedBy(Job definition) {
        return Stream.of(
                        definition.stages().stream().map(this::inputOf),
                        definition.broadcastTables().stream().map(BroadcastTable::topic),
                        outputsOf(definition).stream())
                .flatMap(topics -> topics)
                .distinct()
                .toList();
    }

    /** How far ahead each input's timestamps may be, if they can move a watermark and the job does not allow any. */
    public static Map<String, Duration> timedInputsOf(Job job) {
        Map<String, Duration> timed = new TreeMap<>();
        for (Stage<?, ?> stage : job.stages()) {
            EventTime<?> time = stage.eventTime();
            if (time != null && !time.allowsFutureTimes()) {
                timed.merge(
                        stage.input(),
                        time.recordsAheadAtMost(),
                        BinaryOperator.minBy(Comparator.<Duration>naturalOrder()));
            }
        }
        return timed;
    }

    public TopicUse useOf(String topic) {
        if (topic.equals(control()) || topic.equals(journal())) {
            return TopicUse.COMMITS;
        }
        if (topic.equals(ticks())) {
            return TopicUse.TICKS;
        }
        return topic.startsWith(internal("")) ? TopicUse.BETWEEN_STAGES : TopicUse.EXTERNAL;
    }

    /** What to say of a topic whose settings need these changes. */
    public static String unsafe(String topic, List<String> corrections) {
        return "topic " + topic + " could lose or refuse records; set " + String.join(", ", corrections) + " on it";
    }

    private String internal(String name) {
        return prefix + job + ".to." + name;
    }
}
