package dev.tidewater.adapters.snapshots;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.savepoint.SstSorter;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.S3Client;

class S3StoreTest extends OpenStoreContract {
    @AutoClose
    private final S3Server server;

    S3StoreTest(@TempDir Path data) throws Exception {
        server = new S3Server(data);
    }

    @Override
    String location() {
        return "s3://state/jobs/one?region=eu-west-1&endpoint=" + server.url();
    }

    @Test
    void storesUnderOtherPrefixesSeeNothingOfIt() throws IOException {
        upload("a", 10);
        for (String prefix : List.of("", "/jobs", "/jobs/on")) {
            try (OpenStore other = Stores.open("s3://state" + prefix + "?endpoint=" + server.url())) {
                assertThat(other.list("")).isEmpty();
            }
        }
    }

    @Test
    void aMissingBucketFailsAtOnce() {
        assertThatIOException()
                .isThrownBy(() -> Stores.open("s3://absent?endpoint=" + server.url()))
                .withMessageContainingAll("s3://absent/", "create the bucket");
    }

    @Test
    void anOutageFailsEachCallButNotTheOpening() throws Exception {
        String location = location();
        server.close();
        try (OpenStore down = Stores.open(location)) {
            assertThatIOException().isThrownBy(() -> down.read("a", 0, 1));
            assertThatIOException().isThrownBy(() -> down.list(""));
        }
    }

    @Test
    void anAnswerWithoutATimeFailsIfThatServerHasGivenOneBefore() throws IOException {
        AtomicBoolean tellsTime = new AtomicBoolean();
        HttpServer terse = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        terse.createContext("/", exchange -> {
            if (tellsTime.get()) {
                exchange.getResponseHeaders().add("Last-Modified", "Thu, 01 Jan 1970 00:00:07 GMT");
            }
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        terse.start();
        try (OpenStore opened = Stores.open("s3://state?region=eu-west-1&endpoint=http://127.0.0.1:"
                + terse.getAddress().getPort())) {
            assertThat(opened.writtenMillis("a")).hasValue(0);
            tellsTime.set(true);
            assertThat(opened.writtenMillis("a")).hasValue(7_000);
            tellsTime.set(false);
            assertThatIOException().isThrownBy(() -> opened.writtenMillis("a")).withMessageContaining("Last-Modified");
        } finally {
            terse.stop(0);
        }
    }

    /** The SDK lets this one through when a timeout fires while it waits for a connection, which no test can time. */
    @Test
    void anUncheckedExceptionFromInsideTheSdkIsOnlyAFailedCall() {
        Disk cancelling =
                (Disk) Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, _, _) -> {
                    throw new CancellationException();
                });
        assertThatIOException()
                .isThrownBy(() -> store.upload("a", cancelling, 10))
                .withMessageContainingAll("cannot upload s3://state/jobs/one/a", "CancellationException");
    }

    @Test
    void spreadsObjectsOverEndpointsInWhicheverOrderTheyAreGiven() throws Exception {
        try (S3Server second = new S3Server(directory.resolve("second"));
                OpenStore writer = Stores.open(location() + "," + second.url());
                OpenStore reader = Stores.open("s3://state/jobs/one/?endpoint=" + second.url() + "," + server.url())) {
            for (byte i = 0; i < 20; i++) {
                disk.write("run-" + i, 0, new byte[] {i}, 1);
                writer.upload("run-" + i, disk, 1);
                assertThat(reader.read("run-" + i, 0, 1)).containsExactly(i);
            }
            assertThat(reader.list("run-")).hasSize(20);
            assertThat(store.list("run-")).hasSizeBetween(5, 15);

            reader.deleteAll(reader.list("run-"));
            assertThat(writer.list("run-")).isEmpty();
        }
    }

    @Test
    void theSlicesOfAnImportedPartitionGoToTheEndpointsInTurn() throws Exception {
        CellWriter cell = new CellWriter();
        cell.add(CellNames.startOf("a"), 2, new byte[1], 0, 1);
        try (S3Server second = new S3Server(directory.resolve("second"));
                OpenStore both = Stores.open(location() + "," + second.url());
                SstSorter sorter = new SstSorter(disk, both, 4096, 1 << 20, () -> "run-" + UUID.randomUUID())) {
            for (int partition = 0; partition < 4; partition++) {
                for (int key = 0; key < 200; key++) {
                    sorter.add(partition, ColumnFamily.VALUES, new byte[] {(byte) key}, cell.array(), 0, cell.size());
                }
                assertThat(sorter.upload(partition, 1, SstSorter.Upload::run)).hasSize(8);
                assertThat(store.list("run-")).hasSize(4 * (partition + 1));
            }
        }
    }

