package dev.tidewater.adapters.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tidewater.api.Header;
import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.BrokerClock;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Log.Compression;
import dev.tidewater.engine.port.LogContract;
import dev.tidewater.engine.port.Moment;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.RoundTrip;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The port's contract on a real broker, and what only Kafka's own clients can put in a topic or see in one. */
@Timeout(120)
class KafkaLogIT extends LogContract {
    private static KafkaFixture kafka;

    @BeforeAll
    static void startKafka(@TempDir Path directory) throws IOException {
        kafka = new KafkaFixture(
                directory,
                1,
                "log.cleaner.backoff.ms=100",
                "producer.id.expiration.check.interval.ms=100",
                // The default from Kafka 4.0 on. Before, there is no limit.
                "log.message.timestamp.after.max.ms=3600000");
    }

    @AfterAll
    static void stopKafka() {
        kafka.close();
    }

    /** A topic may lose its limit on old stamps while a question about its broker's clock is on its way. */
    @ParameterizedTest
    @CsvSource({"message.timestamp.type, CreateTime", "message.timestamp.type, LogAppendTime", "cleanup.policy, compact"
    })
    void theBatchThatAsksForABrokersTimeIsNotWrittenEvenIfItsStampIsTaken(String setting, String value) {
        Partition partition = new Partition(kafka.createTopic(1, Map.of(setting, value)), 0);
        extent(partition);
        Timers timers = new Timers();
        Connections connections = new Connections(new AdminClientConfig(kafka.config), timers);
        Brokers brokers = new Brokers(KafkaLog.bootstrapAddresses(new AdminClientConfig(kafka.config)), connections);
        Routes routes = new Routes(brokers, connections, timers);
        Writes writes = new Writes(Lane.PUBLISH, routes, connections, new BrokerClock(() -> new Moment(0, 0)), timers);
        IoThread io = new IoThread(kafka.loop, timers, connections, () -> {
            writes.dispatch();
            routes.dispatch();
        });
        io.start();
        try {
            Result<Position> answer =
                    settle(then -> io.submit(() -> writes.add(partition, 1, Batches::unwritable, () -> false, then)));

            assertThat(answer.toString()).contains("INVALID_PRODUCER_EPOCH");
        } finally {
            io.close();
        }
        assertThat(extent(partition).end()).isZero();
    }

    @Test
    void aBrokerThatGetsNoOtherCallIsTimedByPings() {
        extent(newPartition());
        Set<String> broker = Set.of(kafka.config.get("bootstrap.servers"));
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
        int quickReadings = 0;
        while (quickReadings < 20 && System.nanoTime() < deadlineNanos) {
            List<RoundTrip> trips = valueOf(this.<List<RoundTrip>>settle(then -> log().timeBrokers(broker, then)));
            quickReadings += trips.stream().anyMatch(trip -> !trip.isSlow()) ? 1 : 0;
        }

        assertThat(quickReadings).isEqualTo(20);
    }

