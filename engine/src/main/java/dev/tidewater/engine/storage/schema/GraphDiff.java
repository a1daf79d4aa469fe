package dev.tidewater.engine.storage.schema;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.ErasableTimers;
import dev.tidewater.api.spi.KeyLayout;
import dev.tidewater.engine.storage.schema.JobSchema.StageSchema;
import dev.tidewater.engine.storage.schema.JobSchema.StateSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * What new code does to a job's graph, and whether the job would still give right answers. Stages are matched by name, and so are
 * the states within a stage. What becomes of a kept stage's state is for {@link Compatibility} to judge.
 */
public final class GraphDiff {
    /** Follows a stage's name, to stand for its timers. */
    private static final String TIMERS = ":timers";

    private static final String BY_IMPORT =
            ". To keep its state and timers, stop at a savepoint and export it. Import that with the new code"
                    + " and --start exported --start earliest. Then start a new job from the import with"
                    + " --allow-repeats; nothing repeats after a stop";

    /** The parts of a job that a change keeps, adds and drops, each in a few words. */
    public record Parts(List<String> kept, List<String> added, List<String> dropped) {}

    private final JobSchema running;

    /** The same, with the fronts that its sources gain. */
    private final JobSchema before;

    private final JobSchema after;
    private final List<String> runningOutputs;
    private final Job job;
    private final Replacements replacements;

    /**
     * @param runningOutputs the topics that the running code writes
     * @param lineage that of the results which the job has published
     * @param job the new code
     * @param starts by stage, for those of which an operator has said where to start
     */
    public GraphDiff(
            JobSchema running, List<String> runningOutputs, Lineage lineage, Job job, Map<String, StartKind> starts) {
        this.running = running;
        this.after = JobSchema.of(job, List.of());
        this.before = KeyLayouts.withFrontsOf(after, running);
        this.runningOutputs = runningOutputs;
        this.job = job;
        this.replacements = new Replacements(before, runningOutputs, lineage, after, job, starts);
    }

    public Replacements replacements() {
        return replacements;
    }

    /** The dropped stages whose held records an operator has agreed to lose. */
    public List<String> givenUp(List<String> agreedDrops) {
        return before.stageNames().stream()
                .filter(stage -> !isKept(stage) && agreedDrops.contains(stage + HeldRecords.HELD))
                .toList();
    }

    /** The other stages that may hold records which the new graph could not finish. */
    public List<String> toBeEmptied(List<String> agreedDrops) {
        return before.stages().stream()
                .filter(was -> after.stageNamed(was.name())
                        .map(now -> !HeldRecords.carryOver(was, now))
                        .orElseGet(() -> HeldRecords.mayBeIn(was)))
                .map(StageSchema::name)
                .filter(stage -> !givenUp(agreedDrops).contains(stage))
                .toList();
    }

    /** If not, workers of both versions can work side by side. */
    public boolean changesGraph() {
        return Compatibility.ofWiring(after, running).isPresent();
    }

    public boolean isKept(String stage) {
        return before.stageNamed(stage).isPresent() && after.stageNamed(stage).isPresent();
    }

    /** The running stage whose ranges a stage takes over, if there is one. Those of a source that is re-keyed go to its front. */
    public Optional<String> ownerOfRangesFor(String stage) {
        return running.stageNames().stream()
                .filter(was -> stage.equals(KeyLayouts.gainsFront(was, running, after) ? KeyLayout.frontOf(was) : was))
                .findFirst();
    }

    public Parts parts() {
        List<StageSchema> withRanges = before.stages().stream()
                .filter(stage -> !KeyLayouts.gainsFront(stage.name(), running, after))
                .toList();
        List<String> old = partsOf(before.withStages(withRanges), runningOutputs);
        List<String> next = partsOf(after, job.outputTopics());
        return new Parts(
                next.stream().filter(old::contains).toList(),
                next.stream().filter(part -> !old.contains(part)).toList(),
                old.stream().filter(part -> !next.contains(part)).toList());
    }

    /** What an operator has to name with {@code --drop}. */
    public List<String> drops() {
        return before.stageNames().stream()
                .filter(stage -> !isKept(stage) || (before.hasTimersIn(stage) && !after.hasTimersIn(stage)))
                .map(stage -> isKept(stage) ? stage + TIMERS : stage)
                .toList();
    }

    /** The kept stages that a stage's records reach. */
    public List<String> keptAfter(String stage) {
        return after.stageNames().stream()
                .filter(other ->
                        isKept(other) && Wiring.upstreamOf(other, after).contains(stage))
                .toList();
    }

