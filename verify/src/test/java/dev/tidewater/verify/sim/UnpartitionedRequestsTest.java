package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Service;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Command;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stage that does not know its topic's partitioner has no state, but its records still have keys, and those have an order. */
class UnpartitionedRequestsTest extends StagedCounts {
    private static final Service<String, String> PUT =
            Service.<String, String>of("put", request -> request).withTimeout(Duration.ofSeconds(50));
    private static final List<String> KEYS = List.of("a", "b", "c", "d", "e", "f", "g", "h");

    private final SteadyServices services = new SteadyServices(cluster);

    UnpartitionedRequestsTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .partitionedBy(Partitioner.NONE)
                .writing(COUNTS)
                .process((key, value, context) -> {
                    var _ = context.call(PUT, key + "/" + value);
                    context.emit(COUNTS, "all", 1L);
                }));
    }

    @BeforeEach
    void start() {
        startOneWorker();
    }

    @Test
    void aKeyHasOneRequestOpenAtATimeWhileOtherKeysGoOn() {
        services.answerAfter(Duration.ofSeconds(4));
        sendToEachKey(3);

        for (int round = 1; round <= 3; round++) {
            pass(round == 1 ? 2 : 4);
            assertThat(services.answers()).containsExactlyInAnyOrderElementsOf(requestsUpTo(round));
        }
        pass(4);
        assertThat(counts()).hasSize(3 * KEYS.size());
    }

    @Test
    void recordsWithNoKeyAskTogether() {
        services.answerAfter(Duration.ofSeconds(4));
        for (int value = 0; value < 3; value++) {
            Entry record = new Entry(null, Codecs.STRING.encode("" + value), List.of());
            only(INPUT).produce(List.of(record), world.timeline().wallMillis(), 0);
        }
        pass(2);

        assertThat(services.answers()).hasSize(3);
    }

    @Test
    void aMoveWaitsForAKeysOpenRequest() {
        cluster.ensureWorkers(2);
        pass(10);
        services.answerAfter(Duration.ofSeconds(40));
        sendToEachKey(1);
        pass(1);

        operator.client().command(new Command.Rescale(2), _ -> {});
        pass(30);

        assertThat(services.answers()).containsExactlyInAnyOrderElementsOf(requestsUpTo(1));
        pass(120);
        assertThat(counts()).hasSize(KEYS.size());
    }

    @Test
    void aNewOwnerWaitsOutTheRequestsOfOneThatWasFenced() {
        services.answerAfter(Duration.ofSeconds(40));
        sendToEachKey(1);
        pass(1);

        restart(cluster.workers());
        pass(30);

        assertThat(services.answers()).containsExactlyInAnyOrderElementsOf(requestsUpTo(1));
        pass(120);
        assertThat(counts()).hasSize(KEYS.size());
    }

    private void sendToEachKey(int records) {
        IntStream.rangeClosed(1, records).forEach(value -> KEYS.forEach(key -> send(key, "" + value)));
    }

    private static List<String> requestsUpTo(int last) {
        return KEYS.stream()
                .flatMap(key -> IntStream.rangeClosed(1, last).mapToObj(value -> key + "/" + value))
                .toList();
    }
}
