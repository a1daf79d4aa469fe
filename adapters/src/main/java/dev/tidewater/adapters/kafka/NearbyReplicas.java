package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.keyspace.SharedLogs;
import dev.tidewater.engine.port.OutputLog;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;

/**
 * Which in-sync follower in this client's rack may serve an input whose leader is in another. Bytes that cross zones are most of a cloud bill.
 *
 * <p>A follower is believed only when it gives records, which are below its high watermark and so are committed. That there is nothing more,
 * that something is lost, and every error are for the leader to say. So a follower that is behind or cut off can cost time, and nothing else.
 */
final class NearbyReplicas {
    /** A quiet partition has few bytes to save, and must not be asked of two brokers all the time. */
    private static final long AFTER_NOTHING_MILLIS = 1_000;

    /** Each try at a follower that does not answer holds its reads up for seconds. */
    private static final long AFTER_TROUBLE_MILLIS = 60_000;

    private Optional<String> rack;
    private final LongSupplier nowMillis;
    private final Set<String> topics = new HashSet<>();
    private Predicate<MetadataResponseTopic> isWorthIt = _ -> true;
    private final Map<Partition, Leader> followers = new HashMap<>();
    private final Map<Partition, Long> shunnedUntilMillis = new HashMap<>();

    NearbyReplicas(Optional<String> rack, LongSupplier nowMillis) {
        this.rack = rack;
        this.nowMillis = nowMillis;
    }

    void allow(List<String> more) {
        topics.addAll(more);
    }

    /** Unless it has a rack, it takes this for one, but only for those of these topics that are wide enough for {@link SharedLogs}. */
    void assumeRack(String zone, List<String> betweenStages) {
        if (rack.isEmpty()) {
            rack = Optional.of(zone);
            isWorthIt = topic -> betweenStages.contains(topic.name())
                    && !topic.partitions().isEmpty()
                    && SharedLogs.toFit(topic.partitions().size(), OutputLog.KAFKA_BATCHES_PER_SECOND)
                            .areShared();
        }
    }

    void learn(MetadataResponseData metadata) {
        String own = rack.orElse(null);
        if (own == null) {
            return;
        }
        Map<Integer, Endpoint> nearby = metadata.brokers().stream()
                .filter(broker -> own.equals(broker.rack()))
                .collect(Collectors.toMap(
                        MetadataResponseBroker::nodeId, broker -> new Endpoint(broker.host(), broker.port())));
        metadata.topics().stream()
                .filter(topic -> topics.contains(topic.name()) && isWorthIt.test(topic))
                .forEach(topic -> {
                    for (MetadataResponsePartition each : topic.partitions()) {
                        Partition partition = new Partition(topic.name(), each.partitionIndex());
                        Optional<Integer> follower = each.isrNodes().stream()
                                .filter(id -> nearby.containsKey(id) && !nearby.containsKey(each.leaderId()))
                                .min(Integer::compare);
                        follower.map(nearby::get)
                                .ifPresentOrElse(
                                        broker -> followers.put(
                                                partition,
                                                new Leader(partition, topic.topicId(), broker, each.leaderEpoch())),
                                        () -> followers.remove(partition));
                    }
                });
    }

    /** The route to a follower, in the form of the leader's. It names the leader's epoch, so a follower that knows another one refuses it. */
    Optional<Leader> insteadOf(Leader leader) {
        Leader follower = followers.get(leader.partition());
        return follower != null
                        && follower.epoch() == leader.epoch()
                        && follower.topicId().equals(leader.topicId())
                        && nowMillis.getAsLong() >= shunnedUntilMillis.getOrDefault(leader.partition(), Long.MIN_VALUE)
                ? Optional.of(follower)
                : Optional.empty();
    }

    /** A follower's answer, if it can stand. Otherwise the leader must be asked, and is for a while. */
    Optional<Records> accept(Partition partition, long offset, Result<Records> answer) {
        long shunMillis = AFTER_TROUBLE_MILLIS;
        // Each replica is compacted by itself, and an old broker's seal is of that broker alone.
        if (answer instanceof Result.Ok<Records>(Records records)
                && records.flaws().stream().noneMatch(Records.Flaw::isRemoval)
                && records.seal().equals(Records.Seal.NONE)) {
            if (records.nextOffset() > offset) {
                return Optional.of(records.servedIn(Records.NO_EPOCH));
            }
            shunMillis = AFTER_NOTHING_MILLIS;
        }
        shunnedUntilMillis.put(partition, nowMillis.getAsLong() + shunMillis);
        return Optional.empty();
    }
}
