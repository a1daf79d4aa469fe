package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Result;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.RequestUtils;

/** One Fetch request in the making. It uses no session: nearly every offset changes from one request to the next. */
final class Fetch {
    private static final int RESPONSE_BYTES = 16 << 20;
    private static final short LAST_VERSION_WITH_TOPIC_NAMES = 12;

    /** After this many refusals by a quota the fetch fails, so that other reads get their turn. */
    private static final int MAX_WITHHELD = 10;

    private final SequencedMap<TopicPartition, FetchRequest.PartitionData> wanted = new LinkedHashMap<>();
    private long bytes;
    private long mostBytes = RESPONSE_BYTES;
    private int withheld;
    private short version = ApiKeys.FETCH.latestVersion();

    /** Adds a partition, unless the request already has it at another offset or epoch. Equal reads share the answer. */
    boolean add(Leader leader, long offset, int maxBytes) {
        return add(leader, offset, maxBytes, Optional.empty());
    }

    /** @param lastEpoch that of the batch before the offset */
    boolean add(Leader leader, long offset, int maxBytes, Optional<Integer> lastEpoch) {
        TopicPartition key = new TopicPartition(
                leader.partition().topic(), leader.partition().index());
        FetchRequest.PartitionData other = wanted.get(key);
        if (other != null) {
            return other.fetchOffset == offset
                    && other.topicId.equals(leader.topicId())
                    && other.lastFetchedEpoch.equals(lastEpoch);
        }
        if (leader.topicId().equals(Uuid.ZERO_UUID)) {
            version = LAST_VERSION_WITH_TOPIC_NAMES;
        }
        int limit = Math.max(1, maxBytes);
        Optional<Integer> epoch = RequestUtils.getLeaderEpoch(leader.epoch());
        wanted.put(
                key,
                new FetchRequest.PartitionData(
                        leader.topicId(), offset, FetchRequest.INVALID_LOG_START_OFFSET, limit, epoch, lastEpoch));
        bytes += limit;
        return true;
    }

    /** Limits the whole response, but for its first batch. */
    void atMost(long responseBytes) {
        mostBytes = Math.clamp(responseBytes, 1, RESPONSE_BYTES);
    }

    void send(
            Connections connections,
            Endpoint broker,
            Lane lane,
            IsolationLevel isolation,
            int waitMillis,
            Consumer<Result<FetchResponse>> then) {
        int limit = (int) Math.min(
                bytes, Math.min(mostBytes, connections.pace(broker, lane).requestBytes()));
        FetchRequest.Builder request = FetchRequest.Builder.forConsumer(version, waitMillis, 1, wanted)
                .isolationLevel(isolation)
                .setMaxBytes(limit);
        connections.send(broker, lane, request, Connections.timeoutMillis(limit), FetchResponse.class, result -> {
            if (result instanceof Result.Ok<FetchResponse>(FetchResponse response)
                    && isWithheld(response)
                    && ++withheld < MAX_WITHHELD) {
                // Only the first partition's batch may exceed the limit, and it may be the one that the quota has no
                // room for.
                Map.Entry<TopicPartition, FetchRequest.PartitionData> first = wanted.pollFirstEntry();
                wanted.put(first.getKey(), first.getValue());
                send(connections, broker, lane, isolation, waitMillis, then);
            } else {
                then.accept(result);
            }
        });
    }

    /** A broker answers a fetch that would exceed a quota with no partitions, and says when to ask again. */
    private static boolean isWithheld(FetchResponse response) {
        return response.throttleTimeMs() > 0 && response.data().responses().isEmpty();
    }

    /** One partition's share of a response. An error of the whole response is given as the partition's. */
    static PartitionData share(Leader leader, FetchResponse response) {
        for (FetchableTopicResponse topic : response.data().responses()) {
            if (leader.leadsTopic(topic.topic(), topic.topicId())) {
                for (PartitionData partition : topic.partitions()) {
                    if (partition.partitionIndex() == leader.partition().index()) {
                        return partition;
                    }
                }
            }
        }
        // A broker that enforces a quota answers with no partitions and no error.
        Errors error = response.error() == Errors.NONE ? Errors.THROTTLING_QUOTA_EXCEEDED : response.error();
        return new PartitionData().setErrorCode(error.code());
    }
}