    /**
     * Why the change must not be made, if it must not.
     *
     * @param agreedDrops see {@link #drops}
     */
    public Optional<String> obstacle(List<String> agreedDrops) {
        return firstOf(this::obstacleIn).or(() -> missingConsent(agreedDrops));
    }

    /**
     * What an import knows of the job that it goes on from.
     *
     * @param stages those that go on from their exported offsets. The others start empty
     * @param writers of its state, oldest first. Stages that they do not know, as after a renaming in the files, are taken to be unchanged
     * @param outputs the topics that it has written. Nothing says which input has led to which
     * @param isBehind whether some range of one of those stages has a lower watermark than some range of another
     * @param othersReadAll whether the stages that start empty read their topics from the start
     */
    public record Exported(
            List<String> stages,
            List<JobSchema> writers,
            List<String> outputs,
            BiPredicate<String, String> isBehind,
            boolean othersReadAll) {}

    /** Why a job must not start from imported state in some stages and empty in the others, if it must not. */
    public static Optional<String> obstacleToImport(Job job, Exported exported) {
        List<String> imported = exported.stages();
        JobSchema own = JobSchema.of(job, List.of());
        List<JobSchema> writers = exported.writers().stream()
                .map(writer -> KeyLayouts.relaidAs(own, writer))
                .toList();
        List<StageSchema> kept = own.stages().stream()
                .filter(stage -> imported.contains(stage.name()))
                .map(stage -> writers.reversed().stream()
                        .flatMap(writer -> writer.stageNamed(stage.name()).stream())
                        .findFirst()
                        .filter(was -> imported.containsAll(Wiring.of(was).senders()))
                        .orElse(stage))
                .toList();
        List<StageSchema> withDropped = writers.reversed().stream()
                .filter(writer -> writer.stageNames().containsAll(imported))
                .findFirst()
                .map(writer -> writer.stages().stream()
                        .filter(was -> imported.contains(was.name())
                                || own.stageNamed(was.name()).isEmpty())
                        .toList())
                .orElse(kept);
        GraphDiff diff =
                new GraphDiff(new JobSchema(withDropped, List.of(), true), List.of(), Lineage.UNKNOWN, job, Map.of());
        return diff.firstOf(diff::missingRows)
                .or(() -> diff.firstOf(diff::otherTables))
                .or(
                        () -> diff.firstOf(stage ->
                                        diff.isKept(stage.name()) ? diff.gainedJoin(stage.name()) : Optional.empty())
                                .map(
                                        why -> why
                                                + ". If you have put the join's rows into the files yourself, take their \"writers\" out"))
                .or(() -> diff.firstOf(stage -> diff.replacements.obstacleToTakingOver(stage.name(), false)))
                .or(
                        () -> diff.firstOf(stage -> diff.isKept(stage.name())
                                        ? diff.staleRows(stage.name(), false)
                                        : Optional.empty())
                                .map(
                                        why -> why
                                                + ". Leave the lines of the old name out of the files, and give a second --start for what is new"))
                .or(() -> diff.firstOf(stage -> diff.isKept(stage.name())
                        ? diff.lateSender(
                                stage.name(), sender -> exported.isBehind().test(sender, stage.name()))
                        : Optional.empty()))
                .or(() -> exported.othersReadAll() && !imported.isEmpty()
                        ? repeatsIn(job, diff.before, exported.outputs())
                        : Optional.empty());
    }

    /** Whether a stage that reads its topic from the start would give something those records a second time. */
    private static Optional<String> repeatsIn(Job job, JobSchema exported, List<String> outputs) {
        List<Lineage.Link> possible = exported.stages().stream()
                .map(Wiring::of)
                .flatMap(source -> outputs.stream().map(output -> new Lineage.Link(source.topic(), output)))
                .toList();
        Map<String, StartKind> starts =
                job.stages().stream().collect(Collectors.toMap(Stage::name, _ -> StartKind.EARLIEST));
        GraphDiff diff = new GraphDiff(exported, outputs, new Lineage(possible, true), job, starts);
        return diff.firstOf(stage -> diff.replacements
                        .obstacleToTakingOver(stage.name(), false)
                        .or(() -> diff.replacements.repeatOfAnExportBy(stage.name())))
                .map(why -> why + ". To do it all the same, give the second --start a file of offsets");
    }

    private Optional<String> firstOf(Function<Stage<?, ?>, Optional<String>> obstacles) {
        return job.stages().stream()
                .flatMap(stage -> obstacles.apply(stage).map(why -> "its stage " + stage.name() + " " + why).stream())
                .findFirst();
    }

