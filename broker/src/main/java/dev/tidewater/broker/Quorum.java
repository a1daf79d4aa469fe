package dev.tidewater.broker;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.DescribeMetadataQuorumOptions;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.common.Uuid;

/** Asks the leader of Kafka's quorum. A vote in it belongs to a disk, and a new disk gets one once it has caught up. */
final class Quorum {
    private static final int TIMEOUT_MILLIS = 2_000;
    private static final Duration PAUSE = Duration.ofMillis(100);

    private Quorum() {}

    /** Kafka halts a node with an empty disk if it is told that it leads, as it is until the others have missed it. */
    static boolean isLedByAnother(Voter self, List<Voter> running) throws InterruptedException {
        try (Admin admin = connect(running)) {
            return describe(admin)
                    .filter(quorum -> quorum.leaderId() != self.id())
                    .isPresent();
        }
    }

    /** @param diskLabel the {@code meta.properties} that Kafka wrote when it formatted the disk */
    static void awaitVote(Path diskLabel, List<Voter> voters) throws IOException, InterruptedException {
        Properties label = new Properties();
        try (Reader in = Files.newBufferedReader(diskLabel)) {
            label.load(in);
        }
        Uuid disk = Uuid.fromString(label.getProperty("directory.id"));
        try (Admin admin = connect(voters)) {
            while (describe(admin).stream()
                    .flatMap(quorum -> quorum.voters().stream())
                    .noneMatch(voter -> voter.replicaDirectoryId().equals(disk))) {
                Thread.sleep(PAUSE);
            }
        }
    }

    private static Admin connect(List<Voter> voters) {
        List<String> addresses = voters.stream().map(Voter::address).toList();
        return Admin.create(Map.of(AdminClientConfig.BOOTSTRAP_CONTROLLERS_CONFIG, addresses));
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
