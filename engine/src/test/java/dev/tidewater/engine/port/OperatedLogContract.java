package dev.tidewater.engine.port;

import static dev.tidewater.engine.port.Result.Fault.OUT_OF_SEQUENCE;
import static dev.tidewater.engine.port.Result.Fault.RECREATED;
import static dev.tidewater.engine.port.Result.Fault.REFUSED;
import static dev.tidewater.engine.port.Result.Fault.TRIMMED;
import static dev.tidewater.engine.port.Result.Fault.UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tidewater.engine.wire.ByteWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * What a {@link Log} shows after a {@link KafkaOperator} has been at work. Kafka passes it in each supported version, and
 * so does the simulator's, which therefore cannot be kinder than the real one in these ways.
 */
public abstract class OperatedLogContract extends LogCalls {
    protected abstract KafkaOperator operator();

    /** A new client, on a machine whose clock is wrong. */
    protected abstract Log logWithClockOffBy(Duration skew);

    @Test
    void aRecreatedTopicHasAnotherIdAndNoCallForTheOldOneReachesIt() {
        Partition original = identified(newPartition());
        append(original, "old");

        operator().recreate(original.topic(), 1);
        operator().produce(original, "k", "new");
        operator().produce(original, "k", "newer");

        assertThat(faultOf(read(original, 1, READ_BYTES))).isEqualTo(RECREATED);
        assertThat(faultOf(this.<Long>settle(then -> log().append(original, new byte[1], then))))
                .isEqualTo(RECREATED);
        assertThat(faultOf(this.<Log.Extent>settle(then -> log().extent(original, then))))
                .isEqualTo(RECREATED);
        assertThat(faultOf(trim(original, 1))).isEqualTo(RECREATED);
        assertThat(identified(original).topicId()).isNotEqualTo(original.topicId());
        assertThat(values(identified(original))).containsExactly("new", "newer");
    }

    @Test
    void aBatchForATopicThatHasBeenCreatedAgainIsNotWrittenOnceTheClientKnows() {
        Partition original = identified(newPartition());
        long producer = newProducerId();
        valueOf(publish(original, producer, 0, "a"));

        operator().recreate(original.topic(), 1);
        assertThat(faultOf(read(original, 0, READ_BYTES))).isEqualTo(RECREATED);

        assertThat(faultOf(publish(original, producer, 0, "a"))).isEqualTo(RECREATED);
        assertThat(values(identified(original))).isEmpty();
    }

    @Test
    void aRecreatedTopicHasForgottenEveryProducerAndIsSearchedFromItsBeginning() {
        Partition partition = newPartition();
        long producer = newProducerId();
        Position inOld = valueOf(publish(partition, producer, 0, "a", "b"));

        operator().recreate(partition.topic(), 1);

        ProducerTrace trace = trace(partition, producer, inOld);
        assertThat(trace.end().topicId()).isNotEqualTo(inOld.topicId());
        assertThat(trace).isEqualTo(new ProducerTrace(trace.end(), OptionalInt.empty(), false, 0));
        assertThat(valueOf(publish(partition, producer, 2, "c")))
                .isEqualTo(trace.end().plus(1));
    }

    @Test
    void anOffsetPastTheEndOfARecreatedTopicIsRefusedOnlyUntilItHasGrownThatFar() {
        Partition byName = newPartition();
        Stream.of("a", "b").forEach(value -> append(byName, value));

        operator().recreate(byName.topic(), 1);

        assertThat(faultOf(read(byName, 2, READ_BYTES))).isEqualTo(REFUSED);
        Stream.of("x", "y", "z").forEach(value -> operator().produce(byName, "k", value));
        assertThat(readToEnd(byName, 2)).extracting(Seen::value).containsExactly("z");
    }

    @Test
    void addedPartitionsAreSeenAndLeaveTheTopicsIdAndRecordsAlone() {
        Partition first = identified(newPartition());
        Partition added = new Partition(first.topic(), 2, first.topicId());
        append(first, "a");
        assertThat(exists(added)).isFalse();
        assertThat(isAnnounced(added)).isFalse();

        operator().addPartitions(first.topic(), 3);
        operator().produce(added, "k", "b");

        assertThat(exists(added)).isTrue();
        assertThat(isAnnounced(added)).isTrue();
        assertThat(describe(first.topic())).isEqualTo(new Log.TopicInfo(first.topicId(), 3));
        assertThat(values(first)).containsExactly("a");
        assertThat(values(added)).containsExactly("b");
    }

