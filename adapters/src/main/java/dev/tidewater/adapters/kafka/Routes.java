package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Who leads each partition. It asks again when a call fails, while one waits for a leader, when the cluster's members have
 * changed, and now and then regardless. While a call is stalled (a paused broker gives no other sign) it asks only for the
 * members: brokers that are merely slow would never recover from a whole fleet asking them about every partition.
 *
 * <p>A leader that was deposed and has not heard gives no sign at all: its partitions just seem quiet. So each question goes to
 * the next broker in turn, one is asked every second, and no answer can bring back an older leader epoch.
 */
final class Routes {
    /** Also how long a new topic or partition has to reach the broker we ask before it counts as missing. */
    private static final long LEADER_WAIT_MILLIS = 1500;

    private static final int METADATA_TIMEOUT_MILLIS = 1000;
    private static final long MIN_INTERVAL_MILLIS = 100;

    /** An answer lists every partition, and a whole fleet asks at once when a broker fails, so large ones are rarer. */
    private static final int PARTITIONS_PER_MILLI = 10;

    private static final long WATCH_INTERVAL_MILLIS = 250;
    private static final long MAX_AGE_MILLIS = 30_000;
    private static final long MIN_AGE_MILLIS = 1000;
    private static final long AGE_MILLIS_PER_PARTITION = 20;

    private record Waiter(Partition partition, long deadlineMillis, Consumer<Result<Leader>> then) {}

    private final Brokers brokers;
    private final Connections connections;
    private final Timers timers;
    private final Set<String> topics = new HashSet<>();
    private final Map<Partition, Leader> leaders = new HashMap<>();

    /** By partition and topic id. Outlasts a partition's entry in {@link #leaders}, which goes while it has no leader. */
    private final Map<Partition, Integer> newestEpochs = new HashMap<>();

    private final List<Waiter> waiters = new ArrayList<>();
    private final Set<Endpoint> replaced = new HashSet<>();
    private Consumer<MetadataResponseData> onLearnt = _ -> {};
    private Map<Integer, Endpoint> members = Map.of();
    private boolean asking;
    private boolean askingForMembers;
    private boolean doubted = true;
    private long askedMillis = -MAX_AGE_MILLIS;
    private long askedForMembersMillis;

    Routes(Brokers brokers, Connections connections, Timers timers) {
        this.brokers = brokers;
        this.connections = connections;
        this.timers = timers;
        timers.after(WATCH_INTERVAL_MILLIS, this::watch);
    }

    /** Adds to those who are shown each answer that lists partitions. */
    void alsoTell(Consumer<MetadataResponseData> listener) {
        onLearnt = onLearnt.andThen(listener);
    }

    void find(Partition partition, Consumer<Result<Leader>> then) {
        Leader leader = leaders.get(partition.withoutId());
        if (leader == null || !leader.serves(partition)) {
            findAfresh(partition, then);
        } else {
            then.accept(Result.ok(leader));
        }
    }

    /** Like {@link #find}, but hears from a broker first. */
    void findAfresh(Partition partition, Consumer<Result<Leader>> then) {
        if (topics.add(partition.topic())) {
            // Nothing has gone wrong, so there is no reason to hold back.
            askedMillis = -MAX_AGE_MILLIS;
        }
        waiters.add(new Waiter(partition, timers.nowMillis() + LEADER_WAIT_MILLIS, then));
    }

    /** Asks the broker at the other end of one of the sockets for outputs. */
    void refreshOn(Connection socket, Consumer<Result<Result.Done>> then) {
        MetadataRequest.Builder request = MetadataRequest.Builder.forTopicNames(List.copyOf(topics), false);
        Consumer<Result<MetadataResponse>> answer = Answers.onOk(watching(then), response -> {
            learnLeaders(response);
            then.accept(Answers.DONE);
        });
        connections.sendOn(
                socket, Lane.PUBLISH, request, Connections.TIMEOUT_MILLIS, () -> false, MetadataResponse.class, answer);
    }

    /** One of a topic's partitions for each broker that is known to lead any. It is the last, which a journal is least likely to use. */
    List<Leader> leadersOf(String topic) {
        Map<Endpoint, Leader> last = new HashMap<>();
        leaders.values().stream()
                .filter(leader -> leader.partition().topic().equals(topic))
                .sorted(Comparator.comparingInt(leader -> leader.partition().index()))
                .forEach(leader -> last.put(leader.broker(), leader));
        return List.copyOf(last.values());
    }

    /** Wraps a callback so that a failure which may come of a stale route makes us ask again. */
    <T> Consumer<Result<T>> watching(Consumer<Result<T>> then) {
        return result -> {
            doubted |= result instanceof Result.Failed<T> failed
                    && (failed.fault() == Result.Fault.UNAVAILABLE || failed.fault() == Result.Fault.UNREPLICATED);
            then.accept(result);
        };
    }

    void dispatch() {
        if (asking || (!doubted && waiters.isEmpty())) {
            return;
        }
        long now = timers.nowMillis();
        long dueMillis = askedMillis + Math.max(MIN_INTERVAL_MILLIS, leaders.size() / PARTITIONS_PER_MILLI);
        if (now < dueMillis) {
            timers.wakeBy(dueMillis);
            return;
        }
        brokers.rotate();
        asking = true;
        doubted = false;
        askedMillis = now;
        List<String> asked = List.copyOf(topics);
        MetadataRequest.Builder request = MetadataRequest.Builder.forTopicNames(asked, false);
        connections.send(
                brokers.any(),
                Lane.QUERY,
                request,
                METADATA_TIMEOUT_MILLIS,
                MetadataResponse.class,
                result -> learn(asked, result));
    }

