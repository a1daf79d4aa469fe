package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Log.Compression;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.ProducerTrace;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A broker that forgets a producer after a minute, and whose ACLs may keep the job from knowing or guarding against that. */
@Timeout(180)
class ShortExpiryIT {
    private static final Duration EXPIRY = Duration.ofMinutes(1);
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final String LIMIT = "message.timestamp.before.max.ms";

    private static KafkaFixture kafka;
    private static Partition compacted;
    private static long producerId;

    /** It has not learnt the expiry in an earlier test. */
    private KafkaLog log;

    @BeforeAll
    static void startKafka(@TempDir Path directory) throws IOException {
        kafka = new KafkaFixture(
                directory,
                1,
                "authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer",
                "allow.everyone.if.no.acl.found=true",
                "producer.id.expiration.ms=" + EXPIRY.toMillis(),
                "producer.id.expiration.check.interval.ms=" + Duration.ofDays(1).toMillis());
        compacted = new Partition(kafka.createTopic(1, Map.of("cleanup.policy", "compact")), 0);
        producerId = eventually(kafka.log::newProducerId);
        publishLongAgo();
    }

    @AfterAll
    static void stopKafka() {
        kafka.close();
    }

    @BeforeEach
    void connect() {
        log = kafka.logWithClockOffBy(Duration.ZERO);
    }

    @AfterEach
    void allowEverything() throws Exception {
        kafka.admin.deleteAcls(List.of(AclBindingFilter.ANY)).all().get();
        awaitAcls(0);
    }

    @Test
    void aSearchDoesNotBelieveProducerStateThatIsPastTheExpiry() {
        ProducerTrace trace = trace(log);

        assertThat(trace.remembered()).isFalse();
        assertThat(trace.lastSequence()).hasValue(0);
    }

    @Test
    void aSearchDoesNotBelieveThatStateIfCompactionHasBeenTurnedOff() {
        kafka.setConfig(compacted.topic(), "cleanup.policy", "delete");
        try {
            assertThat(trace(log).remembered()).isFalse();
        } finally {
            kafka.setConfig(compacted.topic(), "cleanup.policy", "compact");
        }
    }

    @Test
    void aSearchDoesNotBelieveThatStateIfTheExpiryMayNotBeRead() throws Exception {
        deny(AclOperation.DESCRIBE_CONFIGS, ResourceType.CLUSTER, Resource.CLUSTER_NAME);

        ProducerTrace trace = trace(log);

        assertThat(trace.remembered()).isFalse();
    }

    @Test
    void anOutputThatTheJobMayNotChangeIsUnguardedUntilAnOperatorDoes() throws Exception {
        String topic = kafka.createTopic(1);
        deny(AclOperation.ALTER_CONFIGS, ResourceType.TOPIC, topic);
        assertThat(guard(topic).orElseThrow()).contains(topic, "set " + LIMIT + "=15000", "TOPIC_AUTHORIZATION_FAILED");

        allowEverything();
        kafka.setConfig(topic, LIMIT, "15000");
        deny(AclOperation.ALTER_CONFIGS, ResourceType.TOPIC, topic);
        assertThat(guard(topic)).isEmpty();
    }

    @Test
    void anOutputWhoseSettingsTheJobMayNotReadCountsAsUnguarded() throws Exception {
        String topic = kafka.createTopic(1, Map.of(LIMIT, "15000"));
        deny(AclOperation.DESCRIBE_CONFIGS, ResourceType.TOPIC, topic);

        assertThat(guard(topic).orElseThrow()).contains(topic, "DescribeConfigs");
    }

    @Test
    void anInputWhoseSettingsTheJobMayNotReadMayTakeRecordsFromTheFuture() throws Exception {
        String topic = kafka.createTopic(1);
        deny(AclOperation.DESCRIBE_CONFIGS, ResourceType.TOPIC, topic);

        Optional<String> problem = eventually(then -> log.checkFutureStamps(topic, Duration.ofMinutes(2), then));

        assertThat(problem.orElseThrow()).contains(topic, "DescribeConfigs");
    }

