package dev.tidewater.broker;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.Endpoint;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.metadata.PartitionRegistration;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that have no leader, and that Kafka could give to this node whatever its disk holds.
 *
 * <p>Kafka stops counting a replica as complete once its broker comes back from a crash. When none is left, it elects the
 * last leader, even with unclean elections off, and the others cut their logs back to that one's. Nobody can tell Kafka
 * whom to elect instead. So before this node's broker starts, it copies each such log from the replica that goes furthest.
 */
final class Leaderless {
    /** A partition, in one spell without a leader. */
    private record Orphan(TopicPartition partition, LogId log, int leaderEpoch) {}

    /** Several times what Kafka usually needs to miss a broker. One that still answers after this was given up in error. */
    private static final Duration FENCING_TIME = Duration.ofSeconds(10);

    private static final int CONNECT_TIMEOUT_MILLIS = 1_000;

    private static final Duration ELECTION_INTERVAL = Duration.ofSeconds(1);

    private final BrokerSettings node;
    private final Set<Integer> givenUp;
    private final KafkaNode kafka;
    private final Set<Orphan> caughtUp = new HashSet<>();

    Leaderless(BrokerSettings node, Set<Integer> givenUp, KafkaNode kafka) {
        this.node = node;
        this.givenUp = givenUp;
        this.kafka = kafka;
    }

    /** Call this before the broker starts. It waits for as long as it takes. */
    void catchUp(Witnesses witnesses) throws IOException, InterruptedException {
        awaitFencing();
        if (remaining().isEmpty()) {
            return;
        }
        Waiting waiting = new Waiting();
        try (Closeable _ = witnesses.listen(node.host(), node.port())) {
            while (!remaining().isEmpty()) {
                try {
                    Set<Integer> absent = catchUpWherePossible(witnesses);
                    if (!absent.isEmpty()) {
                        waiting.forBrokers(absent, "records");
                    }
                } catch (IOException e) {
                    waiting.because(String.valueOf(e.getMessage()));
                }
            }
        }
    }

    /**
     * Call this once the broker runs. Kafka holds an election when a broker comes back, but a new disk is not yet known to
     * hold any partition then. It holds none when it is waiting for a broker that is gone.
     */
    void seeToElections() throws InterruptedException {
        while (true) {
            MetadataImage image = kafka.image();
            List<Orphan> left =
                    orphans(image).stream().filter(caughtUp::contains).toList();
            if (left.isEmpty()) {
                return;
            }
            elect(ElectionType.PREFERRED, left);
            elect(
                    ElectionType.UNCLEAN,
                    left.stream().filter(orphan -> isOursToTake(image, orphan)).toList());
            Thread.sleep(ELECTION_INTERVAL);
        }
    }

    /** Until Kafka has missed this node's last run, it may still make it a leader. Afterwards it cannot, until the broker starts. */
    private void awaitFencing() throws InterruptedException {
        long recent = Quorum.awaitCommit(node.voters());
        while (kafka.image().offset() < recent || isActive(kafka.image(), node.id())) {
            Waiting.pause();
        }
        long deadline = System.nanoTime() + FENCING_TIME.toNanos();
        Waiting waiting = new Waiting();
        for (int id : givenUp) {
            // Its partitions are orphans only once it is missed, and nobody looks for those after this.
            while (isActive(kafka.image(), id)) {
                if (System.nanoTime() - deadline < 0) {
                    Waiting.pause();
                } else if (answers(kafka.image().cluster().broker(id))) {
                    break;
                } else {
                    waiting.because("Kafka has yet to miss broker " + id + ", which is given up and does not answer");
                }
            }
        }
    }

    private static boolean answers(@Nullable BrokerRegistration broker) {
        return broker != null && broker.listeners().values().stream().anyMatch(Leaderless::runsAt);
    }

    /** The kernel accepts connections for a process that hangs, but only one that runs closes them when the caller has. */
    private static boolean runsAt(Endpoint listener) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(listener.host(), listener.port()), CONNECT_TIMEOUT_MILLIS);
            socket.setSoTimeout(CONNECT_TIMEOUT_MILLIS);
            socket.shutdownOutput();
            var _ = socket.getInputStream().read();
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** Returns the replicas that have yet to be heard. */
    private Set<Integer> catchUpWherePossible(Witnesses witnesses) throws IOException {
        Set<Integer> absent = new TreeSet<>();
        MetadataImage image = kafka.image();
        for (Orphan orphan : orphans(image)) {
            if (caughtUp.contains(orphan)) {
                continue;
            }
            Set<Integer> present = witnesses.present();
            List<Integer> needed = Arrays.stream(stateOf(image, orphan).replicas)
                    .filter(id -> id != node.id() && (present.contains(id) || !givenUp.contains(id)))
                    .boxed()
                    .toList();
            if (present.containsAll(needed)) {
                witnesses.catchUp(orphan.log(), needed);
                caughtUp.add(orphan);
            } else {
                needed.stream().filter(id -> !present.contains(id)).forEach(absent::add);
            }
        }
        return absent;
    }

    private List<Orphan> remaining() {
        return orphans(kafka.image()).stream()
                .filter(orphan -> !caughtUp.contains(orphan))
                .toList();
    }

    private List<Orphan> orphans(MetadataImage image) {
        List<Orphan> orphans = new ArrayList<>();
        for (TopicImage topic : image.topics().topicsById().values()) {
            topic.partitions().forEach((index, state) -> {
                if (!state.hasLeader() && couldLead(state)) {
                    TopicPartition partition = new TopicPartition(topic.name(), index);
                    orphans.add(new Orphan(partition, new LogId(partition.toString(), topic.id()), state.leaderEpoch));
                }
            });
        }
        return orphans;
    }

    private boolean couldLead(PartitionRegistration state) {
        IntStream candidates = givenUp.isEmpty()
                ? IntStream.concat(complete(state), Arrays.stream(state.lastKnownElr))
                : Arrays.stream(state.replicas);
        return candidates.anyMatch(id -> id == node.id());
    }

    /** An unclean election picks the first replica that is active, so only that one may ask for it. */
    private boolean isOursToTake(MetadataImage image, Orphan orphan) {
        PartitionRegistration state = stateOf(image, orphan);
        IntStream awaited = complete(state).findAny().isPresent() ? complete(state) : Arrays.stream(state.lastKnownElr);
        int first = Arrays.stream(state.replicas)
                .filter(id -> isActive(image, id))
                .findFirst()
                .orElse(-1);
        return !givenUp.isEmpty() && first == node.id() && awaited.allMatch(givenUp::contains);
    }

    private void elect(ElectionType type, List<Orphan> orphans) {
        if (!orphans.isEmpty()) {
            Quorum.askForElection(type, orphans.stream().map(Orphan::partition).toList(), node.voters());
        }
    }

    /** The replicas that Kafka takes to have every acknowledged record. */
    private static IntStream complete(PartitionRegistration state) {
        return IntStream.concat(Arrays.stream(state.isr), Arrays.stream(state.elr));
    }

    private static PartitionRegistration stateOf(MetadataImage image, Orphan orphan) {
        return image.topics()
                .getPartition(orphan.log().topicId(), orphan.partition().partition());
    }

    static boolean isActive(MetadataImage image, int id) {
        BrokerRegistration broker = image.cluster().broker(id);
        return broker != null && !broker.fenced();
    }
}
