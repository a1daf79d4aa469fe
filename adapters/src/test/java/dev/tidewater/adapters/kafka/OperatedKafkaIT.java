package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.KafkaOperator;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.OperatedLogContract;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What operators do, on three real brokers. */
@Timeout(180)
class OperatedKafkaIT extends OperatedLogContract {
    private static ControllerProxy proxy;
    private static KafkaFixture kafka;
    private static AdminOperator operator;

    @BeforeAll
    static void startKafka(@TempDir Path directory) throws IOException {
        List<Integer> ports = BrokerProcess.freePorts(2);
        proxy = new ControllerProxy(ports.getFirst(), ports.getLast());
        kafka = new KafkaFixture(BrokerProcess.startWithControllerBehind(
                directory,
                3,
                ports.getFirst(),
                ports.getLast(),
                BrokerProcess.WITHOUT_LEASE,
                "log.cleaner.backoff.ms=100",
                "log.initial.task.delay.ms=100",
                "log.retention.check.interval.ms=100",
                "producer.id.expiration.check.interval.ms=100"));
        operator = new AdminOperator(kafka, proxy);
    }

    @AfterAll
    static void stopKafka() throws IOException {
        kafka.close();
        proxy.close();
    }

    @Override
    protected KafkaOperator operator() {
        return operator;
    }

    @Override
    protected Log log() {
        return kafka.log;
    }

    @Override
    protected String createTopic(int partitions) {
        return operator.createTopic(partitions);
    }

    @Override
    protected Log logWithClockOffBy(Duration skew) {
        return kafka.logWithClockOffBy(skew);
    }

    @Override
    protected void onLoop(Runnable action) {
        kafka.loop.execute(action);
    }

    @Override
    protected <T> T await(CompletableFuture<T> answer) {
        return KafkaFixture.await(answer);
    }
}
