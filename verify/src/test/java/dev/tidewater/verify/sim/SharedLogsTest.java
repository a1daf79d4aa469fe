package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.controller.graph.Orders;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.starts.EndOrder;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.controller.starts.StartAt;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.CommittedOffsets;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.verify.sim.check.FenceChecker;
import dev.tidewater.verify.sim.check.OwnershipChecker;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.ports.SimPartition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first stage passes each record on to a second, which counts. That one has 70 partitions, so two share each log. */
class SharedLogsTest extends StagedCounts {
    private static final int PARTITIONS = 70;
    private static final int LOGS = 35;
    private static final Output<String, String> BETWEEN = Output.internal("between", Codecs.STRING, Codecs.STRING);
    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);

    /** One for each partition. */
    private static final List<String> KEYS =
            IntStream.range(0, PARTITIONS).mapToObj(SharedLogsTest::keyIn).toList();

    private final String topic = Cluster.TOPICS.inputOf(cluster.job().stages().getLast());
    private final String stage = cluster.job().stages().getLast().name();
    private final Map<String, List<Long>> countsByKey = new HashMap<>();

    SharedLogsTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .writing(BETWEEN)
                .process((key, value, context) -> context.emit(BETWEEN, key, value))
                .then(Job.reading(BETWEEN)
                        .keeping(COUNT)
                        .writing(COUNTS)
                        .onTimer((_, _, _) -> {
                            throw new IllegalStateException("the timer is poisoned");
                        })
                        .process((key, value, context) -> {
                            switch (value) {
                                case "poison" -> throw new IllegalStateException("the record is poisoned");
                                case "timer" -> context.timers().set(Timer.inProcessingTime(0));
                                default -> {
                                    long count = context.state(COUNT).orElse(0L) + 1;
                                    context.state(COUNT).set(count);
                                    context.emit(COUNTS, key, count);
                                }
                            }
                        })));
    }

    @BeforeEach
    void widenTheStage() {
        cluster.kafka().grow(topic, PARTITIONS);
        cluster.kafka().observe((partition, _, record) -> {
            if (partition.topic().equals(COUNTS.topic())) {
                countsByKey
                        .computeIfAbsent(
                                Codecs.STRING.decode(record.key(), 0, record.key().length), _ -> new ArrayList<>())
                        .add(Codecs.LONG.decode(record.value(), 0, record.value().length));
            }
        });
    }

    @Test
    void eachKeyCountsOnceThoughItsLogIsReadByOtherWorkersToo() {
        startOneWorker();
        countAll();
        cluster.ensureWorkers(3);
        pass(5);
        operator.client().command(new Command.Rescale(3), _ -> {});
        countAll();
        cluster.workers().getFirst().kill();
        countAll();
        pass(10);

        assertAllCounted(3);
        assertThat(usedLogs()).isEqualTo(LOGS);
        assertThat(CommittedOffsets.in(status()))
                .containsEntry(new Partition(topic, LOGS - 1), log(LOGS - 1).writtenEnd())
                .doesNotContainKey(new Partition(topic, LOGS));
    }

    @Test
    void aJobFromBeforeLevelThreeKeepsItsLayoutAndItsHeirSharesLogs() {
        cluster.pinFeatureLevel(2);
        startOneWorker();
        cluster.raiseFeatureLevel(operator.client());
        pass(30);
        countAll();
        assertThat(status().features().orElseThrow().level()).isGreaterThan(2);
        assertThat(usedLogs()).isEqualTo(PARTITIONS);

        SavepointId saved = saveAndLoseTheJob();
        cluster.kafka().recreate(topic, PARTITIONS);
        restore(saved, false);
        countAll();

        assertAllCounted(2);
        assertThat(usedLogs()).isEqualTo(LOGS);
    }

    @Test
    void aRecordThatThrowsIsNamedByItsPlaceInKafkaAndHoldsUpNoOtherPartitionOfItsLog() {
        startOneWorker();
        long offset = log(LOGS - 1).writtenEnd();
        send(KEYS.getLast(), "poison");
        countAll();

        assertThat(blocker().partition()).isEqualTo(new Partition(topic, LOGS - 1));
        assertThat(blocker().offset()).isGreaterThanOrEqualTo(offset);
        assertThat(countsByKey.keySet()).containsExactlyInAnyOrderElementsOf(KEYS.subList(0, PARTITIONS - 1));

        apply(new Remedy.SkipRecord(blocker(), false, false));

        assertAllCounted(1);
    }

    @Test
    void aTimerThatThrowsIsNamedByItsOwnPartition() {
        startOneWorker();
        send(KEYS.getLast(), "timer");
        pass(5);
        countAll();
        assertThat(blocker().partition()).isEqualTo(new Partition(topic, PARTITIONS - 1));

        apply(new Remedy.SkipRecord(blocker(), false, false));

        assertAllCounted(1);
    }

    @Test
    void aResetTakesEveryReaderOfALogPastAStrangersRecordAndItsLagCountsOnce() {
        startOneWorker();
        long offset = log(7).writtenEnd();
        log(7).writeStray(new Entry(Codecs.STRING.encode(KEYS.get(14)), new byte[1], List.of()));
        countAll();
        pass(10);
        assertThat(countsByKey).hasSize(PARTITIONS - 2).doesNotContainKeys(KEYS.get(14), KEYS.get(15));
        JobStatus.Stage shown = status().stages().getLast();
        List<RangeStatus> ranges = status().ranges().stream()
                .filter(range -> shown.has(range.range()))
                .toList();
        assertThat(RangeStatus.lagOf(ranges, shown::firstInLogOf)).isBetween(3L, log(7).writtenEnd() - offset);

        apply(new Remedy.ResetInput(stage, false, List.of(new InputState.Position(7, offset + 1))));

        assertAllCounted(1);
    }

    @Test
    void aResetTakesEveryReaderToATopicThatWasCreatedAgain() {
        startOneWorker();
        countAll();
        cluster.kafka().recreate(topic, PARTITIONS);
        pass(30);

        apply(new Remedy.ResetInput(stage, false, List.of()));
        countAll();
        pass(30);

        assertAllCounted(2);
    }

    @Test
    void aJobEndsOnceEachPartitionHasComeToTheEndOfItsOwnLog() {
        IntStream.range(0, 20).forEach(_ -> send(KEYS.getFirst(), "count"));
        EndOrder latest = new EndOrder("latest", Optional.empty(), Map.of(), Optional.of(new StartAt.Latest()));
        Orders orders = new Orders("", 0, List.of(), InputStarts.NONE, Optional.of(latest));
        cluster.deployEach(_ -> new Cluster.Build(cluster.job(), "", _ -> {}, orders), (_, _) -> {});
        List<Long> countsAtTheEnd = new ArrayList<>();
        FenceChecker decisions = new FenceChecker(world.coverage(), new OwnershipChecker(world.coverage(), _ -> {}));
        decisions.listen(event -> {
            if (event instanceof ControlEvent.InputEnded) {
                countsByKey.values().forEach(countsAtTheEnd::addAll);
            }
        });
        cluster.kafka().observe(decisions);

        startOneWorker();

        assertThat(countsAtTheEnd).isEqualTo(upTo(20));
    }

    private void apply(Remedy remedy) {
        RemedyAnswer answer = order(remedy);
        assertThat(answer.kind()).as(answer.text()).isEqualTo(RemedyAnswer.Kind.APPLIED);
    }

    private void countAll() {
        KEYS.forEach(key -> send(key, "count"));
        pass(2);
    }

    private void assertAllCounted(long times) {
        assertThat(countsByKey)
                .as("the counts, with the problems %s", problems())
                .hasSize(PARTITIONS)
                .allSatisfy((_, counts) -> assertThat(counts).isEqualTo(upTo(times)));
    }

    private CallSite blocker() {
        return status().ranges().stream()
                .flatMap(range -> range.blockedOn().stream())
                .findFirst()
                .orElseThrow();
    }

    private JobStatus status() {
        return operator.status().orElseThrow();
    }

    private long usedLogs() {
        return cluster.kafka().partitions(topic).stream()
                .filter(log -> log.writtenEnd() > 0)
                .count();
    }

    private SimPartition log(int index) {
        return cluster.kafka().partitions(topic).get(index);
    }

    private static String keyIn(int partition) {
        return Stream.iterate(0, number -> number + 1)
                .map(number -> "k" + number)
                .filter(key -> {
                    byte[] bytes = Codecs.STRING.encode(key);
                    return Keys.partition(Partitioner.MURMUR2, bytes, 0, bytes.length, PARTITIONS) == partition;
                })
                .findFirst()
                .orElseThrow();
    }
}
