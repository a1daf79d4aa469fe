package dev.tidewater.engine.storage.schema;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.KeyLayout;
import dev.tidewater.api.spi.KeyUse;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a job or a savepoint has recorded of how its stages find their keys. A jar does not say that, so whoever runs or reads a job lays
 * it out by this first. Another layout would strand the state.
 *
 * @param recorded by the name of each stage that has begun
 * @param choosesForOthers whether any other stage starts empty and gets the layout that suits it. If not, it goes by the senders' bytes
 * @param withImportedKeys the checked stages whose stored keys an import has spelt, and no sender
 * @param undecided the checked stages that have never declared state or timers. They get the layout that suits the first code which does
 */
public record KeyLayouts(
        Map<String, KeyLayout> recorded,
        boolean choosesForOthers,
        Set<String> withImportedKeys,
        Set<String> undecided) {
    public static final KeyLayouts OF_NEW_JOB = new KeyLayouts(Map.of(), true);
    public static final KeyLayouts ALL_BY_BYTES = new KeyLayouts(Map.of(), false);

    public KeyLayouts(Map<String, KeyLayout> recorded, boolean choosesForOthers) {
        this(recorded, choosesForOthers, Set.of(), Set.of());
    }

    /** If not, the job is the same under any record, and nobody need look for one. */
    public static boolean matterTo(Job job) {
        return job.stages().stream().anyMatch(Stage::hasKeysWithSeveralSpellings);
    }

    /**
     * A stage is checked only if all its code was, since any other may have stored state under a sender's spelling.
     *
     * @param writers all have the same stages
     */
    public static KeyLayouts of(List<JobSchema> writers, boolean choosesForOthers) {
        List<JobSchema.StageSchema> stages =
                writers.stream().flatMap(writer -> writer.stages().stream()).toList();
        KeyLayouts layouts = of(
                stages.stream().map(JobSchema.StageSchema::name).distinct().toList(),
                name -> stages.stream()
                        .anyMatch(it -> it.name().equals(name) && it.records().isPresent()),
                name -> stages.stream().allMatch(it -> !it.name().equals(name) || it.checksKeys()),
                choosesForOthers);
        Set<String> imported = stages.stream()
                .filter(stage -> stage.hasImportedKeys() && layouts.recorded.get(stage.name()) == KeyLayout.CHECKED)
                .map(JobSchema.StageSchema::name)
                .collect(Collectors.toSet());
        return new KeyLayouts(layouts.recorded, choosesForOthers, imported, Set.of());
    }

    /** For a running job, in which a change of the graph can put a front before a stage that has nothing to strand. */
    public KeyLayouts undecidedWhereStateless(List<JobSchema> writers) {
        Set<String> stateless = recorded.keySet().stream()
                .filter(stage -> writers.stream().allMatch(writer -> isOnlyASource(stage, writer)))
                .collect(Collectors.toSet());
        return new KeyLayouts(recorded, choosesForOthers, withImportedKeys, stateless);
    }

    /** Whether a checked source of one graph is re-keyed in the next, whose front then goes on from its offsets. */
    static boolean gainsFront(String stage, JobSchema before, JobSchema after) {
        return isOnlyASource(stage, before)
                && after.stageNamed(KeyLayout.frontOf(stage)).isPresent()
                && after.stageNamed(stage)
                        .filter(now -> now.records().isPresent())
                        .isPresent();
    }

    /** The graph as it would be if each such source had been a front all along, before a stage with no state. */
    static JobSchema withFrontsOf(JobSchema after, JobSchema before) {
        return before.withStages(before.stages().stream()
                .flatMap(was -> gainsFront(was.name(), before, after)
                        ? Stream.of(
                                was.named(KeyLayout.frontOf(was.name())),
                                after.stageNamed(was.name()).orElseThrow().withStates(List.of()))
                        : Stream.of(was))
                .toList());
    }

    private static boolean isOnlyASource(String stage, JobSchema code) {
        return !code.hasTimersIn(stage)
                && code.stageNamed(stage)
                        .filter(it -> it.checksKeys()
                                && !it.hasImportedKeys()
                                && it.states().isEmpty())
                        .isPresent();
    }

    public static KeyLayouts of(
            List<String> stages, Predicate<String> isInternal, Predicate<String> isChecked, boolean choosesForOthers) {
        Map<String, KeyLayout> layouts = new TreeMap<>();
        for (String stage : stages) {
            if (isInternal.test(stage) && stages.contains(KeyLayout.frontOf(stage))) {
                layouts.put(stage, KeyLayout.REKEYED);
            } else {
                layouts.put(stage, isChecked.test(stage) ? KeyLayout.CHECKED : KeyLayout.SENDERS_BYTES);
            }
        }
        return new KeyLayouts(layouts, choosesForOthers);
    }

    /** The graph that an export's code would have had with the fronts of the code that imports it. */
    public static JobSchema relaidAs(JobSchema importing, JobSchema writer) {
        List<JobSchema.StageSchema> stages = new ArrayList<>(writer.stages());
        for (JobSchema.StageSchema was : writer.stages()) {
            Optional<JobSchema.StageSchema> now = importing.stageNamed(was.name());
            Optional<JobSchema.StageSchema> oldFront = writer.stageNamed(KeyLayout.frontOf(was.name()));
            Optional<JobSchema.StageSchema> newFront = importing.stageNamed(KeyLayout.frontOf(was.name()));
            boolean gainsFront = newFront.isPresent() && was.records().isEmpty();
            boolean losesFront = oldFront.isPresent()
                    && now.filter(it -> it.records().isEmpty()).isPresent();
            if (gainsFront || losesFront) {
                int place = stages.indexOf(was);
                stages.set(place, now.orElseThrow().withStates(was.states()));
                newFront.ifPresent(front -> stages.add(place, front));
                oldFront.ifPresent(stages::remove);
            }
        }
        return writer.withStages(stages);
    }

    /** The names of some stages that are to be dropped, and of the fronts that they may have. */
    public static List<String> withFronts(List<String> stages) {
        return stages.stream()
                .flatMap(stage -> Stream.of(stage, KeyLayout.frontOf(stage)))
                .toList();
    }

    /**
     * @param job as its author built it
     * @param vouchedFor the stages of which an operator has said that all senders write a key in the same bytes
     * @throws IllegalArgumentException if a stage is to be re-keyed and cannot be, or the operator's word would strand its state
     */
    public Job applyTo(Job job, Collection<String> vouchedFor) {
        return matterTo(job) ? job.withKeyLayouts(stage -> layoutOf(stage, vouchedFor.contains(stage.name()))) : job;
    }

    private KeyLayout layoutOf(Stage<?, ?> stage, boolean isVouchedFor) {
        Optional<KeyLayout> own = Optional.ofNullable(recorded.get(stage.name()));
        if (own.equals(Optional.of(KeyLayout.REKEYED))) {
            requireNoTimersAmongEvents(stage);
            return KeyLayout.REKEYED;
        }
        if (isVouchedFor && withImportedKeys.contains(stage.name())) {
            throw new IllegalArgumentException(
                    ("the keys of stage %s were imported as the job's codec spells them, so with --same-key-bytes a sender that spells otherwise"
                                    + " would find none of their state. Leave that option out. If your senders do spell otherwise, import the state"
                                    + " again with it, and give each line its senders' bytes as \"key_bytes\"")
                            .formatted(stage.name()));
        }
        if (isVouchedFor || !stage.hasKeysWithSeveralSpellings()) {
            return KeyLayout.SENDERS_BYTES;
        }
        if (undecided.contains(stage.name()) && (!stage.states().isEmpty() || stage.onTimer() != null)) {
            return chooseFor(stage);
        }
        return own.orElseGet(() -> choosesForOthers ? chooseFor(stage) : KeyLayout.SENDERS_BYTES);
    }

    /** The stages for which only an operator's word has chosen the senders' bytes. */
    public Set<String> onlyVouchedFor(Job job, Collection<String> vouchedFor) {
        return job.stages().stream()
                .filter(Stage::hasKeysWithSeveralSpellings)
                .map(Stage::name)
                .filter(vouchedFor::contains)
                .filter(stage ->
                        recorded.containsKey(stage) ? recorded.get(stage) == KeyLayout.CHECKED : choosesForOthers)
                .collect(Collectors.toSet());
    }

    /** Behind an internal topic, timing decides whether a timer in event time fires before an event. Such a function can tell. */
    private static boolean hasTimersAmongEvents(Stage<?, ?> stage) {
        return stage.keyUse() == KeyUse.TIMERS_AMONG_EVENTS && stage.eventTime() != null;
    }

    private static void requireNoTimersAmongEvents(Stage<?, ?> stage) {
        if (hasTimersAmongEvents(stage)) {
            throw new IllegalArgumentException(
                    ("stage %1$s is re-keyed, and this code gives it event time and a function with timers. In a backlog an event could then pass a timer"
                                    + " that is due. Keep the function as it is, and put the timers in a second one, in a stage of its own: in a pipeline,"
                                    + " behind byKey(), with inTimeOrder() if timers in event time must fire before later events."
                                    + " Only if every sender spells keys exactly as the job's codec does, you can instead export a"
                                    + " savepoint with the old code, change \"%1$s\":\"rekeyed\" to \"%1$s\":\"checked\" in its first line, and import that with this code"
                                    + " and --start exported. Any other spelling would block that job")
                            .formatted(stage.name()));
        }
    }

    /** A stage with no state has nothing to gain, and is checked in case it gets some where it cannot be re-keyed. */
    private static KeyLayout chooseFor(Stage<?, ?> stage) {
        if (stage.keyUse() == KeyUse.NONE || hasTimersAmongEvents(stage)) {
            return KeyLayout.CHECKED;
        }
        try {
            var _ = stage.keyCodec().keyFormat();
            return KeyLayout.REKEYED;
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "senders may spell a key of stage %s in several ways, and the job cannot give it one spelling: %s. If they all write a key in the same bytes, give --same-key-bytes %s instead"
                            .formatted(stage.name(), e.getMessage(), Vouching.forShell(stage.name())),
                    e);
        }
    }
}
