package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.keyspace.Keys;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Each partition of a backlog is in order of event time, but one was sent after the other, and a copy brings them together. */
class CopiedBacklogIT {
    private static final int KEYS = 40;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void aCopyMakesNoEventLate() throws Exception {
        Path jar = jar();
        try (TestCluster first = new TestCluster(directory.resolve("first"));
                TestCluster second = new TestCluster(directory.resolve("second"))) {
            first.upCold("--jar", jar, "--workers=1", "--partitions=2", "--unflushed", "--worker-heap=256m")
                    .succeeds();
            StockKafka kafka = new StockKafka(first.status().bootstrap());
            String savepoint = first.run("savepoint", "take", "--stop")
                    .succeeds()
                    .lines()
                    .toList()
                    .getLast();
            send(kafka, "ticks", 2, partition -> partition == 0, 1, 5);
            send(kafka, "ticks", 2, partition -> partition == 1, 1, 5);
            try (Admin admin = kafka.admin()) {
                admin.createTopics(List.of(new NewTopic("copy", 3, (short) 1)
                                .configs(Map.of("message.timestamp.after.max.ms", "120000"))))
                        .all()
                        .get();
                await().atMost(Run.PATIENCE)
                        .ignoreExceptions()
                        .until(() -> !admin.describeTopics(List.of("copy"))
                                .allTopicNames()
                                .get()
                                .isEmpty());
            }
            String store = "--store=" + first.directory().resolve("store");
            String bootstrap = "--bootstrap=" + kafka.bootstrap();

            Run.tidewater("savepoint", "copy-unread", savepoint, "--to=copy", store, bootstrap)
                    .succeeds();
            send(kafka, "copy", 3, _ -> true, 6, 7);
            second.upCold(
                            "--jar=" + jar,
                            "--from-savepoint=" + savepoint,
                            store,
                            bootstrap,
                            "--partitions=2",
                            "--workers=1",
                            "--worker-heap=256m",
                            "--name=second",
                            "--param=input=copy",
                            "--fresh-input")
                    .succeeds();

            await().atMost(Run.PATIENCE).until(() -> kafka.read("counts").size() >= 6);
            assertThat(kafka.read("counts"))
                    .extracting(record -> new String(record.value(), UTF_8))
                    .containsExactlyElementsOf(IntStream.rangeClosed(1, 6)
                            .mapToObj(at -> at + ":" + KEYS)
                            .toList());
            assertThat(kafka.read("rejects")).isEmpty();
        }
    }

    private static void send(
            StockKafka kafka, String topic, int partitions, IntPredicate wanted, int firstSecond, int lastSecond)
            throws Exception {
        try (var producer = kafka.producer()) {
            for (int second = firstSecond; second <= lastSecond; second++) {
                for (int i = 0; i < KEYS; i++) {
                    byte[] key = ("k" + i).getBytes(UTF_8);
                    int partition = Keys.partition(Partitioner.MURMUR2, key, 0, key.length, partitions);
                    if (wanted.test(partition)) {
                        byte[] value = Integer.toString(second).getBytes(UTF_8);
                        producer.send(new ProducerRecord<>(topic, partition, key, value))
                                .get();
                    }
                }
            }
        }
    }

    private Path jar() throws IOException {
        Path jar = directory.resolve("seconds.jar");
        try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(jar))) {
            String name = SecondCounts.class.getName().replace('.', '/') + ".class";
            out.putNextEntry(new JarEntry(name));
            try (InputStream in = SecondCounts.class.getResourceAsStream("/" + name)) {
                in.transferTo(out);
            }
            out.putNextEntry(new JarEntry("META-INF/services/" + JobProvider.class.getName()));
            out.write(SecondCounts.class.getName().getBytes(UTF_8));
        }
        return jar;
    }
}
