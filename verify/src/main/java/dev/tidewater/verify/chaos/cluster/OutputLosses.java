package dev.tidewater.verify.chaos.cluster;

import static java.util.stream.Collectors.toMap;

import dev.tidewater.verify.chaos.clients.Administrator;
import dev.tidewater.verify.chaos.clients.Follower;
import dev.tidewater.verify.chaos.clients.Routine;
import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.Recorder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.random.RandomGenerator;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Takes the last batches out of the outputs, just as the workers that wrote them die. Nothing is deleted that the follower has
 * not read, so a lost or doubled record still shows.
 */
public final class OutputLosses {
    private static final Duration TO_EXPIRE = Duration.ofMinutes(3);

    private final Cluster cluster;
    private final Nemesis nemesis;
    private final Administrator kafka;
    private final Operations.Clients clients;
    private final RandomGenerator random;
    private final Recorder recorder;
    private final Queue<ConsumerRecord<String, String>> lost = new ConcurrentLinkedQueue<>();
    private boolean happened;

    OutputLosses(
            Cluster cluster,
            Nemesis nemesis,
            Administrator kafka,
            Operations.Clients clients,
            RandomGenerator random,
            Recorder recorder) {
        this.cluster = cluster;
        this.nemesis = nemesis;
        this.kafka = kafka;
        this.clients = clients;
        this.random = random;
        this.recorder = recorder;
    }

    /** The last records that the job wrote to each output, whether or not Kafka still has them. Nobody may be writing. */
    public List<ConsumerRecord<String, String>> tailsOfOutputs() {
        readToTheEnd();
        return tailsRead();
    }

    /** What was at the outputs' ends at each loss since this was last called. */
    public List<ConsumerRecord<String, String>> takeLostTails() {
        List<ConsumerRecord<String, String>> tails = List.copyOf(lost);
        lost.clear();
        return tails;
    }

    /** Kills every node of the job, as {@link #killAmidBatches} does. Nothing else may be going on. */
    public void killTheJob() throws IOException {
        killAmidBatches(cluster.jobNodes());
    }

    /**
     * Has the brokers forget the dead job's producers, and then compacts its last records away. For a producer that it remembers,
     * the cleaner keeps the last batch's header.
     */
    public void forgetAndCompact() {
        Set<TopicPartition> outputs = readToTheEnd().keySet();
        kafka.configureBrokers(Map.of("producer.id.expiration.ms", "1000"));
        Administrator.until(
                "every producer is forgotten", () -> outputs.stream().noneMatch(kafka::remembersAnyone));
        // The followers look once a second too.
        Routine.sleep(2000);
        kafka.configureBrokers(Map.of("producer.id.expiration.ms", ""));
        letCompact();
    }

    /** With controllers alive it is a race with the failover, so it is done over and over. */
    Repair purge() throws IOException {
        happened = true;
        List<Node> victims = new ArrayList<>(
                random.nextBoolean() ? cluster.workers : nemesis.aim(random).someOwners());
        if (random.nextInt(3) > 0) {
            victims.addAll(cluster.controllers);
        }
        Repair restart = kill(victims);
        for (int i = 0; i < 10; i++) {
            kafka.deleteBelow(clients.follower().positions(clients.outputs()));
            Routine.sleep(100);
        }
        kafka.deleteBelow(readToTheEnd());
        lost.addAll(tailsRead());
        return restart;
    }

    Repair expire() throws IOException {
        return withTheJobDead(this::letExpire);
    }

    Repair compact() throws IOException {
        return withTheJobDead(this::letCompact);
    }

    /** A copy that is made of such a partition knows nothing of its producers, and the job may then have to block. */
    boolean haveHappened() {
        return happened;
    }

    private List<ConsumerRecord<String, String>> tailsRead() {
        return clients.follower().tails().stream()
                .filter(record -> clients.outputs().contains(record.topic()))
                .toList();
    }

