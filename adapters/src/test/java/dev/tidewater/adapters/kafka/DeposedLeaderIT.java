package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A broker loses Kafka's controller, and so its partitions, but goes on answering clients as their leader. */
class DeposedLeaderIT {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final int DEPOSED = 3;
    private static final Partition REPLICATED = new Partition("replicated", 0);
    private static final Partition TWO_COPIES = new Partition("two-copies", 0);

    @Test
    void itsFrozenEndIsNeverBelievedAndReadersLeaveIt(@TempDir Path directory) throws Exception {
        List<Integer> ports = BrokerProcess.freePorts(2);
        try (ControllerProxy proxy = new ControllerProxy(ports.getFirst(), ports.getLast());
                KafkaFixture kafka = new KafkaFixture(BrokerProcess.startWithControllerBehind(
                        directory, 3, ports.getFirst(), ports.getLast(), BrokerProcess.WITHOUT_LEASE))) {
            kafka.admin
                    .createTopics(List.of(topic(REPLICATED, 2, DEPOSED, 1, 2), topic(TWO_COPIES, 1, DEPOSED, 2)))
                    .all()
                    .get();
            Map<String, String> viaSound =
                    Map.of("bootstrap.servers", kafka.brokers.getFirst().address());
            Map<String, String> viaDeposed =
                    Map.of("bootstrap.servers", kafka.brokers.getLast().address());
            for (Partition partition : List.of(REPLICATED, TWO_COPIES)) {
                await().atMost(PATIENCE)
                        .until(() -> kafka.<Log.Extent>call(then -> kafka.log.extent(partition, then))
                                .equals(Result.ok(new Log.Extent(0, 0))));
            }

            proxy.cutOff(DEPOSED);
            for (Partition partition : List.of(REPLICATED, TWO_COPIES)) {
                produceToTheSuccessor(kafka, viaSound, partition);
                await().atMost(PATIENCE).until(() -> isMisledYetGivesOnlyTrueEnds(kafka, viaDeposed, partition));
                // This client has only ever read, so nothing has failed that would make it look for another leader.
                await().atMost(Duration.ofSeconds(10)).until(() -> read(kafka, partition) > 0);
            }
        }
    }

