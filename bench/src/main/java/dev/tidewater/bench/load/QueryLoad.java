package dev.tidewater.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tidewater.bench.check.Answers;
import dev.tidewater.bench.check.DueResults;
import dev.tidewater.bench.check.Findings;
import dev.tidewater.bench.check.Timeline;
import dev.tidewater.bench.engine.BenchException;
import dev.tidewater.bench.engine.Credentials;
import dev.tidewater.bench.query.Query;
import dev.tidewater.bench.query.Row;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.common.TopicPartition;

/**
 * Sends a {@link Query}'s events and checks its results. A sender and a receiver only note the time and queue their work
 * for a third thread, so that the model's own pauses, as when it closes a large window, are in nobody's latency.
 */
public final class QueryLoad implements Workload {
    private static final ObjectMapper JSON = new ObjectMapper()
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    private static final long IDLE_NANOS = 500_000;
    private static final Duration POLL = Duration.ofMillis(100);
    private static final int MAX_QUEUED = 1_000_000;
    private static final int HISTORY_WINDOW = 200_000;

    private final Query query;
    private final int partitions;
    private final List<TopicPartition> outputs;
    private final Brokers brokers;
    private final KafkaProducer<byte[], byte[]> producer;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final Findings findings = new Findings();
    private final Threads threads = new Threads();
    private final DueResults results;

    /** An event is queued before it is sent, so the checker meets it before any of its results. */
    private final BlockingQueue<Runnable> checks = new LinkedBlockingQueue<>(MAX_QUEUED);

    private final Map<TopicPartition, Long> checkedOffsets = new ConcurrentHashMap<>();
    private final AtomicLong eventsSent = new AtomicLong();
    private final AtomicLong eventsChecked = new AtomicLong();
    private final AtomicLong peakEntries = new AtomicLong();
    private volatile Feed.Pace pace = _ -> Feed.Pace.NOT_YET;
    private volatile long sendUntil;
    private volatile long firstLiveMicros = Long.MAX_VALUE;
    private boolean ended;

    /** @param queryFor makes the query, given how many partitions the topics have */
    public QueryLoad(
            String output, IntFunction<Query> queryFor, String bootstrap, Credentials credentials, Duration linger)
            throws InterruptedException {
        Kafka kafka = new Kafka(bootstrap, credentials);
        brokers = new Brokers(kafka);
        partitions = brokers.partitionCount(output);
        query = queryFor.apply(partitions);
        List<Integer> numbers = IntStream.range(0, partitions).boxed().toList();
        outputs = Kafka.partitions(numbers, output);
        List<TopicPartition> all = new ArrayList<>(outputs);
        query.inputs().forEach(input -> all.addAll(Kafka.partitions(numbers, input)));
        if (brokers.endOffsets(all).values().stream().anyMatch(end -> end > 0)) {
            throw new BenchException("the job's topics at " + bootstrap + " have been used; the model needs a new job");
        }
        results = new DueResults(query, partitions, findings);
        producer = kafka.producer(linger);
        consumer = kafka.consumer(outputs);
        threads.repeat("sender", this::sendStep);
        threads.repeat("receiver", this::receiveStep);
        threads.repeat("checker", this::checkStep);
        threads.repeat("entries", this::measureStep);
    }

    /** The partition of a key, as Kafka's own producer chooses it. */
    public static int partitionOf(long key, int partitions) {
        return BuiltInPartitioner.partitionForKey(Long.toString(key).getBytes(US_ASCII), partitions);
    }

    public long eventsSent() {
        return eventsSent.get();
    }

    /** The most entries that the job has had to hold, by a look each second. */
    public long peakEntries() {
        return peakEntries.get();
    }

    @Override
    public String inputTopic() {
        return query.inputs().getFirst();
    }

    @Override
    public String outputTopic() {
        return outputs.getFirst().topic();
    }

    @Override
    public Findings findings() {
        return findings;
    }

    @Override
    public List<Timeline> timelines() {
        return List.of(results.timeline());
    }

    @Override
    public long sendHistory() {
        Feed.Pace windowed = Feed.Pace.windowed(results.timeline(), HISTORY_WINDOW);
        pace = now -> checks.size() < HISTORY_WINDOW ? windowed.takeDue(now) : Feed.Pace.NOT_YET;
        sendUntil = query.historyEvents();
        return sendUntil;
    }

