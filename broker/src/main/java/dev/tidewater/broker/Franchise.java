package dev.tidewater.broker;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.DescribeMetadataQuorumOptions;
import org.apache.kafka.common.Uuid;

/** A vote in Kafka's quorum belongs to a disk, and the leader gives it to a new disk once that has caught up. */
final class Franchise {
    private static final int TIMEOUT_MILLIS = 2_000;
    private static final Duration PAUSE = Duration.ofMillis(100);

    private Franchise() {}

    /** @param diskLabel the {@code meta.properties} that Kafka wrote when it formatted the disk */
    static void await(Path diskLabel, String bootstrap) throws IOException, InterruptedException {
        Properties label = new Properties();
        try (Reader in = Files.newBufferedReader(diskLabel)) {
            label.load(in);
        }
        Uuid disk = Uuid.fromString(label.getProperty("directory.id"));
        try (Admin admin = Admin.create(Map.of(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, bootstrap))) {
            while (!votes(admin, disk)) {
                Thread.sleep(PAUSE);
            }
        }
    }

    private static boolean votes(Admin admin, Uuid disk) throws InterruptedException {
        try {
            return admin
                    .describeMetadataQuorum(new DescribeMetadataQuorumOptions().timeoutMs(TIMEOUT_MILLIS))
                    .quorumInfo()
                    .get()
                    .voters()
                    .stream()
                    .anyMatch(voter -> voter.replicaDirectoryId().equals(disk));
        } catch (ExecutionException noLeaderYet) {
            return false;
        }
    }
}
