package dev.tidewater.node.cli;

import dev.tidewater.adapters.kafka.OutputChanges;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.node.document.Status;
import dev.tidewater.node.host.Services;
import dev.tidewater.node.local.Blueprint;
import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.node.local.LocalSecurity;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.security.KafkaAccess;
import dev.tidewater.node.setup.JobChoice;
import dev.tidewater.node.setup.Jobs;
import dev.tidewater.node.setup.LoadedJob;
import dev.tidewater.node.setup.Overrides;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        sortOptions = false,
        footerHeading = "%nExample:%n",
        footer = "  tidewater up --dir /tmp/grid --job metering --workers 5 --spares 3 --unflushed",
        description = {
            "Starts a cluster on this machine, and returns once its job is running, or with --until once it has ended.",
            "Run on a directory again, it starts whatever is not running; options left out stay as they were."
        })
final class UpCommand implements Runnable {
    private static final int DEFAULT_PARTITIONS = 40;

    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Holds the cluster's data and logs.")
    private Path directory;

    @Mixin
    private JobOptions job;

    @Option(names = "--workers", paramLabel = "N", description = "How many workers run it.")
    private @Nullable Integer workers;

    // Keeps warm workers for a rescale or a failure. Off by default, since each takes a heap and does no work. Turn
    // it on before you rescale, or to see a failover as it is in production. Only the warm-up was measured: on a
    // crowded machine a grow added 739 ms to p99 with none, and 45 to 203 ms with it. See
    // journal/decisions/warm-up-on-real-input.md.
    @Option(names = "--spares", paramLabel = "N", description = "Idle workers, for a rescale or a failure. Default: 0.")
    private @Nullable Integer spares;

    @Option(names = "--controllers", paramLabel = "N", description = "One leads, the others stand by. Default: 1.")
    private @Nullable Integer controllers;

    @Option(names = "--partitions", paramLabel = "N", description = "For topics that are missing. Default: 40.")
    private @Nullable Integer partitions;

    @Option(names = "--bootstrap", paramLabel = "HOST:PORT", description = "A Kafka to use. Default: start one.")
    private @Nullable String bootstrap;

    // Saves creating the input by hand. Off by default, since a misspelt name would become a new, empty topic. Turn
    // it on for a trial on a Kafka that lacks the topic. No gain was measured. See
    // journal/bugs/bug-K22-five-defects-for-a-new-user.md.
    @Option(names = "--create-input", description = "With --bootstrap: creates the job's input if it is missing.")
    private boolean createInput;

    // Takes the flush of every write, which is most of an event's latency with many partitions, out of the local
    // Kafka. Off by default, since a lone broker has no second copy: with it, power cuts lost acknowledged records.
    // Turn it on for demos, tests and data that you can lose. No figure for its gain is recorded. See
    // journal/runs/faults-on-separate-machines.md.
    @Option(
            names = "--unflushed",
            description =
                    "Its Kafka does not wait for the disk: far quicker, but a power cut can lose what it acknowledged.")
    private @Nullable Boolean unflushed;