    @Test
    void aLimitThatIsOverTheExpiryIsNotTakenForAGuardIfTheExpiryMayNotBeRead() throws Exception {
        String topic = kafka.createTopic(1, Map.of(LIMIT, "300000"));
        deny(AclOperation.DESCRIBE_CONFIGS, ResourceType.CLUSTER, Resource.CLUSTER_NAME);

        Optional<String> problem = eventually(then -> log.guardOutput(topic, false, then));

        assertThat(problem.orElseThrow()).contains("DescribeConfigs on the cluster", "producer.id.expiration.ms");
    }

    @Test
    void anExpiryThatTheOperatorStatesDoesForOneThatMayNotBeRead() throws Exception {
        String topic = kafka.createTopic(1, Map.of(LIMIT, "300000"));
        deny(AclOperation.DESCRIBE_CONFIGS, ResourceType.CLUSTER, Resource.CLUSTER_NAME);
        Map<String, String> config = new HashMap<>(kafka.config);
        config.put("producer.id.expiration.ms", Long.toString(EXPIRY.toMillis()));

        try (KafkaLog told = KafkaLog.connect(config, kafka.loop)) {
            assertThat(ShortExpiryIT.<Optional<String>>eventually(then -> told.guardOutput(topic, true, then)))
                    .isEmpty();
            Awaitility.await()
                    .atMost(PATIENCE)
                    .until(() -> ShortExpiryIT.<Long>eventually(then -> told.findStampLimit(topic, then)) == 15_000);
        }
    }

    @Test
    void aTrimIsDeniedWithoutTheRightToDeleteAndWorksOnceThatIsGiven() throws Exception {
        Partition partition = new Partition(kafka.createTopic(1), 0);
        long end = ShortExpiryIT.<Long>eventually(then -> log.append(partition, new byte[1], then)) + 1;
        deny(AclOperation.DELETE, ResourceType.TOPIC, partition.topic());

        Awaitility.await()
                .atMost(PATIENCE)
                .until(() -> kafka.<Result.Done>call(then -> log.trim(partition, end, then))
                                instanceof Result.Failed<Result.Done> failed
                        && failed.fault() == Result.Fault.DENIED);
        assertThat(startOf(partition)).isZero();

        allowEverything();
        ShortExpiryIT.<Result.Done>eventually(then -> log.trim(partition, end, then));
        assertThat(startOf(partition)).isEqualTo(end);
    }

    private long startOf(Partition partition) {
        return ShortExpiryIT.<Log.Extent>eventually(then -> log.extent(partition, then))
                .start();
    }

    private static void publishLongAgo() {
        ByteWriter record = new ByteWriter(32);
        OutputRecords.write(record, new byte[1], new byte[1]);
        long stampMillis = System.currentTimeMillis() - 2 * EXPIRY.toMillis();
        ShortExpiryIT.<Position>eventually(then ->
                kafka.log.publish(compacted, producerId, 0, 1, record.toArray(), Compression.QUICK, stampMillis, then));
    }

    private static ProducerTrace trace(KafkaLog client) {
        return eventually(then -> client.traceProducer(compacted, producerId, Position.BEGINNING, then));
    }

    private Optional<String> guard(String topic) {
        return eventually(then -> log.guardOutput(topic, true, then));
    }

    private static void deny(AclOperation operation, ResourceType type, String name) throws Exception {
        ResourcePattern resource = new ResourcePattern(type, name, PatternType.LITERAL);
        AccessControlEntry allow = new AccessControlEntry("User:*", "*", AclOperation.ALL, AclPermissionType.ALLOW);
        AccessControlEntry deny = new AccessControlEntry("User:*", "*", operation, AclPermissionType.DENY);
        kafka.admin.createAcls(List.of(new AclBinding(resource, allow))).all().get();
        kafka.admin.createAcls(List.of(new AclBinding(resource, deny))).all().get();
        awaitAcls(2);
    }

    private static void awaitAcls(int count) {
        Awaitility.await()
                .atMost(PATIENCE)
                .ignoreExceptions()
                .until(() -> kafka.admin
                                .describeAcls(AclBindingFilter.ANY)
                                .values()
                                .get()
                                .size()
                        == count);
    }

    private static <T> T eventually(Consumer<Consumer<Result<T>>> call) {
        Result<T> result = Awaitility.await()
                .pollDelay(Duration.ZERO)
                .atMost(PATIENCE)
                .until(() -> kafka.call(call), it -> it instanceof Result.Ok);
        return ((Result.Ok<T>) result).value();
    }
}
