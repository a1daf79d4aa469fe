package dev.tidewater.verify.chaos.cluster;

import static java.util.stream.Collectors.toMap;

import dev.tidewater.verify.chaos.clients.Administrator;
import dev.tidewater.verify.chaos.clients.Follower;
import dev.tidewater.verify.chaos.clients.Routine;
import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.Recorder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.TopicPartition;

/** Makes the operations that can come among the faults, one at a time, from a shuffled deck of their own. */
public final class Operations {
    /** Each way, so a write waits for two to four times this, which keeps the follower in sync. */
    private static final int FOLLOWER_DELAY_MILLIS = 1200;

    /** In bytes a second. Under it, a broker has paused the job for 189 s. */
    private static final long LOOSEST_QUOTA = 20_000;

    private static final int LOWEST_BATCH_LIMIT = 2000;

    private static final List<Integer> BROKER_IDS = List.of(1, 2, 3);

    /** What the operations need of the job's clients. Any thread may call these. */
    public interface Clients {
        Follower follower();

        List<String> inputs();

        /** With those for late and bad records. */
        List<String> outputs();

        /** Those of the outputs that get bad records. */
        List<String> deadLetters();

        /** The offsets of the input below which the job needs nothing. */
        Map<TopicPartition, Long> dispensableInput();

        /** Bytes a second, about a fifth of what the job writes. Kafka's pauses outlast the quota, and grow as it shrinks. */
        long tightQuota();

        void sendHugeBadRecord();

        /** Puts it some seconds behind, if the job has one. */
        default void burdenALaterStage() {}

        /** If the job takes any. */
        default void beginSavepoint(RandomGenerator random) {}
    }

    private final Cluster cluster;
    private final Nemesis nemesis;
    private final Administrator kafka;
    private final Clients clients;
    private final Recorder recorder;
    private final SplittableRandom random;
    private final OutputLosses losses;
    private final List<Operation> chosen;
    private final Set<Operation> unmade = ConcurrentHashMap.newKeySet();
    private final Deque<Operation> deck = new ArrayDeque<>();
    private volatile int batchLimit;

    public Operations(
            Cluster cluster,
            Nemesis nemesis,
            Administrator kafka,
            Clients clients,
            Set<Operation> wanted,
            SplittableRandom random,
            Recorder recorder) {
        this.cluster = cluster;
        this.nemesis = nemesis;
        this.kafka = kafka;
        this.clients = clients;
        this.recorder = recorder;
        this.random = random;
        losses = new OutputLosses(cluster, nemesis, kafka, clients, random, recorder);
        chosen = wanted.stream().filter(each -> each.inStorms).sorted().toList();
        unmade.addAll(chosen);
    }

    /** Makes the next one in the deck. */
    public void strike() throws IOException {
        if (deck.isEmpty()) {
            List<Operation> shuffled = new ArrayList<>(chosen);
            Collections.shuffle(shuffled, random);
            deck.addAll(shuffled);
        }
        Operation operation = deck.poll();
        if (operation != null) {
            make(operation);
            unmade.remove(operation);
        }
        Routine.sleep(random.nextInt(500, 3000));
    }

    /** Holds it for some seconds, and undoes it. */
    public void make(Operation operation) throws IOException {
        during(operation, () -> hold(operation));
    }

    public OutputLosses outputLosses() {
        return losses;
    }

    /** Whether each has been made at least once. For any thread. */
    public boolean areAllMade() {
        return unmade.isEmpty();
    }

    /** Kafka promises nothing with two of three brokers gone, so none of these meets a fault of a broker. */
    public void during(Operation operation, Runnable step) throws IOException {
        during(operation, () -> begin(operation), step);
    }

    /** Whether {@code small-batches} has been made, which lasts for the rest of the run. */
    public boolean areBatchesSmall() {
        return batchLimit > 0;
    }

    /**
     * The hardest case of a slow follower. It follows every output, which takes only the smallest batches. And it leads the
     * journal, so commits stay quick, and few results replace each other.
     */
    public void behindTheWorstFollower(Runnable step) throws IOException {
        during(Operation.SLOW_FOLLOWER, this::makeTheWorstFollower, step);
    }

    private Repair makeTheWorstFollower() throws IOException {
        kafka.makeLeader(BROKER_IDS.getFirst(), topic -> topic.endsWith(".journal"));
        limitBatches(LOWEST_BATCH_LIMIT);
        return Repair.ofAll(List.of(slowDown(cluster.brokers.getFirst()), () -> limitBatches(batchLimit)));
    }

    private interface Beginning {
        Repair begin() throws IOException;
    }