    @Test
    void aBatchThatWaitedThroughASuspensionIsNotSent() {
        Partition partition = newPartition();
        long producer = newProducerId();
        // Each reading finds that the machine has slept for another minute.
        AtomicLong wallMillis = new AtomicLong(System.currentTimeMillis() - 86_400_000);
        ByteWriter record = new ByteWriter(64);
        OutputRecords.write(record, new byte[1], new byte[1]);

        try (KafkaLog log = KafkaLog.connect(kafka.config, kafka.loop, () -> wallMillis.addAndGet(60_000))) {
            Result<Position> result = kafka.call(then ->
                    log.publish(partition, producer, 0, 1, record.toArray(), Compression.QUICK, log.nowMillis(), then));

            assertThat(result.toString()).contains("NOT_SENT", "is not keeping up");
        }
        assertThat(readToEnd(partition, 0)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void readsWhatKafkasProducerWroteAmongUncompressedBatches(String compression) {
        Partition partition = newPartition();
        append(partition, "before");
        List<Seen> sent = IntStream.range(1, 5000)
                .mapToObj(n -> new Seen(
                        n, 1_000_000 - n, n % 7 == 0 ? null : "key" + n, n % 11 == 0 ? null : "v".repeat(n % 900)))
                .toList();
        try (KafkaProducer<String, String> producer = kafka.producer(Map.of("compression.type", compression))) {
            for (Seen each : sent) {
                ProducerRecord<String, String> record =
                        new ProducerRecord<>(partition.topic(), 0, each.timestamp(), each.key(), each.value());
                record.headers().add("trace", new byte[3]);
                producer.send(record);
            }
        }
        append(partition, "after");

        List<Seen> seen = new ArrayList<>();
        for (long next = 0; next <= 5000; ) {
            Records records = valueOf(read(partition, next, 20_000));
            seen.addAll(decode(records));
            next = records.nextOffset();
        }

        assertThat(seen.subList(1, seen.size() - 1)).isEqualTo(sent);
        assertThat(List.of(seen.getFirst().value(), seen.getLast().value())).containsExactly("before", "after");
        assertThat(readToEnd(partition, 1234).getFirst()).isEqualTo(sent.get(1233));
    }

    /** It goes by the order of the answers. The backlog's reads fit one response, and take seconds to unpack. */
    @Test
    void aBacklogOfSmallCompressedBatchesHoldsUpNeitherTheJournalNorANewOwnersFirstRead() {
        String topic = kafka.createTopic(50, Map.of("flush.messages", Long.toString(Long.MAX_VALUE)));
        List<Partition> backlog = IntStream.range(0, 50)
                .mapToObj(index -> new Partition(topic, index))
                .toList();
        Partition journal = newPartition();
        Partition fresh = newPartition();
        append(journal, "first");
        append(fresh, "new");
        try (KafkaProducer<String, String> producer =
                kafka.producer(Map.of("compression.type", "zstd", "batch.size", "0"))) {
            for (int round = 0; round < 1100; round++) {
                backlog.forEach(each -> producer.send(new ProducerRecord<>(topic, each.index(), "key", "value")));
            }
        }
        Map<Partition, Long> offsets = new HashMap<>();
        for (Partition each : backlog) {
            offsets.put(
                    each,
                    valueOf(this.<Records>settle(then -> readInput(each, 0, then)))
                            .nextOffset());
        }
        AtomicInteger answered = new AtomicInteger();
        CompletableFuture<Integer> answeredBeforeTheOthers = new CompletableFuture<>();
        Runnable readFresh = () -> readInput(fresh, 0, _ -> answeredBeforeTheOthers.complete(answered.get()));
        Runnable readJournal = () -> log().read(journal, 0, READ_BYTES, _ -> readFresh.run());

        kafka.loop.execute(() -> offsets.forEach((partition, offset) -> readInput(partition, offset, _ -> {
            if (answered.incrementAndGet() == 1) {
                log().append(journal, new byte[1], _ -> readJournal.run());
            }
        })));

        Awaitility.await().atMost(Duration.ofSeconds(60)).until(() -> answered.get() == backlog.size());
        assertThat(KafkaFixture.await(answeredBeforeTheOthers)).isLessThan(backlog.size());
    }

    private void readInput(Partition partition, long offset, Consumer<Result<Records>> then) {
        log().readOn(partition, offset, Records.NO_EPOCH, 1 << 20, then);
    }

    @Test
    void aReadThatNamesATopicIdNeverReturnsTheRecordsOfALaterTopic() throws Exception {
        Partition byName = newPartition();
        String topic = byName.topic();
        Partition original = new Partition(topic, 0, idOf(topic));
        append(original, "old");
        assertThat(readToEnd(original, 0)).extracting(Seen::value).containsExactly("old");

        kafka.admin.deleteTopics(List.of(topic)).all().get();
        kafka.admin
                .createTopics(List.of(new NewTopic(topic, 1, (short) 1)))
                .all()
                .get();
        try (KafkaProducer<String, String> producer = kafka.producer(Map.of())) {
            producer.send(new ProducerRecord<>(topic, "new")).get();
        }

        assertThat(faultOf(read(original, 0, READ_BYTES))).isEqualTo(Result.Fault.RECREATED);
        assertThat(faultOf(this.<Long>settle(then -> log().append(original, new byte[1], then))))
                .isEqualTo(Result.Fault.RECREATED);
        assertThat(readToEnd(new Partition(topic, 0, idOf(topic)), 0))
                .extracting(Seen::value)
                .containsExactly("new");
    }

    private TopicId idOf(String topic) {
        return valueOf(this.<Log.TopicInfo>settle(then -> log().describeTopic(topic, then)))
                .id();
    }

    @Test
    void leavesOutAbortedTransactionsAndStopsAtAnOpenOne() {
        Partition partition = newPartition();
        long producerId = newProducerId();
        try (KafkaProducer<String, String> producer = kafka.producer(Map.of("transactional.id", partition.topic()))) {
            producer.initTransactions();
            beginWith(producer, partition, "aborted");
            append(partition, "plain");
            producer.send(new ProducerRecord<>(partition.topic(), "aborted too"));
            producer.flush();
            producer.abortTransaction();
            beginWith(producer, partition, "committed");
            producer.commitTransaction();
            beginWith(producer, partition, "open");
            valueOf(publish(partition, producerId, 0, "behind"));

            Records stable = valueOf(read(partition, 0, READ_BYTES));
            assertThat(decode(stable)).extracting(Seen::value).containsExactly("plain", "committed");
            assertThat(valueOf(read(partition, stable.nextOffset(), READ_BYTES)).count())
                    .isZero();
            assertThat(lastSequence(partition, producerId)).hasValue(0);

            producer.commitTransaction();
        }
        assertThat(readToEnd(partition, 2)).extracting(Seen::value).containsExactly("committed", "open", "behind");
    }

    @Test
    void readsAcrossTheGapsThatCompactionLeaves() {
        String topic = kafka.createTopic(
                1, Map.of("cleanup.policy", "compact", "segment.ms", "1000", "min.cleanable.dirty.ratio", "0"));
        try (KafkaProducer<String, String> producer = kafka.producer(Map.of())) {
            Stream.of("a", "b", "b", "b").forEach(key -> producer.send(new ProducerRecord<>(topic, 0, 1L, key, "old")));
            producer.flush();
            // Each of these is stamped so much later that it closes the segment before it.
            producer.send(new ProducerRecord<>(topic, 0, 10_000L, "b", "new"));
            producer.flush();
            producer.send(new ProducerRecord<>(topic, 0, 20_000L, "c", "new"));
        }
        Partition partition = new Partition(topic, 0);

        Awaitility.await()
                .atMost(Duration.ofSeconds(60))
                .untilAsserted(() -> assertThat(readToEnd(partition, 0))
                        .extracting(Seen::offset, Seen::key)
                        .containsExactly(tuple(0L, "a"), tuple(4L, "b"), tuple(5L, "c")));
        assertThat(readToEnd(partition, 2)).extracting(Seen::offset).containsExactly(4L, 5L);
    }

    @Test
    void anAppendOfAClientThatSleptWhileItsTopicWasReplacedIsNotAcknowledged() {
        String topic = newPartition().topic();
        Partition original = new Partition(topic, 0, idOf(topic));
        AtomicBoolean sleeps = new AtomicBoolean();
        // The client reads its clock once it has found the leader, and before the request leaves.
        LongSupplier wallMillis = () -> {
            if (sleeps.getAndSet(false)) {
                replaceByOneWithARecord(topic);
            }
            return System.currentTimeMillis();
        };

        try (KafkaLog log = KafkaLog.connect(kafka.config, kafka.loop, wallMillis)) {
            valueOf(this.<Long>settle(then -> log.append(original, new byte[1], then)));
            sleeps.set(true);
            CompletableFuture<Result<Long>> answer = new CompletableFuture<>();
            log.append(original, new byte[1], answer::complete);

            assertThat(answer.orTimeout(60, TimeUnit.SECONDS).join()).isInstanceOf(Result.Failed.class);
            assertThat(sleeps).isFalse();
        }
    }

    @Test
    void aTrimOfAClientThatSleptWhileItsTopicWasReplacedDeletesNothing() {
        String topic = newPartition().topic();
        Partition original = new Partition(topic, 0, idOf(topic));
        AtomicBoolean sleeps = new AtomicBoolean();
        AtomicReference<Runnable> onWaking = new AtomicReference<>(() -> {});
        LongSupplier wallMillis = () -> {
            if (sleeps.getAndSet(false)) {
                replaceByOneWithARecord(topic);
                onWaking.get().run();
            }
            return System.currentTimeMillis();
        };

        try (KafkaLog log = KafkaLog.connect(kafka.config, kafka.loop, wallMillis)) {
            valueOf(this.<Long>settle(then -> log.append(original, new byte[1], then)));
            CompletableFuture<Result<Result.Done>> answer = new CompletableFuture<>();
            onWaking.set(() -> log.trim(original, 1, answer::complete));
            sleeps.set(true);
            // This puts the client's own thread to sleep, and does not reach the topic.
            log.append(newPartition(), new byte[1], _ -> {});

            assertThat(answer.orTimeout(60, TimeUnit.SECONDS).join()).isInstanceOf(Result.Failed.class);
            assertThat(extent(new Partition(topic, 0, idOf(topic))).start()).isZero();
        }
    }

    private static void replaceByOneWithARecord(String topic) {
        KafkaFixture.await(kafka.admin
                .deleteTopics(List.of(topic))
                .all()
                .toCompletionStage()
                .toCompletableFuture());
        KafkaFixture.await(kafka.admin
                .createTopics(List.of(new NewTopic(topic, 1, (short) 1)))
                .all()
                .toCompletionStage()
                .toCompletableFuture());
        try (KafkaProducer<String, String> producer = kafka.producer(Map.of())) {
            var _ = producer.send(new ProducerRecord<>(topic, "new"));
        }
    }

    @Test
    void anOutputThatIgnoresItsSendersStampsCannotBeGuardedUntilThatIsChanged() {
        String topic = kafka.createTopic(1, Map.of("message.timestamp.type", "LogAppendTime"));
        extent(new Partition(topic, 0));
        assertThat(guard(topic).orElseThrow()).contains(topic, "set message.timestamp.type=CreateTime");

        kafka.setConfig(topic, "message.timestamp.type", "CreateTime");
        assertThat(guard(topic)).isEmpty();
    }

    @Test
    void guardingLowersALimitOnOldStampsOnlyIfItIsOverAQuarterOfTheExpiry() {
        String limit = "message.timestamp.before.max.ms";
        String lax = kafka.createTopic(1, Map.of(limit, "21600001"));
        String strict = kafka.createTopic(1, Map.of(limit, "21600000"));
        for (String topic : List.of(strict, lax)) {
            extent(new Partition(topic, 0));
            assertThat(guard(topic)).isEmpty();
        }

        Awaitility.await().until(() -> kafka.getConfig(lax, limit).equals("300000"));
        assertThat(kafka.getConfig(strict, limit)).isEqualTo("21600000");
    }

    @Test
    void aTopicThatMayNotBeChangedIsOnlyChecked() {
        String topic = newPartition().topic();

        assertThat(valueOf(this.<Optional<String>>settle(then -> log().guardOutput(topic, false, then)))
                        .orElseThrow())
                .contains("set message.timestamp.before.max.ms=300000");
        assertThat(kafka.getConfig(topic, "message.timestamp.before.max.ms")).isEqualTo("" + Long.MAX_VALUE);
    }

    private Optional<String> guard(String topic) {
        return valueOf(settle(then -> log().guardOutput(topic, true, then)));
    }

    @Test
    void givesTheBrokersStampWhereTheTopicAsksForIt() {
        String topic = kafka.createTopic(1, Map.of("message.timestamp.type", "LogAppendTime"));
        long before = nowMillis();
        try (KafkaProducer<String, String> producer = kafka.producer(Map.of())) {
            producer.send(new ProducerRecord<>(topic, 0, 5L, "k", "v"));
        }

        assertThat(readToEnd(new Partition(topic, 0), 0).getFirst().timestamp()).isBetween(before, nowMillis());
        Result<Records> read = settle(then -> log().read(new Partition(topic, 0), 0, 1 << 20, then));
        assertThat(read.map(Records::areStampedByBroker)).isEqualTo(Result.ok(true));
    }

    @Test
    void kafkasConsumerSeesPublishedHeaders() {
        Partition partition = newPartition();
        long producerId = newProducerId();
        ByteWriter out = new ByteWriter(64);
        OutputRecords.write(
                out, new OutputRecords.Entry(null, "v".getBytes(UTF_8), List.of(new Header("reason", "späť"))));
        valueOf(settlePublish(then ->
                log().publish(partition, producerId, 0, 1, out.toArray(), Compression.QUICK, log().nowMillis(), then)));

        Map<String, Object> config = new HashMap<>(kafka.config);
        config.putAll(Map.of("isolation.level", "read_committed", "auto.offset.reset", "earliest"));
        try (var consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(new TopicPartition(partition.topic(), 0)));
            ConsumerRecord<String, String> record =
                    consumer.poll(Duration.ofSeconds(30)).iterator().next();

            assertThat(record.value()).isEqualTo("v");
            assertThat(record.headers().lastHeader("reason").value())
                    .asString(UTF_8)
                    .isEqualTo("späť");
        }
    }

    @Test
    void keysBelongWhereKafkasProducerPutsThem() {
        List<Partition> partitions = newPartitions(7);
        try (KafkaProducer<String, String> producer = kafka.producer(Map.of())) {
            IntStream.range(0, 500)
                    .forEach(n -> producer.send(
                            new ProducerRecord<>(partitions.getFirst().topic(), n + "é".repeat(n % 9), "")));
        }

        int checked = 0;
        for (Partition partition : partitions) {
            for (Seen seen : readToEnd(partition, 0)) {
                byte[] key = seen.key().getBytes(UTF_8);
                assertThat(Keys.partition(Partitioner.MURMUR2, key, 0, key.length, 7))
                        .isEqualTo(partition.index());
                checked++;
            }
        }
        assertThat(checked).isEqualTo(500);
    }

    @Test
    void recordsAndSequencesOutliveABrokerThatIsKilled() throws IOException {
        Partition partition = newPartition();
        long producerId = newProducerId();
        valueOf(publish(partition, producerId, 0, "a"));

        kafka.brokers.getFirst().kill();
        Result<Long> whileDown = await(start(then -> log().append(partition, new byte[1], then)));
        kafka.brokers.getFirst().restart();

        assertThat(faultOf(whileDown)).isEqualTo(Result.Fault.UNAVAILABLE);
        assertThat(lastSequence(partition, producerId)).hasValue(0);
        valueOf(publish(partition, producerId, 0, "a"));
        valueOf(publish(partition, producerId, 1, "b"));
        assertThat(values(partition)).containsExactly("a", "b");
    }

    private static void beginWith(KafkaProducer<String, String> producer, Partition partition, String value) {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>(partition.topic(), value));
        producer.flush();
    }

    @Override
    protected Log log() {
        return kafka.log;
    }

    @Override
    protected String createTopic(int partitions) {
        return kafka.createTopic(partitions);
    }

    @Override
    protected String createJournal() {
        return kafka.createTopic(1, TopicSettings.forNewTopic(TopicUse.COMMITS, 1));
    }

    @Override
    protected Log logWithClockOffBy(Duration skew) {
        return kafka.logWithClockOffBy(skew);
    }

    @Override
    protected void onLoop(Runnable action) {
        kafka.loop.execute(action);
    }

    @Override
    protected <T> T await(CompletableFuture<T> answer) {
        return KafkaFixture.await(answer);
    }

    @Override
    protected long nowMillis() {
        return System.currentTimeMillis();
    }

    @Override
    protected void setMaxMessageBytes(String topic, int bytes) {
        kafka.setConfig(topic, "max.message.bytes", Integer.toString(bytes));
    }
}
