package dev.tidewater.engine.storage.schema;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.KeyLayout;
import dev.tidewater.api.spi.KeyUse;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What a job or a savepoint has recorded of how its stages find their keys. A jar does not say that, so whoever runs or reads a job lays
 * it out by this first. Another layout would strand the state.
 *
 * @param recorded by the name of each stage that has begun
 * @param choosesForOthers whether any other stage starts empty and gets the layout that suits it. If not, it goes by the senders' bytes
 */
public record KeyLayouts(Map<String, KeyLayout> recorded, boolean choosesForOthers) {
    public static final KeyLayouts OF_NEW_JOB = new KeyLayouts(Map.of(), true);
    public static final KeyLayouts ALL_BY_BYTES = new KeyLayouts(Map.of(), false);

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
        return of(
                stages.stream().map(JobSchema.StageSchema::name).distinct().toList(),
                name -> stages.stream()
                        .anyMatch(it -> it.name().equals(name) && it.records().isPresent()),
                name -> stages.stream().allMatch(it -> !it.name().equals(name) || it.checksKeys()),
                choosesForOthers);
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

    /** The names of some stages that are to be dropped, and of the fronts that they may have. */
    public static List<String> withFronts(List<String> stages) {
        return stages.stream()
                .flatMap(stage -> Stream.of(stage, KeyLayout.frontOf(stage)))
                .toList();
    }

    /**
     * @param job as its author built it
     * @param vouchedFor the stages of which an operator has said that all senders write a key in the same bytes
     * @throws IllegalArgumentException if a stage is to be re-keyed, and its codec cannot write keys
     */
    public Job applyTo(Job job, Collection<String> vouchedFor) {
        return matterTo(job) ? job.withKeyLayouts(stage -> layoutOf(stage, vouchedFor.contains(stage.name()))) : job;
    }

    private KeyLayout layoutOf(Stage<?, ?> stage, boolean isVouchedFor) {
        Optional<KeyLayout> own = Optional.ofNullable(recorded.get(stage.name()));
        if (own.equals(Optional.of(KeyLayout.REKEYED))) {
            return KeyLayout.REKEYED;
        }
        if (isVouchedFor || !stage.hasKeysWithSeveralSpellings()) {
            return KeyLayout.SENDERS_BYTES;
        }
        return own.orElseGet(() -> choosesForOthers ? chooseFor(stage) : KeyLayout.SENDERS_BYTES);
    }

    /**
     * Behind an internal topic, timing decides whether a timer in event time fires before an event, so a function that can tell stays where
     * that order is fixed. A stage with no state has nothing to gain, and is checked in case an upgrade gives it some.
     */
    private static KeyLayout chooseFor(Stage<?, ?> stage) {
        if (stage.keyUse() == KeyUse.NONE
                || (stage.keyUse() == KeyUse.TIMERS_AMONG_EVENTS && stage.eventTime() != null)) {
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
