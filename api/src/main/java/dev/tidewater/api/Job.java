package dev.tidewater.api;

import dev.tidewater.api.spi.KeyLayout;
import dev.tidewater.api.spi.StoredExpiry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One or more stages, each a keyed function over one topic. Start with {@link #reading}, and join stages with
 * {@link #then}.
 *
 * @param stages in an order in which each {@linkplain Output#internal internal topic} is written before it is read
 */
public record Job(List<Stage<?, ?>> stages) {
    public Job {
        stages = withAllowedLateness(stages);
        if (stages.isEmpty()) {
            throw new IllegalArgumentException("a job needs a stage");
        }
        Set<String> names = new HashSet<>();
        for (Stage<?, ?> stage : stages) {
            if (!names.add(stage.name())) {
                throw new IllegalArgumentException(
                        "two stages are called " + stage.name() + "; tell them apart with named(...)");
            }
        }
    }

    /** Tells each stage how late its events may be, which behind an internal topic is the most that any sender allows. */
    private static List<Stage<?, ?>> withAllowedLateness(List<Stage<?, ?>> stages) {
        Map<String, Long> byInternalTopic = new HashMap<>();
        List<Stage<?, ?>> told = new ArrayList<>();
        for (Stage<?, ?> stage : stages) {
            EventTime<?> time = stage.eventTime();
            long own = time == null ? 0 : time.allowedLateness().toMillis();
            long millis = stage.isInternal() ? byInternalTopic.getOrDefault(stage.input(), 0L) : own;
            stage.outputs().stream()
                    .filter(Output::isInternal)
                    .forEach(output -> byInternalTopic.merge(output.topic(), millis, Math::max));
            told.add(stage.allowingLateness(millis));
        }
        return List.copyOf(told);
    }

    /** Begins a stage that reads a Kafka topic. */
    public static <K, V> Stage.Builder<K, V> reading(String topic, Codec<K> keyCodec, Codec<V> valueCodec) {
        return new Stage.Builder<>(topic, false, keyCodec, valueCodec);
    }

    /** Begins a stage that reads what earlier stages emit to an {@linkplain Output#internal internal topic}. */
    public static <K, V> Stage.Builder<K, V> reading(Output<K, V> internal) {
        if (!internal.isInternal()) {
            throw new IllegalArgumentException(
                    internal.topic() + " is not internal; declare it with Output.internal, or read it by its name");
        }
        return new Stage.Builder<>(internal.topic(), true, internal.keyCodec(), internal.valueCodec());
    }

    /** This job's stages followed by another's. */
    public Job then(Job next) {
        return new Job(Stream.concat(stages.stream(), next.stages.stream()).toList());
    }

    /** This job with more resources. Each worker opens them in this order, and closes them in the opposite one. */
    public Job using(Resource... more) {
        // They travel with a stage, so that they last through then(...) and every other copy of the job.
        Stage<?, ?> last = stages.get(stages.size() - 1);
        List<Stage<?, ?>> changed = new ArrayList<>(stages);
        changed.set(
                stages.size() - 1,
                last.withResources(Stream.concat(last.resources().stream(), List.of(more).stream())
                        .toList()));
        return new Job(changed);
    }

    /** Not for jobs. This is how a node gives a layout to each stage that reads a Kafka topic and admits state. */
    public Job withKeyLayouts(Function<Stage<?, ?>, KeyLayout> layoutOf) {
        List<Stage<?, ?>> laidOut = stages.stream()
                .flatMap(stage -> stage.isInternal() || !stage.admitsState()
                        ? Stream.of(stage)
                        : stage.laidOut(layoutOf.apply(stage)).stream())
                .toList();
        List<String> rekeyed = laidOut.stream()
                .filter(stage -> stage.keyLayout() == KeyLayout.REKEYED)
                .map(Stage::name)
                .toList();
        return new Job(laidOut.stream()
                .<Stage<?, ?>>map(stage -> stage.afterFrontsOf(rekeyed))
                .toList());
    }

    /** Each once. */
    public List<Resource> resources() {
        return stages.stream()
                .flatMap(stage -> stage.resources().stream())
                .distinct()
                .toList();
    }

    /** The outputs of all stages, each once. */
    public List<Output<?, ?>> outputs() {
        return stages.stream()
                .flatMap(stage -> stage.outputs().stream())
                .distinct()
                .toList();
    }

    /** Those of all stages, each once. */
    public List<BroadcastTable<?, ?>> broadcastTables() {
        return stages.stream()
                .flatMap(stage -> stage.broadcastTables().stream())
                .distinct()
                .toList();
    }

    /** Every topic that the job writes for others to read, those for dead letters and late events included. */
    public List<String> outputTopics() {
        return stages.stream()
                .flatMap(stage -> Stream.concat(
                        stage.outputs().stream()
                                .filter(output -> !output.isInternal())
                                .map(Output::topic),
                        Stream.of(stage.deadLetterTopic(), stage.lateTopic()).filter(Objects::nonNull)))
                .distinct()
                .toList();
    }

    /** The stages that emit to a stage's input. */
    public List<Stage<?, ?>> sendersTo(Stage<?, ?> reader) {
        return stages.stream()
                .filter(stage -> reader.isInternal() && stage.sendsTo(reader.input()))
                .toList();
    }

    /** The stages that must catch up before a stage of a new job begins, senders first. */
    public List<Stage<?, ?>> awaitedBy(Stage<?, ?> stage) {
        Set<String> awaited = new HashSet<>();
        stage.startsAfter().forEach(name -> addWithAllItNeeds(name, awaited));
        return stages.stream().filter(other -> awaited.contains(other.name())).toList();
    }

    /** Whether some stage of a new job begins only when this one has caught up. */
    public boolean isAwaited(Stage<?, ?> stage) {
        return stages.stream().anyMatch(stream -> awaitedBy(stream).contains(stage));
    }

    private void addWithAllItNeeds(String name, Set<String> found) {
        Stage<?, ?> stage = stages.stream()
                .filter(candidate -> candidate.name().equals(name))
                .findAny()
                .orElseThrow(
                        () -> new IllegalArgumentException("startingAfter(...) names " + name + ", which is no stage"));
        if (found.add(name)) {
            sendersTo(stage).forEach(sender -> addWithAllItNeeds(sender.name(), found));
            stage.startsAfter().forEach(other -> addWithAllItNeeds(other, found));
        }
    }

    /** Whether a stage has a watermark: its own, or one from all its senders. */
    public boolean hasEventTime(Stage<?, ?> stage) {
        return stage.isInternal() ? sendersTo(stage).stream().allMatch(this::hasEventTime) : stage.eventTime() != null;
    }

    /** Whether any state has a time to live in event time. */
    public boolean expiresInEventTime() {
        return stages.stream().anyMatch(stage -> StoredExpiry.isInEventTime(stage));
    }

    /** Whether the time of a stage's events can reach state that has a time to live in event time, there or in a later stage. */
    public boolean expiresStateByTimesOf(Stage<?, ?> stage) {
        return StoredExpiry.isInEventTime(stage)
                || stages.stream()
                        .filter(reader -> reader.isInternal() && stage.sendsTo(reader.input()))
                        .anyMatch(reader -> reader.takesOnlyRowsFrom(stage)
                                ? StoredExpiry.isInEventTime(reader)
                                : expiresStateByTimesOf(reader));
    }

    /** @throws IllegalArgumentException unless each internal topic is written by earlier stages and read by a later one */
    public Job requireWhole() {
        Set<String> unread = new HashSet<>();
        Set<String> read = new HashSet<>();
        for (Stage<?, ?> stage : stages) {
            if (stage.isInternal() && !(unread.remove(stage.input()) && read.add(stage.input()))) {
                throw new IllegalArgumentException("the internal topic " + stage.input()
                        + " needs one stage that reads it, after all the stages that list it in writing(...)");
            }
            List<Stage<?, ?>> awaited = awaitedBy(stage);
            if (awaited.contains(stage) || (stage.isInternal() && !awaited.isEmpty())) {
                throw new IllegalArgumentException("stage " + stage.name()
                        + " can start after others only if it reads a Kafka topic, and if they do not wait for it");
            }
            stage.outputs().stream().filter(Output::isInternal).forEach(output -> unread.add(output.topic()));
        }
        if (!unread.isEmpty()) {
            throw new IllegalArgumentException("no later stage reads the internal topic "
                    + unread.iterator().next() + "; add one with then(Job.reading(...))");
        }
        return this;
    }
}
