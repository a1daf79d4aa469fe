package dev.tidewater.engine.controller.starts;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.storage.schema.StartKind;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What an operator has said about where inputs start.
 *
 * @param forStreams goes for each input that is not named, except a table, which needs all its rows
 */
public record InputStarts(Map<String, StartAt> byTopic, Optional<StartAt> forStreams) {
    public static final InputStarts NONE = new InputStarts(Map.of(), Optional.empty());

    public Optional<StartAt> of(Stage<?, ?> stage) {
        return stage.isInternal()
                ? Optional.empty()
                : Optional.ofNullable(byTopic.get(stage.input())).or(() -> forStreams.filter(_ -> !leavesOut(stage)));
    }

    /** Whether a start without a topic has been given, and passes over this stage because it reads a table. */
    boolean leavesOut(Stage<?, ?> stage) {
        return forStreams.isPresent()
                && !byTopic.containsKey(stage.input())
                && stage.readsTable()
                && !stage.isStreamAndTable();
    }

    /**
     * Why a start that names no topic cannot go for some new stages. A stream that also makes a table would either publish old
     * results or lack old rows, and only the operator knows which matters.
     */
    public Optional<String> doubtAbout(List<Stage<?, ?>> stages) {
        if (forStreams
                .filter(start -> !(start instanceof StartAt.Earliest || start instanceof StartAt.Resume))
                .isEmpty()) {
            return Optional.empty();
        }
        return stages.stream()
                .filter(stage -> stage.isStreamAndTable() && !byTopic.containsKey(stage.input()))
                .findFirst()
                .map(stage -> ("topic %1$s is a stream, and also makes a table with asTable(), so --start must name it."
                                + " Add --start %1$s=earliest if the table needs all its records, or else --start %1$s=WHERE")
                        .formatted(stage.input()));
    }

    /** By name, for the stages of a job that have been given a start. */
    public Map<String, StartKind> kindsIn(Job job) {
        Map<String, StartKind> kinds = new TreeMap<>();
        job.stages().forEach(stage -> of(stage).ifPresent(start -> kinds.put(stage.name(), kindOf(start))));
        return kinds;
    }

    private static StartKind kindOf(StartAt start) {
        return switch (start) {
            case StartAt.Earliest _ -> StartKind.EARLIEST;
            case StartAt.Latest _ -> StartKind.MOVING;
            case StartAt.Resume _ -> StartKind.RESUME;
            case StartAt.Time _ -> StartKind.FIXED;
            case StartAt.Offsets offsets -> offsets.isOfGroup() ? StartKind.GROUP : StartKind.FIXED;
        };
    }

    /** Why it does not fit a job, if it does not. */
    public Optional<String> obstacleIn(Job job) {
        List<String> inputs = job.stages().stream()
                .filter(stage -> !stage.isInternal())
                .map(Stage::input)
                .distinct()
                .toList();
        return byTopic.keySet().stream()
                .filter(topic -> !inputs.contains(topic))
                .sorted()
                .findFirst()
                .map(topic -> "--start names the topic %s, but the job's inputs are %s".formatted(topic, inputs));
    }
}
