package dev.tidewater.adapters.kafka;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.port.Binding;
import dev.tidewater.engine.port.BrokerClock;
import dev.tidewater.engine.port.ClockGap;
import dev.tidewater.engine.port.LateCopy;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Moment;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.ProducerTrace;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.RoundTrip;
import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.protocol.Topics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.utils.Utils;

/**
 * The {@link Log} on a Kafka cluster. Calls return at once, and their answers run on the loop. An array passed in must
 * not change until its call is answered. Calls that are open when the log is closed get no answer.
 */
public final class KafkaLog implements Log, AutoCloseable {
    private final BrokerClock clock;
    private final Timers timers = new Timers();
    private final Connections connections;
    private final Brokers brokers;
    private final Routes routes;
    private final Offsets offsets;
    private final Trims trims;
    private final Unpackers unpackers = new Unpackers(this::onIoThread, timers);
    private final NearbyReplicas nearby;
    private final Reads reads;
    private final Writes appends;
    private final Writes controlAppends;
    private final Writes publishes;
    private final ClusterRequests cluster;
    private final SettingsChecks settings;
    private final OutputGuards guards;
    private final BoundWrites boundWrites;
    private final PartitionProbes probes;
    private final Compressors compressors;
    private final SharedRequests<ProducerFences.Fence, Boolean> fences;
    private final SharedRequests<ProducerStates.Of, List<ProducerState>> producers;
    private final BatchFetches fetches;
    private final SharedScans scans;
    private final IoThread io;

    private KafkaLog(AdminClientConfig config, Executor loop, BrokerClock clock) {
        this.clock = clock;
        List<Endpoint> bootstrap = bootstrapAddresses(config);
        Optional<Long> statedExpiry = OutputGuards.statedExpiryIn(config.originals());
        connections = new Connections(config, timers);
        brokers = new Brokers(bootstrap, connections);
        routes = new Routes(brokers, connections, timers);
        cluster = new ClusterRequests(brokers, connections, timers);
        InSyncReplicas inSync = new InSyncReplicas(cluster, timers);
        routes.alsoTell(inSync::learn);
        offsets = new Offsets(routes, connections, inSync, timers);
        trims = new Trims(routes, offsets, connections);
        Optional<String> rack = Optional.ofNullable(config.originals().get(CommonClientConfigs.CLIENT_RACK_CONFIG))
                .map(name -> name.toString().strip())
                .filter(name -> !name.isEmpty());
        nearby = new NearbyReplicas(rack, timers::nowMillis);
        routes.alsoTell(nearby::learn);
        reads = new Reads(routes, nearby, offsets, connections, timers, unpackers);
        appends = new Writes(Lane.APPEND, routes, connections, clock, timers);
        controlAppends = new Writes(Lane.CONTROL, routes, connections, clock, timers);
        publishes = new Writes(Lane.PUBLISH, routes, connections, clock, timers);
        settings = new SettingsChecks(brokers, connections);
        guards = new OutputGuards(brokers, connections, statedExpiry);
        boundWrites = new BoundWrites(
                routes,
                new PublishSockets(routes, connections, timers),
                new LeaderClocks(routes, connections, guards, clock, timers),
                publishes,
                clock);
        probes = new PartitionProbes(brokers, connections, timers, settings);
        compressors = new Compressors(config.originals());
        fences = new SharedRequests<>(new ProducerFences(connections));
        producers = new SharedRequests<>(new ProducerStates(connections));
        fetches = new BatchFetches(connections, offsets);
        scans = new SharedScans(fetches);
        io = new IoThread(loop, timers, connections, this::dispatch);
    }

    /**
     * Starts connecting, without waiting for Kafka to be up.
     *
     * @param clientConfig {@code bootstrap.servers}, and any of Kafka's {@code client.id}, {@code security.protocol},
     *     {@code ssl.*}, {@code sasl.*}, timeouts, backoffs and buffer sizes. It may also state the brokers'
     *     {@code producer.id.expiration.ms}
     * @throws KafkaSetupException if the configuration is wrong
     */
    public static KafkaLog connect(Map<String, String> clientConfig, Executor loop) {
        return connect(clientConfig, loop, System::currentTimeMillis);
    }

