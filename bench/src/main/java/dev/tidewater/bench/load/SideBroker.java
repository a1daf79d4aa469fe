package dev.tidewater.bench.load;

import dev.tidewater.bench.engine.Credentials;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.TopicPartition;

/** A broker that has nothing but one partition of the metering job's usage, so that this can stall alone. */
public final class SideBroker {
    public static final int PARTITION = 0;

    private static final int ID = 4;

    private SideBroker() {}

    /** Returns once the partition is there. */
    public static void takeItsPartition(String bootstrap, Credentials credentials) throws InterruptedException {
        try (Admin admin = new Kafka(bootstrap, credentials).admin()) {
            Kafka.await(admin.alterPartitionReassignments(Map.of(
                            new TopicPartition(Kafka.USAGE, PARTITION),
                            Optional.of(new NewPartitionReassignment(List.of(ID)))))
                    .all());
            while (!Kafka.await(admin.listPartitionReassignments().reassignments())
                    .isEmpty()) {
                Thread.sleep(200);
            }
        }
    }
}
