package dev.tidewater.verify.chaos;

import static java.util.stream.Collectors.groupingBy;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import dev.tidewater.verify.chaos.check.Verdict;
import dev.tidewater.verify.chaos.clients.Administrator;
import dev.tidewater.verify.chaos.clients.Credentials;
import dev.tidewater.verify.chaos.clients.JobApi;
import dev.tidewater.verify.chaos.clients.Kafka;
import dev.tidewater.verify.chaos.clients.Routine;
import dev.tidewater.verify.chaos.cluster.Cluster;
import dev.tidewater.verify.chaos.cluster.Operation;
import dev.tidewater.verify.chaos.cluster.Sandbox;
import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.RecordFiles;
import dev.tidewater.verify.chaos.record.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code tidewater chaos}. */
@Command(
        name = "chaos",
        sortOptions = false,
        mixinStandardHelpOptions = true,
        description = "Breaks a real cluster under load, and checks what its clients saw against docs/guarantees.md.")
public final class ChaosCommand implements Callable<Integer> {
    private final Path launcher = Path.of(System.getProperty("tidewater.home", "."), "tidewater");

    @Mixin
    private Options options;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        validate();
        // Kafka's clients and the S3 server would report every fault that we make.
        ((Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME)).setLevel(Level.OFF);
        if (options.recorded != null) {
            return conclude(options.recorded, true);
        }
        if (options.bootstrap == null && !Sandbox.isInside()) {
            if (Sandbox.isAvailable()) {
                List<String> again = new ArrayList<>(List.of(launcher.toString()));
                again.addAll(spec.commandLine().getParseResult().originalArgs());
                return Sandbox.enter(again);
            }
            System.out.println(
                    "SKIPPED: partitions, deposed or slow brokers and full disks, which need Linux, root, unshare, ip and nft.");
        }
        Path directory = newDirectory();
        System.out.printf("Seed %d, for %d s, in %s%n", options.seed, options.duration.toSeconds(), directory);
        try (Recorder recorder = new Recorder(directory.resolve("record"));
                var _ = Routine.every(
                        1000, "load", () -> Processors.sample(recorder.nanos()).ifPresent(recorder::add))) {
            record(directory, recorder);
        }
        return conclude(directory, options.keep);
    }

    private void validate() {
        require(options.isShop() || options.job.equals("metering"), "--job must be metering or shop");
        require(
                options.bootstrap == null || !(options.sigterm || options.disasters || options.tls),
                "--sigterm, --disasters and --tls are for the run's own cluster, and not for --bootstrap");
        boolean operations = options.allOperations || !options.someOperations.isEmpty();
        require(
                options.bootstrap == null || !operations,
                "operations are for the run's own cluster, and not for --bootstrap");
        require(
                !options.disasters || Collections.disjoint(options.someOperations, Operation.lossesInStorms()),
                "--disasters does not go with " + Operation.lossesInStorms()
                        + ": an emptied broker forgets who wrote the records that are gone");
        require(List.of("3.9", "4.4").contains(options.kafka), "--kafka must be 3.9 or 4.4");
        require(
                !options.disasters || options.kafka.equals("4.4"),
                "--disasters empties a broker's disk, and an emptied voter cannot join Kafka 3.9's quorum by itself");
        require(options.bootstrap != null || options.secrets == null, "--secrets goes with --bootstrap; try --tls");
        require((options.bootstrap == null) == options.urls.isEmpty(), "--bootstrap and --url go together");
        require(
                options.minWorkers >= 1 && options.minWorkers <= options.maxWorkers,
                "--min-workers must be from 1 to --max-workers");
        require(
                Stream.of(options.meters, options.rate, options.reads, options.controllers, options.partitions)
                        .allMatch(count -> count > 0),
                "--meters, --rate, --reads, --controllers and --partitions must be above zero");
    }

    private void require(boolean condition, String message) {
        if (!condition) {
            throw new ParameterException(spec.commandLine(), message);
        }
    }

    private Path newDirectory() throws IOException {
        if (options.directory == null) {
            return Files.createTempDirectory("tidewater-chaos-");
        }
        Path directory = Files.createDirectories(options.directory).toAbsolutePath();
        try (Stream<Path> entries = Files.list(directory)) {
            require(entries.findAny().isEmpty(), directory + " is not empty; give --dir a new directory");
        }
        return directory;
    }

    private void record(Path directory, Recorder recorder) throws IOException {
        recorder.add(new Entry.Subject(options.job));
        if (options.bootstrap != null) {
            recorder.add(new Entry.Outside(options.bootstrap));
            Optional<Credentials> credentials = options.secrets == null
                    ? Optional.empty()
                    : Optional.of(Credentials.from(List.of(options.secrets)));
            try (JobApi api = new JobApi(options.urls, credentials, recorder)) {
                Kafka kafka = new Kafka(options.bootstrap, Optional.ofNullable(options.secrets));
                Trial.run(options, kafka, api, Optional.empty(), recorder);
            }
            return;
        }
        var shape = new Cluster.Shape(
                options.isShop() ? ShopWorkload.job(1) : MeteringWorkload.JOB,
                options.controllers,
                options.maxWorkers + 1,
                options.partitions,
                options.settings,
                options.tls,
                options.kafka,
                !options.operations().isEmpty());
        Optional<Consumer<Kafka>> preparation = shape.operations() ? Optional.of(this::createTopics) : Optional.empty();
        try (Cluster cluster = new Cluster(launcher, directory, shape, preparation, recorder);
                JobApi api = new JobApi(cluster.urls(), cluster.credentials(), recorder)) {
            Trial.run(options, cluster.kafka(), api, Optional.of(cluster), recorder);
        }
    }

    /** As a user would: they do not follow the brokers' cleanup policy, and dead letters have Kafka's usual limit. */
    private void createTopics(Kafka kafka) {
        List<String> topics = options.isShop() ? ShopWorkload.TOPICS : MeteringWorkload.TOPICS;
        try (Administrator administrator = new Administrator(kafka)) {
            topics.stream()
                    .collect(groupingBy(Workload::isForDeadLetters))
                    .forEach((dead, some) -> administrator.create(
                            some, options.partitions, dead ? Map.of("max.message.bytes", "1048588") : Map.of()));
        }
    }

    private static int conclude(Path directory, boolean keep) throws IOException {
        Verdict verdict = Judge.verdictOn(new RecordFiles(directory.resolve("record")));
        verdict.print(System.out);
        if (!verdict.passed()) {
            System.out.println("FAILED. The record, its timeline.log and the logs are in " + directory);
            return 1;
        }
        if (!keep) {
            try (Stream<Path> all = Files.walk(directory)) {
                for (Path path : all.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(path);
                }
            }
        }
        System.out.println("PASSED");
        return 0;
    }
}