    static KafkaLog connect(Map<String, String> clientConfig, Executor loop, LongSupplier wallMillis) {
        try {
            BrokerClock clock = new BrokerClock(() -> new Moment(System.nanoTime(), wallMillis.getAsLong()));
            KafkaLog log = new KafkaLog(new AdminClientConfig(clientConfig), loop, clock);
            log.io.start();
            return log;
        } catch (KafkaException | IllegalArgumentException e) {
            throw KafkaSetupException.badConfig(e);
        }
    }

    @Override
    public long nowMillis() {
        return clock.earliestMillis();
    }

    @Override
    public long leadMillis() {
        return clock.leadMillis();
    }

    @Override
    public long roughnessMillis() {
        return clock.roughnessMillis();
    }

    @Override
    public boolean isTimeInDoubt() {
        return clock.isInDoubt();
    }

    @Override
    public void compareClocks(String topic, byte[] record, Consumer<Result<List<ClockGap>>> then) {
        ClockComparison comparison = new ClockComparison(connections, clock, io.onLoop(then));
        io.submit(() ->
                routes.findAfresh(new Partition(topic, 0), _ -> comparison.start(routes.leadersOf(topic), record)));
    }

    @Override
    public void timeBrokers(Set<String> others, Consumer<Result<List<RoundTrip>>> then) {
        io.submit(() ->
                io.onLoop(then).accept(Result.ok(connections.roundTrips().read(brokers.all(), others))));
    }

    @Override
    public Optional<String> throttling() {
        return connections.throttling();
    }

    @Override
    public void append(Partition partition, byte[] record, Consumer<Result<Long>> then) {
        Writes writes = Topics.isControlLog(partition.topic()) ? controlAppends : appends;
        io.submit(() -> writes.add(
                partition,
                record.length,
                () -> Batches.ofOne(record, compressors.current(), clock.earliestMillis()),
                () -> false,
                io.onLoop(result -> then.accept(result.map(Position::offset)))));
    }

    @Override
    public void read(Partition partition, long offset, int maxBytes, Consumer<Result<Records>> then) {
        io.submitAfterStep(() -> reads.add(partition, offset, OptionalInt.empty(), maxBytes, io.onLoop(then)));
    }

    @Override
    public void readOn(
            Partition partition, long offset, int leaderEpoch, int maxBytes, Consumer<Result<Records>> then) {
        io.submitAfterStep(() -> reads.add(partition, offset, OptionalInt.of(leaderEpoch), maxBytes, io.onLoop(then)));
    }

    @Override
    public void recheck(Partition partition, long offset, long lastBatch, Consumer<Result<Result.Done>> then) {
        Consumer<Result<Result.Done>> answer = routes.watching(io.onLoop(then));
        Consumer<Leader> check = leader -> new LastBatch(connections, offsets, leader, offset, lastBatch).check(answer);
        io.submit(() -> routes.find(partition, Answers.onOk(answer, check)));
    }

    @Override
    public void extent(Partition partition, Consumer<Result<Extent>> then) {
        io.submit(() -> offsets.extent(partition, io.onLoop(then)));
    }

    @Override
    public void timeFollowers(String topic, int partitions, Consumer<Result<Long>> then) {
        io.submit(() -> offsets.timeFollowers(topic, partitions, io.onLoop(then)));
    }

    @Override
    public void confirmEnd(Partition partition, Consumer<Result<Long>> then) {
        io.submitAfterStep(() -> offsets.confirmEnd(partition, io.onLoop(then)));
    }

    @Override
    public void confirmPosition(Partition partition, Consumer<Result<Position>> then) {
        io.submitAfterStep(() -> offsets.confirmPosition(partition, io.onLoop(then)));
    }

    @Override
    public Duration reconnectTime() {
        return KAFKA_RECONNECT_TIME;
    }

