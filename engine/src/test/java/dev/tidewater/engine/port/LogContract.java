package dev.tidewater.engine.port;

import static dev.tidewater.engine.port.Result.Fault.OUT_OF_SEQUENCE;
import static dev.tidewater.engine.port.Result.Fault.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.wire.ByteWriter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Everything the engine assumes of a healthy {@link Log}. Kafka and the simulator's log both pass it, which is what lets
 * a simulated run say something about a real one. {@link OperatedLogContract} adds what operators do to it.
 */
public abstract class LogContract extends BasicLogContract {
    /** Creates a topic of one partition with the settings of a job's own topics. */
    protected abstract String createJournal();

    private static final int BATCH_HEADER_BYTES = 61;

    /** Sets a topic's {@code max.message.bytes}, and returns once it holds. */
    protected abstract void setMaxMessageBytes(String topic, int bytes);

    /** A new client, on a machine whose clock is wrong. */
    protected abstract Log logWithClockOffBy(Duration skew);

    @Test
    void aPartitionExistsFromWhenItHasTakenARecord() {
        String topic = newPartitions(2).getFirst().topic();
        Partition added = new Partition(topic, 2);
        assertThat(valueOf(this.<Boolean>settle(then -> log().exists(added, then))))
                .isFalse();

        valueOf(this.<Result.Done>settle(then -> log().growTopic(topic, 3, then)));
        valueOf(this.<Long>settle(then -> log().append(added, new byte[1], then)));

        assertThat(valueOf(this.<Boolean>settle(then -> log().exists(added, then))))
                .isTrue();
    }

    @Test
    void whatDoesNotExistIsRefused() {
        Partition noTopic = new Partition("no-such-topic", 0);
        Partition noPartition = new Partition(newPartition().topic(), 1);

        List<CompletableFuture<? extends Result<?>>> answers = List.of(
                this.<Long>start(then -> log().append(noTopic, new byte[1], then)),
                this.<Long>start(then -> log().append(noPartition, new byte[1], then)),
                this.<Records>start(then -> log().read(noTopic, 0, READ_BYTES, then)),
                this.<Log.Extent>start(then -> log().extent(noPartition, then)),
                this.<Integer>start(then -> log().countPartitions(noTopic.topic(), then)),
                this.<Result.Done>start(then -> log().growTopic(noTopic.topic(), 2, then)));

        answers.forEach(answer -> assertThat(faultOf(await(answer))).isEqualTo(REFUSED));
    }

    @Test
    void aKnownProducerMaySendOnlyItsNextSequence() {
        Partition partition = newPartition();
        long producer = newProducerId();
        valueOf(publish(partition, producer, 0, "a", "b"));

        assertThat(faultOf(publish(partition, producer, 3, "gap"))).isEqualTo(OUT_OF_SEQUENCE);
        assertThat(faultOf(publish(partition, producer, 1, "b", "overlap"))).isEqualTo(OUT_OF_SEQUENCE);
        assertThat(faultOf(publish(partition, producer, 0, "a"))).isEqualTo(OUT_OF_SEQUENCE);
        valueOf(publish(partition, producer, 2, "c"));

        assertThat(values(partition)).containsExactly("a", "b", "c");
    }

    @Test
    void anUnknownProducerMayStartAnywhereWhichLosesWhatItSkipped() {
        Partition partition = newPartition();
        append(partition, "other");
        long producer = newProducerId();

        valueOf(publish(partition, producer, 1, "second"));

        assertThat(faultOf(publish(partition, producer, 0, "first"))).isEqualTo(OUT_OF_SEQUENCE);
    }

    @Test
    void anUnknownProducerMayStartAnywhereInAnEmptyPartitionToo() {
        valueOf(publish(newPartition(), newProducerId(), 7, "a"));
    }

    @Test
    void onlyTheLastFiveBatchesMayBeResent() {
        Partition partition = newPartition();
        long producer = newProducerId();
        IntStream.range(0, 6).forEach(n -> valueOf(publish(partition, producer, n, "v" + n)));

        IntStream.range(1, 6).forEach(n -> valueOf(publish(partition, producer, n, "v" + n)));

        assertThat(faultOf(publish(partition, producer, 0, "v0"))).isEqualTo(OUT_OF_SEQUENCE);
        assertThat(values(partition)).containsExactly("v0", "v1", "v2", "v3", "v4", "v5");
    }