    /** Kafka's producer takes that error as proof that its batch was not written, and sends it again under a new epoch. */
    @Test
    void itDoesNotTellAProducerThatASoundBatchIsOutOfOrder(@TempDir Path directory) throws Exception {
        List<Integer> ports = BrokerProcess.freePorts(2);
        try (ControllerProxy proxy = new ControllerProxy(ports.getFirst(), ports.getLast());
                KafkaFixture kafka = new KafkaFixture(
                        BrokerProcess.startWithControllerBehind(directory, 3, ports.getFirst(), ports.getLast()))) {
            kafka.admin
                    .createTopics(List.of(topic(REPLICATED, 2, DEPOSED, 1, 2)))
                    .all()
                    .get();
            String successor = kafka.brokers.getFirst().address();
            String deposed = kafka.brokers.getLast().address();
            await().atMost(PATIENCE).ignoreExceptions().until(() -> produce(deposed, 0) == Errors.NONE);

            proxy.cutOff(DEPOSED);
            await().atMost(PATIENCE).ignoreExceptions().until(() -> produce(successor, 1) == Errors.NONE);
            await().atMost(PATIENCE).ignoreExceptions().until(() -> produce(successor, 2) == Errors.NONE);
            assertThat(produce(deposed, 2)).isNotEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);

            proxy.heal();
            await().atMost(PATIENCE).ignoreExceptions().until(() -> {
                Errors answer = produce(deposed, 2);
                return answer == Errors.NOT_LEADER_OR_FOLLOWER || answer == Errors.NONE;
            });
        }
    }

    /** Commits that linger stand for slow disks. At this pace no broker ever gets a lease from the quorum's log. */
    @Test
    void brokersThatNobodyHasDeposedServeHoweverSlowlyTheQuorumCommits(@TempDir Path directory) throws Exception {
        List<Integer> ports = BrokerProcess.freePorts(2);
        try (ControllerProxy _ = new ControllerProxy(ports.getFirst(), ports.getLast());
                KafkaFixture kafka = new KafkaFixture(BrokerProcess.startWithControllerBehind(
                        directory, 2, ports.getFirst(), ports.getLast(), "controller.quorum.append.linger.ms=1500"))) {
            kafka.admin.createTopics(List.of(topic(REPLICATED, 2, 2, 1))).all().get();

            String withoutVote = kafka.brokers.getLast().address();
            await().atMost(PATIENCE).ignoreExceptions().until(() -> produce(withoutVote, 0) == Errors.NONE);
        }
    }

    /** Sends one batch of an idempotent producer to the broker that is named, whoever leads. */
    private static Errors produce(String address, int sequence) throws IOException {
        short version = 9;
        ProduceRequestData data = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(5000);
        MemoryRecords batch = MemoryRecords.withIdempotentRecords(
                Compression.NONE, 1L << 40, (short) 0, sequence, new SimpleRecord(new byte[1]));
        data.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(REPLICATED.topic())
                        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData().setRecords(batch))));
        RequestHeader header = new RequestHeader(ApiKeys.PRODUCE, version, "sender", 1);
        byte[] request = Utils.toArray(new ProduceRequest(data, version).serializeWithHeader(header));
        try (Socket socket = new Socket(Utils.getHost(address), Utils.getPort(address))) {
            socket.setSoTimeout((int) PATIENCE.toMillis());
            DataOutputStream out = new DataOutputStream(socket.getOutputStream());
            out.writeInt(request.length);
            out.write(request);
            DataInputStream in = new DataInputStream(socket.getInputStream());
            ByteBuffer response = ByteBuffer.wrap(in.readNBytes(in.readInt()));
            return AbstractResponse.parseResponse(response, header)
                    .errorCounts()
                    .keySet()
                    .iterator()
                    .next();
        } catch (EOFException | SocketException closed) {
            return Errors.NETWORK_EXCEPTION;
        }
    }

    private static NewTopic topic(Partition partition, int minInSync, Integer... replicas) {
        return new NewTopic(partition.topic(), Map.of(0, List.of(replicas)))
                .configs(Map.of("min.insync.replicas", Integer.toString(minInSync)));
    }

    private static void produceToTheSuccessor(KafkaFixture kafka, Map<String, String> config, Partition partition) {
        await().atMost(PATIENCE)
                .ignoreExceptionsInstanceOf(ExecutionException.class)
                .until(() -> {
                    try (KafkaProducer<String, String> producer = kafka.producer(config)) {
                        return producer.partitionsFor(partition.topic())
                                                .getFirst()
                                                .leader()
                                                .id()
                                        != DEPOSED
                                && producer.send(new ProducerRecord<>(partition.topic(), "after"))
                                        .get()
                                        .hasOffset();
                    }
                });
    }

    /** A new client asks a broker at random who leads. Returns whether this one was misled at first, as its estimate shows. */
    private static boolean isMisledYetGivesOnlyTrueEnds(
            KafkaFixture kafka, Map<String, String> config, Partition partition) {
        try (KafkaLog misled = KafkaLog.connect(config, kafka.loop)) {
            CompletableFuture<Result<Log.Extent>> estimate = new CompletableFuture<>();
            List<Result<Log.Extent>> answers = new ArrayList<>();
            answers.add(kafka.call(then -> {
                misled.estimateExtent(partition, estimate::complete);
                misled.extent(partition, then);
            }));

            await().atMost(PATIENCE).pollInSameThread().until(() -> {
                answers.add(kafka.call(then -> misled.extent(partition, then)));
                return answers.getLast() instanceof Result.Ok;
            });
            assertThat(answers).allMatch(answer -> switch (answer) {
                case Result.Ok<Log.Extent>(Log.Extent extent) -> extent.end() > 0;
                case Result.Failed<Log.Extent> failed -> failed.fault() == Result.Fault.UNAVAILABLE;
            });
            return KafkaFixture.await(estimate).equals(Result.ok(new Log.Extent(0, 0)));
        }
    }

    private static int read(KafkaFixture kafka, Partition partition) {
        return kafka.<Records>call(then -> kafka.log.read(partition, 0, 1 << 10, then))
                        instanceof Result.Ok<Records>(Records records)
                ? records.count()
                : 0;
    }
}
