package dev.tidewater.adapters.kafka;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/**
 * As much of a broker as {@link KafkaDrill} needs. It keeps nothing and knows no data: it leads every topic that it is asked about, drops what is
 * written, and answers each read with the same made-up records. So a stranger on this machine gains nothing by connecting.
 */
final class LoopbackBroker implements AutoCloseable {
    static final int PARTITIONS = 4;

    private static final int MAX_REQUEST_BYTES = 1 << 20;
    private static final int MAX_CONNECTIONS = 32;
    private static final int RECORDS_PER_BATCH = 20;

    /** What each partition's records come in. */
    private final List<MemoryRecords> batches = List.of(
            batchOf(Compression.NONE),
            batchOf(Compression.lz4().build()),
            batchOf(Compression.NONE),
            batchOf(ZstdFrames.IS_LOADED ? Compression.zstd().build() : Compression.NONE));

    private final ServerSocket server = new ServerSocket(0, MAX_CONNECTIONS, InetAddress.ofLiteral("127.0.0.1"));
    private final Set<Socket> connections = ConcurrentHashMap.newKeySet();

    LoopbackBroker() throws IOException {
        start(this::accept);
    }

    String address() {
        return server.getInetAddress().getHostAddress() + ":" + server.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        server.close();
        for (Socket connection : connections) {
            connection.close();
        }
    }

    private static void start(Runnable work) {
        Thread.ofPlatform().name("drill-broker").daemon().start(work);
    }

    private void accept() {
        try {
            while (true) {
                Socket connection = server.accept();
                if (connections.size() < MAX_CONNECTIONS) {
                    connections.add(connection);
                    start(() -> serve(connection));
                } else {
                    connection.close();
                }
            }
        } catch (IOException _) {
            // It has been closed.
        }
    }

    private void serve(Socket connection) {
        try (connection) {
            connection.setTcpNoDelay(true);
            DataInputStream in = new DataInputStream(new BufferedInputStream(connection.getInputStream()));
            for (int size = in.readInt(); size <= MAX_REQUEST_BYTES && !server.isClosed(); size = in.readInt()) {
                ByteBuffer answer = answer(ByteBuffer.wrap(in.readNBytes(size)));
                byte[] framed = new byte[Integer.BYTES + answer.remaining()];
                ByteBuffer.wrap(framed).putInt(answer.remaining()).put(answer);
                connection.getOutputStream().write(framed);
            }
        } catch (IOException | RuntimeException _) {
            // A broker too just hangs up on what it cannot read. The drill sees that as a failed call.
        } finally {
            connections.remove(connection);
        }
    }

    private ByteBuffer answer(ByteBuffer bytes) {
        RequestHeader header = RequestHeader.parse(bytes);
        AbstractRequest request = AbstractRequest.parseRequest(
                        header.apiKey(), header.apiVersion(), new ByteBufferAccessor(bytes))
                .request;
        ApiMessage answer = switch (request) {
            case ApiVersionsRequest _ -> versions();
            case MetadataRequest asked -> metadata(asked);
            case DescribeConfigsRequest asked -> settings(asked);
            case ListOffsetsRequest asked -> offsets(asked);
            case FetchRequest asked -> records(asked);
            case ProduceRequest asked -> receipts(asked);
            default -> throw new UnsupportedOperationException(header.apiKey().name);
        };
        ResponseHeader reply = header.toResponseHeader();
        return RequestUtils.serialize(reply.data(), reply.headerVersion(), answer, header.apiVersion());
    }

    private static ApiMessage versions() {
        ApiVersionsResponseData answer = new ApiVersionsResponseData();
        ApiKeys.clientApis().forEach(key -> answer.apiKeys().add(ApiVersionsResponse.toApiVersion(key)));
        return answer;
    }

    private ApiMessage metadata(MetadataRequest request) {
        MetadataResponseData answer = new MetadataResponseData();
        answer.brokers()
                .add(new MetadataResponseData.MetadataResponseBroker()
                        .setHost(server.getInetAddress().getHostAddress())
                        .setPort(server.getLocalPort()));
        for (String topic : request.topics()) {
            answer.topics()
                    .add(new MetadataResponseData.MetadataResponseTopic()
                            .setName(topic)
                            .setTopicId(new Uuid(1, topic.hashCode()))
                            .setPartitions(IntStream.range(0, PARTITIONS)
                                    .mapToObj(index -> new MetadataResponseData.MetadataResponsePartition()
                                            .setPartitionIndex(index)
                                            .setLeaderEpoch(0)
                                            .setReplicaNodes(List.of(0))
                                            .setIsrNodes(List.of(0)))
                                    .toList()));
        }
        return answer;
    }

    private static ApiMessage settings(DescribeConfigsRequest request) {
        return new DescribeConfigsResponseData()
                .setResults(request.data().resources().stream()
                        .map(resource -> new DescribeConfigsResponseData.DescribeConfigsResult()
                                .setResourceType(resource.resourceType())
                                .setResourceName(resource.resourceName()))
                        .toList());
    }

    private static ApiMessage offsets(ListOffsetsRequest request) {
        ListOffsetsResponseData answer = new ListOffsetsResponseData();
        for (var topic : request.topics()) {
            var found = new ListOffsetsResponseData.ListOffsetsTopicResponse().setName(topic.name());
            topic.partitions()
                    .forEach(partition -> found.partitions()
                            .add(new ListOffsetsResponseData.ListOffsetsPartitionResponse()
                                    .setPartitionIndex(partition.partitionIndex())
                                    .setOffset(0)));
            answer.topics().add(found);
        }
        return answer;
    }

    private ApiMessage records(FetchRequest request) {
        FetchResponseData answer = new FetchResponseData();
        for (var topic : request.data().topics()) {
            var found = new FetchResponseData.FetchableTopicResponse().setTopicId(topic.topicId());
            for (var partition : topic.partitions()) {
                MemoryRecords batch = batches.get(partition.partition());
                // The checksum does not cover the base offset, with which a batch begins.
                ByteBuffer bytes = ByteBuffer.allocate(batch.sizeInBytes()).put(batch.buffer());
                bytes.putLong(0, partition.fetchOffset());
                long end = partition.fetchOffset() + RECORDS_PER_BATCH;
                found.partitions()
                        .add(new FetchResponseData.PartitionData()
                                .setPartitionIndex(partition.partition())
                                .setHighWatermark(end)
                                .setLastStableOffset(end)
                                .setRecords(MemoryRecords.readableRecords(bytes.flip())));
            }
            answer.responses().add(found);
        }
        return answer;
    }

    private static ApiMessage receipts(ProduceRequest request) {
        ProduceResponseData answer = new ProduceResponseData();
        for (var topic : request.data().topicData()) {
            var taken = new ProduceResponseData.TopicProduceResponse().setTopicId(topic.topicId());
            topic.partitionData()
                    .forEach(partition -> taken.partitionResponses()
                            .add(new ProduceResponseData.PartitionProduceResponse().setIndex(partition.index())));
            answer.responses().add(taken);
        }
        return answer;
    }

    private static MemoryRecords batchOf(Compression compression) {
        SimpleRecord[] records = new SimpleRecord[RECORDS_PER_BATCH];
        Arrays.setAll(records, index -> new SimpleRecord(index, new byte[] {(byte) index}, new byte[50]));
        return MemoryRecords.withRecords(0, compression, 0, records);
    }
}