    @Test
    void sequencesWrapBetweenBatchesAndInsideOne() {
        Partition partition = newPartition();
        append(partition, "other");
        long between = newProducerId();
        long inside = newProducerId();

        valueOf(publish(partition, between, Integer.MAX_VALUE, "a"));
        valueOf(publish(partition, between, 0, "b"));
        valueOf(publish(partition, inside, Integer.MAX_VALUE, "c", "d", "e"));
        assertThat(lastSequence(partition, inside)).hasValue(1);
        valueOf(publish(partition, inside, 2, "f"));

        assertThat(values(partition)).containsExactly("other", "a", "b", "c", "d", "e", "f");
    }

    @Test
    void aProducerIsForgottenByTheStampOnItsLastBatchAndThenABatchIsTakenTwice() {
        Partition partition = newPartition();
        long punctual = newProducerId();
        long backdated = newProducerId();
        Log behind = logWithClockOffBy(Duration.ofDays(-2));
        valueOf(publishFirst(log(), partition, punctual));

        // A broker looks for expired producers only now and then.
        for (int sent = 0; sent < 10_000 && extent(partition).end() < 3; sent++) {
            valueOf(publishFirst(behind, partition, backdated));
        }
        assertThat(values(partition)).hasSize(3);

        valueOf(publishFirst(log(), partition, punctual));
        assertThat(values(partition)).hasSize(3);
    }

    @Test
    void aBatchStampedHoursAheadIsRefused() {
        Log ahead = logWithClockOffBy(Duration.ofHours(2));

        assertThat(faultOf(publishFirst(ahead, newPartition(), newProducerId())))
                .isEqualTo(Result.Fault.STAMP_REFUSED);
    }

    @Test
    void aGuardedTopicRefusesABatchThatIsOldEnoughForACopyToBeForgotten() {
        Partition partition = newPartition();
        Log late = logWithClockOffBy(Duration.ofHours(-12));
        valueOf(publishFirst(late, partition, newProducerId()));

        assertThat(valueOf(this.<Optional<String>>settle(then -> log().guardOutput(partition.topic(), true, then))))
                .isEmpty();

        // A new setting takes a moment to reach the leader.
        long producer = newProducerId();
        Result<Position> answer = publishFirst(late, partition, producer);
        for (int sent = 0; sent < 10_000 && faultOf(answer) == null; sent++) {
            answer = publishFirst(late, partition, producer);
        }
        assertThat(faultOf(answer)).isEqualTo(Result.Fault.STAMP_REFUSED);
        long end = extent(partition).end();
        assertThat(faultOf(publishFirst(late, partition, newProducerId()))).isEqualTo(Result.Fault.STAMP_REFUSED);
        assertThat(valueOf(publishFirst(log(), partition, newProducerId())).offset())
                .isEqualTo(end + 1);
    }

    /** Nothing has told this log the brokers' time, so its stamp stands for one that a wrong broker agrees with. */
    @Test
    void aStampThatIsAheadOfTheOutputsBrokerIsLoweredAndReadingItsClockWritesNothing() {
        Partition partition = newPartition();
        Log ahead = logWithClockOffBy(Duration.ofMinutes(20));
        long producer = newProducerId();
        ByteWriter record = new ByteWriter(64);
        OutputRecords.write(record, new byte[1], new byte[1]);
        valueOf(this.<Optional<String>>settle(then -> log().guardOutput(partition.topic(), true, then)));
        // A new setting takes a moment to reach the leader.
        Log late = logWithClockOffBy(Duration.ofHours(-12));
        Result<Position> answer = publishFirst(late, partition, newProducerId());
        for (int sent = 0; sent < 10_000 && faultOf(answer) == null; sent++) {
            answer = publishFirst(late, partition, newProducerId());
        }
        long end = extent(partition).end();
        long before = nowMillis();

        Position floor = valueOf(this.<Position>settle(then -> ahead.estimateEnd(partition, then)));
        for (int sent = 0; sent < 2 && faultOf(answer) != null; sent++) {
            answer = settlePublish(then -> ahead.publish(
                    partition,
                    producer,
                    0,
                    1,
                    record.toArray(),
                    Log.Compression.QUICK,
                    ahead.nowMillis(),
                    new Binding(floor, () -> 0),
                    then));
        }

        assertThat(valueOf(answer).offset()).isEqualTo(end + 1);
        assertThat(readToEnd(partition, end).getFirst().timestamp()).isBetween(before - 2_000, nowMillis() + 10);
    }

