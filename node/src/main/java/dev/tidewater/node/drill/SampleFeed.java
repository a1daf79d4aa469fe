package dev.tidewater.node.drill;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.memory.MemoryLog;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Topics;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** Puts a job's samples in its input a few at a time, as traffic comes, and no faster than they are processed. */
final class SampleFeed {
    private static final Duration INTERVAL = Duration.ofMillis(1);
    private static final int SAMPLES_PER_INTERVAL = 20;
    private static final int MOST_UNPROCESSED = 20_000;

    /** Compiled code leaves out the handlers of exceptions that it has never seen, and is thrown away at the first. */
    private static final int SAMPLES_PER_SPOILT_ONE = 251;

    private final Job job;
    private final MemoryLog log;
    private final Loop loop;
    private final int partitions;
    private final SplittableRandom random = new SplittableRandom(0);
    private final List<Stage<?, ?>> fed;
    private long next;
    private long added;
    private long limit;
    private byte[] lastKey = {1};

    SampleFeed(Job job, MemoryLog log, Loop loop, int partitions) {
        this.job = job;
        this.log = log;
        this.loop = loop;
        this.partitions = partitions;
        this.fed = withSamples(job);
    }

    /** The job itself, or one that at least exercises the engine if the job has no samples. */
    static Job drillable(Job job) {
        if (!withSamples(job).isEmpty()) {
            return job;
        }
        ValueSpec<Long> count = new ValueSpec<>("count", Codecs.LONG);
        MapSpec<Long, Long> recent = new MapSpec<>("recent", Codecs.LONG, Codecs.LONG);
        Output<Long, Long> counts = Output.upserts("counts", Codecs.LONG, Codecs.LONG);
        return Job.reading("numbers", Codecs.LONG, Codecs.LONG)
                .writing(counts)
                .warmingUpOn(number -> Map.entry(number * 7919 % 20_000, number))
                .process((key, number, context) -> {
                    long seen = context.state(count).orElse(0L) + 1;
                    context.state(count).set(seen);
                    context.state(recent).put(seen % 16, number);
                    context.emit(
                            counts,
                            key,
                            number % 64 == 0 ? context.state(recent).entries().size() : seen);
                });
    }

    void keepAheadOf(JobStatus status) {
        boolean started = limit > 0;
        long[] processed = new long[partitions * job.stages().size()];
        Arrays.setAll(
                processed,
                partition -> status.workers().stream()
                        .flatMap(worker -> worker.ranges().stream())
                        .filter(range -> range.range().partition() == partition)
                        .mapToLong(range -> Math.max(0, range.offset()))
                        .min()
                        .orElse(0));
        for (int partition = 0; partition < processed.length; partition++) {
            String topic = new Topics(Drill.NAME).inputOf(job.stages().get(partition / partitions));
            log.trim(new Partition(topic, partition % partitions), processed[partition], done -> {});
        }
        limit = MOST_UNPROCESSED
                + IntStream.range(0, processed.length)
                        .filter(partition -> fed.contains(job.stages().get(partition / partitions)))
                        .mapToLong(partition -> processed[partition])
                        .sum();
        if (!started) {
            feed();
        }
    }

    byte[] someKey() {
        return lastKey;
    }

    /** They are fed in step, or the event time of one would hold back what the others send. */
    private static List<Stage<?, ?>> withSamples(Job job) {
        return job.stages().stream()
                .filter(stage -> !stage.isInternal() && stage.samples() != null)
                .toList();
    }

    private void feed() {
        for (int i = 0; i < SAMPLES_PER_INTERVAL && added < limit; i++) {
            add(fed.get((int) (next % fed.size())), next / fed.size());
            next++;
        }
        loop.schedule(INTERVAL, this::feed);
    }

    private <K, V> void add(Stage<K, V> typed, long number) {
        LongFunction<Map.Entry<K, V>> samples = Objects.requireNonNull(typed.samples());
        Map.Entry<K, V> sample = samples.apply(number);
        lastKey = typed.keyCodec().encode(sample.getKey());
        byte[] value = typed.valueCodec().encode(sample.getValue());
        add(typed, lastKey, value);
        if (number % SAMPLES_PER_SPOILT_ONE == 0) {
            spoil(lastKey, typed.keyCodec()).ifPresent(badKey -> add(typed, badKey, value));
            spoil(value, typed.valueCodec()).ifPresent(badValue -> add(typed, lastKey, badValue));
        }
    }

    private void add(Stage<?, ?> stage, byte[] key, byte[] value) {
        Partitioner partitioner = stage.partitioner() == Partitioner.NONE ? Partitioner.MURMUR2 : stage.partitioner();
        int partition = Keys.partition(partitioner, key, 0, key.length, partitions);
        log.add(new Partition(stage.input(), partition), key, value);
        added++;
    }

    /** Empty unless the codec rejects the result: the job's function is given nothing that its author did not make. */
    private Optional<byte[]> spoil(byte[] bytes, Codec<?> codec) {
        byte[] copy = Arrays.copyOf(bytes, bytes.length + random.nextInt(2));
        if (copy.length > 0) {
            copy[random.nextInt(copy.length)] = (byte) random.nextInt();
        }
        try {
            var _ = codec.decode(copy, 0, copy.length);
            return Optional.empty();
        } catch (BadRecordException rejected) {
            return Optional.of(copy);
        } catch (RuntimeException wouldHoldTheRange) {
            return Optional.empty();
        }
    }
}
