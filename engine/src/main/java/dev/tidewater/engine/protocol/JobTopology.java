package dev.tidewater.engine.protocol;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.PartitionHistory;
import dev.tidewater.engine.keyspace.PartitionIds;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.SharedLogs;
import dev.tidewater.engine.keyspace.Source;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.BoundedLog;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.ProducerTags;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.schema.KeySchemaId;
import dev.tidewater.engine.wire.Derived;
import dev.tidewater.engine.wire.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What is fixed when a job is created, or when an upgrade changes its graph. A partition here is an id, as in {@link PartitionIds}.
 *
 * @param instance starts the name of each of its runs
 * @param inputs one for each stage
 * @param outputs internal topics included
 * @param producerTag none for a job of one stage, or one that an earlier release created
 * @param featureLevel the level in force, which says what {@link Feature}s nodes may use
 * @param createdMillis the first part of its fencing tokens; 0 if it was created at feature level 0
 * @param hasCanonicalKeys see {@link KeySpelling}. It never changes, and a job from a savepoint has that savepoint's
 * @param until present if the job is to end
 */
public record JobTopology(
        @Field(1) String instance,
        @Field(2) List<Input> inputs,
        @Field(3) List<Topic> outputs,
        @Field(value = 33, optional = true) int producerTag,
        @Field(value = 4, optional = true) int featureLevel,
        @Field(value = 240, optional = true) long createdMillis,
        @Field(420) Optional<Graph> graph,
        @Field(value = 1095, optional = true) boolean hasCanonicalKeys,
        @Field(1200) Optional<Until> until,
        @Derived PartitionIds ids) {

    /**
     * What a job has once its graph has changed, or if it was created with a version.
     *
     * @param droppedIds how many partition ids went with stages that it no longer has
     */
    public record Graph(@Field(1) int version, @Field(2) int droppedIds) {}

    public JobTopology(
            String instance,
            List<Input> inputs,
            List<Topic> outputs,
            int producerTag,
            int featureLevel,
            long createdMillis,
            Optional<Graph> graph,
            boolean hasCanonicalKeys,
            Optional<Until> until) {
        this(
                instance,
                inputs,
                outputs,
                producerTag,
                featureLevel,
                createdMillis,
                graph,
                hasCanonicalKeys,
                until,
                idsOf(inputs, graph));
    }

    public JobTopology(
            String instance,
            List<Input> inputs,
            List<Topic> outputs,
            int producerTag,
            int featureLevel,
            long createdMillis) {
        this(
                instance,
                inputs,
                outputs,
                producerTag,
                featureLevel,
                createdMillis,
                Optional.empty(),
                false,
                Optional.empty());
    }

    public JobTopology(String instance, List<Input> inputs, List<Topic> outputs) {
        this(instance, inputs, outputs, ProducerTags.NONE, Feature.LATEST_LEVEL, 0);
    }

    /**
     * An output, with the number of partitions that its keys are spread over.
     *
     * @param grownTo the larger number that Kafka has, until an operator adopts it; or else 0
     * @param firstTerm terms with a lower number began with fewer partitions
     * @param keySchemaIds those of a schema registry that its keys have been written with, oldest first
     */
    public record Topic(
            @Field(1) String name,
            @Field(2) int partitions,
            @Field(value = 40, optional = true) int grownTo,
            @Field(value = 41, optional = true) long firstTerm,
            @Field(320) List<KeySchemaId> keySchemaIds) {
        public Topic(String name, int partitions) {
            this(name, partitions, 0, 0, List.of());
        }

        public boolean hasGrown() {
            return grownTo > 0;
        }

        public Topic foundWith(int count) {
            return new Topic(name, partitions, count > partitions ? count : 0, firstTerm, keySchemaIds);
        }

        public Topic adoptedFrom(Term term) {
            return new Topic(name, grownTo, 0, term.number(), keySchemaIds);
        }

        /** With these behind the ids that it has. */
        public Topic writtenWith(List<KeySchemaId> ids) {
            return new Topic(
                    name,
                    partitions,
                    grownTo,
                    firstTerm,
                    Stream.concat(keySchemaIds.stream(), ids.stream())
                            .distinct()
                            .toList());
        }
    }

    /**
     * What a stage reads.
     *
     * @param timers whether its ranges are cut only between grains, so that it can have timers
     * @param appendedIds those of the partitions that it has gained since the job was created
     * @param firstId that of its first partition, once the job's graph has changed
     * @param sharedLogs how many of Kafka's partitions its own lie in, if they {@linkplain SharedLogs share} them; or else 0
     */
    public record Input(
            @Field(1) String stage,
            @Field(2) String topic,
            @Field(3) int partitions,
            @Field(4) boolean timers,
            @Field(5) InputState state,
            @Field(210) List<Integer> appendedIds,
            @Field(420) Optional<Integer> firstId,
            @Field(value = 1160, optional = true) int sharedLogs) {

        public Input(
                String stage,
                String topic,
                int partitions,
                boolean timers,
                InputState state,
                List<Integer> appendedIds) {
            this(stage, topic, partitions, timers, state, appendedIds, Optional.empty(), 0);
        }
        /** Of a new job. */
        public Input(String stage, String topic, int partitions, boolean timers, InputState state) {
            this(stage, topic, partitions, timers, state, List.of());
        }

        /** On whichever topic has the name. */
        public Input(String stage, String topic, int partitions, boolean timers) {
            this(stage, topic, partitions, timers, InputState.of(TopicId.UNKNOWN));
        }

        public PartitionHistory history() {
            return new PartitionHistory(partitions, state.growths());
        }

        public SharedLogs logs() {
            return new SharedLogs(partitions, sharedLogs > 0 ? sharedLogs : partitions);
        }

        /** How many of Kafka's partitions have records for the stage. They are the first ones. */
        public int usedPartitions() {
            return sharedLogs > 0 ? sharedLogs : topicPartitions();
        }

        /** For a stage that is yet to begin. */
        public Input in(SharedLogs logs) {
            return new Input(
                    stage, topic, partitions, timers, state, appendedIds, firstId, logs.areShared() ? logs.logs() : 0);
        }

        /** How many partitions the job knows its topic to have. Those that the topic has gained are the home of no key, and have no ranges. */
        public int topicPartitions() {
            return state.growths().isEmpty()
                    ? partitions
                    : state.growths().getLast().partitions();
        }

        /** The numbers of partitions that the topic may have had unnoticed, and that a producer may still send by. */
        public IntStream countsInDoubt() {
            return history()
                    .countsInBetween()
                    .filter(count -> count > state.countsKnownUpTo()
                            && state.growths().stream()
                                    .noneMatch(growth -> growth.isComplete() && growth.partitions() > count));
        }

        public Input with(InputState newState) {
            return new Input(stage, topic, partitions, timers, newState, appendedIds, firstId, sharedLogs);
        }

        public Input named(String other) {
            return new Input(other, topic, partitions, timers, state, appendedIds, firstId, sharedLogs);
        }

        /** As a stage of a changed graph. */
        public Input placedAt(int id, boolean hasTimers) {
            return new Input(stage, topic, partitions, hasTimers, state, appendedIds, Optional.of(id), sharedLogs);
        }
    }

    private static PartitionIds idsOf(List<Input> inputs, Optional<Graph> graph) {
        return new PartitionIds(
                inputs.stream().map(Input::partitions).toList(),
                inputs.stream().map(Input::appendedIds).toList(),
                inputs.stream().map(Input::firstId).toList(),
                graph.map(Graph::droppedIds).orElse(0));
    }

    /** The stage that a read goes to: the first that has a view. */
    private static int answeringStage(Job job) {
        return IntStream.range(0, job.stages().size())
                .filter(stage -> job.stages().get(stage).view() != null)
                .findFirst()
                .orElse(0);
    }

    /** For each stage, the numbers of those that send to it. */
    public static List<List<Integer>> sendersByStage(Job job) {
        List<Stage<?, ?>> stages = job.stages();
        return stages.stream()
                .map(stage -> job.sendersTo(stage).stream().map(stages::indexOf).toList())
                .toList();
    }

    /** The stage of this name; for the empty name, the one that answers. */
    public static OptionalInt stageNamed(Job job, String name) {
        return name.isEmpty()
                ? OptionalInt.of(answeringStage(job))
                : IntStream.range(0, job.stages().size())
                        .filter(stage -> job.stages().get(stage).name().equals(name))
                        .findFirst();
    }

    public JobTopology with(Topic output) {
        return withTopics(
                inputs, Stream.concat(outputs.stream(), Stream.of(output)).toList());
    }

    public JobTopology withChanged(Topic output) {
        return withTopics(
                inputs,
                outputs.stream()
                        .map(each -> each.name().equals(output.name()) ? output : each)
                        .toList());
    }

    private JobTopology withTopics(List<Input> newInputs, List<Topic> newOutputs) {
        return new JobTopology(
                instance,
                newInputs,
                newOutputs,
                producerTag,
                featureLevel,
                createdMillis,
                graph,
                hasCanonicalKeys,
                until);
    }

    public JobTopology atFeatureLevel(int level) {
        return new JobTopology(
                instance, inputs, outputs, producerTag, level, createdMillis, graph, hasCanonicalKeys, until);
    }

    public boolean hasEnded() {
        return until.filter(Until::hasEnded).isPresent();
    }

    public JobTopology ended() {
        return new JobTopology(
                instance,
                inputs,
                outputs,
                producerTag,
                featureLevel,
                createdMillis,
                graph,
                hasCanonicalKeys,
                until.map(Until::ended));
    }

    public Map<String, BoundedLog.End> endsByTopic() {
        return until.map(Until::endsByTopic).orElse(Map.of());
    }

    public KeySpelling keySpelling() {
        return KeySpelling.of(hasCanonicalKeys);
    }

    /** For a job that is yet to be created. */
    public JobTopology withCanonicalKeys(boolean areCanonical) {
        return new JobTopology(
                instance, inputs, outputs, producerTag, featureLevel, createdMillis, graph, areCanonical, until);
    }

    /** Whether every node of the job understands a feature, so that this one may use it. Once true, it stays true. */
    public boolean has(Feature feature) {
        return featureLevel >= feature.level();
    }

    public Optional<Topic> findOutput(String name) {
        return outputs.stream().filter(output -> output.name().equals(name)).findFirst();
    }

    /** Whether an output has had its new partitions adopted since this term began. */
    public boolean outdates(Term term) {
        return outputs.stream().anyMatch(output -> term.number() < output.firstTerm());
    }

    public JobTopology with(int stage, InputState state) {
        return withInput(stage, inputs.get(stage).with(state));
    }

    /** For a stage behind a {@code keyBy} that is yet to begin. Its senders write only to those logs. */
    public JobTopology with(int stage, SharedLogs logs) {
        Input input = inputs.get(stage).in(logs);
        return withInput(stage, input).withChanged(new Topic(input.topic(), logs.logs()));
    }

    private JobTopology withInput(int stage, Input input) {
        List<Input> changed = new ArrayList<>(inputs);
        changed.set(stage, input);
        return withTopics(List.copyOf(changed), outputs);
    }

    /** For a job that is yet to be created, since it gives later stages other ids. */
    public JobTopology withHomes(int stage, int homes) {
        Input input = inputs.get(stage);
        return withInput(stage, new Input(input.stage(), input.topic(), homes, input.timers(), input.state()));
    }

    /** The id that the job publishes under, given one that Kafka has allotted. */
    public long producerIdFrom(long allotted) {
        return ProducerTags.apply(producerTag, allotted);
    }

    /** Where an epoch starts: where its predecessors closed, unless its input has been reset or has grown in between. */
    public Checkpoint startOf(Epoch epoch, Range range, List<Checkpoint> closings) {
        int index = ids.indexOf(range.partition());
        SharedLogs logs = inputs.get(stageOf(range.partition())).logs();
        List<Checkpoint> carried = new ArrayList<>(closings);
        for (InputState.Reset reset :
                inputs.get(stageOf(range.partition())).state().resets()) {
            carried.replaceAll(closing -> reset.liesBetween(closing.epoch(), epoch)
                    ? closing.withEachSource(
                            index,
                            (source, part) ->
                                    logs.logOf(source.partition()) == reset.partition() ? reset.applyTo(part) : part)
                    : closing);
        }
        PartitionHistory history = historyOf(epoch, range);
        carried.replaceAll(closing -> closing.grownBy(history, index));
        return Checkpoint.inherit(epoch, range, carried);
    }

    /** The numbers of partitions that an epoch reads by. It cannot begin while those await their starts. */
    public PartitionHistory historyOf(Epoch epoch, Range range) {
        return inputs.get(stageOf(range.partition())).history().asOf(epoch);
    }

    /** Whether an id is that of a partition which some stage reads. */
    public boolean reads(int partition) {
        return IntStream.range(0, inputs.size()).flatMap(this::sourcesOf).anyMatch(id -> id == partition);
    }

    /** The id of the partition that one of a range's sources reads. */
    public int partitionOf(Range range, Source source) {
        return ids.idOfSource(stageOf(range.partition()), source.partition());
    }

    /** The ids of the partitions whose ranges read the one that has this number in the stage's topic. */
    public IntStream readersOf(int stage, int index) {
        Input input = inputs.get(stage);
        IntStream homes = input.sharedLogs() > 0
                ? input.logs().partitionsIn(index)
                : input.history().homesReading(index);
        return homes.map(home -> partitionOf(stage, home));
    }

    /** One id for all the partitions that lie in the same one of Kafka's: that of the first. */
    public int firstInLogOf(int partition) {
        int stage = stageOf(partition);
        return inputs.get(stage).sharedLogs() > 0
                ? firstInLog(stage, locate(partition).index())
                : partition;
    }

    /** The same, given the number in the stage's topic. */
    public int firstInLog(int stage, int index) {
        return ids.idOfSource(stage, inputs.get(stage).logs().firstIn(index));
    }

    /** The ids of all the partitions that a stage reads, in the order of their numbers in Kafka. */
    public IntStream sourcesOf(int stage) {
        return IntStream.range(0, inputs.get(stage).topicPartitions()).map(index -> ids.idOfSource(stage, index));
    }

    /** Whether a stage can go on when its input gains partitions. A growth cannot start at an offset in a preload file. */
    public boolean canFollowGrowth(Job job, int stage) {
        return !job.stages().get(stage).isInternal()
                && inputs.get(stage).state().preloads().isEmpty();
    }

    /** Of all stages together. */
    public int inputPartitions() {
        return ids.count() - graph.map(Graph::droppedIds).orElse(0);
    }

    /** A job's first graph has version 1, unless it was given another. */
    public int graphVersion() {
        return graph.map(Graph::version).orElse(1);
    }

    /** Its version does not show that, since a job may be created with any. */
    public boolean hasChangedGraph() {
        return inputs.getFirst().firstId().isPresent();
    }

    /** The number of the stage that has this name, or -1. */
    public int numberOf(String stage) {
        return inputs.stream().map(Input::stage).toList().indexOf(stage);
    }

    /** The id of the partition that has this number in the stage. */
    public int partitionOf(int stage, int index) {
        return ids.idOf(stage, index);
    }

    /** In the order of their numbers in Kafka. They need not be consecutive. */
    public IntStream partitionsOf(int stage) {
        return ids.ofStage(stage).all();
    }

    public int stageOf(int partition) {
        return ids.stageOf(partition);
    }

    /** What the partition's ranges read before Kafka, if it is of a table that has grown and is still loading. */
    public Optional<TableLoad.Preload> preloadOf(int partition) {
        return inputs.get(stageOf(partition)).state().preloadOf(ids.indexOf(partition));
    }

    /** Whether its stage may not process anything yet. */
    public boolean awaitsTables(int partition) {
        return !inputs.get(stageOf(partition)).state().awaits().isEmpty();
    }

    public boolean hasTimers(int partition) {
        return inputs.get(stageOf(partition)).timers();
    }

    /** Whether a partition may be cut only between key groups. A join sets timers of its own, and so does a stage that takes turns or orders rows. */
    public boolean keepsKeyGroupsWhole(Job job, int partition) {
        return hasTimers(partition)
                || inputs.get(stageOf(partition)).state().takesTurns()
                || job.stages().get(stageOf(partition)).tableLookup() != null
                || (has(Feature.ORDERED_TABLES)
                        && !job.stages()
                                .get(stageOf(partition))
                                .ordersRowsFrom()
                                .isEmpty());
    }

    /** Whether a partition may not be cut at all. */
    public boolean staysWhole(Job job, int partition) {
        return job.stages().get(stageOf(partition)).joinsSpellings();
    }

    /** The partition to read: that of the very topic which the job's offsets belong to. */
    public Partition source(int partition) {
        Partition named = locate(partition);
        return new Partition(
                named.topic(),
                named.index(),
                inputs.get(stageOf(partition)).state().topicId());
    }

    /** Where the partition's records are in Kafka. Other partitions' may {@linkplain SharedLogs be there too}. */
    public Partition locate(int partition) {
        Input input = inputs.get(stageOf(partition));
        return new Partition(input.topic(), input.logs().logOf(ids.indexOf(partition)));
    }

    /** The partition by its number in its stage, which names the place of its keys' state and timers. */
    public Partition homeOf(int partition) {
        return new Partition(inputs.get(stageOf(partition)).topic(), ids.indexOf(partition));
    }
}
