package dev.tidewater.verify.sim.ports;

import dev.tidewater.engine.port.AllOf;
import dev.tidewater.engine.port.Binding;
import dev.tidewater.engine.port.BrokerClock;
import dev.tidewater.engine.port.ClockGap;
import dev.tidewater.engine.port.LateCopy;
import dev.tidewater.engine.port.LeaderClock;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Moment;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.ProducerTrace;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Result.Done;
import dev.tidewater.engine.port.RoundTrip;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import dev.tidewater.verify.sim.world.Weather;
import dev.tidewater.verify.sim.world.Weather.Mishap;
import dev.tidewater.verify.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One process's client of the simulated Kafka. A request travels on whatever becomes of its sender or its timeout. */
public final class SimLog implements Log {
    private static final int BATCH_HEADER_BYTES = 61;
    private static final long NO_LEADER_NANOS = 100 * Timeline.MILLIS;

    private final World world;
    private final SimKafka kafka;
    private final SimLoop loop;

    private final BrokerClock clock;
    private final LeaderClock leaderClock = new LeaderClock();
    private final SimPace pace;
    private final SimLinks links;
    private final Map<Partition, SimSockets> sockets = new HashMap<>();

    /** A real client opens them when its term begins. */
    private final SimSockets firstSockets;

    private long followerSamples;

    public SimLog(World world, SimKafka kafka, SimLoop loop, long timeoutNanos) {
        this.world = world;
        this.kafka = kafka;
        this.loop = loop;
        this.links = new SimLinks(world, kafka, loop.host());
        this.pace = new SimPace(world, loop, timeoutNanos);
        this.clock = new BrokerClock(() -> Moment.now(loop));
        this.firstSockets = SimSockets.opened(0, loop.nanos());
        readLeaderClockIfDue(clock.moment());
    }

    @Override
    public long nowMillis() {
        long millis = clock.earliestMillis();
        if (millis != loop.wallMillis() && loop.wallMillis() != world.timeline().wallMillis()) {
            world.coverage().reached(Situation.WRONG_CLOCK_OVERRULED);
        }
        return millis;
    }

    @Override
    public int firstSequence() {
        return kafka.firstSequence();
    }

    @Override
    public int batchesPerSecond() {
        return world.brokers().batchesPerSecond();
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
        world.timeline().observe(record);
        List<Entry> entries = List.of(new Entry(null, record, List.of()));
        Moment sent = clock.moment();
        int count = kafka.partitions(topic).size();
        int brokers = Math.min(count, SimKafka.BROKERS);
        ClockGap.Tally tally = new ClockGap.Tally(brokers, then);
        for (int i = 0; i < brokers; i++) {
            Consumer<Result<Long>> onStamp = result -> tally.add(
                    result instanceof Result.Ok<Long>(Long millis)
                            ? Optional.of(clock.gapTo(millis, sent))
                            : Optional.empty());
            // Partitions that follow each other have different leaders.
            call(new Partition(topic, count - 1 - i), onStamp, (leader, answer) -> {
                leader.write(SimPartition.NO_PRODUCER, 0, entries, leader.nowMillis(), _ -> {});
                answer.accept(Result.ok(leader.nowMillis()));
            });
        }
    }

    @Override
    public void timeBrokers(Set<String> others, Consumer<Result<List<RoundTrip>>> then) {
        then.accept(Result.ok(links.time()));
    }

    @Override
    public Optional<String> throttling() {
        return pace.throttling();
    }

    @Override
    public void append(Partition partition, byte[] record, Consumer<Result<Long>> then) {
        if (record.length > MAX_APPEND_BYTES) {
            throw new Violation("limits", loop.host() + " appended " + record.length + " bytes to " + partition);
        }
        long heldNanos = kafka.stalls().nanosToHold(partition, record);
        if (heldNanos > 0) {
            loop.runAfter(heldNanos, () -> sendAppend(partition, record, then));
        } else {
            sendAppend(partition, record, then);
        }
    }

