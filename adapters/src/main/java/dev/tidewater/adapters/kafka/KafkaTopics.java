package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.protocol.Topics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.CreateTopicsResult;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;

/** Creates and checks a job's topics before it starts. Every method blocks, and may throw {@link KafkaSetupException}. */
public final class KafkaTopics implements AutoCloseable {
    private static final int FIRST_JOURNAL_PARTITIONS = 16;
    private static final Duration TIMEOUT = Duration.ofSeconds(8);
    private static final Duration KAFKAS_TIMEOUT = Duration.ofSeconds(60);

    /** How long a topic that somebody else has just created may take to reach the broker that we ask. */
    private static final Duration SPREAD_TIME = Duration.ofSeconds(2);

    private final Admin admin;
    private final String bootstrap;

    /** Kafka has listed or created these, so a broker that does not know one is only behind. */
    private final Set<String> existing = new HashSet<>();

    KafkaTopics(Admin admin, String bootstrap) {
        this.admin = admin;
        this.bootstrap = bootstrap;
    }

    /** Takes the settings of Kafka's own admin client. Whether Kafka can be reached shows at the first call. */
    public static KafkaTopics connect(Map<String, String> clientConfig) {
        return connect(clientConfig, TIMEOUT);
    }

    /** With Kafka's own default timeouts, which distant brokers need, but which make a wrong setting slow to show. */
    public static KafkaTopics connectPatiently(Map<String, String> clientConfig) {
        return connect(clientConfig, KAFKAS_TIMEOUT);
    }

    private static KafkaTopics connect(Map<String, String> clientConfig, Duration timeout) {
        Map<String, Object> config = new HashMap<>(clientConfig);
        config.putIfAbsent(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG, (int) timeout.toMillis() / 2);
        try {
            // Kafka's client refuses to give a whole call less time than one request.
            int requestMillis = (Integer) ConfigDef.parseType(
                    AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG,
                    config.get(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG),
                    ConfigDef.Type.INT);
            config.putIfAbsent(
                    AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG, Math.max((int) timeout.toMillis(), requestMillis));
            return new KafkaTopics(
                    Admin.create(config), clientConfig.getOrDefault(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, ""));
        } catch (KafkaException e) {
            throw KafkaSetupException.badConfig(e);
        }
    }

    /** Those of these topics that do not exist. */
    public List<String> missingOf(List<String> names) {
        var present = await("list its topics", admin.listTopics().names());
        return names.stream().filter(name -> !present.contains(name)).toList();
    }

    /** With as many replicas as are safe. */
    public void createMissing(Topics topics, List<String> jobTopics, int partitions) {
        createMissing(topics, jobTopics, Map.of(), partitions, OptionalInt.empty());
    }

    /**
     * Creates whichever topics do not exist, the job's with this many partitions, and then checks them all.
     *
     * @param settings by topic, as {@link JobTopicSettings} gives them
     * @param askedReplicas the operator's choice, if there is one
     * @return what the operator should know, although the job can run
     */
    public List<String> createMissing(
            Topics topics,
            List<String> jobTopics,
            Map<String, Map<String, String>> settings,
            int partitions,
            OptionalInt askedReplicas) {
        Map<NewTopic, TopicPlan> plans = planMissing(topics, jobTopics, settings, partitions, askedReplicas);
        require(plans.values().stream()
                .flatMap(plan -> plan.objections().stream())
                .toList());
        if (!plans.isEmpty()) {
            create(plans.entrySet().stream()
                    .map(each -> like(each.getKey(), each.getValue().asked()))
                    .toList());
        }
        jobTopics.stream()
                .filter(name -> topics.useOf(name) == TopicUse.BETWEEN_STAGES)
                .filter(name -> plans.keySet().stream()
                        .noneMatch(created -> created.name().equals(name)))
                .forEach(this::makeRoomIn);
        return Stream.concat(
                        plans.values().stream().flatMap(plan -> plan.notes().stream()),
                        requirePresent(topics, jobTopics).stream())
                .toList();
    }

