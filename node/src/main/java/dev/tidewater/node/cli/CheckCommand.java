package dev.tidewater.node.cli;

import dev.tidewater.adapters.kafka.KafkaCheck;
import dev.tidewater.node.document.CheckResult;
import dev.tidewater.node.host.Services;
import dev.tidewater.node.host.StoreTrial;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.security.KafkaAccess;
import dev.tidewater.node.setup.Endpoint;
import dev.tidewater.node.setup.Inheritance;
import dev.tidewater.node.setup.Jobs;
import dev.tidewater.node.setup.LoadedJob;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        sortOptions = false,
        footerHeading = "%nExample:%n",
        footer = "  tidewater check --config grid.yaml",
        description = {
            "Lists all that keeps a job from running on a Kafka and a store.",
            "It takes a controller's options, and changes no topic. In the store it writes and deletes two small objects."
        })
final class CheckCommand implements Callable<Integer> {
    @Mixin
    private CodeOptions code;

    @Mixin
    private NameOptions names;

    @Option(names = "--bootstrap", required = true, split = ",", paramLabel = "HOST:PORT", description = "Kafka.")
    private List<Endpoint> bootstrap;

    @Option(names = "--kafka-config", paramLabel = "FILE", description = SecurityOptions.KAFKA_CONFIG)
    private @Nullable Path kafkaConfig;

    @Option(names = "--store", required = true, paramLabel = "LOCATION", description = NodeOptions.STORE)
    private String store;

    @Option(
            names = "--partitions",
            paramLabel = "N",
            description = "If missing topics are to be created: their partitions.")
    private @Nullable Integer partitions;

    @Option(names = "--replicas", paramLabel = "N", description = "Of those topics. Default: as for a controller.")
    private @Nullable Short replicas;

    @Mixin
    private KeyBytesOption keyBytes;

    @Mixin
    private Output output;

    private final List<String> objections = new ArrayList<>();
    private final List<String> notes = new ArrayList<>();

    @Override
    public Integer call() {
        OptionalInt partitionCount = positive("--partitions", partitions);
        OptionalInt replicaCount = positive("--replicas", replicas);
        LoadedJob loaded = Jobs.load(
                code.toChoice(names.name(), keyBytes.addTo(Inheritance.NONE)).withTopicPrefix(names.topicPrefix()),
                Path.of(""));
        try {
            KafkaCheck.Findings found = Services.checkKafka(
                    new KafkaAccess(bootstrap, Optional.ofNullable(kafkaConfig)), loaded, partitionCount, replicaCount);
            objections.addAll(found.objections());
            notes.addAll(found.notes());
        } catch (ProblemException e) {
            objections.add(String.valueOf(e.getMessage()));
        }
        checkStore();
        output.print(new CheckResult(objections, notes), () -> describe(loaded.name()));
        return (objections.isEmpty() ? Exit.DONE : Exit.FAILED).code();
    }

    private static OptionalInt positive(String option, @Nullable Number value) {
        if (value != null && value.intValue() < 1) {
            throw new ProblemException(option + " must be at least 1, not " + value);
        }
        return value == null ? OptionalInt.empty() : OptionalInt.of(value.intValue());
    }

    /** Opening a directory that is missing would create it. */
    private void checkStore() {
        if (store.contains("://") || Files.exists(Path.of(store))) {
            objections.addAll(StoreTrial.findObjections(store));
            return;
        }
        Path nearest = Path.of(store).toAbsolutePath();
        while (!Files.exists(nearest) && nearest.getParent() != null) {
            nearest = nearest.getParent();
        }
        if (Files.isDirectory(nearest) && Files.isWritable(nearest)) {
            notes.add("the job will create the store " + store + ", which every node must see at that path");
        } else {
            objections.add("the store " + store + " does not exist, and cannot be created in " + nearest);
        }
    }

    private String describe(String job) {
        StringBuilder text = new StringBuilder();
        objections.forEach(
                objection -> text.append("Objection: ").append(objection).append('\n'));
        notes.forEach(note -> text.append("Note: ").append(note).append('\n'));
        return text
                + (objections.isEmpty()
                        ? "Nothing was found that keeps " + job + " from running.\n"
                        : job + " cannot run here: " + Words.count(objections.size(), "objection") + ".\n");
    }
}
