package dev.tidewater.adapters.kafka;

import static org.apache.kafka.common.acl.AclOperation.ALTER;
import static org.apache.kafka.common.acl.AclOperation.DELETE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.READ;
import static org.apache.kafka.common.acl.AclOperation.WRITE;

import dev.tidewater.api.Job;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.protocol.Topics;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;

/** Finds all that would keep a job from running on a Kafka, by the checks that its nodes make one at a time. It changes nothing. */
public final class KafkaCheck {
    /**
     * @param objections each keeps the job from running, or from being safe
     * @param notes what the job would do, or do without
     */
    public record Findings(List<String> objections, List<String> notes) {}

    private final KafkaTopics admin;
    private final KafkaLog log;
    private final Topics topics;
    private final Job job;
    private final Set<String> objections = new LinkedHashSet<>();
    private final Set<String> notes = new LinkedHashSet<>();

    private KafkaCheck(KafkaTopics admin, KafkaLog log, Topics topics, Job job) {
        this.admin = admin;
        this.log = log;
        this.topics = topics;
        this.job = job;
    }

    /** @param partitions those of the topics that a controller would create, if it may create any */
    public static Findings run(
            Map<String, String> clientConfig, Topics topics, Job job, OptionalInt partitions, OptionalInt replicas) {
        try (KafkaTopics admin = KafkaTopics.connect(clientConfig);
                KafkaLog log = KafkaLog.connect(clientConfig, Runnable::run)) {
            replicas.ifPresent(log::acceptReplicas);
            return new KafkaCheck(admin, log, topics, job).checkAll(partitions, replicas);
        } catch (KafkaSetupException e) {
            return new Findings(List.of(String.valueOf(e.getMessage())), List.of());
        }
    }

    private Findings checkAll(OptionalInt partitions, OptionalInt replicas) {
        List<String> all = Stream.concat(Stream.of(topics.control(), topics.journal()), topics.usedBy(job).stream())
                .toList();
        List<String> missing = admin.missingOf(all);
        this.<List<String>>ask(log::findMissingRequests)
                .filter(requests -> !requests.isEmpty())
                .ifPresent(requests -> objections.add("this Kafka lacks the requests " + String.join(", ", requests)
                        + ", which a job needs; use a service that has those of Apache Kafka 3.9"));
        var _ = this.<Long>ask(log::newProducerId);
        if (!missing.isEmpty()) {
            noteMissing(missing, partitions.isPresent());
            attempt(() -> checkCreation(partitions.orElse(1), replicas));
        }
        for (String topic : all) {
            if (!missing.contains(topic)) {
                attempt(() -> checkExisting(topic));
            }
        }
        if (Topics.hasTicks(job)) {
            checkTicks(replicas);
        }
        if (missing.containsAll(topics.outputsOf(job)) && !topics.outputsOf(job).isEmpty()) {
            this.<Optional<String>>ask(log::checkExpiry).flatMap(it -> it).ifPresent(objections::add);
        }
        return new Findings(List.copyOf(objections), List.copyOf(notes));
    }

    private void noteMissing(List<String> missing, boolean mayCreate) {
        String names = String.join(", ", missing);
        if (mayCreate) {
            notes.add("the job will create " + names + ". Its rights on a topic can be checked only once that exists");
        } else {
            objections.add("these topics do not exist, or the job's Kafka user may not see them: " + names
                    + "; create them, or give --partitions N, with which a controller does");
        }
    }

    private void checkCreation(int partitions, OptionalInt replicas) {
        admin.planMissing(topics, topics.usedBy(job), JobTopicSettings.of(topics, job), partitions, replicas)
                .forEach((topic, plan) -> {
                    objections.addAll(plan.objections());
                    notes.addAll(plan.notes());
                    TopicSettings.caveat(topic.name(), topics.useOf(topic.name()), plan.expected())
                            .ifPresent(notes::add);
                });
    }

