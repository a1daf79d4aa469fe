package dev.tidewater.engine.storage.schema;

import dev.tidewater.engine.storage.schema.JobSchema.StageSchema;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What cannot be compared with the schemas of an earlier release, which did not keep the sides of a join, the layouts of
 * undeclared state, or whether an abandoned state was declared again.
 * The build that was at work needs no comparison. For any other an operator must vouch.
 */
public final class EarlierRelease {
    /** The states that operators have gained since, each by the one that its operator always had. They are named {@code operator.part}. */
    private static final Map<String, String> GAINED = Map.of(
            "held-changes", "row",
            "waiting-sorted", "waiting",
            "left-others", "left",
            "left-progress", "left",
            "right-others", "right",
            "right-progress", "right");

    private EarlierRelease() {}

    /** Why changed code must not follow these writers, if it must not. All must have the same stages. */
    public static Optional<String> obstacleToChanged(JobSchema reader, List<JobSchema> writers) {
        for (int i = 0; i < reader.stages().size(); i++) {
            StageSchema stage = reader.stages().get(i);
            if (hasUnknownSides(stage, i, writers) && !reader.sameFields().contains(stage.name())) {
                return Optional.of(
                        "its stage %s joins %s, and an earlier release did not record which side was which. If the sides are as they were, give --same-fields %s"
                                .formatted(stage.name(), stage.sides(), stage.name()));
            }
            for (JobSchema.StateSchema state : stage.states()) {
                if (wasLastGivenUp(state.name(), i, writers)
                        && !reader.sameFields().contains(state.name())) {
                    return Optional.of(
                            "its stage %s declares the state '%s', which was given up with --abandon-state, so that its stored values are out of date; give the state or its operator a new name. If the code before it had that state too, give --same-fields %s"
                                    .formatted(stage.name(), state.name(), state.name()));
                }
                if (mayHaveBeenUndeclared(state.name(), i, writers)
                        && !reader.sameFields().contains(state.name())) {
                    return Optional.of(
                            "its stage %s is the first to declare the state '%s', and an earlier release did not record what was kept undeclared. If that state is new, or its type is as it was, give --same-fields %s"
                                    .formatted(stage.name(), state.name(), state.name()));
                }
            }
        }
        return Optional.empty();
    }

    /** Why changed code must not follow a running job's writers, if none of them has noted the clock of a state that expires. */
    public static Optional<String> obstacleToClocks(JobSchema reader, List<JobSchema> writers) {
        for (int i = 0; i < reader.stages().size(); i++) {
            int index = i;
            StageSchema stage = reader.stages().get(i);
            for (JobSchema.StateSchema state : stage.states()) {
                List<String> clocks = writers.stream()
                        .flatMap(writer -> writer.stages().get(index).states().stream())
                        .filter(stored -> stored.name().equals(state.name()))
                        .map(JobSchema.StateSchema::clock)
                        .toList();
                boolean isUnknown = !clocks.isEmpty() && clocks.stream().allMatch(String::isEmpty);
                if (isUnknown
                        && !state.clock().isEmpty()
                        && !reader.sameFields().contains(state.name())) {
                    return Optional.of(
                            "its stage %s has the state '%s' expire in %s, and an earlier build did not record its clock. If that is as it was, give --same-fields %s"
                                    .formatted(stage.name(), state.name(), state.clock(), state.name()));
                }
            }
        }
        return Optional.empty();
    }

    /** Whether some keys may have undeclared state of which their range has no note. */
    public static boolean isAmong(List<JobSchema> writers) {
        return writers.stream().anyMatch(writer -> !writer.namesLostFields());
    }

    /** An operator gains a state from a release without anybody's word. */
    private static boolean mayHaveBeenUndeclared(String state, int index, List<JobSchema> writers) {
        String operator = state.substring(0, state.lastIndexOf('.') + 1);
        String companion = operator.isEmpty() ? null : GAINED.get(state.substring(operator.length()));
        return isAmong(writers)
                && writers.stream()
                        .flatMap(writer -> namesOf(writer.stages().get(index)))
                        .noneMatch(
                                name -> name.equals(state) || (companion != null && name.equals(operator + companion)));
    }

    private static boolean hasUnknownSides(StageSchema stage, int index, List<JobSchema> writers) {
        return !stage.sides().isEmpty()
                && isAmong(writers)
                && writers.stream()
                        .allMatch(writer -> writer.stages().get(index).sides().isEmpty());
    }

    private static boolean wasLastGivenUp(String state, int index, List<JobSchema> writers) {
        for (JobSchema writer : writers.reversed()) {
            if (namesOf(writer.stages().get(index)).anyMatch(state::equals)) {
                return false;
            }
            if (writer.abandoned().contains(state)) {
                return true;
            }
        }
        return false;
    }

    private static Stream<String> namesOf(StageSchema stage) {
        return stage.states().stream().map(JobSchema.StateSchema::name);
    }
}
