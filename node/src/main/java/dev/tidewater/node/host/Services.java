package dev.tidewater.node.host;

import dev.tidewater.adapters.kafka.JobTopicSettings;
import dev.tidewater.adapters.kafka.KafkaCheck;
import dev.tidewater.adapters.kafka.KafkaLog;
import dev.tidewater.adapters.kafka.KafkaSetupException;
import dev.tidewater.adapters.kafka.KafkaTopics;
import dev.tidewater.adapters.runtime.EventLoop;
import dev.tidewater.adapters.snapshots.OpenStore;
import dev.tidewater.adapters.snapshots.Stores;
import dev.tidewater.api.Job;
import dev.tidewater.engine.controller.KeyLayoutLookup;
import dev.tidewater.engine.controller.log.ControlLogReader;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.KeyLayouts;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.remote.Poll;
import dev.tidewater.node.security.KafkaAccess;
import dev.tidewater.node.setup.Endpoint;
import dev.tidewater.node.setup.Inheritance;
import dev.tidewater.node.setup.LoadedJob;
import dev.tidewater.node.state.StoredSavepoints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Kafka, the store and the controllers, as a node finds them when it starts. They may start in any order. */
public final class Services {
    private static final Logger LOG = LoggerFactory.getLogger(Services.class);
    private static final Duration REMINDER_INTERVAL = Duration.ofSeconds(10);

    private Services() {}

    /** Creates the job's missing topics, or throws: it does not wait for Kafka. Returns what the operator should know. */
    public static List<String> requireKafka(
            KafkaAccess access, Topics topics, Job job, int partitions, OptionalInt replicas) {
        List<String> notes = new ArrayList<>();
        Logs.start();
        unreachable(access.bootstrap())
                .or(() -> tryTopics(
                        KafkaTopics::connect, access, topics, job, Optional.of(partitions), replicas, notes::add))
                .ifPresent(obstacle -> {
                    throw new ProblemException(obstacle);
                });
        return notes;
    }

    /** Those of these topics that do not exist. It does not wait for Kafka either. */
    public static List<String> missingTopics(KafkaAccess access, List<String> names) {
        requireReachable(access);
        try (KafkaTopics kafka = KafkaTopics.connect(access.clientConfig())) {
            return kafka.missingOf(names);
        } catch (KafkaSetupException e) {
            throw new ProblemException(String.valueOf(e.getMessage()), e);
        }
    }

    /** Throws if Kafka cannot even be reached. */
    public static KafkaCheck.Findings checkKafka(
            KafkaAccess access, LoadedJob loaded, OptionalInt partitions, OptionalInt replicas) {
        requireReachable(access);
        return KafkaCheck.run(
                access.clientConfig(), loaded.topics(), laidOut(loaded, access).job(), partitions, replicas);
    }

    /** The job with the stages that its nodes would give it. */
    public static LoadedJob laidOut(LoadedJob loaded, KafkaAccess access) {
        if (!KeyLayouts.matterTo(loaded.job())) {
            return loaded;
        }
        requireReachable(access);
        return loaded.laidOutBy(keyLayoutsOf(loaded.topics(), access));
    }

    /** Those of a new job, unless a control log shows others. The check itself says why one cannot be read. */
    private static KeyLayouts keyLayoutsOf(Topics topics, KafkaAccess access) {
        CompletableFuture<Result<Optional<ControlState>>> answer = new CompletableFuture<>();
        try (EventLoop loop = new EventLoop("check", answer::completeExceptionally);
                KafkaLog log = KafkaLog.connect(access.clientConfig(), loop)) {
            loop.execute(() -> ControlLogReader.read(loop, log, topics.control(), answer::complete));
            return answer.join() instanceof Result.Ok<Optional<ControlState>>(Optional<ControlState> state)
                    ? state.filter(ControlState::isCreated)
                            .map(created -> KeyLayoutLookup.recordedIn(created, topics))
                            .orElse(KeyLayouts.OF_NEW_JOB)
                    : KeyLayouts.OF_NEW_JOB;
        }
    }

    private static void requireReachable(KafkaAccess access) {
        Logs.start();
        unreachable(access.bootstrap()).ifPresent(obstacle -> {
            throw new ProblemException(obstacle);
        });
    }

