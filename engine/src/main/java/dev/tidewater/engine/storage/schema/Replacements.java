package dev.tidewater.engine.storage.schema;

import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The new stages of a graph that take over the topics of dropped ones, and where they may start. */
public final class Replacements {
    private final JobSchema before;
    private final List<String> runningOutputs;
    private final Lineage lineage;
    private final JobSchema after;
    private final Job job;
    private final Map<String, StartKind> starts;

    Replacements(
            JobSchema before,
            List<String> runningOutputs,
            Lineage lineage,
            JobSchema after,
            Job job,
            Map<String, StartKind> starts) {
        this.runningOutputs = runningOutputs;
        this.lineage = lineage;
        this.job = job;
        this.before = before;
        this.after = after;
        this.starts = starts;
    }

    /** The dropped stage, if there is one, of whose records this stage must read none again. */
    public Optional<String> predecessorOf(String stage) {
        StartKind start = starts.getOrDefault(stage, StartKind.EARLIEST);
        return candidatesFor(stage).stream().findFirst().filter(old -> switch (start) {
            case EARLIEST -> false;
            case FIXED ->
                keptAfterBoth(old, stage).isPresent() || outputRepeatedBy(stage).isPresent();
            case MOVING, GROUP, RESUME -> true;
        });
    }

    /** Whether a stage goes on exactly where a dropped one stops. */
    public boolean resumes(String stage) {
        return starts.get(stage) == StartKind.RESUME && predecessorOf(stage).isPresent();
    }

    /** The predecessors that spread their keys in another way than the stages which follow them. */
    public List<String> withOtherPartitioners() {
        return after.stageNames().stream()
                .flatMap(stage ->
                        predecessorOf(stage)
                                .filter(old -> !Wiring.of(old, before).hasTheSourceOf(Wiring.of(stage, after)))
                                .stream())
                .toList();
    }

    /** The stage of the old graph whose reading this one continues: itself if it is kept, or the one that it resumes. */
    Optional<String> formerSelfOf(String stage) {
        return isNew(stage) ? predecessorOf(stage).filter(_ -> resumes(stage)) : Optional.of(stage);
    }

    /** The stage of the old graph whose records this one passes over: its former self, or one that keeps it from going back. */
    Optional<String> earlierReaderFor(String stage) {
        return formerSelfOf(stage).or(() -> predecessorOf(stage).filter(_ -> starts.get(stage) != StartKind.MOVING));
    }

    boolean startsAtAGroup(String stage) {
        return isNew(stage) && starts.get(stage) == StartKind.GROUP;
    }

    /** Why a new stage must not start as it was told to, if it must not. */
    Optional<String> obstacleTo(String stage) {
        Wiring now = Wiring.of(stage, after);
        StartKind start = starts.get(stage);
        List<String> candidates = candidatesFor(stage);
        if (candidates.isEmpty()) {
            return Optional.of("is to resume, but no dropped stage has been reading %s. Give it another --start"
                            .formatted(now.topic()))
                    .filter(_ -> start == StartKind.RESUME);
        }
        String old = candidates.getFirst();
        if (start == null) {
            return Optional.of(
                    "is new, and reads %s, which stage %s has been reading. To keep that stage's state and offsets, say named(\"%s\"). To start afresh, %s"
                            .formatted(
                                    now.topic(),
                                    old,
                                    old,
                                    now.isInternal()
                                            ? "give the internal topic a new name too"
                                            : "say where with --start %1$s=WHERE. --start %1$s=resume goes on exactly where that stage stops"
                                                    .formatted(now.topic())));
        }
        if (candidates.size() > 1 && predecessorOf(stage).isPresent()) {
            return Optional.of(
                    "could follow any of the stages %s, which stop at different offsets of %s. Drop them in separate changes"
                            .formatted(candidates, now.topic()));
        }
        return keptAfterBoth(old, stage)
                .map(kept ->
                        "would send stage %1$s the records of %2$s that it has had from stage %3$s already. Give --start %2$s=resume, or give %1$s a new name to start it empty"
                                .formatted(kept, now.topic(), old))
                .or(() -> outputRepeatedBy(stage)
                        .map(output ->
                                "would append to %1$s the results of all the records of %2$s that stage %3$s has processed, a second time. Give --start %2$s=resume, or write to a new output"
                                        .formatted(output, now.topic(), old)))
                .filter(_ -> start == StartKind.EARLIEST)
                .or(() -> doubtAbout(stage, old));
    }