    @Test
    void recordsThatAnOperatorDeletedAreTrimmedEvenInsideABatch() {
        Partition partition = newPartition();
        valueOf(publish(partition, newProducerId(), 0, "a", "b", "c"));

        operator().deleteRecords(partition, 2);

        assertThat(extent(partition)).isEqualTo(new Log.Extent(2, 3));
        assertThat(faultOf(read(partition, 1, READ_BYTES))).isEqualTo(TRIMMED);
        assertThat(readToEnd(partition, 2)).extracting(Seen::value).containsExactly("c");
    }

    @Test
    void retentionMayEmptyAPartitionWhichKeepsItsOffsetsAndItsProducers() {
        Partition partition = newPartition();
        long producer = newProducerId();
        Position end = valueOf(publish(partition, producer, 0, "a", "b"));

        operator().expireAll(partition);

        assertThat(extent(partition)).isEqualTo(new Log.Extent(2, 2));
        assertThat(faultOf(read(partition, 0, READ_BYTES))).isEqualTo(TRIMMED);
        assertThat(valueOf(read(partition, 2, READ_BYTES)).count()).isZero();
        assertThat(trace(partition, producer, Position.BEGINNING)).isEqualTo(ProducerTrace.remembered(end, 1));
        assertThat(valueOf(publish(partition, producer, 0, "a", "b"))).isEqualTo(end);
    }

    @Test
    void compactionLeavesGapsThatReadsCrossWithoutAnError() {
        Partition partition = readable(operator().createCompactedTopic());
        Stream.of("a", "b", "b", "b").forEach(key -> operator().produce(partition, key, "v"));

        operator().compact(partition);

        assertThat(extent(partition)).isEqualTo(new Log.Extent(0, 5));
        assertThat(readToEnd(partition, 0))
                .extracting(Seen::offset, Seen::key)
                .containsExactly(tuple(0L, "a"), tuple(3L, "b"), tuple(4L, "last"));
        assertThat(readToEnd(partition, 1)).extracting(Seen::offset).containsExactly(3L, 4L);
    }

    @Test
    void aReadTellsWhatCompactionHasRemoved() {
        Partition partition = readable(operator().createCompactedTopic());
        Stream.of("a", "b", "b", "b").forEach(key -> operator().produce(partition, key, "v"));

        operator().compact(partition);

        assertThat(flawed(partition, 0, Records.Flaw.Kind.REMOVED)).containsExactly(1L, 2L);
        assertThat(flawed(partition, 2, Records.Flaw.Kind.REMOVED)).containsExactly(2L);
    }

    @Test
    void aReadTellsWhatWasNotPublishedAndTakesNoTransactionForCompaction() {
        Partition partition = newPartition();
        valueOf(publish(partition, newProducerId(), 0, "published"));
        append(partition, "plain");
        KafkaOperator.Transaction aborted = operator().beginTransaction(partition);
        aborted.send("aborted");
        aborted.abort();
        KafkaOperator.Transaction committed = operator().beginTransaction(partition);
        committed.send("committed");
        committed.commit();

        assertThat(flawed(partition, 0, Records.Flaw.Kind.REMOVED)).isEmpty();
        assertThat(flawed(partition, 0, Records.Flaw.Kind.NOT_PUBLISHED)).containsExactly(1L, 4L);
    }

    @Test
    void aTaggedProducerIdWorksAsAnyOtherAndAReadTellsItsTag() {
        Partition partition = newPartition();
        int tag = ProducerTags.forJob("a job");
        long tagged = ProducerTags.apply(tag, newProducerId());
        valueOf(publish(partition, tagged, 0, "own"));
        valueOf(publish(partition, tagged, 0, "own"));
        valueOf(publish(partition, newProducerId(), 0, "a stranger's"));

        ProducerTrace trace =
                valueOf(this.<ProducerTrace>settle(then -> log().traceProducer(partition, tagged, Position.END, then)));
        assertThat(trace.lastSequence()).hasValue(0);
        assertThat(extent(partition).end()).isEqualTo(2);
        assertThat(readAsJob(partition, 0, tag).map(Records::nextOffset)).isEqualTo(Result.ok(1L));
        assertThat(readAsJob(partition, 1, tag))
                .matches(read ->
                        read instanceof Result.Failed<Records> failed && failed.fault() == Result.Fault.FOREIGN);
    }

    private Result<Records> readAsJob(Partition partition, long offset, int tag) {
        return Gaps.stopAtForeign(
                partition,
                offset,
                tag,
                this.<Records>settle(then -> log().readOn(partition, offset, Records.NO_EPOCH, READ_BYTES, then)));
    }

    private List<Long> flawed(Partition partition, long offset, Records.Flaw.Kind kind) {
        List<Long> offsets = new ArrayList<>();
        long end = extent(partition).end();
        for (long next = offset; next < end; ) {
            long from = next;
            Records records = valueOf(
                    this.<Records>settle(then -> log().readOn(partition, from, Records.NO_EPOCH, READ_BYTES, then)));
            records.flaws().stream()
                    .filter(flaw -> flaw.kind() == kind)
                    .forEach(flaw -> LongStream.range(flaw.from(), flaw.until()).forEach(offsets::add));
            next = records.nextOffset();
        }
        return offsets;
    }

