package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Result;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;

/** Writes that are made only for what the answer says of the leader's clock. So they wait for no follower. */
final class TimeRequests {
    private static final short LEADER_ONLY = 1;

    private TimeRequests() {}

    static void send(
            Connections connections,
            Leader leader,
            Lane lane,
            MemoryRecords batch,
            Consumer<Result<PartitionProduceResponse>> then) {
        ProduceRequestData data =
                new ProduceRequestData().setAcks(LEADER_ONLY).setTimeoutMs(Connections.TIMEOUT_MILLIS);
        data.topicData()
                .add(new TopicProduceData()
                        .setName(leader.partition().topic())
                        .setTopicId(leader.topicId())
                        .setPartitionData(List.of(new PartitionProduceData()
                                .setIndex(leader.partition().index())
                                .setRecords(batch))));
        connections.send(
                leader.broker(),
                lane,
                ProduceRequest.builder(data),
                Connections.TIMEOUT_MILLIS,
                ProduceResponse.class,
                result -> then.accept(result.map(response -> response.data()
                        .responses()
                        .iterator()
                        .next()
                        .partitionResponses()
                        .getFirst())));
    }
}
