package dev.tidewater.adapters.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.awaitility.Awaitility;

/**
 * A prototype that publishes one batch in a Kafka transaction. It speaks the protocol itself, because Kafka's producer can neither hold a
 * request back nor take over a transaction. Whoever has these values, as a finisher would from the journal, can go on with it.
 */
record TransactionalPublisher(KafkaFixture kafka, String term, Node coordinator, long producerId, short epoch) {
    /** Fences the term's earlier publisher, and aborts whatever that has left open. */
    static TransactionalPublisher begin(KafkaFixture kafka, String term, Duration timeout) {
        Node anyBroker = KafkaFixture.await(
                kafka.admin.describeCluster().controller().toCompletionStage().toCompletableFuture());
        var find = new FindCoordinatorRequestData()
                .setKeyType(FindCoordinatorRequest.CoordinatorType.TRANSACTION.id())
                .setKey(term);
        Node coordinator = ((FindCoordinatorResponse) ask(
                        () -> anyBroker,
                        new FindCoordinatorRequest.Builder(find).build((short) 3),
                        error -> error == Errors.NONE))
                .node();
        var init = new InitProducerIdRequestData().setTransactionalId(term).setTransactionTimeoutMs((int)
                timeout.toMillis());
        InitProducerIdResponseData given = ((InitProducerIdResponse) ask(
                        () -> coordinator,
                        new InitProducerIdRequest.Builder(init).build((short) 5),
                        error -> error == Errors.NONE))
                .data();
        return new TransactionalPublisher(kafka, term, coordinator, given.producerId(), given.producerEpoch());
    }

    /** Sends the transaction's only batch for a topic of one partition, so a second call sends a copy. */
    Errors send(String topic, String value) {
        MemoryRecords batch = MemoryRecords.withTransactionalRecords(
                Compression.NONE,
                producerId,
                epoch,
                0,
                new SimpleRecord(System.currentTimeMillis(), value.getBytes(UTF_8)));
        var request = new ProduceRequestData()
                .setTransactionalId(term)
                .setAcks((short) -1)
                .setTimeoutMs(30_000);
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(topic)
                        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData().setRecords(batch))));
        return errorOf(
                ask(() -> leaderOf(topic), new ProduceRequest(request, (short) 12), TransactionalPublisher::isFinal));
    }

    Errors commit() {
        var request = new EndTxnRequestData()
                .setTransactionalId(term)
                .setProducerId(producerId)
                .setProducerEpoch(epoch)
                .setCommitted(true);
        return errorOf(ask(
                () -> coordinator,
                new EndTxnRequest.Builder(request, true).build((short) 5),
                TransactionalPublisher::isFinal));
    }

    private Node leaderOf(String topic) throws Exception {
        return kafka.admin
                .describeTopics(List.of(topic))
                .allTopicNames()
                .get()
                .get(topic)
                .partitions()
                .getFirst()
                .leader();
    }

    private static boolean isFinal(Errors error) {
        return !(error.exception() instanceof RetriableException);
    }

    private static Errors errorOf(AbstractResponse response) {
        return response.errorCounts().keySet().iterator().next();
    }

    private static AbstractResponse ask(Callable<Node> broker, AbstractRequest request, Predicate<Errors> isFinal) {
        return Awaitility.await()
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(10))
                .pollInSameThread()
                .atMost(Duration.ofSeconds(60))
                .ignoreExceptions()
                .until(() -> exchange(broker.call(), request), response -> isFinal.test(errorOf(response)));
    }

    private static AbstractResponse exchange(Node broker, AbstractRequest request) throws IOException {
        var header = new RequestHeader(request.apiKey(), request.version(), "prototype", 1);
        byte[] bytes = Utils.toArray(request.serializeWithHeader(header));
        try (Socket socket = new Socket(broker.host(), broker.port())) {
            socket.getOutputStream()
                    .write(ByteBuffer.allocate(Integer.BYTES + bytes.length)
                            .putInt(bytes.length)
                            .put(bytes)
                            .array());
            DataInputStream in = new DataInputStream(socket.getInputStream());
            return AbstractResponse.parseResponse(ByteBuffer.wrap(in.readNBytes(in.readInt())), header);
        }
    }
}