    private Optional<String> obstacleIn(Stage<?, ?> stage) {
        String name = stage.name();
        return replacements
                .obstacleToTakingOver(name, true)
                .or(() -> isKept(name) ? obstacleInKept(name) : replacements.obstacleTo(name))
                .or(() -> missingRows(stage))
                .or(() -> otherTables(stage))
                .or(() -> unlistedTimers(stage))
                .or(() -> waitingRows(stage));
    }

    private Optional<String> waitingRows(Stage<?, ?> stage) {
        return before.stageNamed(stage.name())
                .filter(was -> stage.tableLookup() != null
                        && !HeldRecords.rowsOf(was).isEmpty()
                        && HeldRecords.plainJoinsOf(was).isEmpty())
                .map(
                        _ ->
                                "would become a plain join, and would lose the changes of its table that wait for the watermark. Give the join a new name");
    }

    /** Timers are stored by their times, so an erasure finds only those that were listed under their key when they were set. */
    private Optional<String> unlistedTimers(Stage<?, ?> stage) {
        return ErasableTimers.of(stage)
                .filter(timers -> stage.erasesFunctionsTimers()
                        && before.hasTimersIn(stage.name())
                        && !before.declares(stage.name(), timers.list().name()))
                .map(timers ->
                        "would gain erasedBy(...), and an erasure would miss the timers that its function has set so far."
                                + " Give the function a new name to start it empty"
                                // An import cannot convert the records that inTimeOrder() holds.
                                + (before.declares(stage.name(), timers.operator() + "waiting") ? "" : BY_IMPORT));
    }

    private Optional<String> obstacleInKept(String stage) {
        Wiring was = Wiring.of(stage, before);
        Wiring now = Wiring.of(stage, after);
        if (!now.hasTheSourceOf(was)) {
            return Optional.of(
                    "reads %s, but its state and offsets are those of %s. Put that back, or give the stage a new name to start it empty"
                            .formatted(now.source(), was.source()));
        }
        if (was.hasEventTime() && !now.hasEventTime()) {
            return Optional.of(
                    "would lose its event time, and timers that wait for that would never fire. Give eventTime(...) to every input that leads to it");
        }
        return lateSender(stage, _ -> true)
                .or(() -> Sides.swap(stage, before, after))
                .or(() -> staleRows(stage, true))
                .or(() -> gainedJoin(stage));
    }

    /** A new stage can be started at this one's watermark. A kept one has its own, and may hold older records. */
    private Optional<String> lateSender(String stage, Predicate<String> mayBeBehind) {
        return Wiring.upstreamOf(stage, after).stream()
                .filter(sender -> Wiring.of(stage, before).hasEventTime()
                        && isKept(sender)
                        && !Wiring.upstreamOf(stage, before).contains(sender))
                .filter(mayBeBehind)
                .findFirst()
                .map(
                        "would begin to get records from stage %s, whose watermark may be behind its own, so they would be late. Give one of the two a new name to start it empty"
                                ::formatted);
    }

    /** The rows that a kept stage has been sent so far are not in the state of a join that it gains. */
    private Optional<String> gainedJoin(String stage) {
        boolean keepsItsRows = HeldRecords.rowsOf(after.stageNamed(stage).orElseThrow()).stream()
                .allMatch(rows -> before.declares(stage, rows));
        return Sides.sourcesOf(stage, Sides.RIGHT, after).stream()
                .flatMap(source -> replacements.earlierReaderFor(source).stream())
                .findFirst()
                .filter(_ -> !keepsItsRows)
                .map(
                        "would gain a join whose table lacks all the rows which stage %s has read so far. Give the join's stage a new name, and read that topic again under another name that you give with named(...)"
                                ::formatted);
    }

    /** Each join keeps its own copy of a table, and a kept stage has passed its rows on already. */
    private Optional<String> missingRows(Stage<?, ?> join) {
        Set<String> earlier = isKept(join.name()) ? Wiring.upstreamOf(join.name(), before) : Set.of();
        return job.sendersTo(join).stream()
                .filter(sender -> join.takesOnlyRowsFrom(sender)
                        || join.tableState().isPresent()
                        || (join.tableLookup() != null
                                && join.tableLookup().sides().table().contains(sender.name())))
                .flatMap(sender -> Wiring.withUpstream(List.of(sender.name()), after).stream())
                .flatMap(source -> replacements
                        .earlierReaderFor(source)
                        .filter(reader -> !earlier.contains(reader))
                        .map(
                                reader ->
                                        "would join with a table that lacks all the rows which stage %s has read so far. %s"
                                                .formatted(
                                                        reader,
                                                        replacements.startsAtAGroup(source)
                                                                ? "Give --start a time or a file in place of the group"
                                                                : "Read that topic a second time for this join, under another name that you give with named(...)"))
                        .stream())
                .findFirst();
    }