    private void during(Operation operation, Beginning beginning, Runnable step) throws IOException {
        nemesis.brokerTurn.acquireUninterruptibly();
        try {
            kafka.awaitEveryCopy();
            recorder.note("operation: " + operation);
            long startNanos = recorder.nanos();
            Repair repair = beginning.begin();
            step.run();
            repair.run();
            recorder.note("operation over: " + operation);
            recorder.add(new Entry.Operated(startNanos, recorder.nanos(), operation.toString()));
        } finally {
            nemesis.brokerTurn.release();
        }
    }

    /** Takes each of these partitions off each broker in turn, so that no copy is left of those that it has now. */
    public void replaceEveryCopy(Set<TopicPartition> partitions) {
        for (int leaving : BROKER_IDS) {
            kafka.reassign(partitions.stream().collect(toMap(each -> each, _ -> allBut(leaving))));
        }
        kafka.reassign(partitions.stream().collect(toMap(each -> each, _ -> shuffledBrokers())));
    }

    private Repair begin(Operation operation) throws IOException {
        return switch (operation) {
            case DEPOSED_BROKER -> depose();
            case REASSIGNMENT -> reassign();
            case PURGED_OUTPUT -> losses.purge();
            case EXPIRED_OUTPUT -> losses.expire();
            case COMPACTED_OUTPUT -> losses.compact();
            case TRIMMED_INPUT -> lasting(this::trimInput);
            case SMALL_BATCHES -> lasting(this::lowerLimits);
            case HUGE_RECORD -> lasting(clients::sendHugeBadRecord);
            case DEFAULT_COMPACTION ->
                lasting(() -> kafka.configureBrokers(Map.of(
                        "log.cleanup.policy",
                        "compact",
                        // Only compacted topics roll for this. If all did, the brokers would run out of file
                        // descriptors.
                        "log.cleaner.max.compaction.lag.ms",
                        "1000",
                        "log.cleaner.min.cleanable.ratio",
                        "0.01")));
            case SLOW_FOLLOWER -> slowDown(cluster.brokers.get(random.nextInt(cluster.brokers.size())));
            case DEPOSED_AT_A_CUT -> deposeAndMisleadTheControllers();
            case DEPOSED_JOURNAL -> deposeTheJournalsLeader();
            case QUOTA_IN_A_FAILOVER -> limitOneBroker();
            case QUOTA -> limit(random.nextBoolean() ? "producer_byte_rate" : "consumer_byte_rate");
            default -> throw new IllegalArgumentException(operation + " does not come among the faults");
        };
    }

    private void hold(Operation operation) {
        switch (operation) {
            case DEPOSED_BROKER -> {
                // Until the workers write to the new leaders. A savepoint can miss only what a later stage has not
                // read.
                Routine.sleep(random.nextInt(6000, 9000));
                for (int i = 0; i < 2; i++) {
                    clients.burdenALaterStage();
                    askForSavepoints(Duration.ofSeconds(4));
                }
            }
            case SLOW_FOLLOWER, QUOTA -> Routine.sleep(random.nextInt(8000, 14_000));
            default -> {}
        }
    }

    /** The victim is first made to lead the topics between stages, and sometimes others. */
    private Repair depose() throws IOException {
        int id = shuffledBrokers().getFirst();
        Set<String> others = new HashSet<>();
        if (random.nextInt(3) == 0) {
            kafka.placement().keySet().stream()
                    .map(TopicPartition::topic)
                    .distinct()
                    .sorted()
                    .filter(_ -> random.nextBoolean())
                    .forEach(others::add);
        }
        kafka.makeLeader(id, topic -> topic.contains(".to.") || others.contains(topic));
        // A write or a trim that waited for the victim would make the controller look for its brokers again.
        List<TopicPartition> spared = kafka.placement().keySet().stream()
                .filter(partition ->
                        partition.topic().matches(".*\\.(control|journal)") && !others.contains(partition.topic()))
                .toList();
        kafka.reassign(spared.stream().collect(toMap(each -> each, _ -> allBut(id))));
        // So that the nodes have found it, and the controller too, which asks about those topics only for a savepoint.
        askForSavepoints(Duration.ofSeconds(3));
        recorder.note("broker" + id + " is cut from the quorum, and also leads " + others);
        Repair reconnect = cluster.cutFromQuorum(cluster.brokers.get(id - 1));
        return () -> {
            reconnect.run();
            kafka.reassign(spared.stream().collect(toMap(each -> each, _ -> shuffledBrokers())));
        };
    }

