package dev.tidewater.verify.sim.ports;

import dev.tidewater.engine.port.BrokerClock;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.verify.sim.world.InputSituation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A Kafka cluster. Each broker leads some partitions, which are out of reach for as long as it is. */
public final class SimKafka {
    public static final int BROKERS = 3;

    private final World world;
    private final Map<String, List<SimPartition>> topics = new HashMap<>();
    private final Map<TopicId, List<SimPartition>> deleted = new HashMap<>();
    private final Map<String, TopicId> ids = new HashMap<>();
    private final Map<String, Integer> maxMessageBytes = new HashMap<>();
    private final Map<String, Integer> outdatedCounts = new HashMap<>();
    private final Set<String> hiddenGrowths = new HashSet<>();
    private final Set<String> everDeleted = new HashSet<>();
    private final Set<String> offline = new HashSet<>();
    private final Set<String> knownOffline = new HashSet<>();
    private final List<Broker> brokers = new ArrayList<>();
    private final List<SimPartition.WriterObserver> observers = new ArrayList<>();
    private final PartitionStalls partitionStalls;
    private final int firstSequence;

    /** The most that is safe. A real topic gets half as much. */
    private long mostStampAgeMillis = SimPartition.PRODUCER_EXPIRY_MILLIS / 2 - BrokerClock.TOLERANCE_MILLIS;

    private long tombstoneRetentionMillis = 86_400_000;
    private long compactionLagMillis;
    private boolean readsFromFollowers;
    private final Map<String, Predicate<Entry>> largeRecords = new HashMap<>();
    private long lastProducerId;
    private long lastTopicId;

    public SimKafka(World world, int firstSequence) {
        this.firstSequence = firstSequence;
        this.partitionStalls = new PartitionStalls(world);
        this.world = world;
        for (int i = 0; i < BROKERS; i++) {
            brokers.add(new Broker());
        }
    }

    public void observe(SimPartition.Observer observer) {
        observeWriters((partition, offset, entry, _) -> observer.onReplicated(partition, offset, entry));
    }

    public void observeWriters(SimPartition.WriterObserver observer) {
        observers.add(observer);
    }

    /** Creates the topic if need be. */
    public void grow(String topic, int count) {
        ids.computeIfAbsent(topic, _ -> new TopicId(0, ++lastTopicId));
        List<SimPartition> partitions = topics.computeIfAbsent(topic, _ -> new ArrayList<>());
        while (partitions.size() < count) {
            Partition name = new Partition(topic, partitions.size());
            partitions.add(new SimPartition(world, name, this::announce));
            leaderOf(name).led.add(partitions.getLast());
        }
    }

    /** One broker in three goes on giving the old number of partitions for a while. */
    public void growUnevenly(String topic, int count, long lagNanos) {
        outdatedCounts.put(topic, partitions(topic).size());
        world.timeline().after(lagNanos, () -> outdatedCounts.remove(topic));
        grow(topic, count);
    }

    /** As {@link #growUnevenly}, but the broker that is behind is the one that every client keeps asking. */
    public void growBehindTheAskedBroker(String topic, int count, long lagNanos) {
        hiddenGrowths.add(topic);
        world.timeline().after(lagNanos, () -> hiddenGrowths.remove(topic));
        growUnevenly(topic, count, lagNanos);
    }

    /** What some broker says. */
    int countPartitions(String topic) {
        Integer outdated = outdatedCounts.get(topic);
        if (outdated != null && (hiddenGrowths.contains(topic) || world.dice().below(BROKERS) == 0)) {
            world.coverage().reached(InputSituation.GROWTH_UNKNOWN_TO_A_BROKER);
            return outdated;
        }
        return partitions(topic).size();
    }

    /** Deletes a topic that nobody is using, and creates it again with one partition. */
    public void empty(String topic) {
        recreate(topic, 1);
    }

    /** Deletes a topic and creates it again, which gives it another id. */
    public void recreate(String topic, int count) {
        List<SimPartition> old = partitions(topic);
        brokers.forEach(broker -> broker.led.removeAll(old));
        deleted.put(idOf(topic), old);
        everDeleted.add(topic);
        topics.remove(topic);
        ids.remove(topic);
        outdatedCounts.remove(topic);
        grow(topic, count);
    }

