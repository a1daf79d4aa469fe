package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Result.Done;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;

/**
 * Finds out whether a topic refuses writes for want of replicas, which leaves no trace in its log. It goes by the metadata that {@link Routes}
 * gets anyway, and asks for the topic's minimum only while a replica is out of sync.
 */
final class InSyncReplicas {
    private static final long MINIMUM_KEPT_MILLIS = 5_000;

    private record Minimum(long replicas, long learntMillis) {}

    private final ClusterRequests cluster;
    private final Timers timers;

    /** Of each topic's partitions that lack a replica, the one with the fewest in sync. */
    private final Map<String, MetadataResponsePartition> weakest = new HashMap<>();

    private final Map<String, Minimum> minimums = new HashMap<>();

    InSyncReplicas(ClusterRequests cluster, Timers timers) {
        this.cluster = cluster;
        this.timers = timers;
    }

    void learn(MetadataResponseData metadata) {
        for (MetadataResponseTopic topic : metadata.topics()) {
            weakest.remove(topic.name());
            topic.partitions().stream()
                    .filter(each -> each.isrNodes().size() < each.replicaNodes().size())
                    .min(Comparator.comparingInt(each -> each.isrNodes().size()))
                    .ifPresent(found -> weakest.put(topic.name(), found));
        }
    }

    void check(String topic, Consumer<Result<Done>> then) {
        Minimum known = minimums.get(topic);
        if (!weakest.containsKey(topic)
                || (known != null && timers.nowMillis() - known.learntMillis() < MINIMUM_KEPT_MILLIS)) {
            then.accept(verdictOn(topic));
            return;
        }
        cluster.findMinInSync(topic, result -> {
            // If Kafka does not tell, as when the job may not see the topic's settings, its last word stands.
            long last = known == null ? 1 : known.replicas();
            long replicas = result instanceof Result.Ok<Long>(Long told) ? told : last;
            boolean mayTellSoon =
                    result instanceof Result.Failed<Long> failed && failed.fault() == Result.Fault.UNAVAILABLE;
            if (!mayTellSoon) {
                minimums.put(topic, new Minimum(replicas, timers.nowMillis()));
            }
            then.accept(verdictOn(topic));
        });
    }

    private Result<Done> verdictOn(String topic) {
        MetadataResponsePartition partition = weakest.get(topic);
        Minimum minimum = minimums.get(topic);
        return partition == null || minimum == null || partition.isrNodes().size() >= minimum.replicas()
                ? Answers.DONE
                : Answers.unavailable("%s-%d refuses writes, since it has %d replicas in sync and needs %d"
                        .formatted(
                                topic,
                                partition.partitionIndex(),
                                partition.isrNodes().size(),
                                minimum.replicas()));
    }
}
