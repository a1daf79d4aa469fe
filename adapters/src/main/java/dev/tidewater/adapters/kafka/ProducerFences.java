package dev.tidewater.adapters.kafka;

import dev.tidewater.adapters.kafka.SharedRequests.Question;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a leader refuse a producer's later batches, without writing anything.
 *
 * <p>Kafka has no request for that. But a leader that gets a transaction's batch first asks the coordinator whether there is such a
 * transaction. So that nothing overtakes the batch meanwhile, it refuses every higher sequence of its producer until the batch is
 * written. Here there is no such transaction, so the refusal stays for as long as the broker remembers producers. The batch is empty, so
 * a broker that does not ask refuses it too.
 */
final class ProducerFences implements SharedRequests.Kind<ProducerFences.Fence, Boolean> {
    record Fence(long producerId, int firstRefused) {}

    /** Nobody registers it. It is only what an ACL names. */
    static final String TRANSACTIONAL_ID = "tidewater-fence";

    private static final Logger LOG = LoggerFactory.getLogger(ProducerFences.class);
    private static final short LEADER_ONLY = 1;

    private final Connections connections;
    private boolean warned;

    ProducerFences(Connections connections) {
        this.connections = connections;
    }

    /** A broker refuses a transaction's request that has two producers, with an error that would pass for success here. */
    @Override
    public boolean mayJoin(Fence first, int count, Fence next) {
        return next.producerId() == first.producerId();
    }

    @Override
    public void send(
            Endpoint broker,
            Collection<Question<Fence>> fences,
            Consumer<Result<Map<Partition, Result<Boolean>>>> then) {
        ProduceRequestData data = new ProduceRequestData()
                .setTransactionalId(TRANSACTIONAL_ID)
                .setAcks(LEADER_ONLY)
                .setTimeoutMs(Connections.TIMEOUT_MILLIS);
        Map<String, TopicProduceData> topics = new HashMap<>();
        for (Question<Fence> each : fences) {
            Fence fence = each.about();
            topics.computeIfAbsent(each.partition().topic(), name -> new TopicProduceData().setName(name))
                    .partitionData()
                    .add(new PartitionProduceData()
                            .setIndex(each.partition().index())
                            .setRecords(Batches.emptyTransactional(fence.producerId(), fence.firstRefused() - 1)));
        }
        data.topicData().addAll(topics.values());
        connections.send(
                broker,
                Lane.FENCE,
                // Under the later protocol, a broker that has forgotten the producer would refuse its lower sequences
                // too.
                ProduceRequest.builder(data, /* useTransactionV1Version= */ true),
                Connections.TIMEOUT_MILLIS,
                ProduceResponse.class,
                result -> then.accept(result.map(this::judge)));
    }

    private Map<Partition, Result<Boolean>> judge(ProduceResponse response) {
        Map<Partition, Result<Boolean>> verdicts = new HashMap<>();
        for (TopicProduceResponse topic : response.data().responses()) {
            for (PartitionProduceResponse answer : topic.partitionResponses()) {
                Partition partition = new Partition(topic.name(), answer.index());
                verdicts.put(partition, judge(partition, Errors.forCode(answer.errorCode())));
            }
        }
        return verdicts;
    }

    private Result<Boolean> judge(Partition partition, Errors error) {
        return switch (error) {
            // The coordinator knows no such transaction. The last is what a leader says if it has none to ask.
            case INVALID_PRODUCER_ID_MAPPING, INVALID_TXN_STATE, TRANSACTION_ABORTABLE, NOT_ENOUGH_REPLICAS ->
                Result.ok(true);
            // A partition is "not attempted" if another of the request is unknown to the coordinator.
            default ->
                error.exception() instanceof RetriableException || error == Errors.OPERATION_NOT_ATTEMPTED
                        ? Answers.failure("fence a producer in " + partition, error)
                        : goWithout(partition, error);
        };
    }

    private Result<Boolean> goWithout(Partition partition, Errors error) {
        if (!warned) {
            warned = true;
            LOG.warn(
                    "The leader of {} does not fence a failed worker's producer ({}). If Kafka loses a journal's tail, a late result can"
                            + " then be repeated. Give the job Write on the transactional id {}, and leave the brokers'"
                            + " transaction.partition.verification.enable on",
                    partition,
                    error,
                    TRANSACTIONAL_ID);
        }
        return Result.ok(false);
    }
}