    private void watch() {
        long now = timers.nowMillis();
        long maxAgeMillis = Math.clamp(leaders.size() * AGE_MILLIS_PER_PARTITION, MIN_AGE_MILLIS, MAX_AGE_MILLIS);
        doubted |= now - askedMillis >= maxAgeMillis;
        // A call to a slow broker may wait for long, but not if its partition has a new leader by now.
        doubted |= now - askedMillis > Connections.TIMEOUT_MILLIS
                && members.values().stream().anyMatch(connections::isOverdue);
        // Kafka drops a broker that it has lost touch with from the members, so that small question will do in between.
        boolean due = !doubted && now - Math.max(askedMillis, askedForMembersMillis) >= MIN_AGE_MILLIS;
        if ((due || connections.isAnyStalled()) && !asking && !askingForMembers) {
            askForMembers();
        }
        timers.after(WATCH_INTERVAL_MILLIS, this::watch);
    }

    private void askForMembers() {
        askingForMembers = true;
        askedForMembersMillis = timers.nowMillis();
        brokers.rotate();
        MetadataRequest.Builder request = MetadataRequest.Builder.forTopicNames(List.of(), false);
        connections.send(
                brokers.any(), Lane.QUERY, request, METADATA_TIMEOUT_MILLIS, MetadataResponse.class, result -> {
                    askingForMembers = false;
                    if (result instanceof Result.Ok<MetadataResponse>(MetadataResponse response)) {
                        boolean changed = !brokers.update(response.data()).equals(members);
                        doubted |= changed;
                    }
                });
    }

    private void learn(List<String> asked, Result<MetadataResponse> result) {
        asking = false;
        if (result instanceof Result.Ok<MetadataResponse>(MetadataResponse response)) {
            learnLeaders(response);
        }
        List<Waiter> waiting = List.copyOf(waiters);
        waiters.clear();
        for (Waiter waiter : waiting) {
            Leader leader = leaders.get(waiter.partition().withoutId());
            if (leader != null && result instanceof Result.Ok) {
                waiter.then()
                        .accept(
                                leader.serves(waiter.partition())
                                        ? Result.ok(leader)
                                        : waiter.partition().recreatedAs(Leader.idOf(leader.topicId())));
            } else if (timers.nowMillis() < waiter.deadlineMillis()
                    || (result instanceof Result.Ok
                            && !asked.contains(waiter.partition().topic()))) {
                // An answer to a question from before its topic was known says nothing about that, however late it is.
                waiters.add(waiter);
            } else {
                waiter.then().accept(Answers.derive(result, response -> whyNone(waiter.partition(), response)));
            }
        }
    }

    private void learnLeaders(MetadataResponse response) {
        members = brokers.update(response.data());
        response.data().topics().forEach(this::learnTopic);
        onLearnt.accept(response.data());
        replaced.forEach(broker -> connections.abandon(broker, "is late, and has been replaced as a leader"));
        replaced.clear();
    }

    private void learnTopic(MetadataResponseTopic topic) {
        if (topic.errorCode() != Errors.NONE.code()) {
            leaders.keySet().removeIf(partition -> partition.topic().equals(topic.name()));
        }
        for (MetadataResponsePartition each : topic.partitions()) {
            Partition partition = new Partition(topic.name(), each.partitionIndex());
            Partition identified = new Partition(topic.name(), each.partitionIndex(), Leader.idOf(topic.topicId()));
            if (newestEpochs.merge(identified, each.leaderEpoch(), Math::max) > each.leaderEpoch()) {
                continue;
            }

            Leader known = leaders.get(partition);
            Endpoint broker = members.get(each.leaderId());
            if (known != null && !known.broker().equals(broker) && connections.isTroubled(known.broker())) {
                replaced.add(known.broker());
            }
            if (broker == null) {
                leaders.remove(partition);
            } else {
                leaders.put(partition, new Leader(partition, topic.topicId(), broker, each.leaderEpoch()));
            }
        }
    }

    private static Result<Leader> whyNone(Partition partition, MetadataResponse response) {
        MetadataResponseTopic topic = response.data().topics().find(partition.topic());
        if (topic != null && topic.errorCode() != Errors.NONE.code()) {
            return topicFailure(topic);
        }
        if (topic != null && partition.index() >= topic.partitions().size()) {
            return Answers.refused("Kafka has no partition " + partition + ": the topic has "
                    + topic.partitions().size() + ". An input or output that is created again needs as many as before");
        }
        return Answers.unavailable("Kafka has no leader for " + partition + " just now");
    }

    static <T> Result<T> topicFailure(MetadataResponseTopic topic) {
        Errors error = Errors.forCode(topic.errorCode());
        return error == Errors.UNKNOWN_TOPIC_OR_PARTITION
                ? Answers.refused("Kafka has no topic " + topic.name() + "; create it")
                : Answers.failure("describe topic " + topic.name(), error);
    }
}
