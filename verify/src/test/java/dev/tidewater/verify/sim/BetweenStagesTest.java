package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.ProducerTags;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The first stage, which has event time, passes each record on to a second, which counts. */
class BetweenStagesTest extends StagedCounts {
    private static final Output<String, String> BETWEEN = Output.internal("between", Codecs.STRING, Codecs.STRING);
    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);

    private LongSummaryStatistics commitBytes = new LongSummaryStatistics();

    BetweenStagesTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .eventTime(
                        EventTime.<String>of(_ -> 1_000, Duration.ofSeconds(1)).lateTo("late"))
                .writing(BETWEEN)
                .process((key, value, context) -> context.emit(BETWEEN, key, value))
                .then(Job.reading(BETWEEN).keeping(COUNT).writing(COUNTS).process((key, _, context) -> {
                    long count = context.state(COUNT).orElse(0L) + 1;
                    context.state(COUNT).set(count);
                    context.emit(COUNTS, key, count);
                })));
    }

    @Test
    void aRecordThatAStrangerWritesAgainIsNotCounted() {
        startAndCountTwo();
        long offset = only(between()).writtenEnd();

        only(between()).writeStray(firstEvent());
        count(1);
        pass(60);

        assertRight(2);
        assertThat(problems()).anyMatch(problem -> problem.contains("not written by this job"));

        goOnAt(offset + 1);

        assertRight(3);
        assertThat(problems()).isEmpty();
    }

    @Test
    void oldRecordsAreTrimmedOnlyAsFarAsABlockedStageHasRead() {
        startAndCountTwo();
        long blockedAt = only(between()).writtenEnd();
        only(between()).writeStray(firstEvent());
        count(3);
        only(between()).age();
        long old = only(between()).extent().end();

        restart(cluster.machines());
        pass(60);
        restart(cluster.controllers());
        pass(60);
        assertThat(only(between()).extent().start()).isEqualTo(blockedAt);

        goOnAt(blockedAt + 1);
        count(1);
        restart(cluster.controllers());
        pass(60);

        assertRight(6);
        assertThat(only(between()).extent().start()).isEqualTo(old);
    }

    @Test
    void aRecordThatAStrangerWithAProducerIdWritesAgainIsNotCounted() {
        startAndCountTwo();

        assertBlockedByACopyFrom(Integer.MAX_VALUE);
    }

    @Test
    void aRecordOfAnotherJobIsNotCounted() {
        startAndCountTwo();
        assertBlockedByACopyFrom(ProducerTags.apply(ProducerTags.forJob("another"), 1));
    }

    private void assertBlockedByACopyFrom(long producerId) {
        long offset = only(between()).writtenEnd();
        only(between()).writeIdempotently(producerId, firstEvent());
        count(1);
        pass(60);
        assertRight(2);
        assertThat(problems()).anyMatch(problem -> problem.contains("not written by this job"));

        goOnAt(offset + 1);

        assertRight(3);
        assertThat(problems()).isEmpty();
    }

    @Test
    void aRecordDoesNotWaitAnIntervalBetweenTheStages() {
        startAndCountTwo();
        LongSummaryStatistics sentMillis = new LongSummaryStatistics();
        LongSummaryStatistics countedMillis = new LongSummaryStatistics();
        cluster.kafka().observe((partition, _, record) -> {
            if (partition.topic().equals(between()) && record.key() != null && record.key().length > 0) {
                sentMillis.accept(world.timeline().wallMillis());
            } else if (partition.topic().equals(COUNTS.topic())) {
                countedMillis.accept(world.timeline().wallMillis());
            }
        });

        for (int i = 0; i < 2000; i++) {
            send("key", "count");
            world.timeline().runFor(Timeline.SECONDS / 1000);
        }
        pass(1);

        assertRight(2002);
        assertThat(countedMillis.getAverage() - sentMillis.getAverage()).isLessThan(10);
    }

    @Test
    void anIdleWorkerWithManyPartitionsWritesLittle() {
        startWith(320);
        pass(3);
        commitBytes = new LongSummaryStatistics();
        pass(3);

        assertThat(commitBytes.getSum() / 3)
                .as("bytes a second to the journal, with no input")
                .isLessThan(1 << 20);
    }

    @Test
    void aRoundOfMarksThatIsSpreadOverCommitsReachesEveryPartition() {
        startWith(320);
        operator.watch();
        pass(10);

        assertThat(operator.status().orElseThrow().workers().stream().flatMap(worker -> worker.ranges().stream()))
                .hasSize(2 * 320)
                .allMatch(range -> range.watermark().isPresent());
    }

    @Test
    void aRoundOfMarksFitsInACommit() {
        startWith(960);

        // The observer of the journal objects to a record over Log.MAX_APPEND_BYTES, whole or in parts.
        assertThatCode(() -> pass(5)).doesNotThrowAnyException();
    }

    /** Every partition gets a record, and so a watermark. */
    private void startWith(int partitions) {
        cluster.kafka().grow(INPUT, partitions);
        cluster.kafka().grow(between(), partitions);
        cluster.kafka().observe((partition, _, record) -> {
            if (partition.topic().equals(Cluster.TOPICS.journal())) {
                commitBytes.accept(record.value().length);
                long parts = JournalRecord.FORMAT.decode(record.value()) instanceof JournalRecord.Part part
                        ? part.piece().count()
                        : 1;
                assertThat(parts * record.value().length).isLessThanOrEqualTo(Log.MAX_APPEND_BYTES);
            }
        });
        Set<Integer> served = new HashSet<>();
        for (int key = 0; served.size() < partitions; key++) {
            if (served.add(scenario.partitionOf("k" + key, partitions))) {
                send("k" + key, "count");
            }
        }
        Trace.silence();
        cluster.controllers().forEach(cluster::boot);
        cluster.ensureWorkers(1);
        pass(15);
        operator.client().command(new Command.Rescale(1), _ -> {});
    }

    private void goOnAt(long offset) {
        String stage = cluster.job().stages().getLast().name();
        Remedy reset = new Remedy.ResetInput(stage, false, List.of(new InputState.Position(0, offset)));
        assertThat(order(reset).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        pass(10);
    }

    private Entry firstEvent() {
        List<Entry> events = new ArrayList<>();
        only(between()).showRecords((_, record) -> events.add(record));
        events.removeIf(record -> record.key() == null || record.key().length == 0);
        return events.getFirst();
    }

    private String between() {
        return Cluster.TOPICS.outputsOf(cluster.job()).stream()
                .filter(topic -> topic.endsWith("between"))
                .findFirst()
                .orElseThrow();
    }
}