    private void sendAppend(Partition partition, byte[] record, Consumer<Result<Long>> then) {
        world.timeline().observe(record);
        List<Entry> entries = List.of(new Entry(null, record, List.of()));
        Moment sent = clock.moment();
        long[] stampMillis = new long[1];
        Consumer<Result<Long>> settingTheClock = result -> {
            if (result instanceof Result.Ok) {
                clock.onStamp(stampMillis[0], sent);
            }
            then.accept(result);
        };
        call(partition, settingTheClock, (leader, answer) -> {
            if (!kafka.takesAppendOf(partition.topic(), record.length)) {
                answer.accept(Result.failed(Result.Fault.BATCH_REFUSED, "the record is too large for " + partition));
                return;
            }
            stampMillis[0] = leader.nowMillis();
            leader.write(SimPartition.NO_PRODUCER, 0, entries, stampMillis[0], answer);
        });
    }

    @Override
    public void read(Partition partition, long offset, int maxBytes, Consumer<Result<Records>> then) {
        read(partition, offset, Records.NO_EPOCH, maxBytes, _ -> false, then);
    }

    @Override
    public void readOn(
            Partition partition, long offset, int leaderEpoch, int maxBytes, Consumer<Result<Records>> then) {
        read(partition, offset, leaderEpoch, maxBytes, kafka.largeRecordsOf(partition.topic()), then);
    }

    private void read(
            Partition partition,
            long offset,
            int leaderEpoch,
            int maxBytes,
            Predicate<Entry> isLarge,
            Consumer<Result<Records>> then) {
        call(
                partition,
                then,
                (leader, answer) -> leader.read(
                        offset,
                        leaderEpoch,
                        maxBytes,
                        isLarge,
                        result -> answer.accept(
                                leader.isFrozen() && result instanceof Result.Failed
                                        ? unconfirmed(partition)
                                        : result.map(records -> asServed(records, offset, leaderEpoch)))));
    }

    private Records asServed(Records records, long offset, int namedEpoch) {
        if (!kafka.readsFromFollowers() || namedEpoch == Records.NO_EPOCH || records.nextOffset() == offset) {
            return records;
        }
        return new Records(
                        records.count(),
                        records.data(),
                        records.offsets(),
                        records.timestamps(),
                        records.keyStarts(),
                        records.keyLengths(),
                        records.valueStarts(),
                        records.valueLengths(),
                        records.nextOffset(),
                        /* endOffset= */ records.nextOffset(),
                        records.leaderEpoch(),
                        records.oversized(),
                        records.nextRecordBytes(),
                        records.flaws(),
                        records.seal(),
                        records.headerLengths())
                .sentBy(records.senders());
    }

    @Override
    public void extent(Partition partition, Consumer<Result<Extent>> then) {
        callConfirmed(partition, then, (leader, answer) -> answer.accept(Result.ok(leader.extent())));
    }

    @Override
    public void confirmEnd(Partition partition, Consumer<Result<Long>> then) {
        extent(partition, result -> then.accept(result.map(Extent::end)));
    }

    @Override
    public void confirmPosition(Partition partition, Consumer<Result<Position>> then) {
        callConfirmed(
                partition,
                then,
                (leader, answer) -> answer.accept(Result.ok(leader.end(kafka.idOf(partition.topic())))));
    }

    @Override
    public Duration reconnectTime() {
        return KAFKA_RECONNECT_TIME;
    }

    @Override
    public void findStableEnd(Partition partition, Consumer<Result<Long>> then) {
        callConfirmed(
                partition,
                then,
                (leader, answer) -> answer.accept(
                        Result.ok(leader.hidden().stableEnd(leader.extent().end()))));
    }

    @Override
    public void idleExtent(Partition partition, int partitions, Consumer<Result<Extent>> then) {
        callConfirmed(
                partition,
                then,
                (leader, answer) -> answer.accept(
                        kafka.partitions(partition.topic()).stream().anyMatch(SimPartition::keepsWritersWaiting)
                                ? Result.failed(
                                        Result.Fault.UNAVAILABLE,
                                        partition.topic() + " has records that still wait for a follower")
                                : Result.ok(leader.extent())));
    }

    /** It takes no time, so that it changes the course of no run in which followers keep up. */
    @Override
    public void timeFollowers(String topic, int partitions, Consumer<Result<Long>> then) {
        long millis = kafka.partitions(topic).stream()
                .mapToLong(SimPartition::writersWaitMillis)
                .max()
                .orElse(0);
        Result<Long> answer = millis > 1_000
                ? Result.failed(Result.Fault.UNAVAILABLE, topic + " has records that still wait for a follower")
                : Result.ok(millis);
        // A sample takes one round trip or several, which counts if the brokers are far away.
        long nanos = (followerSamples++ % 2 == 0 ? 2 : 8)
                * world.weather().slowness().distanceNanos();
        if (nanos == 0) {
            then.accept(answer);
        } else {
            loop.schedule(nanos, () -> then.accept(answer));
        }
    }