    @Test
    void aProducerIsRememberedWhenCompactionHasTakenAllItsRecords() {
        Partition partition = readable(operator().createCompactedTopic());
        long producer = newProducerId();
        valueOf(publish(partition, producer, 0, "a"));
        valueOf(publish(partition, producer, 1, "b"));
        operator().produce(partition, "k", "newer");

        operator().compact(partition);

        assertThat(readToEnd(partition, 0)).extracting(Seen::offset).containsExactly(2L, 3L);
        ProducerTrace trace = trace(partition, producer, Position.BEGINNING);
        assertThat(trace).isEqualTo(ProducerTrace.remembered(trace.end(), 1));
        assertThat(faultOf(publish(partition, producer, 1, "b", "c"))).isEqualTo(OUT_OF_SEQUENCE);
    }

    @Test
    void aForgottenProducersCompactedBatchIsCountedAsDeleted() {
        Partition partition = readable(operator().createCompactedTopic());
        long producer = newProducerId();
        valueOf(publishFirst(logWithClockOffBy(Duration.ofDays(-2)), partition, producer));
        for (int asked = 0; asked < 10_000 && isRemembered(partition, producer); asked++) {
            // A broker looks for expired producers only now and then.
        }
        operator().produce(partition, "k", "newer");

        operator().compact(partition);

        ProducerTrace trace = trace(partition, producer, Position.BEGINNING);
        assertThat(trace).isEqualTo(new ProducerTrace(trace.end(), OptionalInt.empty(), false, 1));
    }

    @Test
    void aCompactedTopicRefusesARecordWithNoKey() {
        Partition partition = readable(operator().createCompactedTopic());
        long producer = newProducerId();

        Result<Position> result = settlePublish(then -> log().publish(
                        partition, producer, 0, 1, withoutKey("v"), Log.Compression.QUICK, log().nowMillis(), then));

        assertThat(faultOf(result)).isEqualTo(Result.Fault.BATCH_REFUSED);
        assertThat(extent(partition).end()).isZero();
    }

    @Test
    void aReassignmentKeepsOnlyTheProducersWhoseRecordsAreLeft() {
        Partition partition = newPartition();
        long deleted = newProducerId();
        long kept = newProducerId();
        valueOf(publish(partition, deleted, 0, "a"));
        Position written = valueOf(publish(partition, kept, 0, "b"));
        operator().deleteRecords(partition, 1);

        operator().reassign(partition);

        Position end = new Position(
                written.topicId(), 2, trace(partition, kept, written).end().leaderEpoch());
        assertThat(trace(partition, kept, Position.BEGINNING)).isEqualTo(ProducerTrace.remembered(end, 0));
        assertThat(trace(partition, deleted, Position.BEGINNING))
                .isEqualTo(new ProducerTrace(end, OptionalInt.empty(), false, 1));
        assertThat(valueOf(publish(partition, deleted, 0, "a")).offset())
                .as("the end of a second copy")
                .isEqualTo(3);
    }

    /** The floor is what a leader would have reported whose last two records the next one never had. */
    @Test
    void aSearchStartsWhereALaterLeaderBeganIfThatIsBelowItsFloor() {
        Partition partition = newPartition();
        long forgotten = newProducerId();
        Position kept = valueOf(publish(partition, newProducerId(), 0, "a"));
        Position floor = kept.plus(2);
        operator().reassign(partition);
        assertThat(trace(partition, forgotten, kept).end().leaderEpoch()).isGreaterThan(floor.leaderEpoch());
        valueOf(publishFirst(logWithClockOffBy(Duration.ofDays(-2)), partition, forgotten));
        for (int asked = 0; asked < 10_000 && isRemembered(partition, forgotten); asked++) {
            // A broker looks for expired producers only now and then.
        }
        valueOf(publish(partition, newProducerId(), 0, "b"));
        Position end = valueOf(publish(partition, newProducerId(), 0, "c"));

        assertThat(trace(partition, forgotten, floor)).isEqualTo(new ProducerTrace(end, OptionalInt.of(0), false, 0));

        operator().deleteRecords(partition, floor.offset());
        assertThat(trace(partition, forgotten, floor))
                .as("once the place where that leader began is deleted")
                .isEqualTo(new ProducerTrace(end, OptionalInt.empty(), false, 3));
    }

