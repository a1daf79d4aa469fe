package dev.tidewater.broker;

import java.io.Closeable;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;

/**
 * Keeps a voter whose disk is empty, or may be old, from voting until that is safe. Meanwhile it answers on its
 * controller port, and does not start Kafka. It goes on in one of three ways.
 *
 * <ul>
 *   <li>The quorum commits without it, so a majority has all that it may have forgotten.
 *   <li>It has heard from all the others, and has copied the best of their logs. Fewer would not do, since their disks may be old too. An empty
 *       disk has no vote, so it does this only to take the place of its lost disk, when a voter has been given up.
 *   <li>It has the lowest id, and all say that they are empty: the cluster is new. Silence may be a node that holds the log.
 * </ul>
 */
final class RollCall {
    enum Verdict {
        FOUND_A_QUORUM,
        JOIN_THE_QUORUM
    }

    private enum Answer {
        EMPTY,
        RUNS_KAFKA,
        NONE
    }

    private final BrokerSettings node;
    private final String clusterId;
    private final Set<Integer> givenUp;
    private final Witnesses witnesses;
    private final List<Voter> others;
    private final Waiting waiting = new Waiting();

    RollCall(BrokerSettings node, String clusterId, Set<Integer> givenUp, Witnesses witnesses) {
        this.node = node;
        this.clusterId = clusterId;
        this.givenUp = givenUp;
        this.witnesses = witnesses;
        others = node.otherVoters();
    }

    /** Waits for as long as it takes. */
    Verdict hold() throws IOException, InterruptedException {
        boolean mayFound = node.disk().isEmpty() && others.stream().allMatch(voter -> voter.id() > node.id());
        try (Closeable _ = witnesses.listen(node.host(), node.controllerPort())) {
            while (true) {
                Map<Answer, List<Voter>> answers = others.stream().collect(Collectors.groupingBy(RollCall::ask));
                List<Voter> running = answers.getOrDefault(Answer.RUNS_KAFKA, List.of());
                if (!running.isEmpty() && Quorum.commitsWithout(running)) {
                    return Verdict.JOIN_THE_QUORUM;
                }
                if (mayFound && answers.keySet().equals(Set.of(Answer.EMPTY))) {
                    return Verdict.FOUND_A_QUORUM;
                }
                if (node.disk().isEmpty() && givenUp.isEmpty()) {
                    waiting.because(
                            "this voter's disk is empty. It waits until another leads, or all say that theirs are"
                                    + " empty too. If a voter is gone for good, restart the others with --give-up ID."
                                    + " If another voter's disk is empty as well, restart this one with that voter's id");
                } else if (tryToCatchUp()) {
                    return Verdict.JOIN_THE_QUORUM;
                }
            }
        }
    }

    /** Pauses if it fails. */
    private boolean tryToCatchUp() throws InterruptedException {
        Set<Integer> present = witnesses.present();
        List<Integer> ids = others.stream().map(Voter::id).toList();
        List<Integer> heard = ids.stream().filter(present::contains).toList();
        List<Integer> absent = ids.stream()
                .filter(id -> !present.contains(id) && !givenUp.contains(id))
                .toList();
        if (!absent.isEmpty()) {
            waiting.forBrokers(absent, "changes to the cluster");
            return false;
        }
        try {
            if (catchUp(heard)) {
                return true;
            }
            waiting.because("this disk has no vote, so the other voters have to elect a leader first");
        } catch (IOException e) {
            waiting.because(String.valueOf(e.getMessage()));
        }
        return false;
    }

    private boolean catchUp(List<Integer> heard) throws IOException {
        Disk disk = node.disk();
        QuorumLog log = new QuorumLog(disk);
        int epoch = Math.max(log.epoch(), witnesses.latestEpoch(heard));
        witnesses.catchUp(LogId.QUORUM, heard);
        Optional<Uuid> votingDisk = log.votingDiskOf(node.id());
        if (votingDisk.isEmpty() || (!disk.isEmpty() && !votingDisk.get().equals(disk.id()))) {
            return false;
        }
        // The node may have voted or led in any epoch so far, and must do neither twice.
        log.enter(epoch + 1);
        if (disk.isEmpty()) {
            disk.writeLabel(clusterId, node.id(), votingDisk.get());
        }
        return true;
    }

    private static Answer ask(Voter voter) {
        try (Socket socket = new Socket()) {
            return Greeting.IS_YOUR_DISK_EMPTY.ask(socket, voter.host(), voter.port())
                    ? Answer.EMPTY
                    : Answer.RUNS_KAFKA;
        } catch (IOException e) {
            return Answer.NONE;
        }
    }
}