    @Override
    public void estimateExtent(Partition partition, Consumer<Result<Extent>> then) {
        call(partition, then, (leader, answer) -> answer.accept(Result.ok(leader.extent())));
    }

    @Override
    public void isPlainRecord(Partition partition, long offset, Consumer<Result<Boolean>> then) {
        // It does not keep which transaction a record is in.
        call(then, answer -> answer.accept(Result.ok(false)));
    }

    /** It takes no time and never fails. No run lasts long enough for a record to grow old, unless a test says that it has. */
    @Override
    public void findFirstSince(Partition partition, long millis, Consumer<Result<Long>> then) {
        List<SimPartition> partitions = kafka.partitions(partition.topic());
        if (partition.index() >= partitions.size()) {
            then.accept(Result.ok(0L));
            return;
        }
        SimPartition found = partitions.get(partition.index());
        // Only an input is read from there, so only its answer must not have been deleted.
        long oldest =
                partition.topic().startsWith("tidewater.") ? 0 : found.extent().start();
        then.accept(Result.ok(Math.max(oldest, found.firstYoung())));
    }

    @Override
    public void trim(Partition partition, long offset, Consumer<Result<Done>> then) {
        callConfirmed(partition, then, (leader, answer) -> answer.accept(leader.trim(offset)));
    }

    @Override
    public void describeTopic(String topic, Consumer<Result<TopicInfo>> then) {
        call(then, answer -> {
            int count = kafka.countPartitions(topic);
            answer.accept(count == 0 ? noSuchTopic(topic) : Result.ok(new TopicInfo(kafka.idOf(topic), count)));
        });
    }

    @Override
    public void isAnnounced(Partition partition, Consumer<Result<Boolean>> then) {
        exists(partition, then);
    }

    @Override
    public void exists(Partition partition, Consumer<Result<Boolean>> then) {
        call(
                then,
                answer -> answer.accept(Result.ok(
                        partition.index() < kafka.partitions(partition.topic()).size())));
    }

    /** It takes no time and never fails, so a simulated job has all the rights that it needs. */
    @Override
    public void guardOutput(String topic, boolean mayChange, Consumer<Result<Optional<String>>> then) {
        kafka.guard(topic);
        then.accept(Result.ok(Optional.empty()));
    }

    /** Like {@link #guardOutput}, it takes no time. */
    @Override
    public void findTombstoneRetention(String topic, Consumer<Result<Long>> then) {
        call(then, answer -> answer.accept(Result.ok(kafka.tombstoneRetentionMillis())));
    }

    @Override
    public void findCompactionLag(String topic, Consumer<Result<Long>> then) {
        call(then, answer -> answer.accept(Result.ok(kafka.compactionLagMillis())));
    }

    @Override
    public void findStampLimit(String topic, Consumer<Result<Long>> then) {
        List<SimPartition> partitions = kafka.partitions(topic);
        then.accept(
                partitions.isEmpty()
                        ? noSuchTopic(topic)
                        : Result.ok(partitions.getFirst().mostStampAgeMillis()));
    }

    @Override
    public void growTopic(String topic, int partitions, Consumer<Result<Done>> then) {
        call(then, answer -> {
            if (kafka.partitions(topic).isEmpty()) {
                answer.accept(noSuchTopic(topic));
            } else {
                kafka.grow(topic, partitions);
                answer.accept(Result.ok(Done.DONE));
            }
        });
    }

    private static <T> Result<T> noSuchTopic(String topic) {
        return Result.failed(Result.Fault.REFUSED, "there is no topic " + topic);
    }

    @Override
    public void newProducerId(Consumer<Result<Long>> then) {
        call(then, answer -> answer.accept(Result.ok(kafka.newProducerId())));
    }

    /** All records shrink to a third. */
    @Override
    public int tightBytes(int count, byte[] records) {
        return Math.ceilDiv(plainBytes(count, records), 3);
    }