    private Map<TopicPartition, Long> readToTheEnd() {
        return clients.follower().readToTheEnd(clients.outputs(), kafka);
    }

    /** Kafka chooses what to delete, so nothing may be written that the follower might not get to read. */
    private Repair withTheJobDead(Runnable deletion) throws IOException {
        happened = true;
        Repair restart = kill(cluster.jobNodes());
        // For what their sockets still held, and then for every broker to hear that it is to delete no more.
        Routine.sleep(3000);
        deletion.run();
        lost.addAll(tailsRead());
        Routine.sleep(2000);
        return restart;
    }

    private void letExpire() {
        Map<TopicPartition, Long> ends = readToTheEnd();
        kafka.configure(clients.outputs(), Map.of("retention.ms", "1"));
        long startNanos = recorder.nanos();
        Optional<String> otherwise = new Expiry(ends, () -> kafka.starts(ends.keySet())).await(TO_EXPIRE);
        // That fails the run, which goes on all the same, so that its answers are judged.
        otherwise.ifPresent(what -> {
            long millis = Duration.ofNanos(recorder.nanos() - startNanos).toMillis();
            recorder.add(new Entry.Goal(Entry.Goal.Kind.OPERATIONS, "the outputs expire", millis, what));
            recorder.note("the outputs did not expire as they should: " + what);
        });
        kafka.configure(clients.outputs(), Map.of("retention.ms", ""));
    }

    private void letCompact() {
        List<ConsumerRecord<String, String>> tails = tailsOfOutputs();
        Map<TopicPartition, ConsumerRecord<String, String>> lasts = new HashMap<>();
        tails.forEach(record -> lasts.put(new TopicPartition(record.topic(), record.partition()), record));
        Map<TopicPartition, Long> offsets = lasts.entrySet().stream()
                .collect(toMap(Map.Entry::getKey, last -> last.getValue().offset()));
        kafka.overwrite(tails);
        readToTheEnd();
        kafka.configure(
                clients.outputs(),
                Map.of(
                        "cleanup.policy",
                        "compact",
                        "segment.ms",
                        "100",
                        "min.cleanable.dirty.ratio",
                        "0",
                        "min.compaction.lag.ms",
                        "0"));
        Administrator.until("the outputs are compacted", () -> {
            // The cleaner leaves the open segment alone, and only a write closes it.
            kafka.overwrite(lasts.values());
            Routine.sleep(500);
            return offsets.isEmpty() || kafka.read(offsets).stream().allMatch(Follower::isForeign);
        });
        kafka.configure(
                clients.outputs(),
                Map.of("cleanup.policy", "delete", "segment.ms", "", "min.cleanable.dirty.ratio", ""));
    }

    /** Waits until no fault has any of them, and then kills them together. */
    private Repair kill(List<Node> victims) throws IOException {
        for (Node victim : victims) {
            while (!victim.claim()) {
                Routine.sleep(20);
            }
        }
        recorder.note("with it die " + victims);
        killAmidBatches(victims);
        return () -> {
            for (Node victim : victims) {
                victim.start();
                victim.release();
            }
        };
    }

    /**
     * For their last second they hear nothing from the broker that leads the outputs, while their commits go on. So several
     * batches are in doubt, of which Kafka has some. A plain kill mostly leaves one, which Kafka knows again if it is resent.
     */
    private void killAmidBatches(List<Node> victims) throws IOException {
        int index = random.nextInt(cluster.brokers.size());
        kafka.makeLeader(index + 1, clients.outputs()::contains);
        List<Endpoint> broker = List.of(cluster.brokers.get(index).endpoint());
        List<Repair> cuts = new ArrayList<>();
        for (Node victim : victims) {
            if (cluster.sandbox.isPresent() && cluster.workers.contains(victim)) {
                cuts.add(cluster.sandbox.get().cut(victim, broker, Sandbox.Direction.INBOUND));
            }
        }
        Routine.sleep(1000);
        Cluster.killTogether(victims);
        Repair.ofAll(cuts).run();
    }
}