    @Test
    void aComparisonOfClocksTellsTheDistanceAndTeachesNoTime() {
        Partition journal = new Partition(createJournal(), 0);
        extent(journal);
        Log ahead = logWithClockOffBy(Duration.ofHours(2));

        List<ClockGap> gaps = valueOf(settle(then -> ahead.compareClocks(journal.topic(), new byte[1], then)));

        assertThat(gaps).hasSize(1);
        assertThat(-gaps.getFirst().leastMillis()).isBetween(7_199_000L, 7_230_000L);
        assertThat(-gaps.getFirst().mostMillis()).isBetween(7_170_000L, 7_201_000L);
        assertThat(ahead.nowMillis()).isGreaterThan(nowMillis() + 7_000_000);
    }

    @Test
    void aBatchLeavesOnlyOnAConnectionThatIsOlderThanItsEvidenceAndForItsFloorsLeader() {
        Partition partition = newPartition();
        Log client = logWithClockOffBy(Duration.ZERO);
        Position floor = valueOf(this.<Position>settle(then -> client.estimateEnd(partition, then)));
        Position earlierLeaders = new Position(floor.topicId(), floor.offset(), floor.leaderEpoch() - 1);

        assertThat(faultOf(publishBound(client, partition, new Binding(floor, Duration.ofMinutes(1)::toNanos))))
                .isEqualTo(Result.Fault.OUTDATED);
        assertThat(faultOf(publishBound(client, partition, new Binding(earlierLeaders, () -> 0))))
                .isEqualTo(Result.Fault.OUTDATED);
        assertThat(valueOf(publishBound(client, partition, new Binding(floor, () -> 0))))
                .isEqualTo(floor.plus(1));
    }

    private Result<Position> publishBound(Log client, Partition partition, Binding binding) {
        long producer = newProducerId();
        ByteWriter record = new ByteWriter(64);
        OutputRecords.write(record, new byte[1], new byte[1]);
        return settlePublish(then -> client.publish(
                partition, producer, 0, 1, record.toArray(), Log.Compression.QUICK, client.nowMillis(), binding, then));
    }

    @Test
    void aWrongClockCanAppendAndThenStampsByTheBrokers() {
        Partition journal = new Partition(createJournal(), 0);
        extent(journal);
        for (Duration skew : List.of(Duration.ofDays(2), Duration.ofDays(-2))) {
            Partition partition = newPartition();
            Log log = logWithClockOffBy(skew);
            long before = nowMillis();

            valueOf(this.<Long>settle(then -> log.append(journal, new byte[1], then)));
            valueOf(publishFirst(log, partition, newProducerId()));

            assertThat(readToEnd(partition, 0).getFirst().timestamp()).isBetween(before - 10, nowMillis() + 10);
            assertThat(log.nowMillis()).isBetween(before - 10, nowMillis() + 10);
        }
    }

    @Test
    void anAcknowledgementSaysWhereTheBatchEndsEvenForARepeat() {
        Partition partition = newPartition();
        long producer = newProducerId();
        append(partition, "other");

        Position end = valueOf(publish(partition, producer, 0, "a", "b"));
        append(partition, "other");

        assertThat(end.offset()).isEqualTo(3);
        assertThat(end.topicId()).isNotEqualTo(TopicId.UNKNOWN);
        assertThat(valueOf(publish(partition, producer, 0, "a", "b"))).isEqualTo(end);
    }

    @Test
    void theEndsOfATopicComeInOrderWithItsId() {
        List<Partition> partitions = newPartitions(2);
        Position end = valueOf(publish(partitions.get(1), newProducerId(), 0, "a"));
        String topic = partitions.getFirst().topic();

        assertThat(valueOf(this.<List<Position>>settle(then -> log().estimateEnds(topic, 2, then))))
                .containsExactly(end.plus(-1), end);
        assertThat(faultOf(this.<List<Position>>settle(then -> log().estimateEnds(topic, 3, then))))
                .isEqualTo(REFUSED);
    }

