package dev.tidewater.engine.port;

import static dev.tidewater.engine.port.Result.Fault.REFUSED;
import static dev.tidewater.engine.port.Result.Fault.TRIMMED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tidewater.api.Header;
import dev.tidewater.engine.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What every {@link Log} does, even the one in memory, where nothing fails and nothing is sent twice. */
public abstract class BasicLogContract extends LogCalls {
    /** The time of day by which the log stamps records. */
    protected abstract long nowMillis();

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
    void producerIdsAreNeverRepeated() {
        assertThat(Stream.generate(this::newProducerId).limit(10).toList()).doesNotHaveDuplicates();
    }

    @Test
    void publishedRecordsKeepTheirFieldsAndAreStampedWhenSent() {
        Partition partition = newPartition();
        long producer = newProducerId();
        ByteWriter out = new ByteWriter(64);
        OutputRecords.write(out, new OutputRecords.Entry(null, "v".getBytes(UTF_8), List.of(new Header("h", "1"))));
        OutputRecords.write(out, new OutputRecords.Entry("k".getBytes(UTF_8), null, List.of()));
        OutputRecords.write(out, new byte[0], "w".repeat(300).getBytes(UTF_8));

        long before = nowMillis();
        valueOf(settlePublish(then -> log().publish(
                        partition, producer, 0, 3, out.toArray(), Log.Compression.QUICK, log().nowMillis(), then)));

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

    /** Text that an adapter's compression leaves as large as it is, since Kafka's limits count compressed bytes. */
    static String noise(int length) {
        return new String(new Random(length).ints(length, '!', '~').toArray(), 0, length);
    }
}
