package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidewater.adapters.transport.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs examples/connect as its README does: a real PostgreSQL, Debezium, the job and a sink. */
class KafkaConnectIT {
    private static final Path EXAMPLE = Run.HOME.resolve("examples/connect");
    private static final Path JARS = EXAMPLE.resolve("target/dependency");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final List<String> expected = new ArrayList<>();

    @Test
    void insertsUpdatesAndDeletesReachTheSinkThroughARescaleAndAKill() throws Exception {
        assumeTrue(Files.isDirectory(JARS), "run Maven in examples/connect to fetch Kafka Connect");
        try (Postgres database = new Postgres();
                TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            database.execute(Files.readString(EXAMPLE.resolve("shop.sql")));
            database.execute(
                    "alter table customers add column plan text default 'basic'; update customers set plan = null where id = 1");
            cluster.upCold("--job=orders", "--workers=1", "--partitions=2", "--unflushed", "--worker-heap=256m")
                    .succeeds();
            StockKafka kafka = new StockKafka(cluster.status().bootstrap());
            try (Run connect = startConnect(kafka, database)) {
                awaitCustomerChanges(kafka, 2, connect);
                database.execute("insert into orders values (10, 1, 9.50), (11, 2, 1234567890.12)");
                awaitInSink(
                        "{'id':10,'customer':'Ann','amount':9.50}", "{'id':11,'customer':'Bo','amount':1234567890.12}");

                cluster.run("rescale", "2").succeeds();
                cluster.kill("w1");
                database.execute("update customers set name = 'Zoë' where id = 1; delete from customers where id = 2");
                awaitCustomerChanges(kafka, 4, connect);
                database.execute("update orders set amount = 8 where id = 10; insert into orders values (12, 2, 3);"
                        + " delete from orders where id = 11");
                awaitInSink(
                        "{'id':10,'customer':'Zoë','amount':8.00}", "{'id':12,'customer':null,'amount':3.00}", "null");
            }

            assertThat(kafka.read("named-orders"))
                    .hasSameSizeAs(expected)
                    .filteredOn(record -> new String(record.key(), UTF_8).equals("{\"id\":11}"))
                    .map(record -> record.value() == null)
                    .containsExactly(false, true);
            assertThat(kafka.read("shop.public.customers"))
                    .filteredOn(record -> record.value() != null)
                    .as("a NULL in a column that has a default")
                    .anyMatch(record -> new String(record.value(), UTF_8).contains("\"name\":\"Ann\",\"plan\":null"));
            assertThat(kafka.read("shop.rejects")).isEmpty();
        }
    }

    private Run startConnect(StockKafka kafka, Postgres database) throws IOException {
        return new Run(
                Map.of("KAFKA", kafka.bootstrap()),
                Path.of(System.getProperty("java.home"), "bin", "java"),
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                JARS + "/*",
                "org.apache.kafka.connect.cli.ConnectStandalone",
                changed(
                        "worker.properties",
                        "listeners=http://127.0.0.1:" + FreePorts.reserve(),
                        "offset.storage.file.filename=" + directory.resolve("offsets")),
                changed("source.properties", "database.port=" + database.port()),
                changed("sink.properties", "file=" + Files.createFile(directory.resolve("sink.txt"))));
    }

    /** The last value of a property counts. */
    private Path changed(String file, String... properties) throws IOException {
        return Files.writeString(
                directory.resolve(file), Files.readString(EXAMPLE.resolve(file)) + String.join("\n", properties));
    }

    /** The two tables have topics of their own, and Kafka keeps no order between those. */
    private static void awaitCustomerChanges(StockKafka kafka, int count, Run connect) {
        await().atMost(Run.PATIENCE)
                .untilAsserted(() -> assertThat(kafka.read("shop.public.customers"))
                        .as(connect::output)
                        .hasSize(count));
    }

    private void awaitInSink(String... lines) {
        for (String line : lines) {
            expected.add(line.replace('\'', '"'));
        }
        await().atMost(Run.PATIENCE)
                .untilAsserted(() -> assertThat(Files.readAllLines(directory.resolve("sink.txt")))
                        .containsExactlyInAnyOrderElementsOf(expected));
    }
}
