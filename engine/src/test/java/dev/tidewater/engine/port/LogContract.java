package dev.tidewater.engine.port;

import static dev.tidewater.engine.port.Result.Fault.OUT_OF_SEQUENCE;
import static dev.tidewater.engine.port.Result.Fault.REFUSED;
import static dev.tidewater.engine.port.Result.Fault.TRIMMED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tidewater.engine.wire.ByteWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Everything the engine assumes of a healthy {@link Log}. Kafka and the simulator's log both pass it, which is what lets
 * a simulated run say something about a real one.
 */
public abstract class LogContract extends LogCalls {
    @Test
    void appendsGetConsecutiveOffsetsAndHaveNoKey() {
        Partition partition = newPartition();
        assertThat(extent(partition)).isEqualTo(new Log.Extent(0, 0));

        assertThat(List.of(append(partition, "a"), append(partition, ""), append(partition, "a")))
                .containsExactly(0L, 1L, 2L);

        assertThat(extent(partition)).isEqualTo(new Log.Extent(0, 3));
        assertThat(readToEnd(partition, 0))
                .extracting(Seen::offset, Seen::key, Seen::value)
                .containsExactly(tuple(0L, null, "a"), tuple(1L, null, ""), tuple(2L, null, "a"));
    }

    @Test
    void appendsInFlightTogetherEachLearnTheirOwnOffset() {
        List<Partition> partitions = newPartitions(3);
        List<CompletableFuture<Result<Long>>> answers = IntStream.range(0, 30)
                .mapToObj(n ->
                        this.<Long>start(then -> log().append(partitions.get(n % 3), ("v" + n).getBytes(UTF_8), then)))
                .toList();

        for (int n = 0; n < answers.size(); n++) {
            int offset = valueOf(await(answers.get(n))).intValue();
            assertThat(values(partitions.get(n % 3)).get(offset)).isEqualTo("v" + n);
        }
    }

    @Test
    void theLargestRecordFitsAnyLimit() {
        Partition partition = newPartition();
        String largest = noise(16 << 20);
        append(partition, largest);

        Records records = valueOf(read(partition, 0, 1));

        assertThat(decode(records).getFirst().value().equals(largest)).isTrue();
    }

    @Test
    void recordsOverTheLimitFitInEveryOneOfManyReads() {
        List<Partition> partitions = newPartitions(4);
        partitions.forEach(partition -> append(partition, noise(5000)));
        List<CompletableFuture<Result<Records>>> answers = partitions.stream()
                .map(unused -> new CompletableFuture<Result<Records>>())
                .toList();

        onLoop(() -> partitions.forEach(each -> log().read(each, 0, 100, answers.get(each.index())::complete)));

        answers.forEach(answer -> assertThat(valueOf(await(answer)).count()).isOne());
    }

    @Test
    void aReadStopsNearItsLimitAndSaysWhereToGoOn() {
        Partition partition = newPartition();
        IntStream.range(0, 10).forEach(n -> append(partition, "x".repeat(1000)));

        Records records = valueOf(read(partition, 2, 2500));

        assertThat(records.count()).isBetween(1, 3);
        assertThat(records.offsets()[0]).isEqualTo(2);
        assertThat(records.nextOffset()).isEqualTo(2 + records.count());
        assertThat(records.endOffset()).isEqualTo(10);
    }

    @Test
    void aReadAtTheEndIsAnsweredWithNothing() {
        Partition partition = newPartition();
        append(partition, "a");

        Records records = valueOf(read(partition, 1, READ_BYTES));

        assertThat(records)
                .extracting(Records::count, Records::nextOffset, Records::endOffset)
                .containsExactly(0, 1L, 1L);
    }

    @Test
    void aReadWithRecordsOvertakesOneThatWaitsOnTheSamePartition() {
        Partition partition = newPartition();
        append(partition, "a");
        read(partition, 0, READ_BYTES);
        List<Integer> counts = new ArrayList<>();

        CompletableFuture<Result<Records>> waiting = start(then -> {
            log().read(partition, 1, READ_BYTES, result -> {
                counts.add(valueOf(result).count());
                then.accept(result);
            });
            log().read(
                            partition,
                            0,
                            READ_BYTES,
                            result -> counts.add(valueOf(result).count()));
        });

        await(waiting);
        assertThat(counts).containsExactly(1, 0);
    }

    @Test
    void aReadPastTheEndIsRefused() {
        Partition partition = newPartition();
        append(partition, "a");

        assertThat(faultOf(read(partition, 2, READ_BYTES))).isEqualTo(REFUSED);
    }

    @Test
    void trimmingMovesTheStartForwardOnlyAndKeepsOffsets() {
        Partition partition = newPartition();
        Stream.of("a", "b", "c").forEach(value -> append(partition, value));

        valueOf(trim(partition, 2));
        valueOf(trim(partition, 1));

        assertThat(extent(partition)).isEqualTo(new Log.Extent(2, 3));
        assertThat(faultOf(read(partition, 1, READ_BYTES))).isEqualTo(TRIMMED);
        assertThat(readToEnd(partition, 2)).extracting(Seen::value).containsExactly("c");
    }