    public boolean wasEverDeleted(String topic) {
        return everDeleted.contains(topic);
    }

    /** Every topic's {@code delete.retention.ms}. */
    public void setTombstoneRetentionMillis(long millis) {
        tombstoneRetentionMillis = millis;
    }

    /** It only changes what the topics say. A test that sets it must not compact a younger record's key. */
    public void setCompactionLagMillis(long millis) {
        compactionLagMillis = millis;
    }

    long compactionLagMillis() {
        return compactionLagMillis;
    }

    long tombstoneRetentionMillis() {
        return tombstoneRetentionMillis;
    }

    /** From now on a read that follows on is answered as by a follower, which knows of no record after those that it gives. */
    public void readFromFollowers() {
        readsFromFollowers = true;
    }

    boolean readsFromFollowers() {
        return readsFromFollowers;
    }

    /** Some of a topic's records count as the largest that can be read whole, so a worker needs a loan for each. They take no such memory. */
    public void countAsLarge(String topic, Predicate<Entry> which) {
        largeRecords.put(topic, which);
    }

    Predicate<Entry> largeRecordsOf(String topic) {
        return largeRecords.getOrDefault(topic, _ -> false);
    }

    public TopicId idOf(String topic) {
        return ids.getOrDefault(topic, TopicId.UNKNOWN);
    }

    /** The topic has no leaders until the answer is run, and writers that were waiting hear nothing. */
    public Runnable takeOffline(String topic) {
        offline.add(topic);
        partitions(topic).forEach(SimPartition::changeLeader);
        return () -> offline.remove(topic);
    }

    /** The same, but publishers find that out before they send, as when a dead broker's machine refuses their connections. */
    public Runnable takeOfflineNoticeably(String topic) {
        knownOffline.add(topic);
        Runnable mend = takeOffline(topic);
        return () -> {
            knownOffline.remove(topic);
            mend.run();
        };
    }

    /** One partition's followers copy nothing until the answer is run. */
    public Runnable stallReplicationOf(Partition partition) {
        SimPartition stalled = partitions(partition.topic()).get(partition.index());
        stalled.stall();
        return stalled::resume;
    }

    /** What clients of the simulation produce is not held to it. */
    public void setMaxMessageBytes(String topic, int bytes) {
        maxMessageBytes.put(topic, bytes);
    }

    /** For a world whose writes take so much of the simulator's short day that no safe limit would let a batch in. */
    public void setMostStampAgeMillis(long millis) {
        mostStampAgeMillis = millis;
    }

    void guard(String topic) {
        partitions(topic).forEach(partition -> partition.refuseStampsOlderThan(mostStampAgeMillis));
    }

    /** The leader that a client knows of. It is empty if the partition, or the topic that its id names, does not exist. */
    Optional<SimPartition> knownTo(SimLog client, Partition name) {
        List<SimPartition> partitions = partitions(name.topic());
        return name.index() < partitions.size() && !name.topicId().contradicts(idOf(name.topic()))
                ? Optional.of(reachedBy(client, name, partitions.get(name.index())))
                : Optional.empty();
    }

    /** An offline topic's next leaders are not announced until it is back. */
    int announcedEpoch(String topic, SimPartition leader) {
        return leader.leaderEpoch() - (offline.contains(topic) ? 1 : 0);
    }

    boolean isKnownOffline(String topic) {
        return knownOffline.contains(topic);
    }

    /** A job's own topics take any record, until they are given a limit. */
    boolean takesAppendOf(String topic, int bytes) {
        return bytes <= maxMessageBytes.getOrDefault(topic, Integer.MAX_VALUE);
    }

    int maxMessageBytes(String topic) {
        return maxMessageBytes.getOrDefault(topic, SimPartition.DEFAULT_MAX_MESSAGE_BYTES);
    }

    private void announce(Partition partition, long offset, Entry entry, long producerId) {
        for (SimPartition.WriterObserver observer : observers) {
            observer.onReplicated(partition, offset, entry, producerId);
        }
    }