    @Test
    void aCopyThatAWipedPartitionTookIsFoundAndNoOtherBatchIs() {
        Partition partition = newPartition();
        long producer = newProducerId();
        Position end = valueOf(publish(partition, producer, 0, "a", "b"));
        LateCopy copy = new LateCopy(partition, producer, 1, end);
        assertThat(valueOf(
                        this.<List<LateCopy.Repeat>>settle(then -> log().findRepeats(copy, Position.BEGINNING, then))))
                .isEmpty();

        operator().deleteRecords(partition, end.offset());
        operator().reassign(partition);
        valueOf(publish(partition, newProducerId(), 0, "other"));
        valueOf(publish(partition, producer, 0, "a", "b"));
        valueOf(publish(partition, producer, 2, "c"));

        assertThat(valueOf(this.<List<LateCopy.Repeat>>settle(then -> log().findRepeats(copy, end, then))))
                .containsExactly(new LateCopy.Repeat(identified(partition), 3, 4));
    }

    @Test
    void aReadStopsAtAnOpenTransactionAlthoughThePartitionsEndIsPastIt() {
        Partition partition = newPartition();
        long producer = newProducerId();
        append(partition, "before");
        KafkaOperator.Transaction open = operator().beginTransaction(partition);
        open.send("open");
        valueOf(publish(partition, producer, 0, "behind"));

        assertThat(decode(valueOf(read(partition, 0, READ_BYTES))))
                .extracting(Seen::value)
                .containsExactly("before");
        assertThat(valueOf(read(partition, 1, READ_BYTES)))
                .extracting(Records::count, Records::nextOffset, Records::endOffset)
                .containsExactly(0, 1L, 3L);
        assertThat(extent(partition).end()).isEqualTo(3);
        assertThat(lastSequence(partition, producer)).hasValue(0);

        open.commit();
        assertThat(values(partition)).containsExactly("before", "open", "behind");
    }

    @Test
    void anAbortedTransactionIsLeftOutAndItsMarkerTakesAnOffset() {
        Partition partition = newPartition();
        KafkaOperator.Transaction aborted = operator().beginTransaction(partition);
        aborted.send("aborted");
        append(partition, "plain");
        aborted.send("aborted too");

        aborted.abort();

        assertThat(extent(partition).end()).isEqualTo(4);
        assertThat(readToEnd(partition, 0))
                .extracting(Seen::offset, Seen::value)
                .containsExactly(tuple(1L, "plain"));
        assertThat(readToEnd(partition, 2)).isEmpty();
    }

    @Test
    void aDeposedLeaderAcknowledgesNothingAndItsEndIsNeverGivenAsCertain() {
        Partition partition = readable(operator().createReplicatedTopic());
        append(partition, "before");

        Runnable tell = operator().depose(partition);
        try {
            operator().produce(partition, "k", "after");
            Result<Log.Extent> extent = await(start(then -> log().extent(partition, then)));
            Result<Long> end = await(start(then -> log().confirmEnd(partition, then)));
            Result<Position> position = await(start(then -> log().confirmPosition(partition, then)));
            Result<Long> offset = await(start(then -> log().append(partition, new byte[1], then)));

            assertThat(faultOf(position) == UNAVAILABLE || valueOf(position).offset() >= 2)
                    .as("%s", position)
                    .isTrue();
            assertThat(faultOf(end) == UNAVAILABLE || valueOf(end) >= 2)
                    .as("%s", end)
                    .isTrue();
            assertThat(faultOf(extent) == UNAVAILABLE || valueOf(extent).end() >= 2)
                    .as("%s", extent)
                    .isTrue();
            assertThat(faultOf(offset) == UNAVAILABLE || valueOf(offset) >= 2)
                    .as("%s", offset)
                    .isTrue();
        } finally {
            tell.run();
        }
        assertThat(values(partition)).startsWith("before", "after");
    }

    private Partition readable(String topic) {
        Partition partition = new Partition(topic, 0);
        extent(partition);
        return partition;
    }

    private Partition identified(Partition partition) {
        return new Partition(
                partition.topic(),
                partition.index(),
                describe(partition.topic()).id());
    }

    private Log.TopicInfo describe(String topic) {
        return valueOf(settle(then -> log().describeTopic(topic, then)));
    }

    private boolean isAnnounced(Partition partition) {
        return valueOf(settle(then -> log().isAnnounced(partition, then)));
    }

    private boolean exists(Partition partition) {
        return valueOf(settle(then -> log().exists(partition, then)));
    }

    private boolean isRemembered(Partition partition, long producerId) {
        return trace(partition, producerId, Position.BEGINNING).remembered();
    }

    private static byte[] withoutKey(String value) {
        ByteWriter out = new ByteWriter(64);
        OutputRecords.write(out, new OutputRecords.Entry(null, value.getBytes(UTF_8), List.of()));
        return out.toArray();
    }
}
