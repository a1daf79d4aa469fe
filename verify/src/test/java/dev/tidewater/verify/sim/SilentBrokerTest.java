package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A broker that has none of the job's partitions is silent, and Kafka's controller does not speak for it. So only the questions that are put to every broker fail. */
class SilentBrokerTest extends StagedCounts {
    private static final int PARTITIONS = 2;

    private static final Set<String> TO_EVERY_BROKER = Set.of("exists", "isAnnounced");

    private boolean silent;
    private boolean othersLag;

    @BeforeEach
    void start() {
        cluster.kafka().grow(INPUT, PARTITIONS);
        cluster.tap((_, ports) ->
                LogTap.around(asToldByLaggards(ports), (method, _) -> !(silent && TO_EVERY_BROKER.contains(method))));
        startOneWorker();
        silent = true;
    }

    @Test
    void aBadRecordInItsOwnPartitionHoldsUpNothing() {
        send(keyOf(0), "bad");
        countIn(0);

        assertRight(1);
        assertThat(deadLetters()).isOne();
    }

    @Test
    void aMisplacedRecordHoldsUpNoOtherPartition() {
        misplaceARecordInTheFirstPartition();
        countIn(1);

        assertRight(1);
    }

    @Test
    void aMisplacedRecordIsRejectedOnlyOnceTheBrokersAnswer() {
        misplaceARecordInTheFirstPartition();
        countIn(0);
        assertThat(deadLetters()).as("while the topic may have grown").isZero();

        silent = false;
        pass(5);

        assertRight(1);
        assertThat(deadLetters()).isOne();
    }

    @Test
    void aRecordThatWasPlacedByANumberWhichOnlyOneBrokerKnowsIsNotRejected() {
        silent = false;
        othersLag = true;
        cluster.kafka().growUnevenly(INPUT, PARTITIONS + 1, 3 * SECONDS);
        String key = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "k" + i)
                .filter(it ->
                        scenario.partitionOf(it, PARTITIONS) == 1 && scenario.partitionOf(it, PARTITIONS + 1) == 0)
                .findFirst()
                .orElseThrow();

        putInTheFirstPartition(key);
        othersLag = false;
        pass(10);

        assertThat(deadLetters()).isZero();
        assertRight(1);
    }

    /** All brokers but one deny a new partition, as they may until it has a record. */
    @SuppressWarnings("unchecked")
    private Ports asToldByLaggards(Ports ports) {
        return LogTap.through(ports, (_, method, arguments) -> {
            if (othersLag && method.getName().equals("exists")) {
                ports.loop().schedule(0, () -> ((Consumer<Result<Boolean>>) arguments[1]).accept(Result.ok(false)));
                return null;
            }
            return method.invoke(ports.log(), arguments);
        });
    }

    private void misplaceARecordInTheFirstPartition() {
        putInTheFirstPartition(keyOf(1));
    }

    private void putInTheFirstPartition(String key) {
        Entry record = new Entry(Codecs.STRING.encode(key), Codecs.STRING.encode("count"), List.of());
        only(INPUT).produce(List.of(record), world.timeline().wallMillis(), 0);
        pass(1);
    }

    private void countIn(int partition) {
        send(keyOf(partition), "count");
        pass(2);
    }

    private String keyOf(int partition) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "k" + i)
                .filter(key -> scenario.partitionOf(key, PARTITIONS) == partition)
                .findFirst()
                .orElseThrow();
    }

    private long deadLetters() {
        return cluster.kafka().partitions(REJECTS).stream()
                .mapToLong(partition -> partition.extent().end())
                .sum();
    }
}
