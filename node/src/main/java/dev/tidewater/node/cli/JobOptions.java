package dev.tidewater.node.cli;

import dev.tidewater.engine.savepoint.SavepointId;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.setup.Inheritance;
import dev.tidewater.node.setup.JobChoice;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say which job to run: its code, its name, and the state that it takes over. */
final class JobOptions {
    static final String ABANDON_STATE =
            "Accepts that this code leaves a state of earlier code unread, or erases a field, as STATE.FIELD.";

    static final String SKIP_TRIAL =
            "Does not try this code on the stored cells of a state, or on a stage's keys, as STAGE:keys.";

    static final String SAME_FIELDS =
            "Says that this code has all the stored fields of a state, where that cannot be compared.";

    @Mixin
    private CodeOptions code;

    @Option(
            names = "--name",
            paramLabel = "NAME",
            description = "Tells this job from others on the same Kafka. Default: the name in its code.")
    private @Nullable String name;

    @Option(
            names = "--from-savepoint",
            paramLabel = "ID",
            description = "A new job starts from this savepoint in its store.")
    private @Nullable String savepoint;

    @Option(
            names = "--fresh-input",
            description = "With --from-savepoint: the input is another topic, to be read from its start.")
    private boolean freshInput;

    @Option(
            names = "--same-input",
            description = "With --from-savepoint: the input is the topic that it read, though it has no id to show it.")
    private boolean sameInput;

    @Option(
            names = "--skip-lost-input",
            description = "With --from-savepoint: goes on without the unread records that the input no longer has.")
    private boolean skipLostInput;

    @Option(
            names = "--allow-repeats",
            description = "With --from-savepoint: accepts that results which were published after it appear again.")
    private boolean allowRepeats;

    @Option(
            names = "--skip-savepoint-check",
            description =
                    "With --from-savepoint: starts without reading it first, so damage shows only when it is met.")
    private boolean skipCheck;

    @Option(names = "--abandon-state", paramLabel = "NAME", description = ABANDON_STATE)
    private List<String> abandoned = List.of();

    @Option(names = "--skip-trial", paramLabel = "NAME", description = SKIP_TRIAL)
    private List<String> untried = List.of();

    @Option(names = "--same-fields", paramLabel = "NAME", description = SAME_FIELDS)
    private List<String> sameFields = List.of();

    @Option(
            names = "--abandon-job",
            paramLabel = "INSTANCE",
            description =
                    "Gives up the state of an earlier job of this name whose control log is gone, or is on another Kafka.")
    private List<String> abandonedJobs = List.of();

    @Option(
            names = "--recover-job",
            paramLabel = "INSTANCE",
            description =
                    "Goes on with the state of this job, whose control log is empty, from its journal and the store.")
    private Optional<String> recoveredJob = Optional.empty();

    static SavepointId savepointId(String text) {
        try {
            return new SavepointId(text);
        } catch (IllegalArgumentException e) {
            throw new ProblemException(String.valueOf(e.getMessage()), e);
        }
    }

    JobChoice toChoice() {
        requireSavepointIf(freshInput, "--fresh-input");
        requireSavepointIf(sameInput, "--same-input");
        requireSavepointIf(skipLostInput, "--skip-lost-input");
        requireSavepointIf(allowRepeats, "--allow-repeats");
        requireSavepointIf(skipCheck, "--skip-savepoint-check");
        return code.toChoice(
                Optional.ofNullable(name),
                new Inheritance(
                        Optional.ofNullable(savepoint).map(id -> savepointId(id).text()),
                        freshInput,
                        Optional.of(sameInput),
                        skipLostInput,
                        Optional.of(allowRepeats),
                        Optional.of(skipCheck),
                        abandoned,
                        abandonedJobs,
                        recoveredJob,
                        Optional.of(untried),
                        Optional.of(sameFields)));
    }

    private void requireSavepointIf(boolean given, String option) {
        if (given && savepoint == null) {
            throw new ProblemException(option + " is only for a job that starts --from-savepoint");
        }
    }
}
