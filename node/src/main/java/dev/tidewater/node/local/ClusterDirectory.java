package dev.tidewater.node.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tidewater.node.document.Json;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.setup.Digests;
import dev.tidewater.node.setup.JobChoice;
import dev.tidewater.node.setup.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;

/** A local cluster's files. */
record ClusterDirectory(Path root) {
    private static final List<String> PARTS = List.of("logs", "kafka", "store", "workers", "jars");

    Path log(String id) {
        return root.resolve("logs").resolve(id + ".log");
    }

    Path kafka() {
        return root.resolve("kafka");
    }

    /** Tells this cluster's job from one of the same name in a shared store. It outlasts the loss of Kafka's own directory. */
    String kafkaClusterId() {
        Path file = root.resolve("kafka-cluster-id");
        try {
            if (!Files.exists(file) || Files.size(file) == 0) {
                // Kafka's ids are 16 bytes in base 64, and must not start with a dash.
                String id = "tw" + UUID.randomUUID().toString().replace("-", "").substring(0, 19) + "A";
                Files.writeString(file, id, CREATE, WRITE, SYNC);
            }
            return Files.readString(file);
        } catch (IOException e) {
            throw new ProblemException("cannot use " + file + ": " + e, e);
        }
    }

    Path kafkaClientSettings() {
        return root.resolve("kafka.properties");
    }

    Path store() {
        return root.resolve("store");
    }

    Path worker(String id) {
        return root.resolve("workers").resolve(id);
    }

    /** Nodes run from copies, since the next build would overwrite a jar under them, or give a later worker other code. */
    JobChoice keepJars(JobChoice job) {
        return job.withJars(
                job.jars().stream().map(root::resolve).map(this::keep).toList());
    }

    private String keep(Path jar) {
        Path copy = root.resolve("jars").resolve(Digests.of(jar) + ".jar");
        try {
            if (!Files.exists(copy)) {
                Path draft = Files.createDirectories(root.resolve("jars")).resolve("draft");
                Files.write(draft, Files.readAllBytes(jar), CREATE, WRITE, TRUNCATE_EXISTING, SYNC);
                Files.move(draft, copy, StandardCopyOption.ATOMIC_MOVE);
            }
            return root.relativize(copy).toString();
        } catch (IOException e) {
            throw new ProblemException("cannot copy " + jar + " to " + copy + ": " + e, e);
        }
    }

    Optional<ClusterRecord> find() {
        if (!Files.exists(recordFile())) {
            return Optional.empty();
        }
        try {
            requireOwn();
            byte[] text = Files.readAllBytes(recordFile());
            int format = Json.read(text, ClusterRecord.Heading.class).format();
            if (format != ClusterRecord.FORMAT) {
                throw new ProblemException(
                        "%s has format %d, but this build reads format %d; use the build that wrote it"
                                .formatted(recordFile(), format, ClusterRecord.FORMAT));
            }
            return Optional.of(Json.read(text, ClusterRecord.class));
        } catch (IOException | IllegalArgumentException e) {
            throw new ProblemException("cannot read " + recordFile() + ": " + e.getMessage(), e);
        }
    }

    ClusterRecord read() {
        return find().orElseThrow(() ->
                new ProblemException("there is no cluster in " + root + "; start one with 'tidewater up'"));
    }

    /** Only under the lock. Readers need none, because the file is replaced in one step. */
    void write(ClusterRecord record) {
        try {
            Path draft = PrivateFiles.createFile(root.resolve("cluster.json.draft"));
            Files.write(draft, Json.writeIndented(record), WRITE, SYNC);
            Files.move(draft, recordFile(), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new ProblemException("cannot write " + recordFile() + ": " + e, e);
        }
    }

    /** Runs an action while no other command starts or stops this cluster's processes. */
    <T> T locked(Supplier<T> action) {
        try {
            PrivateFiles.create(root);
            requireOwn();
            if (!PrivateFiles.isClosed(root)) {
                // It may hold other things than the cluster, so it is not closed itself.
                for (String part : PARTS) {
                    PrivateFiles.createOrClose(root.resolve(part));
                }
            }
            Files.createDirectories(root.resolve("logs"));
            try (FileChannel file = FileChannel.open(root.resolve("cluster.lock"), CREATE, WRITE);
                    var _ = file.lock()) {
                return action.get();
            }
        } catch (IOException e) {
            throw new ProblemException("cannot use " + root + " for a cluster: " + e, e);
        }
    }

    /** The record names JVM options and jars, so whoever can write here can have the operator run anything. */
    private void requireOwn() throws IOException {
        PrivateFiles.requireFixedPlace(root);
        PrivateFiles.requireOwn(root);
        PrivateFiles.requireOwn(recordFile());
        for (String part : PARTS) {
            PrivateFiles.requireOwn(root.resolve(part));
        }
        PrivateFiles.requireNoOtherWriter(root);
    }

    private Path recordFile() {
        return root.resolve("cluster.json");
    }
}