    @Override
    public void idleExtent(Partition partition, int partitions, Consumer<Result<Extent>> then) {
        io.submit(() -> offsets.idleExtent(partition, partitions, io.onLoop(then)));
    }

    @Override
    public void estimateExtent(Partition partition, Consumer<Result<Extent>> then) {
        io.submit(() -> offsets.estimateExtent(partition, io.onLoop(then)));
    }

    @Override
    public void findStableEnd(Partition partition, Consumer<Result<Long>> then) {
        io.submit(() -> offsets.findStableEnd(partition, io.onLoop(then)));
    }

    @Override
    public void isPlainRecord(Partition partition, long offset, Consumer<Result<Boolean>> then) {
        Consumer<Result<Boolean>> answer = routes.watching(io.onLoop(then));
        io.submit(() -> routes.find(
                partition, Answers.onOk(answer, leader -> PlainRecordCheck.run(fetches, leader, offset, answer))));
    }

    @Override
    public void findFirstSince(Partition partition, long millis, Consumer<Result<Long>> then) {
        io.submit(() -> offsets.findFirstSince(partition, millis, io.onLoop(then)));
    }

    @Override
    public void trim(Partition partition, long offset, Consumer<Result<Result.Done>> then) {
        Moment made = clock.moment();
        io.submit(() -> trims.add(
                partition, offset, () -> clock.moment().mayBeLaterThan(made, MAX_TRIM_WAIT_NANOS), io.onLoop(then)));
    }

    @Override
    public void describeTopic(String topic, Consumer<Result<TopicInfo>> then) {
        io.submit(() -> cluster.describeTopic(topic, io.onLoop(then)));
    }

    // Keeps a job's input from crossing zones. Off by default, since only the operator knows the brokers' racks, and a
    // follower has each record a little later. Turn it on, with client.rack, where traffic between zones is paid for.
    // See journal/decisions/nearby-reads.md.
    /**
     * Lets followers in the {@code client.rack} serve a job's inputs. Tables are left out, since a stage that takes tombstones compares several
     * reads of one replica.
     */
    public void readNearby(Topics topics, Job job) {
        Map<Boolean, List<String>> byWhetherTable = job.stages().stream()
                .collect(Collectors.partitioningBy(
                        stage -> stage.takesTombstones() || stage.readsTable(),
                        Collectors.mapping(topics::inputOf, Collectors.toList())));
        List<String> streams = new ArrayList<>(byWhetherTable.getOrDefault(false, List.of()));
        streams.removeAll(byWhetherTable.getOrDefault(true, List.of()));
        job.broadcastTables().forEach(table -> streams.removeIf(table.topic()::equals));
        io.submit(() -> nearby.allow(streams));
    }

    /**
     * With no {@code client.rack}, has a worker's zone stand for it in the shared logs between stages. Each of their records is fetched by up to
     * 32 workers, and has waited for its batch much longer than a follower takes.
     */
    public void readSharedLogsIn(String zone, Topics topics, Job job) {
        List<String> betweenStages = job.stages().stream()
                .filter(Stage::isInternal)
                .map(topics::inputOf)
                .toList();
        io.submit(() -> nearby.assumeRack(zone, betweenStages));
    }

    /** Has {@link #checkSettings} take this many replicas for enough, because the operator has said so. */
    public void acceptReplicas(int replicas) {
        io.submit(() -> settings.acceptReplicas(replicas));
    }

    @Override
    public void checkSettings(String topic, TopicUse use, Consumer<Result<List<String>>> then) {
        io.submit(() -> settings.check(topic, use, io.onLoop(then)));
    }

    @Override
    public void guardOutput(String topic, boolean mayChange, Consumer<Result<Optional<String>>> then) {
        Consumer<Result<Optional<String>>> answer = io.onLoop(then);
        io.submit(() -> guards.guard(topic, mayChange, result -> {
            if (result instanceof Result.Ok<Optional<String>>(Optional<String> problem) && problem.isEmpty()) {
                boundWrites.prepareFor(topic);
            }
            answer.accept(result);
        }));
    }

