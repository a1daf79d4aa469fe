package dev.tidewater.broker;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.DescribeMetadataQuorumOptions;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.requests.ElectLeadersRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;

/** Asks the leader of Kafka's quorum. A vote in it belongs to a disk, and a new disk gets one once it has caught up. */
final class Quorum {
    private static final int TIMEOUT_MILLIS = 2_000;

    /** An idle leader writes a record at least every half second, and one that nobody follows resigns in under three. */
    private static final int LOOKS_FOR_A_COMMIT = 30;

    private Quorum() {}

    /** For a node that is not running Kafka, and so has no part in any commit that is made from now on. */
    static boolean commitsWithout(List<Voter> running) throws InterruptedException {
        try (Admin admin = connect(running)) {
            return nextCommit(admin).isPresent();
        }
    }

    /** Returns the offset of a record that was written after this call began, and is committed. */
    static long awaitCommit(List<Voter> voters) throws InterruptedException {
        Waiting waiting = new Waiting();
        while (true) {
            try (Admin admin = connect(voters)) {
                OptionalLong offset = nextCommit(admin);
                if (offset.isPresent()) {
                    return offset.getAsLong();
                }
            }
            waiting.because("the quorum has no leader");
        }
    }

    /** A client that has asked a controller too early in its start fails from then on, so each failure gets a new one. */
    static void awaitVote(Uuid disk, List<Voter> voters) throws InterruptedException {
        while (true) {
            try (Admin admin = connect(voters)) {
                for (Optional<QuorumInfo> quorum = describe(admin); quorum.isPresent(); quorum = describe(admin)) {
                    if (quorum.get().voters().stream()
                            .anyMatch(voter -> voter.replicaDirectoryId().equals(disk))) {
                        return;
                    }
                    Waiting.pause();
                }
            }
            Waiting.pause();
        }
    }

    /** Kafka's admin client sends this only to brokers, which may want a password. All voters but the leader ignore it. */
    static void askForElection(ElectionType type, List<TopicPartition> partitions, List<Voter> voters) {
        ElectLeadersRequest request = new ElectLeadersRequest.Builder(type, partitions, TIMEOUT_MILLIS).build();
        byte[] body = Utils.toArray(
                request.serializeWithHeader(new RequestHeader(request.apiKey(), request.version(), "roll-call", 0)));
        byte[] framed = ByteBuffer.allocate(Integer.BYTES + body.length)
                .putInt(body.length)
                .put(body)
                .array();
        for (Voter voter : voters) {
            try (Socket socket = new Socket()) {
                socket.connect(new InetSocketAddress(voter.host(), voter.port()), TIMEOUT_MILLIS);
                socket.setSoTimeout(TIMEOUT_MILLIS);
                socket.getOutputStream().write(framed);
                socket.getInputStream().readNBytes(Integer.BYTES);
            } catch (IOException e) {
                // The caller asks again for as long as a partition has no leader.
            }
        }
    }

    /** A leader's word is not enough, since it may have been deposed without knowing. */
    private static OptionalLong nextCommit(Admin admin) throws InterruptedException {
        Optional<QuorumInfo> first = describe(admin);
        if (first.isEmpty()) {
            return OptionalLong.empty();
        }
        long end = first.get().voters().stream()
                .mapToLong(QuorumInfo.ReplicaState::logEndOffset)
                .reduce(first.get().highWatermark(), Math::max);
        for (int look = 0; look < LOOKS_FOR_A_COMMIT; look++) {
            Waiting.pause();
            Optional<QuorumInfo> now = describe(admin);
            if (now.isEmpty() || now.get().leaderEpoch() != first.get().leaderEpoch()) {
                break;
            }
            if (now.get().highWatermark() > end) {
                return OptionalLong.of(end);
            }
        }
        return OptionalLong.empty();
    }

    private static Admin connect(List<Voter> voters) {
        List<String> addresses = voters.stream().map(Voter::address).toList();
        return Admin.create(Map.of(
                AdminClientConfig.BOOTSTRAP_CONTROLLERS_CONFIG,
                addresses,
                AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG,
                TIMEOUT_MILLIS));
    }

    /** Empty while there is no leader to answer. */
    private static Optional<QuorumInfo> describe(Admin admin) throws InterruptedException {
        DescribeMetadataQuorumOptions options = new DescribeMetadataQuorumOptions().timeoutMs(TIMEOUT_MILLIS);
        try {
            return Optional.of(
                    admin.describeMetadataQuorum(options).quorumInfo().get());
        } catch (ExecutionException e) {
            return Optional.empty();
        }
    }
}
