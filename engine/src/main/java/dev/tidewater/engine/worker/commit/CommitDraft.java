package dev.tidewater.engine.worker.commit;

import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.journal.JournalRecord.OutputBatch;
import dev.tidewater.engine.journal.output.OutputBuffer;
import dev.tidewater.engine.journal.output.OutputTopic;
import dev.tidewater.engine.journal.output.ResultIds;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.SharedLogs;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.FeatureGate;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.worker.call.Emitted;
import dev.tidewater.engine.worker.state.Unencoded;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The commit that has not been sealed yet: its number, its size, and the outputs of all ranges. */
public final class CommitDraft {
    private static final int RESERVED_OVERHEAD_BYTES = 16;

    /** An upsert's place is its buffer and position; or -1 for none; or, from here downwards, its index among the held. */
    private static final long FIRST_HELD = -2;

    /** A key's latest upsert, not encoded yet, with the place of the one before. */
    private record Held(int output, Unencoded<?> value, long previous) {}

    /** One topic's buffers, made when first used. They last for the term, because they count its sequences. */
    private record Topic(
            int id,
            OutputTopic known,
            SharedLogs logs,
            @Nullable OutputBuffer[] buffers) {}

    private final List<Output<?, ?>> outputs;
    private final Map<String, Topic> topics = new HashMap<>();
    private final List<Topic> topicOfOutput;
    private final List<OutputTopic> written;
    private final List<OutputBuffer> used = new ArrayList<>();
    private final List<@Nullable Held> held = new ArrayList<>();
    private final BitSet upsertTopics = new BitSet();

    /** Those of them to which an event of this commit has written under another key than its own. */
    private final BitSet sharedKeyTopics = new BitSet();

    /** The topics to which an event of any commit has written under another key than its own. */
    private final BitSet rekeyedTopics = new BitSet();

    private final boolean readsByAnotherHash;
    private final String writer;
    private final FeatureGate features;
    private final CombinedRecords combined;
    private @Nullable Consumer<Partition> onWrite;
    private Predicate<Partition> isFull = _ -> false;
    private long number = 1;
    private long reservedBytes;
    private long bytes;

    public CommitDraft(Job job, JobTopology layout, long producerId, FeatureGate features) {
        this.writer = ResultIds.writerOf(producerId, layout.instance());
        this.features = features;
        this.outputs = job.outputs();
        this.combined = new CombinedRecords(job, this);
        this.readsByAnotherHash =
                job.stages().stream().anyMatch(stage -> !stage.partitioner().equals(Partitioner.MURMUR2));
        for (JobTopology.Topic topic : layout.outputs()) {
            OutputTopic known = new OutputTopic(topic.name(), topic.partitions());
            if (job.stages().stream()
                    .anyMatch(stage -> !stage.isInternal() && stage.input().equals(topic.name()))) {
                known.markAsInput();
            }
            if (layout.inputs().stream().anyMatch(input -> input.topic().equals(topic.name()))
                    && !known.isAlsoInput()) {
                known.markAsInternal();
            }
            SharedLogs logs = layout.inputs().stream()
                    .filter(input -> input.topic().equals(topic.name()) && input.sharedLogs() > 0)
                    .map(JobTopology.Input::logs)
                    .findFirst()
                    .orElseGet(() -> new SharedLogs(topic.partitions(), topic.partitions()));
            topics.put(topic.name(), new Topic(topics.size(), known, logs, new OutputBuffer[topic.partitions()]));
        }
        this.topicOfOutput = outputs.stream()
                .map(output -> topic(nameOf(output, job, layout)))
                .toList();
        for (int output = 0; output < outputs.size(); output++) {
            if (outputs.get(output).upserts()) {
                upsertTopics.set(topicOfOutput.get(output).id());
            }
            if (outputs.get(output).hasIds()) {
                topicOfOutput.get(output).known().markAsHavingIds();
            }
        }
        this.written = Stream.concat(job.outputTopics().stream().map(this::topic), topicOfOutput.stream())
                .map(Topic::known)
                .distinct()
                .toList();
    }