    /** A kept stage that joins or ranks tables must have had that operator, and must keep all that has given it rows. */
    private Optional<String> otherTables(Stage<?, ?> stage) {
        String name = stage.name();
        if (stage.tableState().isEmpty() || !isKept(name)) {
            return Optional.empty();
        }
        String advice =
                "Give the operator a new name, and read its tables again under other names that you give with named(...)";
        if (!before.declares(name, stage.tableState().get())) {
            return Optional.of(
                    "would gain an operator whose tables lack all the rows that it has been sent so far. " + advice);
        }
        List<String> continued = Wiring.upstreamOf(name, after).stream()
                .flatMap(feeder -> replacements.formerSelfOf(feeder).stream())
                .toList();
        return Wiring.upstreamOf(name, before).stream()
                .filter(feeder -> !continued.contains(feeder))
                .findFirst()
                .map(feeder ->
                        "would keep the rows from stage %s, which no longer feeds it. %s".formatted(feeder, advice));
    }

    /** The rows are the join's state, and nothing would ever change or delete those of a source that is gone. */
    private Optional<String> staleRows(String stage, boolean isUpgrade) {
        List<String> rows = HeldRecords.rowsOf(after.stageNamed(stage).orElseThrow());
        if (HeldRecords.rowsOf(before.stageNamed(stage).orElseThrow()).stream().noneMatch(rows::contains)) {
            return Optional.empty();
        }
        List<String> continued = Sides.sourcesOf(stage, Sides.RIGHT, after).stream()
                .flatMap(source -> replacements.formerSelfOf(source).stream())
                .toList();
        return Sides.sourcesOf(stage, Sides.RIGHT, before).stream()
                .filter(source -> !continued.contains(source))
                .findFirst()
                .map(source -> {
                    String topic = Wiring.of(source, before).topic();
                    return "would go on joining with the rows from stage %s, which no longer feeds its table. Give the join a new name to start it empty%s"
                            .formatted(
                                    source,
                                    isUpgrade
                                                    && !isKept(source)
                                                    && Sides.topicsOf(stage, Sides.RIGHT, after)
                                                            .contains(topic)
                                            ? ", or give --start " + topic + "=resume"
                                            : "");
                })
                .or(() -> rowsOfAFormerOperator(stage, isUpgrade));
    }

    private Optional<String> rowsOfAFormerOperator(String stage, boolean isUpgrade) {
        String starts = Sides.topicsOf(stage, Sides.RIGHT, after).stream()
                .map(" --start %s=earliest"::formatted)
                .collect(Collectors.joining("", ", and add", ""));
        List<String> feeders = Sides.feedersOf(stage, Sides.RIGHT, after);
        return Sides.feedersOf(stage, Sides.RIGHT, before).stream()
                .flatMap(feeder -> before.stageNamed(feeder).stream())
                .filter(feeder ->
                        !feeders.contains(feeder.name()) && Wiring.of(feeder).isInternal())
                .findFirst()
                .map(feeder ->
                        "would go on joining with the rows from stage %s, which no longer feeds its table. Give the join a new name, and %s"
                                .formatted(
                                        feeder.name(),
                                        isKept(feeder.name())
                                                ? "read the topics of its table a second time, under other names that you give with named(...)"
                                                : "the sources of its table too" + (isUpgrade ? starts : "")));
    }

    private Optional<String> missingConsent(List<String> agreedDrops) {
        if (agreedDrops.containsAll(drops())) {
            return Optional.empty();
        }
        return Optional.of(
                "it lacks %s. What is dropped is lost for good, with all that it holds. If you mean that, give%s"
                        .formatted(
                                drops().stream()
                                        .map(name -> before.stageNamed(name).isPresent()
                                                ? "stage " + name
                                                : "the timers of stage "
                                                        + name.substring(0, name.length() - TIMERS.length()))
                                        .collect(Collectors.joining(" and ")),
                                drops().stream()
                                        .map(name -> " --drop " + Vouching.forShell(name))
                                        .collect(Collectors.joining())));
    }

    private static List<String> partsOf(JobSchema schema, List<String> outputs) {
        List<String> parts = new ArrayList<>();
        for (StageSchema stage : schema.stages()) {
            Wiring wiring = Wiring.of(stage);
            parts.add("stage " + stage.name() + (wiring.isInternal() ? "" : ", which reads " + wiring.topic()));
            for (StateSchema state : stage.states()) {
                parts.add("state " + state.name() + " of stage " + stage.name());
            }
            if (schema.hasTimersIn(stage.name())) {
                parts.add("timers of stage " + stage.name());
            }
        }
        outputs.forEach(topic -> parts.add("output " + topic));
        return parts;
    }
}