    /** See {@link OutputGuards#preview}, whose {@code onChange} runs on the I/O thread. */
    void previewGuard(
            String topic, boolean mayChange, Consumer<String> onChange, Consumer<Result<Optional<String>>> then) {
        io.submit(() -> guards.preview(topic, mayChange, onChange, io.onLoop(then)));
    }

    void checkExpiry(Consumer<Result<Optional<String>>> then) {
        io.submit(() -> guards.checkExpiry(io.onLoop(then)));
    }

    void findMissingRequests(Consumer<Result<List<String>>> then) {
        io.submit(() -> cluster.findMissingRequests(io.onLoop(then)));
    }

    @Override
    public void checkFutureStamps(String topic, Duration mostAhead, Consumer<Result<Optional<String>>> then) {
        io.submit(() -> guards.checkFutureStamps(topic, mostAhead, io.onLoop(then)));
    }

    @Override
    public void findCompactionLag(String topic, Consumer<Result<Long>> then) {
        io.submit(() -> cluster.findCompactionLag(topic, io.onLoop(then)));
    }

    @Override
    public void findTombstoneRetention(String topic, Consumer<Result<Long>> then) {
        io.submit(() -> cluster.findTombstoneRetention(topic, io.onLoop(then)));
    }

    @Override
    public void findStampLimit(String topic, Consumer<Result<Long>> then) {
        io.submit(() -> guards.findLimit(topic, io.onLoop(then)));
    }

    @Override
    public void isAnnounced(Partition partition, Consumer<Result<Boolean>> then) {
        io.submit(() -> probes.askWhetherAnnounced(partition, routes.watching(io.onLoop(then))));
    }

    @Override
    public void exists(Partition partition, Consumer<Result<Boolean>> then) {
        io.submit(() -> probes.ask(partition, routes.watching(io.onLoop(then))));
    }

    @Override
    public void growTopic(String topic, int partitions, Consumer<Result<Result.Done>> then) {
        io.submit(() -> cluster.growTopic(topic, partitions, io.onLoop(then)));
    }

    @Override
    public void newProducerId(Consumer<Result<Long>> then) {
        io.submit(() -> cluster.newProducerId(io.onLoop(then)));
    }

    /** As in Kafka's own clients. */
    @Override
    public int firstSequence() {
        return 0;
    }

    @Override
    public int batchesPerSecond() {
        return KAFKA_BATCHES_PER_SECOND;
    }

    @Override
    public int tightBytes(int count, byte[] records) {
        return Batches.tightBytes(count, records);
    }

    @Override
    public void publish(
            Partition partition,
            long producerId,
            int firstSequence,
            int count,
            byte[] records,
            Compression compression,
            long stampMillis,
            Consumer<Result<Position>> then) {
        Moment made = clock.moment();
        io.submitAfterStep(() -> publishes.add(
                partition,
                records.length,
                () -> Batches.ofOutputs(
                        producerId, firstSequence, count, records, compression, compressors.current(), stampMillis),
                () -> clock.moment().mayBeLaterThan(made, MAX_PUBLISH_WAIT_NANOS),
                io.onLoop(result -> then.accept(result.map(first -> first.plus(count))))));
    }

    @Override
    public void publish(
            Partition partition,
            long producerId,
            int firstSequence,
            int count,
            byte[] records,
            Compression compression,
            long stampMillis,
            Binding binding,
            Consumer<Result<Position>> then) {
        Moment made = clock.moment();
        BoundWrites.Batch batch = new BoundWrites.Batch(
                partition,
                records.length,
                stamp -> Batches.ofOutputs(
                        producerId, firstSequence, count, records, compression, compressors.current(), stamp),
                stampMillis,
                made,
                made.nanos() - binding.evidenceAgeNanos().getAsLong(),
                binding.floor().leaderEpoch());
        Consumer<Result<Position>> answer = io.onLoop(result -> then.accept(result.map(first -> first.plus(count))));
        io.submitAfterStep(() -> boundWrites.add(batch, answer));
    }

