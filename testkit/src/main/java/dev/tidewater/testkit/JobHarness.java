package dev.tidewater.testkit;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Counter;
import dev.tidewater.api.Gauge;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.api.OutputRecord;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.RemoteSchemaCodec;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.api.spi.StoredState;
import dev.tidewater.engine.controller.starts.EndOrder;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Scan;
import dev.tidewater.engine.protocol.Selection;
import dev.tidewater.engine.storage.schema.KeyLayouts;
import dev.tidewater.engine.time.SourceTime;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A job on the real engine, with Kafka, the store and the network in memory. Everything runs on the calling thread and
 * only during a call, so a test never waits, and gives the same result each time. It needs to {@link #stop} only a job that has resources.
 *
 * <p>If the job throws what would hold a range in production, the call that led to it throws that same exception, and so
 * does every later one that runs the job.
 */
public final class JobHarness {
    private final Job job;
    private final Disruption disruption;
    private final int partitions;
    private final Inspection inspection = new Inspection();
    private final Cluster cluster;
    private boolean gathering;
    private boolean hasWaitingEvents;
    private int sent;
    private long latestStampMillis;
    private int mendCount;

    JobHarness(Supplier<Job> jobs, Disruption disruption, int partitions, Cluster.Past past, String... abandoned) {
        this(past, jobs, disruption, partitions);
        Arrays.stream(abandoned).forEach(cluster::abandonState);
        cluster.start();
    }

    /** One whose job has yet to be created. */
    private JobHarness(Cluster.Past past, Supplier<Job> jobs, Disruption disruption, int partitions) {
        Supplier<Job> laidOut = () -> KeyLayouts.OF_NEW_JOB.applyTo(jobs.get().requireWhole(), List.of());
        this.job = laidOut.get();
        this.disruption = disruption;
        this.partitions = partitions;
        this.cluster = new Cluster(() -> inspection.of(laidOut.get()), inspection::timerCalls, partitions, past);
    }

    // A disruption exposes state in fields and effects outside the context. Off by default, so that a first test
    // fails only for its own logic. Turn it on by running each test with every Disruption. No gain was measured. See
    // journal/decisions/test-kit.md.
    /** @param jobs must build the job anew each time, since each worker gets its own */
    public static JobHarness start(Supplier<Job> jobs) {
        return start(jobs, Disruption.NONE);
    }

    /** Each topic has one partition, so records keep the order in which they are sent and share one watermark. */
    public static JobHarness start(Supplier<Job> jobs, Disruption disruption) {
        return start(jobs, disruption, 1);
    }

    public static JobHarness start(Supplier<Job> jobs, Disruption disruption, int partitions) {
        if (partitions < 1) {
            throw new IllegalArgumentException("a topic needs at least one partition, not " + partitions);
        }
        return new JobHarness(jobs, disruption, partitions, Cluster.Past.NONE);
    }

    /**
     * Runs a job as {@code --until} does, over the records that an action sends beforehand. It has ended when this returns, so its outputs
     * can be taken, and its state is gone.
     *
     * @param untilMillis no event counts whose time is this or later, and every window closes that ends by then
     */
    public static JobHarness runUntil(Supplier<Job> jobs, long untilMillis, Consumer<JobHarness> sends) {
        JobHarness harness = new JobHarness(Cluster.Past.NONE, jobs, Disruption.NONE, 1);
        harness.gathering = true;
        sends.accept(harness);
        harness.gathering = false;
        long earliestStartMillis = untilMillis + EndOrder.latenessMillisOf(harness.job);
        harness.cluster.loop().setWallMillis(Math.max(earliestStartMillis, harness.latestStampMillis) + 1);
        harness.cluster.runUntil(untilMillis);
        return harness;
    }

    /** The codecs need not be the job's: others can write what a real producer would, or what it should not. */
    public <K, V> Input<K, V> input(String topic, Codec<K> keyCodec, Codec<V> valueCodec) {
        var _ = partitionerOf(topic);
        return new Input<>(this, topic, keyCodec, valueCodec);
    }

    /**
     * Has the job find all the records that the action sends waiting for it, as after an outage. That is far quicker for
     * many records, and counts as one event to a {@link Disruption}. An event sees only the changes of a broadcast table that were sent before it.
     */
    public void atOnce(Runnable sends) {
        change(() -> gather(sends));
    }

    /**
     * The job is stopped for a time, during which the action sends records. It then finds both that backlog and its overdue timers. As in
     * production, the job's own timers in processing time fire after those records, in every stage.
     */
    public void stoppedFor(Duration duration, Runnable sends) {
        if (gathering) {
            throw new IllegalStateException("the job cannot be stopped within atOnce(...) or stoppedFor(...)");
        }
        if (duration.isNegative()) {
            throw new IllegalArgumentException("a job cannot be stopped for " + duration);
        }
        long endMillis = nowMillis() + duration.toMillis();
        change(endMillis, () -> {
            gather(sends);
            cluster.loop().setWallMillis(endMillis);
        });
    }

    /** As {@code --abandon-state} does, lets the workers that a {@link Disruption} starts from now on lack a state or a field. */
    public void abandonState(String name) {
        cluster.abandonState(name);
    }

    /** The job's time of day, which starts at 0 and stands still unless it is advanced. */
    public long nowMillis() {
        return cluster.loop().wallMillis();
    }

    /** Moves the clock in one leap, and fires the timers that are then due. */
    public void advance(Duration duration) {
        advanceTo(nowMillis() + duration.toMillis());
    }

    public void advanceTo(long millis) {
        if (gathering) {
            throw new IllegalStateException(
                    "the clock cannot move within atOnce(...), since the job would not see it do so");
        }
        if (millis < nowMillis()) {
            throw new IllegalArgumentException("the clock is at " + nowMillis() + " and cannot go back to " + millis);
        }
        change(() -> cluster.loop().setWallMillis(millis));
    }

    /** The records that an output has gained since they were last taken, in the order published. */
    public <K, V> List<Map.Entry<K, V>> take(Output<K, V> output) {
        return take(output.topic(), output.keyCodec(), output.valueCodec());
    }

    public <K, V> List<Map.Entry<K, V>> take(String topic, Codec<K> keyCodec, Codec<V> valueCodec) {
        return takeEntries(topic).stream()
                .<Map.Entry<K, V>>map(record -> new AbstractMap.SimpleImmutableEntry<>(
                        decode(keyCodec, record.key()), decode(valueCodec, record.value())))
                .toList();
    }

    /** Like {@link #take}, with each record's headers. */
    public <K, V> List<OutputRecord<K, V>> takeRecords(Output<K, V> output) {
        return takeEntries(output.topic()).stream()
                .map(record -> new OutputRecord<K, V>(
                        Objects.requireNonNull(decode(output.keyCodec(), record.key())),
                        decode(output.valueCodec(), record.value()),
                        record.headers()))
                .toList();
    }

    /** Like {@link #take}, for a topic of dead letters or of late events. */
    public List<Reject> takeRejects(String topic) {
        return takeEntries(topic).stream().map(Reject::of).toList();
    }

    /**
     * A key's committed value, or null.
     *
     * @param stage its name, which is that of its input unless it was given another
     */
    public <T> @Nullable T state(String stage, Object key, ValueSpec<T> spec) {
        return state(stage, key, state -> state.state(spec).get());
    }

    public <T> List<T> state(String stage, Object key, ListSpec<T> spec) {
        return Objects.requireNonNullElse(
                state(stage, key, state -> state.state(spec).get()), List.of());
    }

    public <K, V> List<Map.Entry<K, V>> state(String stage, Object key, MapSpec<K, V> spec) {
        return Objects.requireNonNullElse(
                state(stage, key, state -> state.state(spec).entries()), List.of());
    }

    /** Looks at any of a key's state, as a view would. If the key has none and its codec is the job's own, this gives null. */
    public <T> @Nullable T state(String stage, Object key, Function<KeyState, @Nullable T> look) {
        return inspection.look(look, () -> read(stage, key));
    }

    /** The keys that have anything in a state, as {@code tidewater scan} finds them. Their order is by hash. */
    public <K> List<K> keys(String stage, Codec<K> keyCodec, StateSpec spec) {
        StateSpec stored = StoredState.of(keyedStage(stage)).getOrDefault(spec.name(), spec);
        Scan scan = new Scan(stage, Selection.allOf(stored, Selection.MAX_CELLS), new byte[0]);
        List<byte[]> keys = new ArrayList<>();
        for (Optional<Scan.Cursor> next = Optional.of(Scan.Cursor.START); next.isPresent(); ) {
            Scan.Cursor from = next.get();
            Scan.Page page = cluster.ask((client, then) -> client.scan(scan, from, then));
            for (Scan.Row row : page.rows()) {
                // A large key goes on in the next page.
                if (keys.isEmpty() || !Arrays.equals(keys.getLast(), row.key())) {
                    keys.add(row.key());
                }
            }
            next = page.next();
        }
        return keys.stream()
                .map(key -> Objects.requireNonNull(decode(keyCodec, key)))
                .toList();
    }

    /**
     * Changes a key's value as {@code tidewater mend} does, and so runs the stage's {@linkplain Stage.Builder#afterMend function} for that.
     *
     * @param value null to delete it
     * @throws IllegalArgumentException if the job refuses the change
     */
    public <T> void mend(String stage, Object key, ValueSpec<T> spec, @Nullable T value) {
        mend(
                stage,
                key,
                spec.name(),
                Optional.empty(),
                Optional.ofNullable(value).map(spec.codec()::encode));
    }

    /** The same for one entry of a map. */
    public <K, V> void mend(String stage, Object key, MapSpec<K, V> spec, K at, @Nullable V value) {
        byte[] entry = KeySpelling.CANONICAL.applyTo(spec.keyCodec()).encode(at);
        mend(
                stage,
                key,
                spec.name(),
                Optional.of(entry),
                Optional.ofNullable(value).map(spec.valueCodec()::encode));
    }

    /** What the stage's view answers to a read of a key. */
    public Optional<String> view(String stage, Object key) {
        return read(stage, key).map(json -> new String(json, StandardCharsets.UTF_8));
    }

    /** What the job's committed calls have added to a counter, on all the workers that it has had. */
    public long count(Counter counter) {
        return cluster.metrics().values().getOrDefault(counter, 0L).longValue();
    }

    /** What the job's latest committed call to set a gauge has set it to. */
    public OptionalDouble gauge(Gauge gauge) {
        Number value = cluster.metrics().values().get(gauge);
        return value == null ? OptionalDouble.empty() : OptionalDouble.of(value.doubleValue());
    }

    /** Has the job's worker exit in order, which closes its {@linkplain Job#using resources}. The job cannot be run afterwards. */
    public void stop() {
        cluster.stop();
    }

    void send(String topic, OutputRecords.Entry record, long timestampMillis) {
        byte[] key = record.key();
        latestStampMillis = Math.max(latestStampMillis, timestampMillis);
        Partitioner partitioner = partitionerOf(topic);
        int partition = key == null || partitioner == Partitioner.NONE
                ? sent++ % partitions
                : Keys.partition(partitioner, key, 0, key.length, partitions);
        change(() -> {
            keepOrderOfSending(topic);
            cluster.log().add(new Partition(topic, partition), record, timestampMillis);
        });
    }

    /** In a cluster, timestamps keep an event from seeing a later change of a broadcast table. Here the clock stands still. */
    private void keepOrderOfSending(String topic) {
        boolean isChange =
                job.broadcastTables().stream().anyMatch(table -> table.topic().equals(topic));
        if (isChange && hasWaitingEvents && cluster.isCreated()) {
            cluster.settle();
        }
        hasWaitingEvents = !isChange;
    }

    private void gather(Runnable sends) {
        sends.run();
        if (job.stages().stream().anyMatch(stage -> stage.tableLookup() != null)) {
            cluster.loop().standStill(SourceTime.PROMPT_MILLIS + 1);
        }
    }

    private void change(Runnable change) {
        change(nowMillis(), change);
    }

    /** @param restartMillis the time at which the worker that follows a crash begins */
    private void change(long restartMillis, Runnable change) {
        if (gathering) {
            change.run();
            return;
        }
        if (disruption == Disruption.MOVE) {
            cluster.move();
        }
        gathering = true;
        try {
            change.run();
        } finally {
            gathering = false;
            hasWaitingEvents = false;
        }
        if (disruption == Disruption.CRASH) {
            cluster.crashAtNextCommit(restartMillis);
        }
        cluster.settle();
    }

    private void mend(String stage, Object key, String state, Optional<byte[]> at, Optional<byte[]> value) {
        if (gathering) {
            throw new IllegalStateException(
                    "a key cannot be mended within atOnce(...), since the job does not run there");
        }
        Stage<?, ?> keyed = keyedStage(stage);
        Mending mending = new Mending(cluster, keyed, encodeKey(keyed, key), state, at);
        if (disruption == Disruption.MOVE) {
            cluster.move();
        }
        mending.make("mend-" + ++mendCount, value);
        cluster.settle();
    }

    private Optional<byte[]> read(String name, Object key) {
        Request.Read read = new Request.Read(name, encodeKey(keyedStage(name), key), Optional.empty(), false);
        return cluster.<ReadAnswer>ask((client, then) -> client.read(read, then))
                .view();
    }

    private Stage<?, ?> keyedStage(String name) {
        Stage<?, ?> stage = job.stages().stream()
                .filter(candidate -> candidate.name().equals(name))
                .findFirst()
                .orElseThrow(() -> unknown(
                        "stage", name, job.stages().stream().map(Stage::name).toList()));
        if (!stage.admitsState()) {
            throw new IllegalArgumentException("stage " + name + " is not keyed, so it has no state");
        }
        return stage;
    }

    private List<OutputRecords.Entry> takeEntries(String topic) {
        if (!job.outputTopics().contains(topic)) {
            throw unknown("output", topic, job.outputTopics());
        }
        List<OutputRecords.Entry> all = cluster.log().published(topic);
        List<OutputRecords.Entry> records = List.copyOf(all);
        all.clear();
        return records;
    }

    private Partitioner partitionerOf(String topic) {
        Map<String, Partitioner> inputs = new LinkedHashMap<>();
        job.stages().stream()
                .filter(stage -> !stage.isInternal())
                .forEach(stage -> inputs.putIfAbsent(stage.input(), stage.partitioner()));
        job.broadcastTables().forEach(table -> inputs.putIfAbsent(table.topic(), Partitioner.MURMUR2));
        Partitioner partitioner = inputs.get(topic);
        if (partitioner == null) {
            throw unknown("input", topic, List.copyOf(inputs.keySet()));
        }
        return partitioner;
    }

    @SuppressWarnings("unchecked")
    private static <K> byte[] encodeKey(Stage<K, ?> stage, Object key) {
        try {
            return KeySpelling.CANONICAL.keysOf(stage).encode((K) key);
        } catch (ClassCastException e) {
            throw new IllegalArgumentException(
                    "the keys of stage " + stage.name() + " are not of " + key.getClass(), e);
        }
    }

    private static <T> @Nullable T decode(Codec<T> codec, byte @Nullable [] bytes) {
        if (bytes == null) {
            return null;
        }
        return codec instanceof RemoteSchemaCodec<T>
                ? codec.decodeInput(bytes, 0, bytes.length)
                : codec.decode(bytes, 0, bytes.length);
    }

    private static IllegalArgumentException unknown(String kind, String name, List<String> known) {
        return new IllegalArgumentException("the job has no " + kind + " called " + name + "; it has " + known);
    }
}