    /** Earlier builds created a topic between stages with a lower limit. If Kafka keeps that, a record that needs more waits and says so. */
    private void makeRoomIn(String name) {
        String setting = TopicConfig.MAX_MESSAGE_BYTES_CONFIG;
        long present = Long.parseLong(settingsOf(name).getOrDefault(setting, "0"));
        ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, name);
        for (String bytes : TopicSettings.choicesFor(setting, Integer.toString(Topics.MAX_INTERNAL_BATCH_BYTES))) {
            if (Long.parseLong(bytes) <= present) {
                return;
            }
            AlterConfigOp raise = new AlterConfigOp(new ConfigEntry(setting, bytes), AlterConfigOp.OpType.SET);
            try {
                await(
                        "raise " + setting + " of topic " + name,
                        admin.incrementalAlterConfigs(Map.of(topic, List.of(raise)))
                                .all());
                return;
            } catch (KafkaSetupException e) {
                if (e.getCause() == null || !isRefusedSetting(e.getCause())) {
                    return;
                }
            }
        }
    }

    /**
     * Creates the topic of ticks unless it exists, with as many replicas as the control log has. The job can run without it, so a refusal
     * is only returned, as something that the operator should know.
     */
    public List<String> createTicks(Topics topics) {
        try {
            if (missingOf(List.of(topics.ticks())).isEmpty()) {
                return List.of();
            }
            NewTopic wanted = ticksOf(topics, replicasOf(topics.control()));
            TopicPlan plan = planTicks(wanted);
            if (!plan.objections().isEmpty()) {
                return List.of(topics.withoutTicks(String.join("; ", plan.objections())));
            }
            create(List.of(like(wanted, plan.asked())));
            return plan.notes();
        } catch (KafkaSetupException e) {
            return List.of(topics.withoutTicks(String.valueOf(e.getMessage())));
        }
    }

    /** What Kafka would make of a request for that topic. It creates nothing. */
    TopicPlan planTicks(Topics topics, OptionalInt askedReplicas) {
        boolean isNewJob = !missingOf(List.of(topics.control())).isEmpty();
        return planTicks(ticksOf(topics, isNewJob ? replicasFor(askedReplicas) : replicasOf(topics.control())));
    }

    private TopicPlan planTicks(NewTopic wanted) {
        return plan(wanted, TopicUse.TICKS, validate(List.of(wanted)));
    }

    private static NewTopic ticksOf(Topics topics, int replicas) {
        return new NewTopic(topics.ticks(), 1, (short) replicas)
                .configs(TopicSettings.forNewTopic(TopicUse.TICKS, replicas));
    }

    private int replicasFor(OptionalInt asked) {
        return asked.orElseGet(() -> isMeantToBeAlone() ? 1 : TopicSettings.SAFE_REPLICAS);
    }

    private int replicasOf(String name) {
        return describe(name).partitions().stream()
                .mapToInt(partition -> partition.replicas().size())
                .min()
                .orElse(1);
    }

    /** For each topic that does not exist, what Kafka would make of a request for it. It creates nothing. */
    Map<NewTopic, TopicPlan> planMissing(
            Topics topics,
            List<String> jobTopics,
            Map<String, Map<String, String>> jobSettings,
            int partitions,
            OptionalInt askedReplicas) {
        Map<String, Integer> missing = new LinkedHashMap<>();
        missing.put(topics.control(), 1);
        missing.put(topics.journal(), FIRST_JOURNAL_PARTITIONS);
        jobTopics.forEach(name -> missing.put(name, partitions));
        // Asking only for what is missing needs no right to create topics when nothing is.
        existing.addAll(await("list its topics", admin.listTopics().names()));
        missing.keySet().removeAll(existing);
        if (missing.isEmpty()) {
            return Map.of();
        }
        int replicas = replicasFor(askedReplicas);
        List<NewTopic> wanted = new ArrayList<>();
        missing.forEach((name, count) -> {
            Map<String, String> settings = new HashMap<>(TopicSettings.forNewTopic(topics.useOf(name), replicas));
            settings.putAll(jobSettings.getOrDefault(name, Map.of()));
            wanted.add(new NewTopic(name, count, (short) replicas).configs(settings));
        });
        CreateTopicsResult first = validate(wanted);
        Map<NewTopic, TopicPlan> plans = new LinkedHashMap<>();
        wanted.forEach(topic -> plans.put(topic, plan(topic, topics.useOf(topic.name()), first)));
        return plans;
    }

    private TopicPlan plan(NewTopic topic, TopicUse use, CreateTopicsResult first) {
        try {
            return TopicPlan.negotiate(
                    topic.name(),
                    use,
                    topic.replicationFactor(),
                    topic.configs(),
                    answerFor(topic, first),
                    settings -> answerFor(topic, validate(List.of(like(topic, settings)))));
        } catch (KafkaSetupException e) {
            if (e.getCause() instanceof AuthorizationException || e.getCause() instanceof InvalidTopicException) {
                return TopicPlan.refused(String.valueOf(e.getMessage()));
            }
            throw e;
        }
    }

    private CreateTopicsResult validate(List<NewTopic> topics) {
        return admin.createTopics(topics, new CreateTopicsOptions().validateOnly(true));
    }

    private static NewTopic like(NewTopic topic, Map<String, String> settings) {
        return new NewTopic(topic.name(), topic.numPartitions(), topic.replicationFactor())
                .configs(Map.copyOf(settings));
    }

    private TopicPlan.Answer answerFor(NewTopic topic, CreateTopicsResult result) {
        try {
            awaitCreation(topic, result);
        } catch (KafkaSetupException e) {
            Throwable cause = e.getCause();
            if (cause != null && isRefusedSetting(cause)) {
                return new TopicPlan.Answer.Refused(String.valueOf(cause.getMessage()));
            }
            throw e;
        }
        // It has no settings to tell if somebody else has just created the topic, or this client may not read them.
        return new TopicPlan.Answer.Allowed(result.config(topic.name())
                .toCompletionStage()
                .thenApply(KafkaTopics::valuesOf)
                .exceptionally(_ -> Map.of())
                .toCompletableFuture()
                .join());
    }

    /** Services differ in which error they give. */
    private static boolean isRefusedSetting(Throwable cause) {
        return cause instanceof PolicyViolationException
                || cause instanceof InvalidRequestException
                || cause.getClass() == InvalidConfigurationException.class;
    }

    private void create(List<NewTopic> wanted) {
        CreateTopicsResult result = admin.createTopics(wanted);
        for (NewTopic topic : wanted) {
            awaitCreation(topic, result);
            existing.add(topic.name());
        }
    }

    private void awaitCreation(NewTopic topic, CreateTopicsResult result) {
        try {
            await(
                    "create topic " + topic.name(),
                    Objects.requireNonNull(result.values().get(topic.name())));
        } catch (KafkaSetupException e) {
            if (e.getCause() instanceof InvalidReplicationFactorException cause) {
                throw tooFewBrokers(topic.replicationFactor(), cause);
            }
            if (!(e.getCause() instanceof TopicExistsException)) {
                throw e;
            }
        }
    }

    private KafkaSetupException tooFewBrokers(int replicas, InvalidReplicationFactorException cause) {
        return new KafkaSetupException(
                "Kafka at " + bootstrap + " has too few brokers up to create topics with " + replicas
                        + " replicas. Start the others. If one lost disk may cost acknowledged events, give controllers"
                        + " --replicas=N instead, or 'up' --controller-option=--replicas=N",
                cause);
    }

    /** Checks that every topic exists, and that the job's own are set up to keep what they acknowledge. Returns any caveats. */
    public List<String> requirePresent(Topics topics, List<String> jobTopics) {
        jobTopics.forEach(this::describe);
        List<String> objections = new ArrayList<>();
        List<String> caveats = new ArrayList<>();
        for (String name : Stream.concat(Stream.of(topics.control(), topics.journal()), jobTopics.stream())
                .toList()) {
            TopicUse use = topics.useOf(name);
            if (use != TopicUse.EXTERNAL) {
                Map<String, String> settings = settingsOf(name);
                findUnsafe(name, use, settings).ifPresent(objections::add);
                TopicSettings.caveat(name, use, settings).ifPresent(caveats::add);
            }
        }
        require(objections);
        return caveats;
    }

    Optional<String> findUnsafe(String name, TopicUse use, Map<String, String> settings) {
        List<String> corrections = TopicSettings.corrections(use, settings, replicasOf(name));
        return corrections.isEmpty() ? Optional.empty() : Optional.of(Topics.unsafe(name, corrections));
    }

    private static void require(List<String> objections) {
        if (!objections.isEmpty()) {
            throw new KafkaSetupException("The job cannot start: " + String.join("; ", objections));
        }
    }

    /** What this client may do with a topic, if Kafka tells. */
    Optional<Set<AclOperation>> rightsOn(String name) {
        DescribeTopicsOptions withRights = new DescribeTopicsOptions().includeAuthorizedOperations(true);
        return Optional.ofNullable(awaitTopic(
                        name,
                        () -> admin.describeTopics(List.of(name), withRights)
                                .allTopicNames()
                                .thenApply(all -> all.get(name)))
                .authorizedOperations());
    }

    /** What must be done about each of these topics that takes timestamps further ahead, if this client may read its settings. */
    public List<String> checkStamps(Map<String, Duration> timed) {
        List<String> objections = new ArrayList<>();
        timed.forEach((name, mostAhead) -> {
            try {
                StampLimits.objection(name, settingsOf(name), mostAhead).ifPresent(objections::add);
            } catch (KafkaSetupException e) {
                if (!(e.getCause() instanceof AuthorizationException)) {
                    throw e;
                }
            }
        });
        return objections;
    }

    /** Whether no controller has ever written to the job's control log. */
    public boolean isNew(Topics topics) {
        TopicPartition log = new TopicPartition(topics.control(), 0);
        return awaitTopic(
                                topics.control(),
                                () -> admin.listOffsets(Map.of(log, OffsetSpec.latest()))
                                        .partitionResult(log))
                        .offset()
                == 0;
    }

    Map<String, String> settingsOf(String name) {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, name);
        return valuesOf(awaitTopic(
                name, () -> admin.describeConfigs(List.of(resource)).all().thenApply(all -> all.get(resource))));
    }

    private static Map<String, String> valuesOf(Config config) {
        Map<String, String> settings = new HashMap<>();
        config.entries().forEach(entry -> settings.put(entry.name(), entry.value()));
        return settings;
    }

    public String clusterId() {
        return Objects.requireNonNullElse(
                await("give its cluster id", admin.describeCluster().clusterId()), "");
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }

    /**
     * Whether Kafka is a single node that is set up to keep one copy, as a lone {@code tidewater broker} is. How many
     * brokers are up says nothing, since others may be restarting, and neither does Kafka's own default of one copy.
     */
    private boolean isMeantToBeAlone() {
        Collection<Node> brokers = knownBrokers();
        if (brokers.size() != 1) {
            return false;
        }
        String id = brokers.iterator().next().idString();
        ConfigResource broker = new ConfigResource(ConfigResource.Type.BROKER, id);
        try {
            Config config = await(
                    "describe a broker",
                    admin.describeConfigs(List.of(broker)).all().thenApply(all -> all.get(broker)));
            ConfigEntry copies = config.get("default.replication.factor");
            ConfigEntry voters = config.get("controller.quorum.voters");
            return copies != null
                    && !copies.isDefault()
                    && "1".equals(copies.value())
                    && voters != null
                    && String.valueOf(voters.value()).matches(id + "@[^,]+");
        } catch (KafkaSetupException e) {
            if (e.getCause() instanceof AuthorizationException) {
                return false;
            }
            throw e;
        }
    }

    /** With those that are down, which Kafka 3.9 does not tell. */
    private Collection<Node> knownBrokers() {
        try {
            DescribeClusterOptions all = new DescribeClusterOptions().includeFencedBrokers(true);
            return await("list its brokers", admin.describeCluster(all).nodes());
        } catch (KafkaSetupException e) {
            if (e.getCause() instanceof UnsupportedVersionException) {
                return await("list its brokers", admin.describeCluster().nodes());
            }
            throw e;
        }
    }

    private TopicDescription describe(String name) {
        return awaitTopic(
                name, () -> admin.describeTopics(List.of(name)).allTopicNames().thenApply(all -> all.get(name)));
    }

    private <T> T awaitTopic(String name, Supplier<KafkaFuture<T>> question) {
        long deadline = System.nanoTime() + (existing.contains(name) ? KAFKAS_TIMEOUT : SPREAD_TIME).toNanos();
        while (true) {
            try {
                return await("describe topic " + name, question.get());
            } catch (KafkaSetupException e) {
                if (!(e.getCause() instanceof UnknownTopicOrPartitionException)) {
                    throw e;
                }
                if (System.nanoTime() - deadline > 0) {
                    if (existing.contains(name)) {
                        throw new KafkaSetupException(
                                "Kafka at " + bootstrap + " has yet to tell all its brokers of topic " + name,
                                new TimeoutException(e));
                    }
                    throw new KafkaSetupException(
                            "Kafka at " + bootstrap + " has no topic " + name + "; create it first", e);
                }
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
            }
        }
    }

    private <T> T await(String action, KafkaFuture<T> future) {
        try {
            return future.get();
        } catch (ExecutionException e) {
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            String what = cause instanceof TimeoutException
                    ? " did not answer in time; check that it is running, and the address and security settings"
                    : " could not " + action + ": " + cause.getMessage();
            throw new KafkaSetupException("Kafka at " + bootstrap + what, cause);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new KafkaSetupException("Interrupted while waiting for Kafka to " + action, e);
        }
    }
}
