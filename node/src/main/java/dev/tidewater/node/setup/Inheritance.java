package dev.tidewater.node.setup;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What an operator has said about the state that a job's code takes over.
 *
 * @param savepoint for a new job to start from
 * @param freshInput whether that job reads its input from the start, and not from the savepoint's offsets
 * @param sameInput whether its input is vouched to be the topic that a savepoint without topic ids has read
 * @param skipLostInput whether that job goes on although its input no longer has some of those offsets
 * @param allowRepeats whether that job may publish results again; a file of an earlier build does not say
 * @param skipCheck whether that job starts before the savepoint has been read; nor does such a file say that
 * @param abandoned the names of state that earlier code declared and this does not
 * @param abandonedJobs the instances of earlier jobs of this name whose control log is gone
 * @param recoveredJob the instance of such a job that is to go on
 * @param untried what this code is not tried on. Later code is, unless the operator says so again. The
 *     {@code cluster.json} of an earlier build has no such list
 * @param sameFields the states whose stored fields this code is vouched to have. It holds for this code alone, too
 * @param topicsWithOldRows the grown tables that a new job loads even if deleted rows may come back
 * @param stages about the stages that this code brings
 */
public record Inheritance(
        Optional<String> savepoint,
        boolean freshInput,
        Optional<Boolean> sameInput,
        boolean skipLostInput,
        Optional<Boolean> allowRepeats,
        Optional<Boolean> skipCheck,
        List<String> abandoned,
        List<String> abandonedJobs,
        Optional<String> recoveredJob,
        Optional<List<String>> untried,
        Optional<List<String>> sameFields,
        Optional<List<String>> topicsWithOldRows,
        Optional<StageOptions> stages) {
    public static final Inheritance NONE = new Inheritance(
            Optional.empty(),
            false,
            Optional.empty(),
            false,
            Optional.empty(),
            Optional.empty(),
            List.of(),
            List.of(),
            Optional.empty(),
            Optional.empty(),
            Optional.empty(),
            Optional.empty(),
            Optional.empty());

    Inheritance over(Inheritance before) {
        Inheritance origin = savepoint.isPresent() ? this : before;
        return new Inheritance(
                origin.savepoint,
                origin.freshInput,
                origin.sameInput,
                origin.skipLostInput,
                origin.allowRepeats,
                origin.skipCheck,
                Stream.concat(before.abandoned.stream(), abandoned.stream())
                        .distinct()
                        .toList(),
                Stream.concat(before.abandonedJobs.stream(), abandonedJobs.stream())
                        .distinct()
                        .toList(),
                savepoint.isPresent() ? recoveredJob : recoveredJob.or(before::recoveredJob),
                untried,
                sameFields,
                topicsWithOldRows,
                stageOptions().over(before.stageOptions()).ifAny());
    }

    /** With what was said of the code that is running, unless this says something else. */
    Inheritance besides(Inheritance running) {
        return new Inheritance(
                savepoint,
                freshInput,
                sameInput,
                skipLostInput,
                allowRepeats,
                skipCheck,
                abandoned,
                abandonedJobs,
                recoveredJob,
                untried.filter(names -> !names.isEmpty()).or(running::untried),
                sameFields.filter(names -> !names.isEmpty()).or(running::sameFields),
                topicsWithOldRows,
                stageOptions().besides(running.stageOptions()).ifAny());
    }

    public StageOptions stageOptions() {
        return stages.orElse(StageOptions.NONE);
    }

    public Inheritance with(StageOptions options) {
        return new Inheritance(
                savepoint,
                freshInput,
                sameInput,
                skipLostInput,
                allowRepeats,
                skipCheck,
                abandoned,
                abandonedJobs,
                recoveredJob,
                untried,
                sameFields,
                topicsWithOldRows,
                options.ifAny());
    }

    List<String> toArguments() {
        List<String> arguments = new ArrayList<>();
        savepoint.ifPresent(id -> arguments.add("--from-savepoint=" + id));
        if (freshInput) {
            arguments.add("--fresh-input");
        }
        if (sameInput.orElse(false)) {
            arguments.add("--same-input");
        }
        if (skipLostInput) {
            arguments.add("--skip-lost-input");
        }
        if (allowRepeats.orElse(false)) {
            arguments.add("--allow-repeats");
        }
        if (skipCheck.orElse(false)) {
            arguments.add("--skip-savepoint-check");
        }
        abandoned.forEach(name -> arguments.add("--abandon-state=" + name));
        abandonedJobs.forEach(instance -> arguments.add("--abandon-job=" + instance));
        recoveredJob.ifPresent(instance -> arguments.add("--recover-job=" + instance));
        untried.orElse(List.of()).forEach(name -> arguments.add("--skip-trial=" + name));
        sameFields.orElse(List.of()).forEach(name -> arguments.add("--same-fields=" + name));
        topicsWithOldRows.orElse(List.of()).forEach(topic -> arguments.add("--accept-old-rows=" + topic));
        arguments.addAll(stageOptions().toArguments());
        return arguments;
    }
}