    /** If the broker does not remember the id, it takes as long as reading the records does. */
    @Override
    public void traceProducer(
            Partition partition, long producerId, Position floor, Consumer<Result<ProducerTrace>> then) {
        Consumer<Result<ProducerTrace>> answer = routes.watching(io.onLoop(then));
        Consumer<Leader> search =
                leader -> new ProducerSearch(scans, offsets, producers, guards, timers, leader, producerId, answer)
                        .start(floor, clock::earliestMillis);
        io.submitAfterStep(() -> routes.find(partition, Answers.onOk(answer, search)));
    }

    @Override
    public void fenceProducer(Partition partition, long producerId, int sequence, Consumer<Result<Boolean>> then) {
        Consumer<Result<Boolean>> answer = routes.watching(io.onLoop(then));
        Consumer<Leader> fence = leader -> fences.add(leader, new ProducerFences.Fence(producerId, sequence), answer);
        io.submitAfterStep(() -> routes.find(partition, Answers.onOk(answer, fence)));
    }

    @Override
    public void findBatchOf(Receipt receipt, Consumer<Result<Optional<Receipt.Batch>>> then) {
        Consumer<Result<Optional<Receipt.Batch>>> answer = routes.watching(io.onLoop(then));
        Consumer<Leader> find =
                leader -> ReceiptCheck.findBatch(fetches, leader, receipt.end().offset(), answer);
        io.submit(() -> routes.find(receipt.partition(), Answers.onOk(answer, find)));
    }

    @Override
    public long unseenRestarts() {
        return connections.visits().unseenRestarts();
    }

    @Override
    public void hasLost(Receipt receipt, Consumer<Result<Boolean>> then) {
        Consumer<Result<Boolean>> answer = routes.watching(io.onLoop(then));
        Consumer<Leader> check =
                leader -> new ReceiptCheck(routes, connections, offsets, leader, receipt, answer).start();
        io.submit(() -> routes.find(receipt.partition(), Answers.onOk(answer, check)));
    }

    @Override
    public void findRepeats(LateCopy copy, Position from, Consumer<Result<List<LateCopy.Repeat>>> then) {
        Consumer<Result<List<LateCopy.Repeat>>> answer = routes.watching(io.onLoop(then));
        Consumer<Leader> search = leader -> new RepeatSearch(fetches, leader, copy, answer).start(offsets, from);
        io.submit(() -> routes.find(copy.partition(), Answers.onOk(answer, search)));
    }

    @Override
    public void estimateEnds(String topic, int partitions, Consumer<Result<List<Position>>> then) {
        io.submit(() -> offsets.estimateEnds(topic, partitions, io.onLoop(then)));
    }

    @Override
    public void estimateEnd(Partition partition, Consumer<Result<Position>> then) {
        io.submit(() -> offsets.estimateEnd(partition, routes.watching(io.onLoop(then))));
    }

    @Override
    public void maxMessageBytes(String topic, Consumer<Result<Integer>> then) {
        io.submit(() -> cluster.maxMessageBytes(topic, io.onLoop(then)));
    }

    @Override
    public void close() {
        io.close();
        compressors.close();
        unpackers.close();
    }

    private void onIoThread(Runnable call) {
        io.submit(call);
    }

    private void dispatch() {
        controlAppends.dispatch();
        appends.dispatch();
        publishes.dispatch();
        reads.dispatch();
        trims.dispatch();
        offsets.dispatch();
        producers.dispatch();
        fences.dispatch();
        routes.dispatch();
    }

    static List<Endpoint> bootstrapAddresses(AdminClientConfig config) {
        List<Endpoint> addresses = new ArrayList<>();
        for (String server : config.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG)) {
            String host = Utils.getHost(server);
            Integer port = Utils.getPort(server);
            if (host == null || port == null) {
                throw new IllegalArgumentException("the bootstrap server '" + server + "' is not host:port");
            }
            addresses.add(new Endpoint(host, port));
        }
        if (addresses.isEmpty()) {
            throw new IllegalArgumentException("bootstrap.servers is not set");
        }
        return addresses;
    }
}