    /** As {@link #obstacleTo}, for a stage that an import starts at the beginning of a topic which a stage of the export had read. */
    Optional<String> repeatOfAnExportBy(String stage) {
        Wiring now = Wiring.of(stage, after);
        return candidatesFor(stage).stream()
                .findFirst()
                .filter(_ -> !now.isInternal())
                .flatMap(old -> keptAfterBoth(old, stage)
                        .map("send stage %s the records"::formatted)
                        .or(() -> outputRepeatedBy(stage).map("append to %s the results of the records"::formatted))
                        .map(harm ->
                                "would %s of %s that stage %s has processed already. To go on where that stage stopped, rename it in the files"
                                        .formatted(harm, now.topic(), old)));
    }

    /** Why a new stage must not feed a kept one, or an output of appends, in the place of another reader of its topic that stays, if it would. */
    Optional<String> obstacleToTakingOver(String stage, boolean isUpgrade) {
        Wiring now = Wiring.of(stage, after);
        String byResuming = isUpgrade
                ? ". Or give stage %3$s a new name too, which drops its own state, and give --drop %3$s --start %2$s=resume"
                : "";
        return after.stageNames().stream()
                .filter(old ->
                        formerSelfOf(stage).isEmpty() && !isNew(old) && !now.isInternal() && readsTheTopicOf(now, old))
                .flatMap(old -> Stream.concat(
                                job.stages().stream()
                                        .filter(kept -> followsBoth(kept, old, stage) && !affects(old, kept))
                                        .map(kept -> "send stage " + kept.name()),
                                outputsTakenOverBy(stage).map("append to %s the results of"::formatted))
                        .map(harm ->
                                ("would %1$s records of %2$s that it has had from stage %3$s already. Let stage %3$s go on feeding it"
                                                + byResuming)
                                        .formatted(harm, now.topic(), old)))
                .findFirst();
    }

    /** The outputs of appends that a second reader's topic has led to, and that none of its kept readers leads to any more. */
    private Stream<String> outputsTakenOverBy(String stage) {
        Wiring now = Wiring.of(stage, after);
        return outputsReplayedTo(
                        stage, source -> isNew(source) && candidatesFor(source).isEmpty())
                .filter(output -> hasLedTo(now.topic(), output))
                .filter(output -> after.stageNames().stream()
                        .noneMatch(old -> !isNew(old) && readsTheTopicOf(now, old) && leadsTo(old, output)));
    }

    private boolean leadsTo(String source, String output) {
        return job.stages().stream()
                .filter(writer -> writer.name().equals(source) || affects(source, writer))
                .flatMap(writer -> writer.outputs().stream())
                .anyMatch(written -> written.topic().equals(output));
    }

    /** To go back might repeat results, and not to might leave some out. */
    private Optional<String> doubtAbout(String stage, String old) {
        return outputsReplayedTo(stage, this::goesBack)
                .findFirst()
                .filter(_ -> !lineage.isComplete() && predecessorOf(stage).isEmpty())
                .map(output ->
                        "would append to %1$s the results of records of %2$s that stage %3$s has processed, and the job has no record of whether %1$s has those already. If it has, give --start %2$s=resume. If not, drop stage %3$s in a change of its own first"
                                .formatted(output, Wiring.of(stage, after).topic(), old));
    }

    /** An output that would get the results of some records a second time. */
    private Optional<String> outputRepeatedBy(String stage) {
        String topic = Wiring.of(stage, after).topic();
        return outputsReplayedTo(stage, this::goesBack)
                .filter(output -> hasLedTo(topic, output))
                .findFirst();
    }

