package dev.tidewater.engine.protocol;

import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.port.BoundedLog;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Where a job ends that was created with {@code --until}.
 *
 * @param given the options, as an operator wrote them
 * @param millis no event counts whose time is this or later. The watermark stays before it, and comes right up to it at the ends
 * @param hasEnded whether all its results are published, so that its nodes exit
 */
public record Until(
        @Field(1) String given,
        @Field(2) Optional<Long> millis,
        @Field(3) List<TopicEnd> ends,
        @Field(4) boolean hasEnded) {
    /** Why such a job has no savepoints, and keeps its graph. */
    public static final String CANNOT_GO_ON =
            "it was started with --until, so its windows close early and no job can go on from its state";

    /**
     * @param offsets for each partition that the topic had then, the first that the job does not read
     * @param compactionLagMillis of a table's topic then, or 0 if it already had records behind those offsets
     * @param leaderEpochs for each partition, the latest that a record before its offset can have
     */
    public record TopicEnd(
            @Field(1) String topic,
            @Field(2) List<Long> offsets,
            @Field(1380) Optional<Long> compactionLagMillis,
            @Field(value = 1501, optional = true) List<Integer> leaderEpochs) {}

    /**
     * Whether a stage only loads the rows of a table, which no time limits. An early event may need a row that was written late, and compaction
     * may have removed the rows of an earlier time. A table whose changes are events ends as a stream does, for all its readers, and blocks
     * where compaction has removed any.
     */
    public static boolean needsEveryRow(Job job, Stage<?, ?> stage) {
        return loadsRows(job, stage) && !stage.showsChanges();
    }

    /** Whether a stage reads a table for an operator that keeps its rows. */
    public static boolean loadsRows(Job job, Stage<?, ?> stage) {
        return stage.readsTable()
                && !stage.isStreamAndTable()
                && (stage.readsVersions() || stage.needsOnlyLatestRows() || job.isAwaited(stage) || isKept(job, stage));
    }

    private static boolean isKept(Job job, Stage<?, ?> table) {
        return job.stages().stream()
                .anyMatch(reader ->
                        reader.tableState().isPresent() && job.sendersTo(reader).contains(table));
    }

    /** Whether it passes what compaction has removed, since each key's latest record is still to come. */
    public static boolean reliesOnLatestRecords(Stage<?, ?> stage) {
        return stage.readsTable() || stage.isStreamAndTable() || stage.acceptsCompaction();
    }

    /** Whether a stage relies on compaction, and passes over its records from the end's time on. Compaction may have removed a row in favour of one of those. */
    public boolean hidesLaterRowsOf(Job job, Stage<?, ?> stage) {
        return millis.isPresent()
                && reliesOnLatestRecords(stage)
                && limitedTimeOf(job, stage.name()).isPresent();
    }

    /**
     * The watermark that a source's partitions come to at their ends, if any. A table that may go idle has no more rows to give by then, so it
     * gets what it would have had in a live job, and holds no event back.
     */
    public Optional<Long> lastWatermarkOf(Job job, Stage<?, ?> stage, long createdMillis) {
        return lastWatermark()
                .or(() -> Optional.ofNullable(stage.eventTime())
                        .filter(time -> time.idleTimeout() != null && needsEveryRow(job, stage))
                        .map(time -> createdMillis - time.lateness().toMillis() - 1));
    }

    public Map<String, BoundedLog.End> endsByTopic() {
        return ends.stream()
                .collect(Collectors.toMap(
                        TopicEnd::topic,
                        end -> new BoundedLog.End(end.offsets(), end.compactionLagMillis(), end.leaderEpochs())));
    }

    public List<Long> endsOf(String topic) {
        return Optional.ofNullable(endsByTopic().get(topic))
                .map(BoundedLog.End::offsets)
                .orElse(List.of());
    }

    public Optional<Long> lastWatermark() {
        return millis.map(time -> time - 1);
    }

    /** Whether a stage with this watermark may have taken an event from the end's time or later. An input's watermark trails its events. */
    public boolean isPassedAt(long watermark, Job job, String stageName) {
        long trailMillis = limitedTimeOf(job, stageName)
                .map(time -> time.lateness().toMillis() + 1)
                .orElse(0L);
        return millis.filter(end -> watermark >= end - trailMillis).isPresent();
    }

    /** The same for a stage as it was at a time of day. A watermark that rises in steps may trail by any amount, and so shows nothing. */
    public boolean mayBePassedInSteps(long timeOfDayMillis, Job job, String stageName) {
        long latestEventMillis = timeOfDayMillis + EventTime.USUALLY_AHEAD_AT_MOST.toMillis();
        return limitedTimeOf(job, stageName).map(EventTime::maxStep).isPresent()
                && millis.filter(end -> latestEventMillis >= end).isPresent();
    }

    /** Empty unless the stage reads an input whose events the end's time limits. */
    private static Optional<EventTime<?>> limitedTimeOf(Job job, String stageName) {
        return job.stages().stream()
                .filter(stage -> stage.name().equals(stageName) && !stage.isInternal() && !needsEveryRow(job, stage))
                .findFirst()
                .map(Stage::eventTime);
    }

    public Until ended() {
        return new Until(given, millis, ends, true);
    }
}