    /** The largest key and value, together, that the output with this place among the job's can take just now. */
    public int maxRecordBytes(int output) {
        return topicOfOutput.get(output).known().maxRecordBytes();
    }

    boolean feedsAStage() {
        return outputs.stream().anyMatch(Output::isInternal);
    }

    /** The layout may also have topics that only older code wrote. */
    List<OutputTopic> writtenTopics() {
        return written;
    }

    /** The outputs in which a result's partition is known not to follow from its event's. */
    Stream<String> scatteredTopics() {
        return topicOfOutput.stream()
                .filter(topic -> readsByAnotherHash || rekeyedTopics.get(topic.id()))
                .map(topic -> topic.known().name());
    }

    /** Whether Kafka or the job has another number of partitions than this term, for a topic in which records are placed by key. */
    boolean misplacesKeysIn(JobTopology layout) {
        return topicOfOutput.stream()
                .map(Topic::known)
                .anyMatch(own -> layout.findOutput(own.name())
                        .filter(now -> now.hasGrown() || now.partitions() != own.partitions())
                        .isPresent());
    }

    public long number() {
        return number;
    }

    long bytes() {
        return bytes + combined.bytes();
    }

    int bytesFor(Partition partition) {
        @Nullable OutputBuffer[] buffers = topic(partition.topic()).buffers();
        OutputBuffer buffer = buffers[partition.index()];
        return buffer == null ? 0 : buffer.size();
    }

    public CombinedRecords combined() {
        return combined;
    }

    boolean has(Feature feature) {
        return features.has(feature);
    }

    void addReleased(Emitted.Encoded record) {
        var _ = add(record.output(), record.key(), record.value(), -1);
    }

    boolean watchesWrites() {
        return onWrite != null;
    }

    void grow(int moreBytes) {
        bytes += moreBytes;
    }

    /** Whether there is room to set aside for what one more call leaves unencoded. */
    boolean hasRoomForUnencoded() {
        return reservedBytes < Settings.MAX_RESERVED_BYTES && onWrite == null;
    }

    /** Has each record's partition told as it is added. None is left unencoded meanwhile, since that puts off choosing its partition. */
    void watchWrites(@Nullable Consumer<Partition> observer) {
        onWrite = observer;
    }

    void reserve(int mostBytes) {
        reservedBytes += mostBytes + RESERVED_OVERHEAD_BYTES;
    }

    /**
     * Adds one call's outputs. An upsert replaces the last record that its event's key emitted to an upsert output in
     * this commit, if that has the same key and either the same size or none yet. That moves it ahead of other keys' records,
     * so it ends for a topic, until the next commit, once any event writes there under a key that is not its own.
     *
     * @param lastUpsert what the previous call for the same key in this commit returned, or -1
     */
    public long addOutputs(byte[] eventKey, List<Emitted> emitted, long lastUpsert) {
        long upsert = lastUpsert;
        for (int i = 0; i < emitted.size(); i++) {
            upsert = switch (emitted.get(i)) {
                case Emitted.LateUpsert record
                when keysAreOwn(record.output(), record.value().name(), eventKey) -> hold(record, upsert);
                case Emitted.LateUpsert(int output, Unencoded<?> value) ->
                    add(output, value.name(), value.encode(), settle(upsert));
                case Emitted.Encoded(int output, byte[] key, byte[] value) -> {
                    boolean overtakes = keysAreOwn(output, key, eventKey) && mayOvertake(output, upsert);
                    yield add(output, key, value, overtakes ? upsert : settle(upsert));
                }
                case Emitted.Whole record -> addWhole(record, eventKey, upsert);
            };
        }
        return upsert;
    }

    /** Adds a record that the job did not process, cut short if its topic would not take it whole. */
    void addDeadLetter(String topicName, DeadLetter letter) {
        Topic topic = topic(topicName);
        add(
                topic,
                letter.partition() % topic.buffers().length,
                letter.fitting(topic.known().maxRecordBytes()));
    }

    /** How many of a topic's partitions this commit has no record for. */
    public int countUnwrittenPartitions(String topicName) {
        int count = 0;
        for (OutputBuffer buffer : topic(topicName).buffers()) {
            count += buffer == null || buffer.isEmpty() ? 1 : 0;
        }
        return count;
    }