    /** The job runs without ticks, so what stands in their way is only a note. */
    private void checkTicks(OptionalInt replicas) {
        List<String> obstacles = new ArrayList<>();
        try {
            if (admin.missingOf(List.of(topics.ticks())).isEmpty()) {
                lackOfRights(topics.ticks(), admin.rightsOn(topics.ticks())).ifPresent(obstacles::add);
            } else {
                TopicPlan plan = admin.planTicks(topics, replicas);
                obstacles.addAll(plan.objections());
                notes.addAll(plan.notes());
                if (obstacles.isEmpty()) {
                    notes.add("a controller will create " + topics.ticks() + " when it starts");
                }
            }
        } catch (KafkaSetupException e) {
            obstacles.add(String.valueOf(e.getMessage()));
        }
        obstacles.stream().map(topics::withoutTicks).forEach(notes::add);
    }

    private Optional<String> lackOfRights(String topic, Optional<Set<AclOperation>> rights) {
        Set<AclOperation> lacking = rightsNeededOn(topic);
        rights.ifPresentOrElse(lacking::removeAll, lacking::clear);
        return lacking.isEmpty()
                ? Optional.empty()
                : Optional.of("the job's Kafka user needs %s on topic %s"
                        .formatted(lacking.stream().map(AclOperation::name).collect(Collectors.joining(", ")), topic));
    }

    private void checkExisting(String topic) {
        TopicUse use = topics.useOf(topic);
        Optional<Set<AclOperation>> rights = admin.rightsOn(topic);
        lackOfRights(topic, rights).ifPresent(objections::add);
        if (rights.isPresent() && !rights.get().contains(DESCRIBE_CONFIGS)) {
            return;
        }
        Map<String, String> settings = admin.settingsOf(topic);
        Optional<String> unsafe = admin.findUnsafe(topic, use, settings).filter(_ -> use != TopicUse.EXTERNAL);
        unsafe.ifPresentOrElse(objections::add, () -> noteAdvice(topic, use));
        TopicSettings.caveat(topic, use, settings).ifPresent(notes::add);
        Optional.ofNullable(Topics.timedInputsOf(job).get(topic))
                .flatMap(mostAhead -> StampLimits.objection(topic, settings, mostAhead))
                .ifPresent(objections::add);
        if (topics.outputsOf(job).contains(topic)) {
            List<String> changes = new ArrayList<>();
            this.<Optional<String>>ask(then ->
                            log.previewGuard(topic, OutputChanges.mayChange(topic, topics, job), changes::add, then))
                    .flatMap(it -> it)
                    .ifPresent(objections::add);
            notes.addAll(changes);
        }
    }

    /** What a running job reports, but starts in spite of. */
    private void noteAdvice(String topic, TopicUse use) {
        this.<List<String>>ask(then -> log.checkSettings(topic, use, then))
                .filter(corrections -> !corrections.isEmpty())
                .ifPresent(corrections -> notes.add(Topics.unsafe(topic, corrections)));
    }

    private Set<AclOperation> rightsNeededOn(String topic) {
        if (topic.equals(topics.journal())) {
            return EnumSet.of(READ, WRITE, DELETE, ALTER, DESCRIBE_CONFIGS);
        }
        if (topics.useOf(topic) == TopicUse.TICKS) {
            return EnumSet.of(READ, WRITE);
        }
        if (topics.useOf(topic) != TopicUse.EXTERNAL) {
            return EnumSet.of(READ, WRITE, DELETE, DESCRIBE_CONFIGS);
        }
        if (topics.outputsOf(job).contains(topic)) {
            return EnumSet.of(READ, WRITE, DESCRIBE_CONFIGS);
        }
        return Topics.timedInputsOf(job).containsKey(topic) ? EnumSet.of(READ, DESCRIBE_CONFIGS) : EnumSet.of(READ);
    }

    private <T> Optional<T> ask(Consumer<Consumer<Result<T>>> call) {
        return switch (Answers.await(call)) {
            case Result.Ok<T>(T value) -> Optional.of(value);
            case Result.Failed<T> failed -> {
                objections.add(failed.detail());
                yield Optional.empty();
            }
        };
    }

    private void attempt(Runnable check) {
        try {
            check.run();
        } catch (KafkaSetupException e) {
            objections.add(String.valueOf(e.getMessage()));
        }
    }
}
