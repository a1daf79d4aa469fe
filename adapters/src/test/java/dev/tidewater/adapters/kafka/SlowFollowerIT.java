package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.ProducerTrace;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.wire.ByteWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Followers that fetch only every five seconds. They stay in sync, so every write waits for them. */
class SlowFollowerIT {
    @Test
    void writesAndSearchesWaitForIt(@TempDir Path directory) throws Exception {
        try (KafkaFixture kafka = new KafkaFixture(
                        directory,
                        3,
                        "replica.socket.timeout.ms=30000",
                        "replica.lag.time.max.ms=30000",
                        "replica.fetch.wait.max.ms=5000",
                        "replica.fetch.min.bytes=1000000");
                KafkaProducer<String, String> hasty =
                        kafka.producer(Map.of("acks", "1", "enable.idempotence", "false"))) {
            Partition partition = new Partition(kafka.createTopic(1), 0);
            long producerId = SlowFollowerIT.<Long>eventually(kafka.log::newProducerId);
            ByteWriter record = new ByteWriter(16);
            OutputRecords.write(record, new OutputRecords.Entry(null, new byte[1], List.of()));
            SlowFollowerIT.<Position>eventually(
                    then -> kafka.log.publish(partition, producerId, 0, 1, record.toArray(), then));

            for (int sequence : List.of(1, 2)) {
                Result<Position> written =
                        call(then -> kafka.log.publish(partition, producerId, sequence, 1, record.toArray(), then));
                assertThat(written).isInstanceOf(Result.Ok.class);
            }
            // In a busy partition, a search that gave up would find a new unreplicated tail each time.
            hasty.send(new ProducerRecord<>(partition.topic(), "unreplicated")).get();
            Result<ProducerTrace> trace =
                    call(then -> kafka.log.traceProducer(partition, producerId, Position.BEGINNING, then));

            assertThat(trace.map(found -> found.lastSequence().orElse(-1))).isEqualTo(Result.ok(2));
        }
    }

    private static <T> T eventually(Consumer<Consumer<Result<T>>> call) {
        Result<T> result = await().atMost(Duration.ofSeconds(60)).until(() -> call(call), Result.Ok.class::isInstance);
        return ((Result.Ok<T>) result).value();
    }

    private static <T> Result<T> call(Consumer<Consumer<Result<T>>> call) {
        CompletableFuture<Result<T>> answer = new CompletableFuture<>();
        call.accept(answer::complete);
        return answer.orTimeout(60, TimeUnit.SECONDS).join();
    }
}