    @Test
    void aProducerIsRememberedAfterItsRecordsAreDeleted() {
        Partition partition = newPartition();
        long producer = newProducerId();
        Position end = valueOf(publish(partition, producer, 0, "a", "b"));

        valueOf(trim(partition, 2));

        assertThat(trace(partition, producer, Position.BEGINNING)).isEqualTo(ProducerTrace.remembered(end, 1));
        assertThat(faultOf(publish(partition, producer, 0, "a"))).isEqualTo(OUT_OF_SEQUENCE);
    }

    @Test
    void aForgottenProducerIsSoughtFromTheFloorOnAndDeletedOffsetsAreCounted() {
        Partition partition = newPartition();
        long forgotten = newProducerId();
        long other = newProducerId();
        Position before = valueOf(publish(partition, other, 0, "x", "y"));
        Position after = valueOf(publishFirst(logWithClockOffBy(Duration.ofDays(-2)), partition, forgotten));
        IntStream.range(2, 8).forEach(n -> valueOf(publish(partition, other, n, noise(1 << 20))));
        Position end = before.plus(7);
        ProducerTrace found = new ProducerTrace(end, OptionalInt.of(0), false, 0);

        assertThat(trace(partition, forgotten, before)).isEqualTo(found);
        assertThat(trace(partition, forgotten, after)).isEqualTo(new ProducerTrace(end, OptionalInt.empty(), false, 0));
        assertThat(trace(partition, forgotten, new Position(new TopicId(7, 7), 5, 0)))
                .as("from a floor in another topic")
                .isEqualTo(found);

        valueOf(trim(partition, 2));
        assertThat(trace(partition, forgotten, Position.BEGINNING)).isEqualTo(found);

        valueOf(trim(partition, 5));
        assertThat(trace(partition, forgotten, before))
                .isEqualTo(new ProducerTrace(end, OptionalInt.empty(), false, 3));

        valueOf(trim(partition, 9));
        assertThat(trace(partition, forgotten, end)).isEqualTo(new ProducerTrace(end, OptionalInt.empty(), false, 0));
    }

    @Test
    void aLimitAppliesToABatchsTightSize() {
        Partition partition = newPartition();
        long producer = newProducerId();
        String[] values = IntStream.range(0, 300)
                .mapToObj(i -> "the result of event " + i)
                .toArray(String[]::new);
        byte[] records = outputs(values);
        int limit = BATCH_HEADER_BYTES + log().tightBytes(values.length, records);
        Supplier<Result<Position>> publish = () -> settlePublish(then -> log().publish(
                        partition,
                        producer,
                        0,
                        values.length,
                        records,
                        Log.Compression.TIGHT,
                        log().nowMillis(),
                        then));

        setMaxMessageBytes(partition.topic(), limit - 1);
        assertThat(faultOf(publish.get())).isEqualTo(Result.Fault.BATCH_REFUSED);
        setMaxMessageBytes(partition.topic(), limit);
        valueOf(publish.get());

        assertThat(limit).isLessThan(records.length / 2);
        assertThat(values(partition)).containsExactly(values);
    }

    @Test
    void aBatchOverTheLimitIsRefusedEvenIfItIsARepeatAndUsesUpNoSequence() {
        Partition partition = newPartition();
        long producer = newProducerId();
        String large = noise(3_000);
        valueOf(publish(partition, producer, 0, large, noise(3_001)));

        setMaxMessageBytes(partition.topic(), 4_000);

        assertThat(valueOf(this.<Integer>settle(then -> log().maxMessageBytes(partition.topic(), then))))
                .isEqualTo(4_000);
        assertThat(faultOf(publish(partition, producer, 0, large, noise(3_001))))
                .isEqualTo(Result.Fault.BATCH_REFUSED);
        assertThat(faultOf(publish(partition, producer, 2, large, noise(3_001))))
                .isEqualTo(Result.Fault.BATCH_REFUSED);
        valueOf(publish(partition, producer, 2, large));
        assertThat(extent(partition).end()).isEqualTo(3);
    }
}