    /** With about what Kafka adds to each record. */
    private static int plainBytes(int count, byte[] records) {
        return records.length + 4 * count;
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
        send(partition, producerId, firstSequence, count, records, compression, stampMillis, _ -> true, then);
    }

    /** @param isAtOtherEnd whether the request's connection can lead to a partition's leader, as that is when the request arrives */
    private void send(
            Partition partition,
            long producerId,
            int firstSequence,
            int count,
            byte[] records,
            Compression compression,
            long stampMillis,
            Predicate<SimPartition> isAtOtherEnd,
            Consumer<Result<Position>> then) {
        world.timeline().observe(records);
        ByteReader in = new ByteReader(records);
        List<Entry> entries = new ArrayList<>();
        while (entries.size() < count) {
            entries.add(OutputRecords.read(in));
        }
        Moment sent = clock.moment();
        Consumer<Result<Position>> watchingTheClock = result -> {
            if (result instanceof Result.Failed<Position> failed && failed.fault() == Result.Fault.STAMP_REFUSED) {
                clock.onStampRefused(sent);
            }
            then.accept(result);
        };
        BiConsumer<SimPartition, Consumer<Result<Position>>> write = (leader, answer) -> {
            TopicId id = kafka.idOf(partition.topic());
            int epoch = leader.leaderEpoch();
            int bytes = compression == Compression.TIGHT ? tightBytes(count, records) : plainBytes(count, records);
            if (!isAtOtherEnd.test(leader)) {
                world.coverage().reached(Situation.BATCH_DIED_WITH_ITS_CONNECTION);
                answer.accept(Result.failed(Result.Fault.UNAVAILABLE, partition + " has another leader"));
            } else if (kafka.stalls().isShortOfReplicas(partition)) {
                answer.accept(Result.failed(Result.Fault.UNREPLICATED, partition + " has too few replicas in sync"));
            } else if (BATCH_HEADER_BYTES + bytes > kafka.maxMessageBytes(partition.topic())) {
                answer.accept(Result.failed(Result.Fault.BATCH_REFUSED, "the batch is too large for " + partition));
            } else {
                leader.write(
                        producerId,
                        firstSequence,
                        entries,
                        stampMillis,
                        result -> answer.accept(result.map(first -> new Position(id, first + count, epoch))));
            }
        };
        pace.whenAllowed(() -> {
            if (clock.moment().mayBeLaterThan(sent, MAX_PUBLISH_WAIT_NANOS)) {
                then.accept(Result.failed(Result.Fault.NOT_SENT, "the batch waited too long to be sent"));
            } else if (kafka.isKnownOffline(partition.topic())) {
                loop.runAfter(
                        NO_LEADER_NANOS,
                        () -> then.accept(Result.failed(Result.Fault.NOT_SENT, partition + " has no leader")));
            } else {
                new Call<>(watchingTheClock).send(atLeaderOf(partition, write));
            }
        });
    }

