package dev.tidewater.node.cli;

import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.setup.Inheritance;
import dev.tidewater.node.setup.JobChoice;
import dev.tidewater.node.setup.StageOptions;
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

    static final String DROP =
            "Accepts that a new graph lacks this stage and all its state, or its timers, as STAGE:timers. STAGE:held also gives up the records that a dropped stage holds.";

    static final String START =
            "Where an input that is new to the job starts: earliest, latest, a time such as 2027-01-08T06:00Z, group:NAME or offsets:FILE."
                    + " Without TOPIC, it goes for all but tables. Default: earliest.";

    @Mixin
    private CodeOptions code;

    @Mixin
    private NameOptions names;

    @Option(
            names = "--from-savepoint",
            paramLabel = "ID",
            description = "A new job starts from this savepoint in its store.")
    private @Nullable String savepoint;

    // Takes saved state to a new input topic. Off by default, since on the saved topic it would count records twice.
    // Turn it on when the input is another topic, such as one that copy-unread filled. No gain was measured. See
    // journal/decisions/changing-inputs.md.
    @Option(
            names = "--fresh-input",
            description = "With --from-savepoint: the input is another topic, to be read from its start.")
    private boolean freshInput;

    // Lets a savepoint with no topic ids go on at its offsets. Off by default, since on another topic of that name it
    // would skip the first records. Turn it on when you know that the topic was not created again. No gain was
    // measured. See journal/bugs/bug-K31-savepoint-with-no-topic-id.md.
    @Option(
            names = "--same-input",
            description = "With --from-savepoint: the input is the topic that it read, though it has no id to show it.")
    private boolean sameInput;

    // Lets a job start although retention has passed its savepoint. Off by default, since the missing records are
    // never counted. Turn it on when they cannot be had again and you accept the loss. No gain was measured. See
    // journal/decisions/changing-inputs.md.
    @Option(
            names = "--skip-lost-input",
            description = "With --from-savepoint: goes on without the unread records that the input no longer has.")
    private boolean skipLostInput;

    // Lets a job start from a savepoint that its old job ran past. Off by default, since readers then get results
    // twice. Turn it on when they can bear that; otherwise take the savepoint with --stop. No gain was measured. See
    // journal/bugs/bug-C5-stop-at-a-savepoint.md.
    @Option(
            names = "--allow-repeats",
            description = "With --from-savepoint: accepts that results which were published after it appear again.")
    private boolean allowRepeats;

    // Saves up to three seconds, in which the controller reads what it can of the savepoint. Off by default, since
    // damage in a small one then shows only once the job runs. Turn it on for a savepoint that you have just verified.
    // See journal/decisions/checking-a-restore.md.
    @Option(
            names = "--skip-savepoint-check",
            description = "With --from-savepoint: leaves all checking to the workers, which saves up to 3 s.")
    private boolean skipCheck;

    // Admits code that drops a state or a field. Off by default, since its values are lost for good, and a rename
    // looks the same. Turn it on when you mean to drop them. No gain was measured. See
    // journal/bugs/bug-K9-renamed-field.md and journal/bugs/bug-A16-abandoned-state-comes-back.md.
    @Option(names = "--abandon-state", paramLabel = "NAME", description = ABANDON_STATE)
    private List<String> abandoned = List.of();

    // Admits code that fails its trial on stored cells. Off by default, since the trial is what finds a codec that
    // misreads them. Turn it on when the refusal names it and you know that the encoding is unchanged. No gain was
    // measured. See journal/bugs/bug-U1-sound-keys-refused.md and
    // journal/bugs/bug-X4-trial-refuses-a-codec-that-encrypts.md.
    @Option(names = "--skip-trial", paramLabel = "NAME", description = SKIP_TRIAL)
    private List<String> untried = List.of();

    // Admits code whose layout cannot be compared with what is stored. Off by default, since a changed layout would
    // be misread in silence. Turn it on when the refusal names it and the stored bytes mean what they did. No gain
    // was measured. See journal/bugs/bug-U4-code-that-described-no-fields.md and
    // journal/bugs/bug-K37-unchecked-state.md.
    @Option(names = "--same-fields", paramLabel = "NAME", description = SAME_FIELDS)
    private List<String> sameFields = List.of();

    // Lets a new job start empty beside the files of one of its name. Off by default, since after the loss of a Kafka
    // that would drop all state in silence. Turn it on when that state is not wanted, or is a neighbour's. No gain
    // was measured. See journal/bugs/bug-K13-empty-start-on-a-new-kafka.md.
    @Option(
            names = "--abandon-job",
            paramLabel = "INSTANCE",
            description =
                    "Gives up the state of an earlier job of this name whose control log is gone, or is on another Kafka.")
    private List<String> abandonedJobs = List.of();

    // Keeps the state since the last savepoint when the control log is lost. Off by default, since an empty control
    // log may also mean the wrong Kafka. Turn it on for one start, when the control log is really gone. No gain was
    // measured. See journal/bugs/bug-K6-purged-control-log.md.
    @Option(
            names = "--recover-job",
            paramLabel = "INSTANCE",
            description =
                    "Goes on with the state of this job, whose control log is empty, from its journal and the store.")
    private Optional<String> recoveredJob = Optional.empty();

    // Lets a new job load a table that has gained partitions and been compacted since. Off by default, since a row
    // whose tombstone has expired would come back. Turn it on when no row has been deleted since the topic grew.
    // No gain was measured. See journal/decisions/grown-tables.md.
    @Option(
            names = "--accept-old-rows",
            paramLabel = "TOPIC",
            description =
                    "A new job loads this table, which has gained partitions, even if deleted rows may come back.")
    private List<String> topicsWithOldRows = List.of();

    @Option(names = "--start", paramLabel = "[TOPIC=]WHERE", description = START)
    private List<String> starts = List.of();

    // Lets a backfill finish. Off by default, since such a job closes its windows early and cannot be continued. Turn
    // it on to work through a stretch of history. See journal/decisions/ending-a-job.md.
    @Option(
            names = "--until",
            paramLabel = "[TOPIC=]WHERE",
            description =
                    "A new job ends there, and exits: a time such as 2027-02-01T00:00Z, latest, group:NAME or offsets:FILE.")
    private List<String> until = List.of();

    // Lets this code's stages replace the job's. Off by default, since a node with the wrong jar would otherwise change
    // the job. Turn it on for the controller and the workers of such an upgrade. See
    // journal/decisions/changing-the-graph.md.
    @Option(
            names = "--graph-version",
            paramLabel = "N",
            description =
                    "If this code has other stages than the job, and N is above the job's version, the job changes to them.")
    private int graphVersion;

    // Admits a graph that lacks a stage. Off by default, since its state is lost for good, and a rename looks the same.
    // Turn it on when you mean to drop it. See journal/decisions/changing-the-graph.md.
    @Option(names = "--drop", paramLabel = "STAGE", description = DROP)
    private List<String> drops = List.of();

    @Mixin
    private KeyBytesOption keyBytes;

    static SavepointId savepointId(String text) {
        try {
            return new SavepointId(text);
        } catch (IllegalArgumentException e) {
            throw new ProblemException(String.valueOf(e.getMessage()), e);
        }
    }

    JobChoice toChoice() {
        if (graphVersion < 0) {
            throw new ProblemException("--graph-version must be at least 1, not " + graphVersion);
        }
        requireSavepointIf(freshInput, "--fresh-input");
        requireSavepointIf(sameInput, "--same-input");
        requireSavepointIf(skipLostInput, "--skip-lost-input");
        requireSavepointIf(allowRepeats, "--allow-repeats");
        requireSavepointIf(skipCheck, "--skip-savepoint-check");
        JobChoice choice = code.toChoice(
                names.name(),
                keyBytes.addTo(new Inheritance(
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
                        Optional.of(sameFields),
                        Optional.of(topicsWithOldRows).filter(topics -> !topics.isEmpty()),
                        StageOptions.of(graphVersion, drops, starts)
                                .endingAt(until)
                                .ifAny())));

        return choice.withTopicPrefix(names.topicPrefix());
    }

    private void requireSavepointIf(boolean given, String option) {
        if (given && savepoint == null) {
            throw new ProblemException(option + " is only for a job that starts --from-savepoint");
        }
    }
}
