package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.node.remote.Query;
import dev.tidewater.node.remote.RemoteJob;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** An operator mends keys of a running job, by the command and over HTTP. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MendIT {
    /** It throws on a total that is negative. */
    public static final class Quota implements JobProvider {
        public record Use(long units, String note) {}

        @Override
        public String name() {
            return "quota";
        }

        @Override
        public Job job(Parameters parameters) {
            ValueSpec<Long> total = new ValueSpec<>("total", Codecs.LONG);
            MapSpec<String, Use> uses = new MapSpec<>("uses", Codecs.STRING, Codecs.record(Use.class));
            Output<String, String> totals = Output.appends("totals", Codecs.STRING, Codecs.STRING);
            return Job.reading("usage", Codecs.STRING, Codecs.STRING)
                    .keeping(total, uses)
                    .writing(totals)
                    .afterMend((key, mend) -> mend.emit(
                            totals, key, mend.id() + "=" + mend.state(total).get()))
                    .process((key, item, context) -> {
                        long sum = context.state(total).orElse(0L) + 1;
                        if (sum <= 0) {
                            throw new IllegalStateException("a negative total");
                        }
                        context.state(total).set(sum);
                        context.state(uses).put(item, new Use(1, ""));
                        context.emit(totals, key, item + "=" + sum);
                    });
        }
    }

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static Path jar;
    private static TestCluster cluster;
    private static StockKafka kafka;

    @BeforeAll
    static void up() throws IOException {
        jar = JobJar.write(directory.resolve("quota.jar"), Quota.class);
        cluster = new TestCluster(directory.resolve("first"));
        cluster.upCold("--jar", jar, "--workers=1", "--partitions=1", "--unflushed", "--worker-heap=256m")
                .succeeds();
        kafka = new StockKafka(cluster.status().bootstrap());
    }

    @AfterAll
    static void down() {
        cluster.close();
    }

    @Test
    @Order(1)
    void aMendIsMadeOnceBetweenTwoEventsAndOnlyToWhatWasRead() {
        sendAndAwait("a", "x", "x=1");
        String outdated = versionOf("a", "total");
        sendAndAwait("a", "y", "y=2");
        String version = versionOf("a", "total");

        assertThat(mend(cluster, "a", outdated, "--value=0", "--id=t1").failsInOneLine())
                .contains("does not have the version " + outdated);
        assertThat(mend(cluster, "a", version, "--value=1", "--id=t1").succeeds())
                .contains("mend t1 is made");
        sendAndAwait("a", "z", "z=2");
        assertThat(versionOf("a", "total")).isEqualTo(version);
        assertThat(mend(cluster, "a", version, "--value=1", "--id=t1").succeeds())
                .contains("made already");
        assertThat(mend(cluster, "a", version, "--value=9", "--id=t1").failsInOneLine())
                .contains("another change of this key was made under the id t1");

        assertThat(results()).containsExactly("x=1", "y=2", "t1=1", "z=2");
        assertThat(cluster.run("scan", ":mends").succeeds())
                .hasLineCount(1)
                .contains("\"at\":1,\"value\":{\"id\":\"t1\",\"reason\":\"a test\"", "\"before\":2,\"after\":1}");
    }

    @Test
    @Order(2)
    void anEntryIsAddedAndDeletedAndBadInputChangesNothing() {
        RemoteJob job = new LocalCluster(cluster.directory()).job();
        Query entry = new Query().with("key", "b").with("name", "uses").with("at", "x");
        String start = "{'id':'e','reason':'r','version':'none',";
        Map.of(
                        start + "'value':{'units':1.5,'note':''}}",
                        "does not suit its codec",
                        start + "'value':{'units':1,'note':'','more':1}}",
                        "more",
                        start + "'value':null}",
                        "either a value",
                        start + "'value':{},'delete':true}",
                        "either a value",
                        start + "'valeu':1}",
                        "the field \"valeu\"",
                        start,
                        "not JSON",
                        "{'id':'e e','reason':'r','version':'none','delete':true}",
                        "the id must be",
                        "{'id':'e','reason':' ','version':'none','delete':true}",
                        "give a reason",
                        "{'id':'e','reason':'r','version':'7','delete':true}",
                        "is no version")
                .forEach((body, why) ->
                        assertThatThrownBy(() -> job.mend(entry, json(body))).hasMessageContaining(why));

        assertThat(job.mend(entry, json(start + "'value':{'units':9007199254740993,'note':'n'}}"))
                        .repeated())
                .isFalse();
        assertThat(cluster.run("get", "b", "--state=uses").succeeds()).contains("\"units\":9007199254740993");
        cluster.run(
                        "mend",
                        "b",
                        "--state=uses",
                        "--at=x",
                        "--if-version",
                        versionOf("b", "uses"),
                        "--delete",
                        "--reason=r")
                .succeeds();
        assertThat(cluster.run("get", "b", "--state=uses").succeeds()).contains("\"entries\":[]");
    }

    @Test
    @Order(3)
    void aMendCuresARangeThatItsStateBlocks() {
        mend(cluster, "c", "none", "--value=-5").succeeds();
        send("c", "w");
        cluster.awaitStatus(status -> status.problems().toString().contains("a negative total"));

        mend(cluster, "c", versionOf("c", "total"), "--value=41").succeeds();

        await().atMost(Run.PATIENCE).until(() -> results().contains("w=42"));
    }

    @Test
    @Order(4)
    void aStoppedJobTakesNoMendAndItsHeirKnowsTheEarlierOnesEvenAfterAnImport() throws IOException {
        String version = versionOf("a", "total");
        String saved = lastLineOf(cluster.run("savepoint", "take", "--stop"));
        RemoteJob stopped = new LocalCluster(cluster.directory()).job();
        byte[] order = json("{'id':'late','reason':'r','version':'" + version + "','value':7}");
        assertThatThrownBy(() -> stopped.mend(new Query().with("key", "a").with("name", "total"), order))
                .hasMessageContaining("stop");

        Path lines = Files.writeString(
                directory.resolve("export"),
                cluster.run("savepoint", "export", saved).succeeds());
        String store = "--store=" + cluster.directory().resolve("store");
        String bootstrap = "--bootstrap=" + kafka.bootstrap();
        String imported = lastLineOf(Run.tidewater(
                "savepoint", "import", lines, "--jar", jar, "--partitions=1", "--start=exported", store, bootstrap));
        try (TestCluster heir = new TestCluster(directory.resolve("heir"))) {
            heir.upCold(
                            "--jar",
                            jar,
                            "--name=heir",
                            "--from-savepoint",
                            imported,
                            "--allow-repeats",
                            store,
                            bootstrap,
                            "--workers=1",
                            "--worker-heap=256m")
                    .succeeds();

            assertThat(mend(heir, "a", version, "--value=1", "--id=t1").succeeds())
                    .contains("made already");
            assertThat(heir.run("get", "a", "--state=total").succeeds()).contains("\"value\":2");
            assertThat(heir.run("get", "a", "--state=:mends").succeeds()).contains("\"id\":\"t1\"");
        }
    }

    private static Run mend(TestCluster at, String key, String version, String... more) {
        List<Object> words =
                new ArrayList<>(List.of(key, "--state=total", "--if-version=" + version, "--reason=a test"));
        words.addAll(List.of(more));
        words.addFirst("mend");
        return at.run(words.toArray());
    }

    private static String versionOf(String key, String state) {
        return Pattern.compile("\"version\":\"(\\w+)\"")
                .matcher(cluster.run("get", key, "--state", state, "--versions").succeeds())
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
    }

    private static void sendAndAwait(String key, String item, String result) {
        send(key, item);
        await().atMost(Run.PATIENCE).until(() -> results().contains(result));
    }

    private static void send(String key, String item) {
        try (KafkaProducer<byte[], byte[]> producer = kafka.producer()) {
            var _ = producer.send(new ProducerRecord<>("usage", key.getBytes(UTF_8), item.getBytes(UTF_8)));
        }
    }

    private static List<String> results() {
        return kafka.read("totals").stream()
                .map(record -> new String(record.value(), UTF_8))
                .toList();
    }

    private static String lastLineOf(Run run) {
        return run.succeeds().lines().toList().getLast();
    }

    private static byte[] json(String text) {
        return text.replace('\'', '"').getBytes(UTF_8);
    }
}