    @Option(names = "--store", paramLabel = "LOCATION", description = NodeOptions.STORE + " Default: DIR/store.")
    private @Nullable String store;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = NodeOptions.SET)
    private @Nullable List<String> settings;

    @Option(
            names = "--worker-heap",
            paramLabel = "SIZE",
            description = "Each worker's heap. Default: 512m to 2g, by the machine's memory.")
    private @Nullable String workerHeap;

    @Option(names = "--worker-jvm-option", paramLabel = "OPTION", description = "Given to each worker's JVM.")
    private @Nullable List<String> workerJvmOptions;

    @Option(
            names = "--controller-option",
            paramLabel = "OPTION",
            description = "Given to each controller, as in --controller-option=--schedule=17:00=8,23:00=5.")
    private @Nullable List<String> controllerOptions;

    // Off by default. The same option in SecurityOptions says what it gains, why it is off and when to turn it on.
    // See journal/decisions/tls.md.
    @Option(names = "--secrets", paramLabel = "DIR", description = SecurityOptions.SECRETS)
    private @Nullable Path secrets;

    @Option(names = "--kafka-config", paramLabel = "FILE", description = SecurityOptions.KAFKA_CONFIG)
    private @Nullable Path kafkaConfig;

    @Mixin
    private FeatureLevelOption featureLevel;

    @Mixin
    private Output output;

    @Override
    public void run() {
        LocalCluster cluster = new LocalCluster(directory);
        Optional<Blueprint> before = cluster.blueprint();
        LoadedJob loaded =
                Jobs.load(job.toChoice().over(before.map(Blueprint::job).orElse(JobChoice.NONE)), directory);
        Job definition = loaded.job();
        Blueprint blueprint = blueprint(loaded.choice(), before);
        Overrides.apply(Settings.DEFAULTS, blueprint.settings());
        before.ifPresent(old -> requireSameData(old, blueprint));
        blueprint.security().check(blueprint.bootstrap().isEmpty());
        blueprint
                .bootstrap()
                .filter(_ -> !createInput)
                .ifPresent(kafka -> requireInputs(blueprint.security().accessTo(kafka), definition));
        // Nodes would wait for these to come up. Somebody who has just named them wants to hear that they are not.
        blueprint
                .bootstrap()
                .ifPresent(kafka -> prepareTopics(blueprint.security().accessTo(kafka), loaded, blueprint));
        blueprint.store().ifPresent(Services::requireStore);
        Status status = cluster.up(blueprint, workers != null);
        if (status.ending().isPresent()) {
            Status last = cluster.awaitEnd(status, new EndProgress(output.remarks())::show);
            output.print(
                    last,
                    () -> EndProgress.describe(last.ending().orElseThrow()) + "\nKafka: " + last.bootstrap() + "\n");
            return;
        }
        output.print(status, () -> describe(status, definition));
    }

    private void prepareTopics(KafkaAccess kafka, LoadedJob loaded, Blueprint blueprint) {
        List<String> notes = Services.requireKafka(
                kafka, loaded.topics(), loaded.job(), blueprint.partitions(), blueprint.replicas());
        Stream.concat(notes.stream(), OutputChanges.find(kafka.clientConfig(), loaded.topics(), loaded.job()).stream())
                .forEach(note -> output.remarks().println("Note: " + note));
    }

    /** On somebody's own Kafka a missing input is likely to be misspelt, and the job would wait on an empty topic for ever. */
    private static void requireInputs(KafkaAccess kafka, Job definition) {
        List<String> inputs = definition.stages().stream()
                .filter(stage -> !stage.isInternal())
                .map(Stage::input)
                .filter(topic -> !definition.outputTopics().contains(topic))
                .distinct()
                .toList();
        List<String> missing = Services.missingTopics(kafka, inputs);
        if (!missing.isEmpty()) {
            throw new ProblemException("the job reads " + String.join(" and ", missing)
                    + ", which this Kafka does not have; correct the name, or give --create-input");
        }
    }

    private static String describe(Status status, Job definition) {
        StringWriter text = new StringWriter();
        PrintWriter out = new PrintWriter(text);
        out.printf(
                "%s is running on %s, with %s.%n",
                status.job(),
                Words.count(status.activeWorkers(), "worker"),
                Words.count(status.spares().size(), "spare"));
        out.printf(
                "Kafka: %s (topic %s, %s)%nHTTP:  %s%n",
                status.bootstrap(),
                definition.stages().stream()
                        .filter(stage -> !stage.isInternal())
                        .map(Stage::input)
                        .collect(Collectors.joining(", ")),
                Words.count(status.partitions(), "partition")
                        + (definition.stages().size() > 1 ? " in all stages" : ""),
                status.http());
        out.println("Console: " + status.http() + "/");
        status.problems().forEach(problem -> out.println("Problem: " + problem));
        return text.toString();
    }

    private Blueprint blueprint(JobChoice choice, Optional<Blueprint> before) {
        if (workerHeap != null && !workerHeap.matches("[0-9]+[mMgG]")) {
            throw new ProblemException("--worker-heap " + workerHeap + ": give a size such as 512m or 2g");
        }
        return new Blueprint(
                choice,
                atLeast(
                        1,
                        "--workers",
                        given(workers, before.map(Blueprint::workers)).orElseThrow(() -> missing("--workers"))),
                atLeast(
                        0,
                        "--spares",
                        given(spares, before.map(Blueprint::spares)).orElse(0)),
                atLeast(
                        1,
                        "--controllers",
                        given(controllers, before.map(Blueprint::controllers)).orElse(1)),
                atLeast(
                        1,
                        "--partitions",
                        given(partitions, before.map(Blueprint::partitions)).orElseGet(() -> usualPartitions(choice))),
                given(bootstrap, before.flatMap(Blueprint::bootstrap)),
                given(unflushed, before.map(Blueprint::unflushed)).orElse(false),
                given(store, before.flatMap(Blueprint::store)).map(UpCommand::absolute),
                given(settings, before.map(Blueprint::settings)).orElse(List.of()),
                given(workerHeap, before.flatMap(Blueprint::workerHeap)),
                given(workerJvmOptions, before.map(Blueprint::workerJvmOptions)).orElse(List.of()),
                given(controllerOptions, before.map(Blueprint::controllerOptions))
                        .orElse(List.of()),
                featureLevel
                        .pin()
                        .or(() -> before.flatMap(Blueprint::featureLevel).map(FeatureLevelOption::checked)),
                before.map(Blueprint::security).orElse(LocalSecurity.NONE).with(secrets, kafkaConfig));
    }

    /** Keys cannot change partition, so a job from a savepoint needs as many as that had. */
    private int usualPartitions(JobChoice choice) {
        Optional<SavepointId> origin = choice.inheritance().savepoint().map(SavepointId::new);
        if (origin.isEmpty()) {
            return DEFAULT_PARTITIONS;
        }
        if (store == null) {
            throw new ProblemException("--from-savepoint needs the --store that holds it, such as OLD-DIR/store");
        }
        try {
            return Services.savepointsIn(store)
                    .manifest(origin.get())
                    .inputs()
                    .getLast()
                    .partitions();
        } catch (IOException e) {
            throw new ProblemException("cannot read savepoint " + origin.get() + ": " + e.getMessage(), e);
        }
    }

    /** The control log names snapshots, so neither is any use with a different other. A server's address may change. */
    private void requireSameData(Blueprint old, Blueprint now) {
        if (!old.job().name().equals(now.job().name())
                || !old.job().provider().equals(now.job().provider())) {
            throw differs("runs the job " + old.job().name().orElseThrow());
        }
        String prefix = old.job().topicPrefix().orElse(Topics.USUAL_PREFIX);
        if (!prefix.equals(now.job().topicPrefix().orElse(Topics.USUAL_PREFIX))) {
            throw differs("has the topic prefix '" + prefix + "'");
        }
        if (old.bootstrap().isPresent() != now.bootstrap().isPresent()) {
            throw differs("runs its own Kafka");
        }
        if (old.bootstrap().isEmpty() && old.partitions() != now.partitions()) {
            throw differs("has " + Words.count(old.partitions(), "partition"));
        }
        if (!old.store().map(UpCommand::withoutQuery).equals(now.store().map(UpCommand::withoutQuery))) {
            throw differs("keeps its snapshots in " + old.store().orElse("its own directory"));
        }
    }

    private ProblemException differs(String fact) {
        return new ProblemException("the cluster in " + directory + " " + fact + "; to change that, use a new --dir");
    }

    private static String withoutQuery(String location) {
        return location.replaceFirst("\\?.*", "");
    }

    private static String absolute(String location) {
        return location.contains("://")
                ? location
                : Path.of(location).toAbsolutePath().normalize().toString();
    }

    private static <T> Optional<T> given(@Nullable T option, Optional<T> lastTime) {
        return option != null ? Optional.of(option) : lastTime;
    }

    private static int atLeast(int least, String option, int value) {
        if (value < least) {
            throw new ProblemException(option + " must be at least " + least + ", not " + value);
        }
        return value;
    }

    private static ProblemException missing(String option) {
        return new ProblemException("a new cluster needs " + option + "; see 'tidewater up --help'");
    }
}
