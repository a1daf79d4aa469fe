package dev.tidewater.adapters.kafka;

import dev.tidewater.adapters.kafka.SharedRequests.Question;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData.TopicRequest;
import org.apache.kafka.common.message.DescribeProducersResponseData.PartitionResponse;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.message.DescribeProducersResponseData.TopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeProducersRequest;
import org.apache.kafka.common.requests.DescribeProducersResponse;

/** Sends DescribeProducers. An answer lists every producer that a partition remembers, so it serves the searches for all of them. */
final class ProducerStates implements SharedRequests.Kind<ProducerStates.Of, List<ProducerState>> {
    enum Of {
        EVERY_PRODUCER
    }

    /** Where a thousand terms have written to every partition within a day, such an answer has 10 MB. */
    private static final int MAX_PARTITIONS = 256;

    private final Connections connections;

    ProducerStates(Connections connections) {
        this.connections = connections;
    }

    @Override
    public boolean mayJoin(Of first, int count, Of next) {
        return count < MAX_PARTITIONS;
    }

    @Override
    public void send(
            Endpoint broker,
            Collection<Question<Of>> questions,
            Consumer<Result<Map<Partition, Result<List<ProducerState>>>>> then) {
        DescribeProducersRequest.Builder request =
                new DescribeProducersRequest.Builder(new DescribeProducersRequestData());
        Map<String, TopicRequest> topics = new HashMap<>();
        for (Question<Of> question : questions) {
            topics.computeIfAbsent(question.partition().topic(), request::addTopic)
                    .partitionIndexes()
                    .add(question.partition().index());
        }
        connections.send(
                broker,
                Lane.QUERY,
                request,
                Connections.TIMEOUT_MILLIS,
                DescribeProducersResponse.class,
                result -> then.accept(result.map(ProducerStates::statesIn)));
    }

    private static Map<Partition, Result<List<ProducerState>>> statesIn(DescribeProducersResponse response) {
        Map<Partition, Result<List<ProducerState>>> states = new HashMap<>();
        for (TopicResponse topic : response.data().topics()) {
            for (PartitionResponse found : topic.partitions()) {
                Partition partition = new Partition(topic.name(), found.partitionIndex());
                Errors error = Errors.forCode(found.errorCode());
                states.put(
                        partition,
                        error == Errors.NONE
                                ? Result.ok(found.activeProducers())
                                : Answers.failure("describe the producers of " + partition, error));
            }
        }
        return states;
    }
}