    /** Adds a record to those of a topic's partitions that this commit has others for, and returns how many they are. */
    public int addToWrittenPartitions(String topicName, byte[] value) {
        Topic topic = topic(topicName);
        int count = 0;
        releaseCombined(topic);
        for (OutputBuffer buffer : topic.buffers()) {
            if (buffer != null && !buffer.isEmpty() && !isFull.test(buffer.partition())) {
                add(topic, buffer.partition().index(), new OutputRecords.Entry(null, value, List.of()));
                count++;
            }
        }
        return count;
    }

    private void releaseCombined(Topic topic) {
        combined.release(output -> topicOfOutput.get(output).id() == topic.id());
    }

    /** For a record that is sent again now and then, so that a partition which is full can do without it. Returns whether none was. */
    public boolean addToPartitions(String topicName, int from, int until, byte[] value) {
        Topic topic = topic(topicName);
        boolean haveAll = true;
        releaseCombined(topic);
        for (int partition = from; partition < until; partition++) {
            OutputBuffer buffer = topic.buffers()[partition];
            if (buffer == null || !isFull.test(buffer.partition())) {
                add(topic, partition, new OutputRecords.Entry(null, value, List.of()));
            } else {
                haveAll = false;
            }
        }
        return haveAll;
    }

    void learnFullPartitionsFrom(Predicate<Partition> test) {
        isFull = test;
    }

    /** Takes the outputs, and becomes the draft of the next commit. */
    List<OutputBatch> seal() {
        combined.release(_ -> true);
        for (int index = 0; index < held.size(); index++) {
            settle(FIRST_HELD - index);
        }
        held.clear();
        sharedKeyTopics.clear();
        reservedBytes = 0;
        List<OutputBatch> batches = new ArrayList<>();
        used.forEach(buffer -> batches.add(buffer.drain()));
        used.clear();
        number++;
        bytes = 0;
        return batches;
    }

    /** Where the outputs of all sealed commits end. */
    List<JournalRecord.OutputEnds> outputEnds() {
        return written.stream().map(this::endsOf).toList();
    }

    private JournalRecord.OutputEnds endsOf(OutputTopic known) {
        @Nullable OutputBuffer[] buffers = topic(known.name()).buffers();
        IntToLongFunction sequences = index -> {
            OutputBuffer buffer = buffers[index];
            return buffer == null ? 0 : buffer.nextSequence();
        };
        return features.has(Feature.PACKED_ENDS)
                ? JournalRecord.OutputEnds.packed(known.name(), known.partitions(), sequences, known::floorOf)
                : JournalRecord.OutputEnds.listed(known.name(), known.partitions(), sequences, known::floorOf);
    }

    /** Whether no upsert in the output's topic can pass a record of the same key, this one included. */
    private boolean keysAreOwn(int output, byte[] key, byte[] eventKey) {
        int topic = topicOfOutput.get(output).id();
        if (Arrays.equals(key, eventKey)) {
            return !sharedKeyTopics.get(topic);
        }
        rekeyedTopics.set(topic);
        if (upsertTopics.get(topic) && !sharedKeyTopics.get(topic)) {
            for (int index = 0; index < held.size(); index++) {
                Held late = held.get(index);
                if (late != null && topicOfOutput.get(late.output()).id() == topic) {
                    settle(FIRST_HELD - index);
                }
            }
            sharedKeyTopics.set(topic);
        }
        return !sharedKeyTopics.get(topic);
    }

    private long add(int output, byte[] key, byte[] value, long upsert) {
        Topic topic = topicOfOutput.get(output);
        boolean upserts = outputs.get(output).upserts();
        if (upserts && upsert >= 0 && !sharedKeyTopics.get(topic.id()) && replace(topic, upsert, key, value)) {
            return upsert;
        }
        int partition = partitionOf(key, topic);
        OutputBuffer buffer = buffer(topic, partition);
        long place = placeOf(topic, partition);
        int position = buffer.add(key, value);
        bytes += buffer.size() - position;
        if (upserts) {
            return place | position;
        }
        return unlessIn(place, upsert);
    }