    /**
     * Every trim makes a controller ask the next broker who leads, so one that reaches the others is never misled for long. Here the
     * controllers reach only the victim. It has the only copy of the control log, so it has no successor there, and goes on taking writes.
     */
    private Repair deposeAndMisleadTheControllers() throws IOException {
        int id = shuffledBrokers().getFirst();
        kafka.makeLeader(id, topic -> topic.contains(".to."));
        List<TopicPartition> control = kafka.placement().keySet().stream()
                .filter(partition -> partition.topic().endsWith(".control"))
                .toList();
        kafka.reassign(control.stream().collect(toMap(each -> each, _ -> List.of(id))));
        askForSavepoints(Duration.ofSeconds(3));
        List<Endpoint> others = allBut(id).stream()
                .map(other -> cluster.brokers.get(other - 1).endpoint())
                .toList();
        List<Repair> repairs = new ArrayList<>();
        for (Node controller : cluster.controllers) {
            repairs.add(cluster.sandbox.orElseThrow().cut(controller, others, Sandbox.Direction.BOTH_WAYS));
        }
        repairs.add(cluster.cutFromQuorum(cluster.brokers.get(id - 1)));
        repairs.add(() -> kafka.reassign(control.stream().collect(toMap(each -> each, _ -> shuffledBrokers()))));
        return Repair.ofAll(repairs);
    }

    private Repair deposeTheJournalsLeader() throws IOException {
        int id = shuffledBrokers().getFirst();
        kafka.makeLeader(id, topic -> topic.matches(".*\\.(control|journal)"));
        // So that the nodes have found it.
        Routine.sleep(3000);
        return cluster.cutFromQuorum(cluster.brokers.get(id - 1));
    }

    /** Asks twice a second. */
    public void askForSavepoints(Duration duration) {
        SplittableRandom own = random.split();
        try (var _ = Routine.every(500, "saver", () -> clients.beginSavepoint(own))) {
            Routine.sleep(duration.toMillis());
        }
    }

    private Repair reassign() {
        Map<TopicPartition, List<Integer>> fewer = new HashMap<>();
        Map<TopicPartition, List<Integer>> all = new HashMap<>();
        for (TopicPartition partition : kafka.placement().keySet()) {
            boolean staysPut = losses.haveHappened() && clients.outputs().contains(partition.topic());
            fewer.put(partition, shuffledBrokers().subList(0, staysPut ? 3 : 2));
            all.put(partition, shuffledBrokers());
        }
        kafka.reassign(fewer);
        return () -> kafka.reassign(all);
    }

    private void trimInput() {
        Map<TopicPartition, Long> offsets = new HashMap<>(clients.dispensableInput());
        Map<TopicPartition, Long> read = clients.follower().positions(clients.inputs());
        offsets.replaceAll((partition, offset) -> Math.min(offset, read.getOrDefault(partition, 0L)));
        recorder.note("the input is trimmed to " + offsets);
        kafka.deleteBelow(offsets);
    }

    private void lowerLimits() {
        batchLimit = random.nextInt(LOWEST_BATCH_LIMIT, 8000);
        limitBatches(batchLimit);
    }

    private void limitBatches(int bytes) {
        List<String> topics = new ArrayList<>(clients.outputs());
        topics.removeAll(clients.deadLetters());
        kafka.configure(topics, Map.of("max.message.bytes", Integer.toString(bytes)));
    }

    private Repair slowDown(Node broker) throws IOException {
        recorder.note(broker + " fetches slowly");
        List<Repair> repairs = new ArrayList<>();
        for (Node leader : cluster.brokers) {
            if (!leader.equals(broker)) {
                repairs.add(cluster.sandbox.orElseThrow().delay(broker, leader.endpoint(), FOLLOWER_DELAY_MILLIS));
            }
        }
        return Repair.ofAll(repairs);
    }

    private Repair limit(String quota) {
        recorder.note("the job's clients get a " + quota);
        kafka.setQuota(quota, (double) Math.min(clients.tightQuota(), LOOSEST_QUOTA));
        return () -> kafka.setQuota(quota, 1e12);
    }

    /** Each broker has a quota of its own, so the control log waits for the workers' bytes only where it shares their leader. */
    private Repair limitOneBroker() {
        kafka.makeLeader(shuffledBrokers().getFirst(), _ -> true);
        return limit("producer_byte_rate");
    }

    private static Repair lasting(Runnable change) {
        change.run();
        return () -> {};
    }

    private static List<Integer> allBut(int broker) {
        return BROKER_IDS.stream().filter(id -> id != broker).toList();
    }

    private List<Integer> shuffledBrokers() {
        List<Integer> ids = new ArrayList<>(BROKER_IDS);
        Collections.shuffle(ids, random);
        return ids;
    }
}