    /** Empty if there is no such topic. */
    public List<SimPartition> partitions(String topic) {
        return topics.getOrDefault(topic, List.of());
    }

    /** Those of the topic that has or once had this id. */
    public List<SimPartition> partitions(String topic, TopicId id) {
        return deleted.getOrDefault(id, partitions(topic));
    }

    long newProducerId() {
        return ++lastProducerId;
    }

    int firstSequence() {
        return firstSequence;
    }

    public PartitionStalls stalls() {
        return partitionStalls;
    }

    public Broker broker(int index) {
        return brokers.get(index);
    }

    Broker leaderOf(Partition partition) {
        return brokers.get(brokerOf(partition));
    }

    public static int brokerOf(Partition partition) {
        return Math.floorMod(partition.topic().hashCode() + partition.index(), BROKERS);
    }

    /** Hands a request to a partition's leader, if there is one. */
    <T> void route(Partition name, Consumer<Result<T>> then, Consumer<SimPartition> request) {
        partitionStalls.pass(
                name,
                () -> deliver(name, then, request),
                () -> then.accept(Result.failed(Result.Fault.UNAVAILABLE, name + " has no leader")));
    }

    private <T> void deliver(Partition name, Consumer<Result<T>> then, Consumer<SimPartition> request) {
        List<SimPartition> partitions = partitions(name.topic());
        Broker leader = leaderOf(name);
        if (name.topicId().contradicts(idOf(name.topic()))) {
            then.accept(name.recreatedAs(idOf(name.topic())));
        } else if (name.index() >= partitions.size()) {
            then.accept(Result.failed(Result.Fault.REFUSED, "there is no partition " + name));
        } else if (leader.losses > 0 || offline.contains(name.topic())) {
            world.timeline()
                    .after(
                            world.dice().uniform(0, 200 * Timeline.MILLIS),
                            () -> then.accept(Result.failed(Result.Fault.UNAVAILABLE, name + " has no leader")));
        } else if (leader.pauses > 0) {
            leader.backlog.add(() -> route(name, then, request));
        } else {
            request.accept(partitions.get(name.index()));
        }
    }

    /** The partition itself, or the frozen copy of a deposed leader that this client still takes for the real one. */
    SimPartition reachedBy(SimLog client, Partition name, SimPartition current) {
        List<DeposedLeader> deposed = leaderOf(name).deposed;
        return deposed.isEmpty() ? current : deposed.getLast().reachedBy(client, current);
    }

    /** Each of its faults returns what ends it. */
    public final class Broker {
        private final List<SimPartition> led = new ArrayList<>();
        private final List<Runnable> backlog = new ArrayList<>();
        private final List<DeposedLeader> deposed = new ArrayList<>();
        private int losses;
        private int pauses;
        private int stalls;

        boolean answers() {
            return losses == 0 && pauses == 0;
        }

        /** Requests fail until other brokers have taken over, without some of what was not yet replicated. */
        public Runnable lose() {
            losses++;
            backlog.clear();
            Runnable resume = stallReplication();
            return () -> {
                losses--;
                led.forEach(SimPartition::changeLeader);
                resume.run();
            };
        }

        /** Other brokers take over at once, but it does not hear, and clients go on asking it. */
        public Runnable depose() {
            DeposedLeader unaware = new DeposedLeader(world, led);
            deposed.clear();
            deposed.add(unaware);
            led.forEach(SimPartition::changeLeader);
            return () -> deposed.remove(unaware);
        }

        /** Requests queue up, and take effect in any order when it wakes, long after their senders gave up. */
        public Runnable pause() {
            pauses++;
            Runnable resume = stallReplication();
            return () -> {
                pauses--;
                resume.run();
                backlog.forEach(request -> world.timeline().after(world.hopNanos(), request));
                backlog.clear();
            };
        }

        /** It takes writes but cannot acknowledge them, so its tails grow. */
        public Runnable stallReplication() {
            stalls++;
            led.forEach(SimPartition::stall);
            return () -> {
                if (--stalls == 0) {
                    led.forEach(SimPartition::resume);
                }
            };
        }
    }
}
