package dev.tidewater.engine.storage.savepoint;

import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.engine.keyspace.Growth;
import dev.tidewater.engine.keyspace.GrowthCut;
import dev.tidewater.engine.keyspace.PartitionIds;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.StageIds;
import dev.tidewater.engine.port.OutputMark;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.InputPast;
import dev.tidewater.engine.storage.schema.CodecHistory;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.schema.KeySchemaId;
import dev.tidewater.engine.storage.schema.SchemaVerdict;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.wire.FeatureLevels;
import dev.tidewater.engine.wire.Field;
import dev.tidewater.engine.wire.WireFormat;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A savepoint's manifest. Every build reads the manifests of all earlier ones, so a field that is added here, or to a
 * record that this one holds, must be able to be absent: an {@code Optional} where absence means "not known". It must also
 * go into exports, or {@code ExportedManifestTest} must say why not.
 *
 * @param label whatever the operator wanted to remember it by
 * @param inputs one for each stage; the parts' ranges have the ids that a new job would give to their partitions
 * @param writers all code that may have written its state
 * @param parts together they cover every key once; none has spans
 * @param publisher empty if it was taken by a build that did not keep this; an import has at most the sizes
 * @param timeless the records that hung as their time was read, and that some parts may have passed without it
 * @param featureLevel the highest whose features it may hold, and so the lowest that a job can start from it at
 * @param codecs the builds that have been at work, and their codecs' examples
 * @param sequence rises with each savepoint of a job, whatever its clocks do; 0 if none was recorded. It is never below the time
 *     of day, so that it compares with those of other jobs, and with {@link #takenMillis} where that has to stand in
 * @param skips those that had yet to take effect, oldest first
 * @param hasCanonicalKeys see {@link KeySpelling}
 */
public record Savepoint(
        @Field(1) SavepointId id,
        @Field(2) String job,
        @Field(3) String label,
        @Field(4) long takenMillis,
        @Field(5) List<Input> inputs,
        @Field(6) List<JobSchema> writers,
        @Field(7) List<Checkpoint> parts,
        @Field(70) Optional<Publisher> publisher,
        @Field(140) List<Timeless> timeless,
        @Field(value = 220, optional = true) int featureLevel,
        @Field(240) Optional<CodecHistory> codecs,
        @Field(value = 340, optional = true) long sequence,
        @Field(410) List<Skip> skips,
        @Field(value = 1095, optional = true) boolean hasCanonicalKeys) {
    public static final WireFormat<Savepoint> FORMAT =
            WireFormat.leveled(Savepoint.class, 2, Map.of(ManifestV1.VERSION, ManifestV1::upgrade));

    public Savepoint(
            SavepointId id,
            String job,
            String label,
            long takenMillis,
            List<Input> inputs,
            List<JobSchema> writers,
            List<Checkpoint> parts,
            Optional<Publisher> publisher) {
        this(
                id,
                job,
                label,
                takenMillis,
                inputs,
                writers,
                parts,
                publisher,
                List.of(),
                FeatureLevels.OF_THIS_BUILD.max(),
                Optional.empty(),
                0,
                List.of(),
                false);
    }

    /** Of a job about whose results nothing is known. */
    public Savepoint(
            SavepointId id,
            String job,
            String label,
            long takenMillis,
            List<Input> inputs,
            List<JobSchema> writers,
            List<Checkpoint> parts) {
        this(id, job, label, takenMillis, inputs, writers, parts, Optional.empty());
    }

    /**
     * Where the saved job published.
     *
     * @param stopped whether it stopped at this savepoint, and so publishes nothing that comes after it
     * @param marks where its outputs ended when it had stopped; an earlier build kept none
     * @param sizes of its outputs; an earlier build kept none
     */
    public record Publisher(
            @Field(1) List<String> outputs,
            @Field(2) boolean stopped,
            @Field(170) List<OutputMark> marks,
            @Field(164) List<OutputSize> sizes) {
        public Publisher(List<String> outputs, boolean stopped) {
            this(outputs, stopped, List.of(), List.of());
        }

        /** An import may have been edited, so it accounts for no output, and has stopped no job. */
        public static Optional<Publisher> ofImport(List<OutputSize> sizes) {
            return sizes.isEmpty() ? Optional.empty() : Optional.of(new Publisher(List.of(), false, List.of(), sizes));
        }

        public boolean isOfImport() {
            return outputs.isEmpty() && !sizes.isEmpty();
        }
    }

    /** The number of partitions that the saved job spread an output's keys over, and the schema ids that it wrote them with. */
    public record OutputSize(
            @Field(1) String topic,
            @Field(2) int partitions,
            @Field(320) List<KeySchemaId> keySchemaIds) {}

    /**
     * What one stage read.
     *
     * @param topicId that of the topic which the parts' offsets belong to; version 0.1 did not keep it
     * @param growths those that its parts read by. Its partitions are then only the homes of its keys
     * @param recordedPast see {@link #past}
     * @param pendingCuts those of the later growths that the job had seen
     */
    public record Input(
            @Field(1) String stage,
            @Field(2) String topic,
            @Field(3) boolean isInternal,
            @Field(4) int partitions,
            @Field(5) Optional<TopicId> topicId,
            @Field(250) List<SchemaVerdict> verdicts,
            @Field(380) List<Growth> growths,
            @Field(110) Optional<InputPast> recordedPast,
            @Field(940) List<GrowthCut> pendingCuts) {
        public Input(String stage, String topic, boolean isInternal, int partitions, Optional<TopicId> topicId) {
            this(stage, topic, isInternal, partitions, topicId, List.of(), List.of(), Optional.empty(), List.of());
        }

        /** Of an unknown topic of that name. */
        public Input(String stage, String topic, boolean isInternal, int partitions) {
            this(stage, topic, isInternal, partitions, Optional.empty());
        }

        public InputPast past() {
            return recordedPast.orElse(InputPast.UNKNOWN);
        }

        public Input withVerdicts(List<SchemaVerdict> others) {
            return new Input(stage, topic, isInternal, partitions, topicId, others, growths, recordedPast, pendingCuts);
        }

        public Input withPast(InputPast past) {
            return new Input(
                    stage, topic, isInternal, partitions, topicId, verdicts, growths, past.ifAny(), pendingCuts);
        }

        public Input withPendingCuts(List<GrowthCut> cuts) {
            return new Input(stage, topic, isInternal, partitions, topicId, verdicts, growths, recordedPast, cuts);
        }
    }

    /** A record of a stage's input that moves no watermark. */
    public record Timeless(
            @Field(1) String stage,
            @Field(2) int partition,
            @Field(3) long offset) {}

    /**
     * A record of a stage's input, or a timer, that an operator has said to skip, with the options of that order.
     *
     * @param offset -1 for a timer
     * @param timer its name in the order
     */
    public record Skip(
            @Field(1) String stage,
            @Field(2) int partition,
            @Field(3) long offset,
            @Field(4) boolean deadLetter,
            @Field(5) boolean force,
            @Field(950) Optional<String> timer) {}

    /** One partition of a stage's input. */
    public record Place(Input input, int partition) {}

    /** One of a build that kept no publisher cannot be told from an import. */
    public boolean mayBeImport() {
        return publisher.map(Publisher::isOfImport).orElse(true);
    }

    /** Empty if they are not known. */
    public List<OutputSize> outputSizes() {
        return publisher.map(Publisher::sizes).orElse(List.of());
    }

    public Place placeOf(Checkpoint part) {
        PartitionIds ids = idsOf(inputs);
        int id = part.range().partition();
        if (id >= ids.count()) {
            throw new IllegalArgumentException("savepoint " + this.id + " has no input for " + part.range());
        }
        return new Place(inputs.get(ids.stageOf(id)), ids.indexOf(id));
    }

    /** A job's checkpoints, with the ids that a savepoint gives to their partitions. */
    public static List<Checkpoint> renumber(List<Checkpoint> checkpoints, PartitionIds jobsIds) {
        PartitionIds own = PartitionIds.consecutive(
                jobsIds.stages().stream().map(StageIds::partitions).toList());
        return checkpoints.stream()
                .map(part -> part.withRange(jobsIds.translate(part.range(), own)))
                .sorted(Comparator.comparing(Checkpoint::range))
                .toList();
    }

    private static PartitionIds idsOf(List<Input> inputs) {
        return PartitionIds.consecutive(inputs.stream().map(Input::partitions).toList());
    }

    /** The parts of one partition of a stage's input, in the order of their slices. */
    public List<Checkpoint> partsOf(int stage, int partition) {
        int number = idsOf(inputs).idOf(stage, partition);
        return parts.stream()
                .filter(part -> part.range().partition() == number)
                .sorted(Comparator.comparing(Checkpoint::range))
                .toList();
    }

    /** The first part of its job that it does not cover, if there is any. */
    public Optional<String> gap() {
        List<String> stages = inputs.stream().map(Input::stage).toList();
        for (JobSchema writer : writers) {
            if (!writer.stageNames().equals(stages)) {
                return Optional.of("it has the stages %s, but its job has %s".formatted(stages, writer.stageNames()));
            }
        }
        int[] coveredUntil = new int[inputs.stream().mapToInt(Input::partitions).sum()];
        for (Range range : parts.stream().map(Checkpoint::range).sorted().toList()) {
            if (range.partition() < coveredUntil.length && range.slice().from() == coveredUntil[range.partition()]) {
                coveredUntil[range.partition()] = range.slice().until();
            }
        }
        return IntStream.range(0, coveredUntil.length)
                .filter(partition -> coveredUntil[partition] < Slice.ALL.until())
                .mapToObj(partition -> "it lacks keys of " + Range.whole(partition))
                .findFirst();
    }

    public List<SstFile> runs() {
        return parts.stream()
                .flatMap(part -> part.layers().stream())
                .map(SstView::run)
                .distinct()
                .toList();
    }

    /** Whether it has files in its job's {@link FilePool}. */
    public boolean isPooled() {
        return runs().stream().anyMatch(id::isInItsPool);
    }

    /** What savepoints are ordered by. */
    public static long rank(long sequence, long takenMillis) {
        return sequence == 0 ? takenMillis : sequence;
    }

    public long bytes() {
        return runs().stream().mapToLong(SstFile::size).sum();
    }

    public Savepoint withParts(List<Checkpoint> newParts) {
        return new Savepoint(
                id,
                job,
                label,
                takenMillis,
                inputs,
                writers,
                newParts,
                publisher,
                timeless,
                featureLevel,
                codecs,
                sequence,
                skips,
                hasCanonicalKeys);
    }

    public Savepoint withTimeless(List<Timeless> records) {
        return new Savepoint(
                id,
                job,
                label,
                takenMillis,
                inputs,
                writers,
                parts,
                publisher,
                records,
                featureLevel,
                codecs,
                sequence,
                skips,
                hasCanonicalKeys);
    }
}
