package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a new user does: makes a project, builds it with Maven, and runs its jar. */
class StarterIT {
    private static final Path OWN_JDK = Path.of(System.getProperty("java.home"));

    @TempDir
    static Path directory;

    private static Path project;
    private static Path repository;
    private static String build;

    @BeforeAll
    static void buildOnOurJdk() throws IOException {
        project = directory.resolve("my job");
        Run.tidewater("new", project).succeeds();
        repository = repositoryWithoutTidewater();
        build = maven(OWN_JDK, project);
    }

    @Test
    void passesItsOwnTestAndHoldsNothingOfOurs() throws IOException {
        assertThat(build).contains("Tests run: 3, Failures: 0, Errors: 0, Skipped: 0");
        try (JarFile jar = new JarFile(project.resolve("target/my-job.jar").toFile())) {
            assertThat(jar.stream().map(JarEntry::getName)).noneMatch(name -> name.startsWith("dev/"));
        }
    }

    @Test
    void buildsOnJdk17WithOnlyTheApi() throws IOException {
        Optional<Path> jdk = jdk17();
        Assumptions.assumeTrue(jdk.isPresent(), "there is no JDK 17 beside " + OWN_JDK);
        Path other = directory.resolve("on-17");
        Run.tidewater("new", other).succeeds();
        assertThat(maven(jdk.get(), other, "-X")).contains("tidewater-api").doesNotContain("tidewater-engine");
        assertThat(other.resolve("target/my-job.jar")).exists();
    }

    @Test
    void twoInstancesShareAKafkaAStoreAndAnInputWithoutMeeting() throws IOException {
        Path jar = Files.copy(project.resolve("target/my-job.jar"), directory.resolve("my-job.jar"));
        Path store = directory.resolve("store");
        try (TestCluster first = new TestCluster(directory.resolve("first"));
                TestCluster second = new TestCluster(directory.resolve("second"))) {
            assertThat(up(first, jar, store, "--unflushed")).startsWith("visits is running");
            StockKafka kafka = new StockKafka(first.status().bootstrap());
            click(kafka, "/a");
            up(second, jar, store, "--bootstrap=" + kafka.bootstrap(), "--name=visits-2", "--param=output=others");
            awaitOutput(kafka, "visits", "1 /a");
            awaitOutput(kafka, "others", "1 /a");
            assertThat(first.run("up", "--param=length=1s").failsInOneLine()).contains("other parameters");

            // The first job's collector, which deletes a run of its own meanwhile, must spare the second's.
            await().atMost(Run.PATIENCE).until(() -> !runs(store, "visits-2-").isEmpty());
            second.kill("w1");
            second.wipe("workers");
            List<Path> idleRuns = runs(store, "visits-2-");
            Path stray = await().atMost(Run.PATIENCE)
                    .until(() -> plantStrayRun(store), Optional::isPresent)
                    .get();
            click(kafka, "/b");
            awaitOutput(kafka, "visits", "1 /a", "2 /b");
            await().atMost(Run.PATIENCE).until(() -> !Files.exists(stray));
            assertThat(runs(store, "visits-2-")).isEqualTo(idleRuns);
            assertThat(values(kafka, "others")).containsExactly("1 /a");

            Files.delete(jar);
            second.upCold().succeeds();
            awaitOutput(kafka, "others", "1 /a", "2 /b");
            assertThat(second.run("get", "ann").succeeds()).contains("\"clicks\":2");
            assertThat(values(kafka, "visits")).containsExactly("1 /a", "2 /b");
        }
    }

    private static String up(TestCluster cluster, Path jar, Path store, String... more) {
        List<String> arguments = new ArrayList<>(List.of("--jar=" + jar, "--store=" + store, "--workers=1"));
        arguments.addAll(List.of("--partitions=2", "--worker-heap=256m"));
        arguments.addAll(List.of("--set=snapshot-age=200ms", "--set=collection-interval=200ms"));
        arguments.addAll(List.of(more));
        return cluster.upCold(arguments.toArray()).succeeds();
    }

    private static void click(StockKafka kafka, String page) {
        try (var producer = kafka.producer()) {
            producer.send(new ProducerRecord<>("clicks", "ann".getBytes(UTF_8), page.getBytes(UTF_8)));
        }
    }

    private static void awaitOutput(StockKafka kafka, String topic, String... expected) {
        await().atMost(Run.PATIENCE).until(() -> values(kafka, topic).size() >= expected.length);
        assertThat(values(kafka, topic)).containsExactly(expected);
    }

    private static List<String> values(StockKafka kafka, String topic) {
        return kafka.read(topic).stream()
                .map(record -> new String(record.value(), UTF_8))
                .toList();
    }

    /** An upload of the first job's, as a term that is long over might have left it. */
    private static Optional<Path> plantStrayRun(Path store) throws IOException {
        for (Path run : runs(store, "visits-")) {
            String name = run.getFileName().toString();
            if (!name.startsWith("visits-2-")) {
                return Optional.of(Files.copy(run, run.resolveSibling(name.replaceFirst("t\\d+\\.r", "t0.r"))));
            }
        }
        return Optional.empty();
    }

    private static List<Path> runs(Path store, String prefix) throws IOException {
        // A walk would fail on a marker that the running job replaces just then.
        try (Stream<Path> files = Files.list(store)) {
            return files.filter(file -> file.getFileName().toString().matches(prefix + ".*\\.run"))
                    .sorted()
                    .toList();
        }
    }

    private static String maven(Path jdk, Path in, String... more) {
        Stream<String> command = Stream.of(
                "--",
                "JAVA_HOME=" + jdk,
                "mvn",
                "-B",
                "-f",
                in.resolve("pom.xml").toString(),
                "-Dmaven.repo.local=" + repository,
                "package");
        return new Run(Path.of("env"), Stream.concat(command, Stream.of(more)).toArray()).succeeds();
    }

    /** Shares the machine's downloads through links, but neither finds a Tidewater there nor leaves one. */
    private static Path repositoryWithoutTidewater() throws IOException {
        Path shared = Path.of(System.getProperty("localRepository"));
        Path own = Files.createDirectory(directory.resolve("repository"));
        try (Stream<Path> groups = Files.list(shared)) {
            for (Path group : groups.filter(path -> !path.endsWith("dev")).toList()) {
                Files.createSymbolicLink(own.resolve(group.getFileName()), group);
            }
        }
        return own;
    }

    private static Optional<Path> jdk17() throws IOException {
        try (Stream<Path> siblings = Files.list(OWN_JDK.getParent())) {
            for (Path jdk : siblings.filter(path -> Files.exists(path.resolve("bin/javac")))
                    .toList()) {
                Path release = jdk.resolve("release");
                if (Files.exists(release) && Files.readString(release).contains("JAVA_VERSION=\"17")) {
                    return Optional.of(jdk);
                }
            }
        }
        return Optional.empty();
    }
}
