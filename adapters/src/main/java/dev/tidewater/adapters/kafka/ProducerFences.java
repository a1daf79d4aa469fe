package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Result;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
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
final class ProducerFences {
    /** Nobody registers it. It is only what an ACL names. */
    static final String TRANSACTIONAL_ID = "tidewater-fence";

    private static final Logger LOG = LoggerFactory.getLogger(ProducerFences.class);
    private static final short LEADER_ONLY = 1;

    private final Connections connections;
    private boolean warned;

    ProducerFences(Connections connections) {
        this.connections = connections;
    }

    void place(Leader leader, long producerId, int firstRefused, Consumer<Result<Boolean>> then) {
        ProduceRequestData data = new ProduceRequestData()
                .setTransactionalId(TRANSACTIONAL_ID)
                .setAcks(LEADER_ONLY)
                .setTimeoutMs(Connections.TIMEOUT_MILLIS);
        data.topicData()
                .add(new TopicProduceData()
                        .setName(leader.partition().topic())
                        .setPartitionData(List.of(new PartitionProduceData()
                                .setIndex(leader.partition().index())
                                .setRecords(Batches.emptyTransactional(producerId, firstRefused - 1)))));
        connections.send(
                leader.broker(),
                Lane.FENCE,
                // Under the later protocol, a broker that has forgotten the producer would refuse its lower sequences
                // too.
                ProduceRequest.builder(data, /* useTransactionV1Version= */ true),
                Connections.TIMEOUT_MILLIS,
                ProduceResponse.class,
                result -> then.accept(Answers.derive(result, response -> judge(leader, response))));
    }

    private Result<Boolean> judge(Leader leader, ProduceResponse response) {
        PartitionProduceResponse answer = response.data()
                .responses()
                .iterator()
                .next()
                .partitionResponses()
                .getFirst();
        Errors error = Errors.forCode(answer.errorCode());
        return switch (error) {
            // The coordinator knows no such transaction. The last is what a leader says if it has none to ask.
            case INVALID_PRODUCER_ID_MAPPING, INVALID_TXN_STATE, TRANSACTION_ABORTABLE, NOT_ENOUGH_REPLICAS ->
                Result.ok(true);
            default ->
                error.exception() instanceof RetriableException
                        ? Answers.failure("fence a producer in " + leader.partition(), error)
                        : goWithout(leader, error);
        };
    }

    private Result<Boolean> goWithout(Leader leader, Errors error) {
        if (!warned) {
            warned = true;
            LOG.warn(
                    "The leader of {} does not fence a failed worker's producer ({}). If Kafka loses a journal's tail, a late result can"
                            + " then be repeated. Give the job Write on the transactional id {}, and leave the brokers'"
                            + " transaction.partition.verification.enable on",
                    leader.partition(),
                    error,
                    TRANSACTIONAL_ID);
        }
        return Result.ok(false);
    }
}