    @Override
    public long eventsDone() {
        return eventsChecked.get();
    }

    @Override
    public void give(Cue cue) {
        switch (cue) {
            case Cue.StartClock(long micros) -> firstLiveMicros = micros;
            case Cue.Live(long startMicros, double rate) -> {
                pace = Feed.Pace.scheduled(startMicros, _ -> rate);
                sendUntil = Long.MAX_VALUE;
            }
            case Cue.End _ -> {
                sendUntil = 0;
                ended = true;
            }
            case Cue.Ready _ -> {}
            case Cue.QuarterHour _,
                    Cue.FastClock _,
                    Cue.Backlog _,
                    Cue.Sweep _,
                    Cue.Surges _,
                    Cue.Redraw _,
                    Cue.Calm _,
                    Cue.Spread _,
                    Cue.Stop _ -> throw new IllegalArgumentException(cue + " is only for the metering job");
        }
    }

    @Override
    public boolean hasEnded() {
        return ended;
    }

    @Override
    public long firstLiveSecond() {
        return firstLiveMicros / Timeline.MICROS_PER_SECOND;
    }

    @Override
    public boolean idle() {
        long events = eventsSent.get();
        return events >= sendUntil && eventsChecked.get() == events && answered() == sent();
    }

    @Override
    public BooleanSupplier outputsChecked() throws InterruptedException {
        Map<TopicPartition, Long> ends = brokers.endOffsets(outputs);
        return () -> ends.entrySet().stream()
                .allMatch(end -> checkedOffsets.getOrDefault(end.getKey(), 0L) >= end.getValue());
    }

    @Override
    public void requireHealthy() {
        threads.requireHealthy();
    }

    @Override
    public Answers finish() throws InterruptedException {
        threads.stop();
        checks.forEach(Runnable::run);
        results.settle();
        producer.close(Duration.ZERO);
        consumer.close();
        brokers.close();
        return new Answers(sent(), 0, 0, 0, findings.count(), findings.missing(), findings.examples());
    }

    private void sendStep() throws InterruptedException {
        long nowMicros = WallClock.micros();
        long scheduledMicros = eventsSent.get() < sendUntil ? pace.takeDue(nowMicros) : Feed.Pace.NOT_YET;
        if (scheduledMicros == Feed.Pace.NOT_YET) {
            LockSupport.parkNanos(IDLE_NANOS);
            return;
        }
        Row event = query.event(eventsSent.getAndIncrement());
        int partition = partitionOf(event.key(), partitions);
        checks.put(() -> {
            results.sending(event, partition, scheduledMicros, nowMicros);
            eventsChecked.incrementAndGet();
        });
        byte[] key = Long.toString(event.key()).getBytes(US_ASCII);
        var _ = producer.send(
                new ProducerRecord<>(event.topic(), partition, key, encode(event.value())), (_, error) -> {
                    if (error != null) {
                        threads.fail(error);
                    }
                });
    }

    private void receiveStep() throws InterruptedException {
        ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
        long nowMicros = WallClock.micros();
        checks.put(() -> {
            records.forEach(record -> check(record, nowMicros));
            records.nextOffsets().forEach((partition, next) -> checkedOffsets.put(partition, next.offset()));
        });
    }

    private void checkStep() throws InterruptedException {
        Runnable check = checks.poll(POLL.toMillis(), TimeUnit.MILLISECONDS);
        if (check != null) {
            check.run();
        }
    }

    private void measureStep() throws InterruptedException {
        Thread.sleep(900);
        checks.put(() -> peakEntries.accumulateAndGet(query.liveEntries(), Math::max));
    }

    private void check(ConsumerRecord<byte[], byte[]> record, long nowMicros) {
        Row result;
        try {
            long key = Long.parseLong(new String(record.key(), US_ASCII));
            result = new Row(record.topic(), key, JSON.readValue(record.value(), query.resultType()));
        } catch (IOException | RuntimeException e) {
            findings.add("offset " + record.offset() + " of partition " + record.partition() + " is no result: " + e);
            return;
        }
        results.received(result, nowMicros);
    }

    private static byte[] encode(Record value) {
        try {
            return JSON.writeValueAsBytes(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
