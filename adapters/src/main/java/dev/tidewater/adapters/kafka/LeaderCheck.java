package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Result.Done;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;

/**
 * Proves that a broker still leads a partition, without writing to it. A leader that has lost touch with Kafka's controller
 * does not hear that it was deposed, and goes on answering from a log that no longer grows.
 *
 * <p>Its successor is a replica that it had let into the in-sync set, and a leader lets in only brokers that it believes to
 * be alive. A broker knows of a leader epoch before it acts in it. So if none of the replicas that the leader believes to be
 * alive knows of a newer epoch, no other leader had acknowledged a write when the check began. That holds for any
 * {@code min.insync.replicas} and during a reassignment. A replica that has just died fails the check until Kafka notices,
 * as it fails writes.
 *
 * <p>Kafka 4 can also elect a replica that comes back after the in-sync set fell below its minimum. To leave such replicas
 * too few to acknowledge anything, at least half of all the replicas must take part.
 */
final class LeaderCheck {
    /** Gets a broker's metadata for a topic, as of some moment after the call. */
    interface Views {
        void ask(Endpoint broker, String topic, Consumer<Result<MetadataResponseData>> then);
    }

    private final Views views;

    LeaderCheck(Views views) {
        this.views = views;
    }

    /**
     * If this succeeds, every write that was acknowledged before the call is in that leader's log. Ask it afterwards, and
     * name its epoch.
     */
    void confirm(Leader leader, Consumer<Result<Done>> then) {
        Consumer<Result<List<Endpoint>>> askThem = Answers.onOk(then, followers -> askEach(leader, followers, then));
        views.ask(
                leader.broker(),
                leader.partition().topic(),
                result -> askThem.accept(Answers.derive(result, view -> liveFollowers(leader, view))));
    }

    private static Result<List<Endpoint>> liveFollowers(Leader leader, MetadataResponseData view) {
        MetadataResponsePartition own = find(leader.partition(), view)
                .filter(found -> found.leaderEpoch() == leader.epoch() && !knowsBetter(leader, view))
                .orElse(null);
        if (own == null) {
            return unconfirmed(leader, "it does not say so itself");
        }
        List<Endpoint> followers = view.brokers().stream()
                .filter(broker -> broker.nodeId() != own.leaderId())
                .filter(broker -> own.replicaNodes().contains(broker.nodeId()))
                .map(broker -> new Endpoint(broker.host(), broker.port()))
                .toList();
        int alive = followers.size() + 1;
        int replicas = own.replicaNodes().size();
        return 2 * alive < replicas
                ? unconfirmed(leader, "only " + alive + " of the " + replicas + " replicas are up")
                : Result.ok(followers);
    }

    /** The first objection is the answer. */
    private void askEach(Leader leader, List<Endpoint> followers, Consumer<Result<Done>> then) {
        if (followers.isEmpty()) {
            then.accept(Answers.DONE);
        }
        Set<Endpoint> awaited = new HashSet<>(followers);
        for (Endpoint follower : followers) {
            views.ask(follower, leader.partition().topic(), view -> {
                if (!awaited.remove(follower)) {
                    return;
                }
                Result<Done> verdict = verdictOf(leader, follower, view);
                if (verdict instanceof Result.Failed) {
                    awaited.clear();
                }
                if (awaited.isEmpty()) {
                    then.accept(verdict);
                }
            });
        }
    }

    private static Result<Done> verdictOf(Leader leader, Endpoint follower, Result<MetadataResponseData> answer) {
        return switch (answer) {
            case Result.Failed<MetadataResponseData> failed ->
                unconfirmed(leader, "the replica at " + follower + " does not answer: " + failed.detail());
            case Result.Ok<MetadataResponseData>(MetadataResponseData view) ->
                knowsBetter(leader, view)
                        ? unconfirmed(leader, "the replica at " + follower + " says otherwise")
                        : Answers.DONE;
        };
    }

    /** A broker that is behind, even so far that it has not heard of the topic, has led nothing since. */
    private static boolean knowsBetter(Leader leader, MetadataResponseData view) {
        MetadataResponseTopic topic = view.topics().find(leader.partition().topic());
        if (topic == null || topic.errorCode() != Errors.NONE.code()) {
            return topic == null || topic.errorCode() != Errors.UNKNOWN_TOPIC_OR_PARTITION.code();
        }
        return !topic.topicId().equals(leader.topicId())
                || find(leader.partition(), view)
                        .filter(found -> found.leaderEpoch() > leader.epoch())
                        .isPresent();
    }

    private static Optional<MetadataResponsePartition> find(Partition partition, MetadataResponseData view) {
        MetadataResponseTopic topic = view.topics().find(partition.topic());
        if (topic != null) {
            List<MetadataResponsePartition> all = topic.partitions();
            if (partition.index() < all.size() && all.get(partition.index()).partitionIndex() == partition.index()) {
                return Optional.of(all.get(partition.index()));
            }
            for (MetadataResponsePartition each : all) {
                if (each.partitionIndex() == partition.index()) {
                    return Optional.of(each);
                }
            }
        }
        return Optional.empty();
    }

    private static <T> Result<T> unconfirmed(Leader leader, String why) {
        return Answers.unavailable("cannot confirm that the broker at " + leader.broker() + " still leads "
                + leader.partition() + ": " + why);
    }
}