    /** Throws unless the store answers now. */
    public static void requireStore(String location) {
        Logs.start();
        openStore(location).close();
    }

    /** The store stays open until the process ends. */
    public static StoredSavepoints savepointsIn(String location) {
        return savepointsIn("--store", location);
    }

    /** @param option the one that named the location */
    public static StoredSavepoints savepointsIn(String option, String location) {
        Logs.start();
        if (!location.contains("://") && !Files.isDirectory(Path.of(location))) {
            throw new ProblemException(option + " " + location + ": there is no such directory");
        }
        return new StoredSavepoints(openStore(location));
    }

    public static OpenStore openStore(String location) {
        Logs.start();
        if (location.matches("(?i)s3://(.*@|.*[?&][^=&]*(key|secret|token|password)[^=&]*=).*")) {
            // Any other complaint would quote the location.
            throw new ProblemException("--store must not hold credentials, which anybody on this machine could read;"
                    + " set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or use a profile or a role");
        }
        try {
            return Stores.open(location);
        } catch (IOException | IllegalArgumentException e) {
            throw new ProblemException("--store " + location + ": " + e.getMessage(), e);
        }
    }

    static void awaitKafka(NodeConfig config, Consumer<Optional<String>> waitsFor) {
        await(waitsFor, () -> unreachable(config.bootstrap()));
    }

    static KafkaLog openLog(NodeConfig config, Executor loop) {
        return KafkaLog.connect(config.kafka().clientConfig(), loop);
    }

    /** Waits until there is a record of how the job finds its keys, or a controller is free to choose. */
    static KeyLayouts awaitKeyLayouts(
            NodeConfig config,
            Optional<Integer> levelOfNewJob,
            EventLoop loop,
            Tasks tasks,
            ObjectStore store,
            Consumer<Optional<String>> waitsFor) {
        Inheritance given = config.loaded().choice().inheritance();
        KeyLayoutLookup lookup = new KeyLayoutLookup(
                config.loaded().topics(),
                given.recoveredJob().filter(job -> !given.abandonedJobs().contains(job)),
                given.savepoint().map(SavepointId::new),
                levelOfNewJob);
        AtomicReference<KeyLayouts> found = new AtomicReference<>();
        try (KafkaLog log = openLog(config, loop)) {
            await(waitsFor, () -> {
                CompletableFuture<Result<KeyLayouts>> answer = new CompletableFuture<>();
                loop.execute(() -> lookup.find(loop, log, tasks, store, answer::complete));
                return switch (answer.join()) {
                    case Result.Ok<KeyLayouts>(KeyLayouts layouts) -> {
                        found.set(layouts);
                        yield Optional.empty();
                    }
                    case Result.Failed<KeyLayouts> failed ->
                        Optional.of("cannot tell yet how the job finds its keys: " + failed.detail());
                };
            });
        }
        return Objects.requireNonNull(found.get());
    }

    static void awaitController(NodeConfig config, Consumer<Optional<String>> waitsFor) {
        await(
                waitsFor,
                () -> anyListens(config.controllers())
                        ? Optional.empty()
                        : Optional.of("no controller listens at " + Endpoint.join(config.controllers())));
    }

    /** A controller that listens may still have the old graph, while another has yet to create the new one's topics. */
    static void awaitTopics(NodeConfig config, Consumer<Optional<String>> waitsFor) {
        await(waitsFor, () -> {
            try {
                prepareTopics(config, Optional.empty(), OptionalInt.empty(), waitsFor);
                return Optional.empty();
            } catch (ProblemException e) {
                if (e.getCause() instanceof KafkaSetupException cause && cause.isMissingTopic()) {
                    return Optional.of(String.valueOf(e.getMessage()));
                }
                throw e;
            }
        });
    }

    /** Throws if a topic is missing, unless there is a number of partitions to create it with. */
    static void prepareTopics(
            NodeConfig config,
            Optional<Integer> partitions,
            OptionalInt replicas,
            Consumer<Optional<String>> waitsFor) {
        // The first attempt is short, so that the log soon says what is wrong.
        AtomicBoolean tried = new AtomicBoolean();
        await(
                waitsFor,
                () -> tryTopics(
                        tried.getAndSet(true) ? KafkaTopics::connectPatiently : KafkaTopics::connect,
                        config.kafka(),
                        config.loaded().topics(),
                        config.job(),
                        partitions,
                        replicas,
                        note -> LOG.warn("The job goes on, but {}", note)));
    }