    @Test
    void aReadThatIsCutShortIsMadeAgain() throws IOException {
        AtomicInteger cutsLeft = new AtomicInteger();
        byte[] body = "<ListBucketResult/>".getBytes(StandardCharsets.UTF_8);
        HttpServer stub = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", exchange -> {
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body, 0, cutsLeft.getAndDecrement() > 0 ? 5 : body.length);
            exchange.getResponseBody().flush();
            exchange.getResponseBody().close();
        });
        stub.start();
        try (OpenStore opened = Stores.open(
                "s3://state?endpoint=http://127.0.0.1:" + stub.getAddress().getPort())) {
            cutsLeft.set(5);
            assertThat(opened.read("a", 0, body.length)).isEqualTo(body);

            cutsLeft.set(1000);
            assertThatIOException().isThrownBy(() -> opened.read("a", 0, body.length));
        } finally {
            stub.stop(0);
        }
    }

    @Test
    void aSecondRequestOvertakesOneThatHangs() throws IOException {
        AtomicInteger requests = new AtomicInteger();
        withStub(
                exchange -> {
                    if (requests.incrementAndGet() > 1) {
                        answer(exchange, 206, "x");
                    }
                },
                opened -> {
                    long start = System.nanoTime();
                    assertThat(opened.read("object", 0, 1)).containsExactly('x');
                    assertThat(Duration.ofNanos(System.nanoTime() - start))
                            .as("less than a timeout")
                            .isLessThan(Duration.ofSeconds(3));
                });
    }

    @Test
    void aDownloadFromAServerThatIgnoresTheRangeWritesNothing() throws IOException {
        withStub(exchange -> answer(exchange, 200, "the whole object"), opened -> {
            assertThatIOException().isThrownBy(() -> opened.download("object", 4, 5, disk));
            assertThat(disk.list()).isEmpty();
        });
    }

    @Test
    void aServerThatChecksSignaturesTakesAPresignedReadOfAnyRange() throws IOException {
        disk.write("a", 0, new byte[] {1, 2, 3}, 3);
        store.upload("a", disk, 3);
        URI endpoint = URI.create(server.url());
        try (S3Client client = S3Clients.build(endpoint, "eu-west-1", () -> {});
                PresignedReads reads = S3Clients.presignedReadsBeside(client, endpoint, "state", () -> {})) {
            assertThat(reads.read("jobs/one/a", "bytes=0-0", 1).orElseThrow()).containsExactly(1);
            assertThat(reads.read("jobs/one/a", "bytes=1-2", 2).orElseThrow()).containsExactly(2, 3);
            assertThat(reads.read("jobs/one/a", "bytes=2-3", 2)).isEmpty();
        }
    }

    @Test
    void withAnEndpointTheRegionIsThatOfTheAddressOrElseTheSdksSetting() {
        URI endpoint = URI.create(server.url());
        System.setProperty("aws.region", "eu-north-1");
        try (S3Client unnamed = S3Clients.build(endpoint, null, () -> {});
                S3Client named = S3Clients.build(endpoint, "eu-west-1", () -> {})) {
            assertThat(unnamed.serviceClientConfiguration().region()).hasToString("eu-north-1");
            assertThat(named.serviceClientConfiguration().region()).hasToString("eu-west-1");
        } finally {
            System.clearProperty("aws.region");
        }
    }

    @Test
    void aStoreThatForbidsPresignedRequestsIsReadAllTheSame() throws IOException {
        AtomicInteger forbidden = new AtomicInteger();
        withStub(
                exchange -> {
                    boolean isPresigned = exchange.getRequestURI().getQuery() != null;
                    forbidden.addAndGet(isPresigned ? 1 : 0);
                    answer(exchange, isPresigned ? 403 : 206, isPresigned ? "-" : "x");
                },
                opened -> assertThat(opened.read("object", 0, 1)).containsExactly('x'));

        assertThat(forbidden).hasPositiveValue();
    }

    @Test
    void bulkReadsAreSpacedOutOnceTheStoreHasThrottled() throws IOException {
        AtomicInteger requests = new AtomicInteger();
        withStub(exchange -> answer(exchange, requests.incrementAndGet() == 1 ? 503 : 206, "x"), opened -> {
            opened.readInBulk("object", 0, 1);
            long start = System.nanoTime();
            for (int i = 0; i < 11; i++) {
                // An empty read takes its turn and makes no request, so only the gaps take time.
                opened.readInBulk("object", 0, 0);
            }
            assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThanOrEqualTo(Duration.ofMillis(20));
        });
    }

    @Test
    void partsGoSideBySideAndOneThatFailsIsSentAgainAlone() throws IOException {
        List<String> parts = new CopyOnWriteArrayList<>();
        Phaser allHaveBegun = new Phaser(3);
        disk.write("object", 40 << 20, new byte[1], 1);
        withStub(
                exchange -> {
                    if (exchange.getRequestMethod().equals("POST")) {
                        answer(exchange, 200, "<Result><UploadId>1</UploadId></Result>");
                        return;
                    }
                    String part = exchange.getRequestURI().getQuery().replaceAll(".*partNumber=(.).*", "$1");
                    parts.add(part);
                    if (Collections.frequency(parts, part) == 1) {
                        allHaveBegun.arriveAndAwaitAdvance();
                    }
                    answer(
                            exchange,
                            part.equals("2") && Collections.frequency(parts, part) <= 4 ? 500 : 200,
                            "<Result/>");
                },
                opened -> opened.upload("object", disk, 40 << 20));

        assertThat(parts).containsExactlyInAnyOrder("1", "2", "2", "2", "2", "2", "3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"<Key>a</Key>", "<Size>1</Size>"})
    void aListingThatLacksAFieldIsAFailedCall(String fields) throws IOException {
        withStub(
                HttpExchange::close,
                exchange -> answer(
                        exchange, 200, "<ListBucketResult><Contents>" + fields + "</Contents></ListBucketResult>"),
                opened -> assertThatIOException().isThrownBy(() -> opened.sizes("")));
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 206, 500, 503})
    void anAnswerThatBreaksOffIsAFailedCall(int status) throws IOException {
        HttpHandler breaking = exchange -> {
            exchange.sendResponseHeaders(status, 100);
            exchange.getResponseBody().write("<List".getBytes(StandardCharsets.UTF_8));
            exchange.getResponseBody().flush();
            exchange.close();
        };
        withStub(breaking, breaking, opened -> {
            assertThatIOException().isThrownBy(() -> opened.sizes(""));
            assertThatIOException().isThrownBy(() -> opened.read("object", 0, 100));
            assertThatIOException().isThrownBy(() -> opened.copyFrom(opened, "object", "object-copy", 100));
        });
    }

    private interface StoreUse {
        void run(OpenStore store) throws IOException;
    }

    /** The handler gets the requests for the object named "object". */
    private static void withStub(HttpHandler handler, StoreUse use) throws IOException {
        withStub(handler, exchange -> answer(exchange, 200, "<ListBucketResult/>"), use);
    }

    private static void withStub(HttpHandler handler, HttpHandler ofListings, StoreUse use) throws IOException {
        HttpServer stub = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/state/object", handler);
        stub.createContext("/", ofListings);
        stub.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        stub.start();
        try (OpenStore opened = Stores.open(
                "s3://state?endpoint=http://127.0.0.1:" + stub.getAddress().getPort())) {
            use.run(opened);
        } finally {
            stub.stop(0);
        }
    }

    private static void answer(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
            exchange.sendResponseHeaders(status, body.length());
            exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
        }
    }

    @Test
    void deletesManyInOneRequest() throws IOException {
        assertThat(requestsToDeleteTwo(200, "<DeleteResult/>")).containsExactly("POST");
    }

    @Test
    void deletesOneByOneWhatTheServerWillNotDeleteTogether() throws IOException {
        assertThat(requestsToDeleteTwo(501, "<Error><Code>NotImplemented</Code></Error>"))
                .containsExactly("POST", "DELETE", "DELETE");
        assertThat(requestsToDeleteTwo(200, "<DeleteResult><Error><Key>a</Key></Error></DeleteResult>"))
                .containsExactly("POST", "DELETE", "DELETE");
    }

    /** The methods that reach a server which gives this answer to a request for many deletions. */
    private static List<String> requestsToDeleteTwo(int status, String answer) throws IOException {
        List<String> methods = new CopyOnWriteArrayList<>();
        HttpServer stub = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", exchange -> {
            methods.add(exchange.getRequestMethod());
            boolean many = exchange.getRequestMethod().equals("POST");
            byte[] body = (many ? answer : "<ListBucketResult/>").getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(many ? status : 200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        stub.start();
        try (OpenStore opened = Stores.open(
                "s3://state?endpoint=http://127.0.0.1:" + stub.getAddress().getPort())) {
            methods.clear();
            opened.deleteAll(List.of("a", "b"));
            return methods;
        } finally {
            stub.stop(0);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"gs://state", "s3:///jobs", "s3://state?endpont=http://a", "s3://state?endpoint=a:9000"})
    void explainsAMalformedLocation(String location) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Stores.open(location))
                .withMessageContainingAll(location, "s3://bucket/prefix");
    }
}