    private long addWhole(Emitted.Whole record, byte[] eventKey, long upsert) {
        byte[] key = Objects.requireNonNull(record.entry().key());
        boolean overtakes = keysAreOwn(record.output(), key, eventKey) && mayOvertake(record.output(), upsert);
        long earlier = overtakes ? upsert : settle(upsert);
        Topic topic = topicOfOutput.get(record.output());
        int partition = partitionOf(key, topic);
        add(topic, partition, record.entry());
        return unlessIn(placeOf(topic, partition), earlier);
    }

    private static int partitionOf(byte[] key, Topic topic) {
        SharedLogs logs = topic.logs();
        return logs.logOf(Keys.partition(Partitioner.MURMUR2, key, 0, key.length, logs.partitions()));
    }

    private long placeOf(Topic topic, int partition) {
        return ((long) partition * topics.size() + topic.id()) << Integer.SIZE;
    }

    /** An upsert may not be replaced once its key has put another kind of record behind it in the same buffer. */
    private static long unlessIn(long place, long upsert) {
        return upsert >>> Integer.SIZE == place >>> Integer.SIZE ? -1 : upsert;
    }

    private void add(Topic topic, int partition, OutputRecords.Entry entry) {
        OutputBuffer buffer = buffer(topic, partition);
        int before = buffer.size();
        buffer.add(entry);
        bytes += buffer.size() - before;
    }

    private boolean replace(Topic topic, long upsert, byte[] key, byte[] value) {
        int place = (int) (upsert >>> Integer.SIZE);
        return place % topics.size() == topic.id()
                && Objects.requireNonNull(topic.buffers()[place / topics.size()])
                        .replace((int) upsert, key, value);
    }

    private long hold(Emitted.LateUpsert record, long upsert) {
        Held earlier = heldAt(upsert);
        if (earlier != null
                && earlier.output() == record.output()
                && earlier.value().replaceWith(record.value())) {
            return upsert;
        }
        long index = held.size();
        held.add(new Held(record.output(), record.value(), settle(upsert)));
        reserve(record.value().mostBytes() + ResultIds.bytesIn(outputs.get(record.output())));
        return FIRST_HELD - index;
    }

    /** Whether a record can be added while the key's upsert is still held, without changing what a reader sees. */
    private boolean mayOvertake(int output, long upsert) {
        Held earlier = heldAt(upsert);
        return earlier == null
                || (!outputs.get(output).upserts()
                        && topicOfOutput.get(output).id()
                                != topicOfOutput.get(earlier.output()).id());
    }

    /** Encodes and adds an upsert if it is held, and returns where it is then. */
    public long settle(long upsert) {
        Held late = heldAt(upsert);
        if (late == null) {
            return upsert;
        }
        held.set((int) (FIRST_HELD - upsert), null);
        return add(late.output(), late.value().name(), late.value().encode(), late.previous());
    }

    private @Nullable Held heldAt(long upsert) {
        return upsert <= FIRST_HELD ? held.get((int) (FIRST_HELD - upsert)) : null;
    }

    private Topic topic(String name) {
        Topic topic = topics.get(name);
        if (topic == null) {
            throw new IllegalStateException("this worker's job writes " + name
                    + ", which the controller's job does not. Run the same job on both");
        }
        return topic;
    }

    /** The caller must add to it. */
    private OutputBuffer buffer(Topic topic, int partition) {
        OutputBuffer buffer = topic.buffers()[partition];
        if (buffer == null) {
            buffer = new OutputBuffer(topic.known(), partition, writer);
            topic.buffers()[partition] = buffer;
        }
        if (buffer.isEmpty()) {
            used.add(buffer);
        }
        if (onWrite != null) {
            onWrite.accept(buffer.partition());
        }
        return buffer;
    }

    private static String nameOf(Output<?, ?> output, Job job, JobTopology layout) {
        for (int i = 0; output.isInternal() && i < job.stages().size(); i++) {
            Stage<?, ?> stage = job.stages().get(i);
            if (stage.isInternal() && stage.input().equals(output.topic())) {
                return layout.inputs().get(i).topic();
            }
        }
        return output.topic();
    }
}