    /**
     * A request reaches whichever broker leads when it arrives, which is the harder case, unless that must be another process than it
     * was sent to. All the brokers of outputs have one clock, and reading it takes no time.
     */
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
        Moment now = clock.moment();
        long evidenceNanos = now.nanos() - binding.evidenceAgeNanos().getAsLong();
        OptionalLong limited = leaderClock.limit(stampMillis, evidenceNanos, now);
        readLeaderClockIfDue(now);
        SimSockets used = socketsTo(partition);
        Optional<SimPartition> known = kafka.knownTo(this, partition);
        if (known.isPresent() && !used.leadTo(known.get().replica())) {
            connect(partition, then);
            return;
        }
        boolean hasNewLeader = known.isPresent()
                && kafka.announcedEpoch(partition.topic(), known.get())
                        > binding.floor().leaderEpoch();
        if (limited.isEmpty() || hasNewLeader || evidenceNanos - used.openedNanos() < 0) {
            loop.runAfter(0, () -> then.accept(outdated()));
            return;
        }
        Predicate<SimPartition> isAtOtherEnd =
                leader -> leader.replica() == used.replica() && leader.mayBeLedByLeaderOf(binding.floor());
        send(
                partition,
                producerId,
                firstSequence,
                count,
                records,
                compression,
                limited.getAsLong(),
                isAtOtherEnd,
                result -> {
                    if (result instanceof Result.Failed<Position> failed
                            && failed.fault() == Result.Fault.STAMP_REFUSED) {
                        leaderClock.onStampRefused();
                    } else if (result instanceof Result.Failed<Position> failed
                            && failed.fault() == Result.Fault.UNAVAILABLE) {
                        sockets.put(partition.withoutId(), socketsTo(partition).withOneClosed());
                    }
                    then.accept(result);
                });
    }

    private SimSockets socketsTo(Partition partition) {
        return sockets.getOrDefault(partition.withoutId(), firstSockets);
    }

    private void connect(Partition partition, Consumer<Result<Position>> then) {
        Consumer<Result<Integer>> onAnswer = result -> {
            switch (result) {
                case Result.Ok<Integer>(Integer replica) -> {
                    sockets.put(partition.withoutId(), SimSockets.opened(replica, loop.nanos()));
                    then.accept(outdated());
                }
                case Result.Failed<Integer>(Result.Fault fault, String detail) ->
                    then.accept(
                            Result.failed(fault == Result.Fault.UNAVAILABLE ? Result.Fault.NOT_SENT : fault, detail));
            }
        };
        call(partition, onAnswer, (leader, answer) -> answer.accept(Result.ok(leader.replica())));
    }

    private static Result<Position> outdated() {
        return Result.failed(Result.Fault.OUTDATED, "the leader, its connection or the reading of its clock is new");
    }

    private void readLeaderClockIfDue(Moment now) {
        if (leaderClock.needsReading(now)) {
            leaderClock.onReading(world.timeline().wallMillis(), now);
        }
    }

    @Override
    public void traceProducer(
            Partition partition, long producerId, Position floor, Consumer<Result<ProducerTrace>> then) {
        callConfirmed(partition, then, (leader, answer) -> {
            if (kafka.stalls().isShortOfReplicas(partition) && leader.awaitsReplicationFor(producerId)) {
                answer.accept(Result.failed(
                        Result.Fault.UNREPLICATED, partition + " has not replicated its last records yet"));
            } else {
                leader.trace(producerId, floor, kafka.idOf(partition.topic()), answer);
            }
        });
    }

    @Override
    public void fenceProducer(Partition partition, long producerId, int sequence, Consumer<Result<Boolean>> then) {
        call(partition, then, (leader, answer) -> {
            leader.fence(producerId, sequence);
            answer.accept(Result.ok(true));
        });
    }

    @Override
    public void hasLost(Receipt receipt, Consumer<Result<Boolean>> then) {
        Partition partition = receipt.partition();
        callConfirmed(
                partition,
                then,
                (leader, answer) -> answer.accept(Result.ok(leader.hasLost(receipt, kafka.idOf(partition.topic())))));
    }

    @Override
    public void findRepeats(LateCopy copy, Position from, Consumer<Result<List<LateCopy.Repeat>>> then) {
        callConfirmed(
                copy.partition(),
                then,
                (leader, answer) -> answer.accept(Result.ok(leader.findRepeats(
                        copy, from, kafka.idOf(copy.partition().topic())))));
    }

    @Override
    public void estimateEnds(String topic, int partitions, Consumer<Result<List<Position>>> then) {
        call(then, answer -> {
            AllOf<Position> ends = new AllOf<>(partitions, answer);
            for (int index = 0; index < partitions; index++) {
                Partition partition = new Partition(topic, index);
                Consumer<Result<Position>> part = ends.part(index);
                kafka.route(
                        partition,
                        part,
                        current -> part.accept(Result.ok(
                                kafka.reachedBy(this, partition, current).end(kafka.idOf(topic)))));
            }
        });
    }

    @Override
    public void estimateEnd(Partition partition, Consumer<Result<Position>> then) {
        call(partition, then, (leader, answer) -> answer.accept(Result.ok(leader.end(kafka.idOf(partition.topic())))));
    }

    @Override
    public void maxMessageBytes(String topic, Consumer<Result<Integer>> then) {
        call(
                then,
                answer -> answer.accept(
                        kafka.partitions(topic).isEmpty()
                                ? noSuchTopic(topic)
                                : Result.ok(kafka.maxMessageBytes(topic))));
    }

    /** A simulated broker always starts a new leader epoch, so {@link #readOn} finds every loss. */
    @Override
    public void recheck(Partition partition, long offset, long lastBatch, Consumer<Result<Result.Done>> then) {
        then.accept(Result.ok(Result.Done.DONE));
    }

    /** Simulated topics have no settings that could be wrong. */
    @Override
    public void checkSettings(String topic, TopicUse use, Consumer<Result<List<String>>> then) {
        then.accept(Result.ok(List.of()));
    }

    /** Simulated topics have no such setting to read. */
    @Override
    public void checkFutureStamps(String topic, Duration mostAhead, Consumer<Result<Optional<String>>> then) {
        then.accept(Result.ok(Optional.empty()));
    }

    /** Only brokers that restart unseen need this, and the simulated ones never do. */
    @Override
    public void findBatchOf(Receipt receipt, Consumer<Result<Optional<Receipt.Batch>>> then) {
        then.accept(Result.ok(Optional.empty()));
    }

    @Override
    public long unseenRestarts() {
        return 0;
    }

    private <T> void call(
            Partition partition, Consumer<Result<T>> then, BiConsumer<SimPartition, Consumer<Result<T>>> request) {
        call(then, atLeaderOf(partition, request));
    }

    private <T> Consumer<Consumer<Result<T>>> atLeaderOf(
            Partition partition, BiConsumer<SimPartition, Consumer<Result<T>>> request) {
        return answer -> links.carry(
                partition,
                () -> kafka.route(partition, answer, current -> {
                    SimPartition leader = kafka.reachedBy(this, partition, current);
                    if (leader.isFrozen()
                            && leader.extent().end() < current.extent().end()) {
                        world.coverage().reached(Situation.DEPOSED_LEADER_ASKED_WHILE_BEHIND);
                    }
                    request.accept(leader, answer);
                }));
    }

    /** For what the real adapter asks the other replicas about, who know when the leader has been deposed. */
    private <T> void callConfirmed(
            Partition partition, Consumer<Result<T>> then, BiConsumer<SimPartition, Consumer<Result<T>>> request) {
        call(partition, then, (leader, answer) -> {
            if (leader.isFrozen()) {
                answer.accept(unconfirmed(partition));
            } else {
                request.accept(leader, answer);
            }
        });
    }

    private <T> Result<T> unconfirmed(Partition partition) {
        world.coverage().reached(Situation.DEPOSED_LEADER_NOT_CONFIRMED);
        return Result.failed(Result.Fault.UNAVAILABLE, "cannot confirm the leader of " + partition);
    }

    private <T> void call(Consumer<Result<T>> then, Consumer<Consumer<Result<T>>> request) {
        pace.whenAllowed(() -> new Call<>(then).send(request));
    }

    /** One request, which gets the first of its answer and its timeout. */
    private final class Call<T> {
        private final Consumer<Result<T>> then;
        private long sentNanos;
        private boolean answered;

        Call(Consumer<Result<T>> then) {
            this.then = then;
        }

        void send(Consumer<Consumer<Result<T>>> request) {
            Weather weather = world.weather();
            sentNanos = world.timeline().now();
            loop.runAfter(pace.timeoutNanos(), () -> finish(Result.failed(Result.Fault.UNAVAILABLE, "timed out")));
            if (!weather.connects(loop.host(), Weather.KAFKA) || weather.strikes(Mishap.REQUEST_LOST)) {
                maybeFailEarly();
                return;
            }
            boolean late = weather.strikes(Mishap.REQUEST_LATE);
            if (late) {
                maybeFailEarly();
            }
            long delayNanos = late ? world.longDelayNanos() : pace.hopNanos();
            weather.whenLetThrough(
                    loop.host(), () -> world.timeline().after(delayNanos, () -> request.accept(this::reply)));
        }

        private void reply(Result<T> result) {
            Weather weather = world.weather();
            if (!weather.connects(Weather.KAFKA, loop.host()) || weather.strikes(Mishap.ANSWER_LOST)) {
                maybeFailEarly();
            } else {
                loop.runAfter(pace.hopNanos(), () -> finish(result));
            }
        }

        private void maybeFailEarly() {
            if (world.dice().chance(0.6)) {
                loop.runAfter(
                        10 * world.hopNanos(),
                        () -> finish(Result.failed(Result.Fault.UNAVAILABLE, "the connection was reset")));
            }
        }

        private void finish(Result<T> result) {
            if (!answered) {
                answered = true;
                pace.onEnded(world.timeline().now() - sentNanos);
                then.accept(result);
            }
        }
    }
}