    /** It never keeps a node from starting. A job of an earlier release gets the topic here, before its feature level rises. */
    static void prepareTicks(NodeConfig config) {
        if (Topics.hasTicks(config.job())) {
            try (KafkaTopics kafka = KafkaTopics.connectPatiently(config.kafka().clientConfig())) {
                kafka.createTicks(config.loaded().topics()).forEach(note -> LOG.warn("The job goes on, but {}", note));
            }
        }
    }

    /**
     * No job may begin on an input that takes timestamps from the future, least of all from a savepoint, which leaves a backlog to
     * read. A job that exists already is better off running.
     */
    static void checkStamps(NodeConfig config, boolean isRecovered, Consumer<Optional<String>> waitsFor) {
        Map<String, Duration> timed = Topics.timedInputsOf(config.job());
        if (timed.isEmpty()) {
            return;
        }
        await(waitsFor, () -> {
            try (KafkaTopics kafka = KafkaTopics.connectPatiently(config.kafka().clientConfig())) {
                List<String> objections = kafka.checkStamps(timed);
                if (!objections.isEmpty()
                        && !isRecovered
                        && kafka.isNew(config.loaded().topics())) {
                    throw new ProblemException("The job cannot start: " + String.join("; ", objections));
                }
                objections.forEach(objection -> LOG.warn("The job goes on, but {}", objection));
                return Optional.empty();
            } catch (KafkaSetupException e) {
                return Optional.of(String.valueOf(e.getMessage()));
            }
        });
    }

    static String kafkaClusterId(NodeConfig config, Consumer<Optional<String>> waitsFor) {
        AtomicReference<String> id = new AtomicReference<>();
        await(waitsFor, () -> {
            try (KafkaTopics kafka = KafkaTopics.connectPatiently(config.kafka().clientConfig())) {
                id.set(kafka.clusterId());
                return Optional.empty();
            } catch (KafkaSetupException e) {
                return Optional.of(String.valueOf(e.getMessage()));
            }
        });
        return Objects.requireNonNull(id.get());
    }

    /** Returns an obstacle that time may remove, and throws for any other. */
    private static Optional<String> tryTopics(
            Function<Map<String, String>, KafkaTopics> connect,
            KafkaAccess access,
            Topics topics,
            Job job,
            Optional<Integer> partitions,
            OptionalInt replicas,
            Consumer<String> onNote) {
        try (KafkaTopics kafka = connect.apply(access.clientConfig())) {
            if (partitions.isPresent()) {
                kafka.createMissing(
                                topics,
                                topics.usedBy(job),
                                JobTopicSettings.of(topics, job),
                                partitions.get(),
                                replicas)
                        .forEach(onNote);
            } else {
                kafka.requirePresent(topics, topics.usedBy(job)).forEach(onNote);
            }
            return Optional.empty();
        } catch (KafkaSetupException e) {
            if (e.getCause() instanceof TimeoutException || e.getCause() instanceof InvalidReplicationFactorException) {
                return Optional.ofNullable(e.getMessage());
            }
            throw new ProblemException(String.valueOf(e.getMessage()), e);
        }
    }

    /** A bare connection fails at once, where Kafka's client would retry until its timeout. */
    private static Optional<String> unreachable(List<Endpoint> bootstrap) {
        return anyListens(bootstrap)
                ? Optional.empty()
                : Optional.of(
                        "cannot reach Kafka at " + Endpoint.join(bootstrap) + "; start it, or correct --bootstrap");
    }

    private static void await(Consumer<Optional<String>> waitsFor, Supplier<Optional<String>> obstacle) {
        Optional<String> found = obstacle.get();
        while (found.isPresent()) {
            LOG.info("Waiting: {}", found.get());
            waitsFor.accept(found);
            Poll untilReminder = new Poll(REMINDER_INTERVAL);
            while (found.isPresent() && untilReminder.again()) {
                found = obstacle.get();
            }
        }
        waitsFor.accept(found);
    }

    private static boolean anyListens(List<Endpoint> endpoints) {
        return endpoints.stream().anyMatch(Endpoint::acceptsConnections);
    }
}
