package dev.tidewater.engine.storage.schema;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.storage.schema.JobSchema.StageSchema;
import dev.tidewater.engine.storage.schema.JobSchema.StateSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * What new code does to a job's graph, and whether the job would still give right answers. Stages are matched by name, and so are
 * the states within a stage. What becomes of a kept stage's state is for {@link Compatibility} to judge.
 */
public final class GraphDiff {
    /** Follows a stage's name, to stand for its timers. */
    private static final String TIMERS = ":timers";

    private static final Pattern SIDES = Pattern.compile("\\[(.*?)] with \\[(.*?)]");

    /** The parts of a job that a change keeps, adds and drops, each in a few words. */
    public record Parts(List<String> kept, List<String> added, List<String> dropped) {}

    private final JobSchema before;
    private final JobSchema after;
    private final Job job;

    /** @param job the new code */
    public GraphDiff(JobSchema running, Job job) {
        this.before = running;
        this.after = JobSchema.of(job, List.of());
        this.job = job;
    }

    /** If not, workers of both versions can work side by side. */
    public boolean changesGraph() {
        return Compatibility.ofWiring(after, before).isPresent();
    }

    public boolean isKept(String stage) {
        return before.stageNamed(stage).isPresent() && after.stageNamed(stage).isPresent();
    }

    public Parts parts(List<String> runningOutputs) {
        List<String> old = partsOf(before, runningOutputs);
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
                .filter(other -> isKept(other) && upstreamOf(other, after).contains(stage))
                .toList();
    }

    /**
     * Why the change must not be made, if it must not.
     *
     * @param agreedDrops see {@link #drops}
     * @param startedTopics the inputs for which an operator has said where to start
     */
    public Optional<String> obstacle(List<String> agreedDrops, Set<String> startedTopics) {
        return job.stages().stream()
                .flatMap(stage ->
                        obstacleIn(stage, startedTopics).map(why -> "its stage " + stage.name() + " " + why).stream())
                .findFirst()
                .or(() -> missingConsent(agreedDrops));
    }

    private Optional<String> obstacleIn(Stage<?, ?> stage, Set<String> startedTopics) {
        String name = stage.name();
        return (isKept(name) ? obstacleInKept(name) : obstacleInNew(name, startedTopics)).or(() -> missingRows(stage));
    }

    private Optional<String> obstacleInKept(String stage) {
        Wiring was = wiringOf(stage, before);
        Wiring now = wiringOf(stage, after);
        if (!now.hasTheSourceOf(was)) {
            return Optional.of(
                    "reads %s, but its state and offsets are those of %s. Put that back, or give the stage a new name to start it empty"
                            .formatted(now.source(), was.source()));
        }
        if (was.hasEventTime() && !now.hasEventTime()) {
            return Optional.of(
                    "would lose its event time, and timers that wait for that would never fire. Give eventTime(...) to every input that leads to it");
        }
        // A new stage can be started at this one's watermark. A kept one has its own, and may hold older records.
        return upstreamOf(stage, after).stream()
                .filter(sender -> was.hasEventTime()
                        && isKept(sender)
                        && !upstreamOf(stage, before).contains(sender))
                .findFirst()
                .map(
                        "would begin to get records from stage %s, whose watermark may be behind its own, so they would be late. Give one of the two a new name to start it empty"
                                ::formatted)
                .or(() -> swappedSides(stage));
    }

    private Optional<String> obstacleInNew(String stage, Set<String> startedTopics) {
        Wiring now = wiringOf(stage, after);
        return before.stageNames().stream()
                .filter(old -> !isKept(old)
                        && wiringOf(old, before).topic().equals(now.topic())
                        && wiringOf(old, before).isInternal() == now.isInternal())
                .filter(_ -> now.isInternal() || !startedTopics.contains(now.topic()))
                .findFirst()
                .map(old ->
                        "is new, and reads %s, which stage %s has been reading. To keep that stage's state and offsets, say named(\"%s\"). To start afresh, %s"
                                .formatted(
                                        now.topic(),
                                        old,
                                        old,
                                        now.isInternal()
                                                ? "give the internal topic a new name too"
                                                : "say where with --start " + now.topic() + "=WHERE"));
    }

    /** Each join keeps its own copy of a table, and a kept stage has passed its rows on already. */
    private Optional<String> missingRows(Stage<?, ?> join) {
        Set<String> earlier = isKept(join.name()) ? upstreamOf(join.name(), before) : Set.of();
        return job.sendersTo(join).stream()
                .filter(sender -> join.takesOnlyRowsFrom(sender)
                        || (join.tableLookup() != null
                                && join.tableLookup().sides().table().contains(sender.name())))
                .flatMap(sender -> withUpstream(List.of(sender.name()), after).stream())
                .filter(source -> isKept(source) && !earlier.contains(source))
                .findFirst()
                .map(
                        "would join with a table that lacks all the rows which stage %s has read so far. Read that topic a second time for this join, under another name that you give with named(...)"
                                ::formatted);
    }

    private Optional<String> swappedSides(String stage) {
        Matcher was = SIDES.matcher(before.stageNamed(stage).orElseThrow().sides());
        Matcher now = SIDES.matcher(after.stageNamed(stage).orElseThrow().sides());
        if (!was.find() || !now.find()) {
            return Optional.empty();
        }
        for (int side = 1; side <= 2; side++) {
            Set<String> crossed = withUpstream(Wiring.namesIn(now.group(side)), after);
            crossed.retainAll(withUpstream(Wiring.namesIn(was.group(3 - side)), before));
            crossed.removeAll(withUpstream(Wiring.namesIn(was.group(side)), before));
            if (!crossed.isEmpty()) {
                return Optional.of(
                        "joins %s, but the state is that of one which joins %s; put the sides back in that order"
                                .formatted(now.group(), was.group()));
            }
        }
        return Optional.empty();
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

    private static Wiring wiringOf(String stage, JobSchema schema) {
        return Wiring.of(schema.stageNamed(stage).orElseThrow());
    }

    /** The stages whose records reach this one, directly or through others. */
    private static Set<String> upstreamOf(String stage, JobSchema schema) {
        return withUpstream(wiringOf(stage, schema).senders(), schema);
    }

    /** Senders come before their readers, so one pass from the end finds them all. */
    private static Set<String> withUpstream(List<String> stages, JobSchema schema) {
        Set<String> found = new TreeSet<>(stages);
        for (StageSchema stage : schema.stages().reversed()) {
            if (found.contains(stage.name())) {
                found.addAll(Wiring.of(stage).senders());
            }
        }
        return found;
    }
}
