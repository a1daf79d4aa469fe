package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Topics;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KafkaSecurityIT {
    private static final String LOGIN = "org.apache.kafka.common.security.plain.PlainLoginModule required ";

    @Test
    void theRightPasswordIsLetInAndAWrongOneIsRefused(@TempDir Path directory) throws IOException {
        String[] settings = {
            "listener.security.protocol.map=PLAINTEXT:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT",
            "inter.broker.listener.name=PLAINTEXT",
            "sasl.enabled.mechanisms=PLAIN",
            "sasl.mechanism.inter.broker.protocol=PLAIN",
            "listener.name.plaintext.plain.sasl.jaas.config=" + LOGIN + "username=job password=right user_job=right;"
        };
        Topics topics = new Topics("secured");
        try (BrokerProcess broker =
                        BrokerProcess.startCluster(directory, 1, settings).getFirst();
                KafkaTopics welcome = KafkaTopics.connect(config(broker, "right"));
                KafkaTopics unwelcome = KafkaTopics.connect(config(broker, "wrong"))) {
            welcome.createMissing(topics, List.of(), 1);

            Awaitility.await()
                    .untilAsserted(() ->
                            assertThat(append(config(broker, "right"), topics)).isInstanceOf(Result.Ok.class));
            assertThat(append(config(broker, "wrong"), topics)).isInstanceOfSatisfying(Result.Failed.class, failed -> {
                assertThat(failed.fault()).isEqualTo(Result.Fault.REFUSED);
                assertThat(failed.detail()).contains("credentials");
            });
            assertThatThrownBy(() -> unwelcome.requirePresent(topics, List.of()))
                    .hasMessageContaining("Authentication failed");
        }
    }

    private static Result<Long> append(Map<String, String> config, Topics topics) {
        try (KafkaLog log = KafkaLog.connect(config, Runnable::run)) {
            CompletableFuture<Result<Long>> answer = new CompletableFuture<>();
            log.append(new Partition(topics.control(), 0), new byte[1], answer::complete);
            return KafkaFixture.await(answer);
        }
    }

    private static Map<String, String> config(BrokerProcess broker, String password) {
        return Map.of(
                "bootstrap.servers",
                broker.address(),
                "security.protocol",
                "SASL_PLAINTEXT",
                "sasl.mechanism",
                "PLAIN",
                "sasl.jaas.config",
                LOGIN + "username=job password=" + password + ";");
    }
}