    @Test
    void trimmingMayReachTheEndButNotPassIt() {
        Partition partition = newPartition();
        append(partition, "a");

        assertThat(faultOf(trim(partition, 2))).isEqualTo(REFUSED);
        valueOf(trim(partition, 1));

        assertThat(extent(partition)).isEqualTo(new Log.Extent(1, 1));
        assertThat(append(partition, "b")).isOne();
    }

    @Test
    void aTopicGrowsButNeverShrinksAndItsNewPartitionsWork() {
        String topic = newPartitions(2).getFirst().topic();

        for (int partitions : new int[] {5, 5, 3}) {
            valueOf(this.<Result.Done>settle(then -> log().growTopic(topic, partitions, then)));
            assertThat(valueOf(this.<Integer>settle(then -> log().countPartitions(topic, then))))
                    .isEqualTo(5);
        }

        Partition added = new Partition(topic, 4);
        assertThat(valueOf(this.<Long>settle(then -> log().append(added, new byte[1], then))))
                .isZero();
    }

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
    void producerIdsAreNeverRepeated() {
        assertThat(Stream.generate(this::newProducerId).limit(10).toList()).doesNotHaveDuplicates();
    }

    @Test
    void publishedRecordsKeepTheirFieldsAndAreStampedWhenSent() {
        Partition partition = newPartition();
        long producer = newProducerId();
        ByteWriter out = new ByteWriter(64);
        OutputRecords.write(
                out, new OutputRecords.Entry(null, "v".getBytes(UTF_8), List.of(new OutputRecords.Header("h", "1"))));
        OutputRecords.write(out, new OutputRecords.Entry("k".getBytes(UTF_8), null, List.of()));
        OutputRecords.write(out, new byte[0], "w".repeat(300).getBytes(UTF_8));

        long before = nowMillis();
        valueOf(this.<Position>settle(then -> log().publish(partition, producer, 0, 3, out.toArray(), then)));

        assertThat(readToEnd(partition, 0))
                .allSatisfy(seen -> assertThat(seen.timestamp()).isBetween(before, nowMillis()))
                .extracting(Seen::key, Seen::value)
                .containsExactly(tuple(null, "v"), tuple("k", null), tuple("", "w".repeat(300)));
    }

    @Test
    void aReadMayStartInsideABatch() {
        Partition partition = newPartition();
        String[] values = IntStream.range(0, 300).mapToObj(Integer::toString).toArray(String[]::new);
        valueOf(publish(partition, newProducerId(), 0, values));

        assertThat(readToEnd(partition, 298))
                .extracting(Seen::offset, Seen::value)
                .containsExactly(tuple(298L, "298"), tuple(299L, "299"));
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
    void sequencesBelongToOneProducerInOnePartition() {
        List<Partition> partitions = newPartitions(2);
        long first = newProducerId();

        valueOf(publish(partitions.get(0), first, 0, "a"));
        valueOf(publish(partitions.get(0), newProducerId(), 0, "b"));
        valueOf(publish(partitions.get(1), first, 0, "c"));

        assertThat(values(partitions.get(0))).containsExactly("a", "b");
        assertThat(values(partitions.get(1))).containsExactly("c");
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
                .isEqualTo(REFUSED);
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
    void theLastSequenceIsFoundAmongOtherProducersRecords() {
        Partition partition = newPartition();
        long producer = newProducerId();
        long other = newProducerId();
        assertThat(lastSequence(partition, producer)).isEmpty();

        valueOf(publish(partition, producer, 0, "a"));
        IntStream.range(0, 6).forEach(n -> valueOf(publish(partition, other, n, noise(1 << 20))));
        valueOf(publish(partition, producer, 1, "b", "c"));
        valueOf(publish(partition, other, 6, "y"));

        assertThat(lastSequence(partition, producer)).hasValue(2);
        assertThat(lastSequence(partition, newProducerId())).isEmpty();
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
                .containsExactly(new Position(end.topicId(), 0), end);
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
        Position end = new Position(before.topicId(), 9);
        ProducerTrace found = new ProducerTrace(end, OptionalInt.of(0), false, 0);

        assertThat(trace(partition, forgotten, before)).isEqualTo(found);
        assertThat(trace(partition, forgotten, after)).isEqualTo(new ProducerTrace(end, OptionalInt.empty(), false, 0));
        assertThat(trace(partition, forgotten, new Position(new TopicId(7, 7), 5)))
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

    /** Text that an adapter's compression leaves as large as it is, since Kafka's limits count compressed bytes. */
    private static String noise(int length) {
        return new String(new Random(length).ints(length, '!', '~').toArray(), 0, length);
    }
}
