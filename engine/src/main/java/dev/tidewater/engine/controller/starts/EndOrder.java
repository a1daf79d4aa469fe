package dev.tidewater.engine.controller.starts;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Until;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What an operator has said about where a new job ends. An input for which no offsets are given ends where it does when the job is created.
 *
 * @param given the options in words
 * @param forStreams goes for each input that is not named, except a table
 */
public record EndOrder(
        String given, Optional<Long> millis, Map<String, StartAt> byTopic, Optional<StartAt> forStreams) {
    public static EndOrder at(long millis) {
        return new EndOrder(Instant.ofEpochMilli(millis).toString(), Optional.of(millis), Map.of(), Optional.empty());
    }

    /** Why a job that exists cannot be run with this order, if it cannot. */
    public Optional<String> obstacleIn(JobTopology existing) {
        Optional<String> own = existing.until().map(Until::given);
        return own.equals(Optional.of(given))
                ? Optional.empty()
                : Optional.of("only a new job takes --until, and this one was created "
                        + own.map("with --until "::concat).orElse("without it")
                        + ". Leave the option out, or give a new --name");
    }

    /** Why it does not fit a job's code, if it does not. */
    public Optional<String> obstacleIn(Job job, InputStarts starts) {
        List<String> inputs = sourcesOf(job).map(Stage::input).distinct().toList();
        Stream<String> unknown = byTopic.keySet().stream()
                .filter(topic -> !inputs.contains(topic))
                .map(topic -> "--until names the topic %s, but the job's inputs are %s".formatted(topic, inputs));
        Stream<String> loops = inputs.stream()
                .filter(job.outputTopics()::contains)
                .map(topic -> "--until cannot end a job that writes its own input, " + topic);
        Stream<String> mixed = inputs.stream()
                .filter(topic -> readersOf(job, topic)
                                .map(stage -> isCutByStamps(job, stage))
                                .distinct()
                                .count()
                        > 1)
                .map(topic ->
                        ("--until cannot end topic %s at a time, since only some of its stages would go by its Kafka"
                                        + " timestamps. Give them all an event time, or end the job at offsets")
                                .formatted(topic));
        Stream<String> empty = sourcesOf(job)
                .filter(stage -> starts.of(stage).orElse(null) instanceof StartAt.Time(long startMillis)
                        && millis.filter(end -> end <= startMillis).isPresent())
                .map(stage -> "--until must be later than the --start of topic " + stage.input());
        Stream<String> timeless = sourcesOf(job)
                .filter(stage -> hasTimelessTombstones(job, stage))
                .map(stage ->
                        "--until cannot tell which tombstones of topic %s are from before that time, since they have no time field. Give that topic offsets as well"
                                .formatted(stage.input()));
        return Stream.of(unknown, loops, mixed, empty, timeless)
                .flatMap(each -> each)
                .findFirst();
    }

    private boolean hasTimelessTombstones(Job job, Stage<?, ?> stage) {
        return millis.isPresent()
                && stage.takesTombstones()
                && stage.eventTime() != null
                && stage.eventTime().timestamp() != null
                && !Until.needsEveryRow(job, stage)
                && offsetsOf(job, stage.input()).isEmpty();
    }

    /** Why a job cannot be created with it just now, if it cannot. */
    public Optional<String> obstacleAt(Job job, int featureLevel, long nowMillis) {
        if (featureLevel < Feature.UNTIL.level()) {
            return Optional.of("--until needs feature level " + Feature.UNTIL.level() + "; leave out --feature-level");
        }
        long latenessMillis = latenessMillisOf(job);
        return millis.filter(end -> end > nowMillis - latenessMillis)
                .map(end -> "events from before the time of --until may yet be sent; start the job after "
                        + Instant.ofEpochMilli(end).plusMillis(latenessMillis) + ", or give an earlier time");
    }

    /** For how long after their time a job's events may still be on their way. */
    public static long latenessMillisOf(Job job) {
        return sourcesOf(job)
                .map(Stage::eventTime)
                .filter(Objects::nonNull)
                .mapToLong(time -> time.lateness().toMillis())
                .max()
                .orElse(0);
    }

    /** Whether the time ends a stage's input at a record, since the stage has no event time to judge each record by. */
    boolean isCutByStamps(Job job, Stage<?, ?> stage) {
        return millis.isPresent() && stage.eventTime() == null && !Until.needsEveryRow(job, stage);
    }

    Optional<StartAt> offsetsOf(Job job, String topic) {
        return Optional.ofNullable(byTopic.get(topic)).or(() -> forStreams.filter(_ -> !isTable(job, topic)));
    }

    private static boolean isTable(Job job, String topic) {
        return readersOf(job, topic).allMatch(stage -> Until.needsEveryRow(job, stage));
    }

    static Stream<Stage<?, ?>> readersOf(Job job, String topic) {
        return sourcesOf(job).filter(stage -> stage.input().equals(topic));
    }

    static Stream<Stage<?, ?>> sourcesOf(Job job) {
        return job.stages().stream().filter(stage -> !stage.isInternal());
    }
}