    private boolean hasLedTo(String topic, String output) {
        return isTheOnlyInput(topic) || lineage.links().contains(new Lineage.Link(topic, output));
    }

    private boolean isTheOnlyInput(String topic) {
        return before.stages().stream()
                .map(Wiring::of)
                .allMatch(wiring -> wiring.isInternal() || wiring.topic().equals(topic));
    }

    /**
     * The outputs that the job writes already, and to which a stage would append if it read records again. Reading one side of an inner join
     * again only fills that side, and an upsert takes the place of the one before it.
     */
    private Stream<String> outputsReplayedTo(String stage, Predicate<String> readsAgain) {
        return job.stages().stream()
                .filter(writer -> sourcesReplayedTo(writer, readsAgain).contains(stage))
                .flatMap(writer -> writer.outputs().stream())
                .filter(output -> output.kind() == Output.Kind.APPENDS)
                .map(Output::topic)
                .filter(runningOutputs::contains);
    }

    /** Whether a stage is asked to go back over a dropped stage's records. */
    private boolean goesBack(String stage) {
        StartKind start = starts.get(stage);
        return (start == StartKind.EARLIEST || start == StartKind.FIXED)
                && !candidatesFor(stage).isEmpty();
    }

    /** The sources that read records again, and so would have a stage give results again. If it pairs its senders' records, all of them must. */
    private List<String> sourcesReplayedTo(Stage<?, ?> stage, Predicate<String> readsAgain) {
        if (!stage.isInternal()) {
            return readsAgain.test(stage.name()) ? List.of(stage.name()) : List.of();
        }
        List<Stage<?, ?>> senders = job.sendersTo(stage).stream()
                .filter(sender -> !stage.takesOnlyRowsFrom(sender))
                .toList();
        boolean areAllReplayed = senders.stream()
                .noneMatch(sender -> sourcesReplayedTo(sender, readsAgain).isEmpty());
        return senders.stream()
                .filter(sender ->
                        areAllReplayed || (stage.tableState().isEmpty() && stage.givesResultsAloneFor(sender)))
                .flatMap(sender -> sourcesReplayedTo(sender, readsAgain).stream())
                .distinct()
                .toList();
    }

    /** The dropped stages with a new stage's topic. Those that led to the same kept stage count before all others. */
    private List<String> candidatesFor(String stage) {
        Wiring now = Wiring.of(stage, after);
        List<String> all = before.stageNames().stream()
                .filter(old -> isNew(stage) && after.stageNamed(old).isEmpty())
                .filter(old -> readsTheTopicOf(now, old))
                .toList();
        List<String> alike = all.stream()
                .filter(old -> keptAfterBoth(old, stage).isPresent())
                .toList();
        return alike.isEmpty() ? all : alike;
    }

    private Optional<String> keptAfterBoth(String old, String stage) {
        return job.stages().stream()
                .filter(kept -> followsBoth(kept, old, stage))
                .map(Stage::name)
                .findFirst();
    }

    private boolean followsBoth(Stage<?, ?> kept, String old, String stage) {
        return !isNew(kept.name()) && Wiring.upstreamOf(kept.name(), before).contains(old) && affects(stage, kept);
    }

    private boolean readsTheTopicOf(Wiring now, String old) {
        Wiring was = Wiring.of(old, before);
        return was.topic().equals(now.topic()) && was.isInternal() == now.isInternal();
    }

    /** The rows of a new join's table go no further than that join. */
    private boolean affects(String source, Stage<?, ?> reader) {
        return job.sendersTo(reader).stream()
                .filter(sender -> !(isNew(reader.name()) && reader.takesOnlyRowsFrom(sender)))
                .anyMatch(sender -> sender.name().equals(source) || affects(source, sender));
    }

    private boolean isNew(String stage) {
        return before.stageNamed(stage).isEmpty();
    }
}
