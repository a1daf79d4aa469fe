package dev.tidewater.adapters.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.keyspace.Keys;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnreadMergeTest {
    private static final int KEYS = 20;
    private static final KeyOrder AGREED = new KeyOrder(KeyOrder.By.AGREEMENT, List.of());
    private static final KeyOrder BY_TIMESTAMPS = new KeyOrder(KeyOrder.By.TIMESTAMPS, List.of());

    /** In the order in which the copy must have each key's records. */
    private final List<ConsumerRecord<byte[], byte[]>> sent = new ArrayList<>();

    @Test
    void anotherKeysTimestampDoesNotReorderAKey() {
        send("other", 1, 60_000);
        sendEveryKey(1, key -> 100 + key);
        sendEveryKey(4, key -> 5000 + key);

        assertThat(byKey(merge(1, 4, AGREED, this::partition))).isEqualTo(byKey(sent));
    }

    @Test
    void partitionsStayAbreastInTime() {
        for (int round = 0; round < 10; round++) {
            long millis = 100L * round;
            sendEveryKey(round < 5 ? 2 : 3, key -> millis + key);
        }

        assertThat(merge(2, 3, AGREED, this::partition)).isEqualTo(sent);
    }

    @Test
    void aKeyWhoseTimestampsContradictItsPartitionsIsRefusedUntilAnOrderIsChosen() {
        sendEveryKey(1, _ -> 5000);
        sendEveryKey(4, _ -> 100);

        assertThatThrownBy(() -> merge(1, 4, AGREED, this::partition)).hasMessageContaining("--key-order");
        assertThat(byKey(merge(1, 4, byPartitions(List.of(1, 4)), this::partition)))
                .isEqualTo(byKey(sent));
    }

    @Test
    void aTopicThatGrewTwiceKeepsEachProducersOrderWhateverItsTimestamps() {
        SplittableRandom random = new SplittableRandom(1);
        for (int count : List.of(2, 2, 4, 4, 12, 12)) {
            sendEveryKey(count, _ -> random.nextLong(1000));
        }

        assertThat(byKey(merge(2, 12, byPartitions(List.of(2, 4, 12)), this::partition)))
                .isEqualTo(byKey(sent));
    }

    @ParameterizedTest
    @ValueSource(strings = {"4 6 8", "4 6 8 10", "3 5 7 11"})
    void aKeyThatMayHaveComeBackToAPartitionIsOrderedOnlyByTimestamps(String growth) {
        List<Integer> counts =
                Stream.of(growth.split(" ")).map(Integer::valueOf).toList();
        counts.forEach(count -> sendEveryKey(count, key -> 100L * count + key));
        int saved = counts.getFirst();
        int now = counts.getLast();

        for (KeyOrder order : List.of(new KeyOrder(KeyOrder.By.AGREEMENT, counts), byPartitions(counts))) {
            assertThatThrownBy(() -> merge(saved, now, order, this::partition))
                    .hasMessageContaining("--key-order timestamps")
                    .hasMessageNotContaining("--key-order partitions");
        }
        assertThat(byKey(merge(saved, now, BY_TIMESTAMPS, this::partition))).isEqualTo(byKey(sent));
    }

    @Test
    void oneGrowthAndAClockThatStepsBackAreCopiedByPartitions() {
        for (int round = 0; round < 4; round++) {
            for (int key = 0; key < 200; key++) {
                send("k" + key, round < 2 ? 4 : 8, List.of(100, 130, 115, 145).get(round));
            }
        }

        assertThat(byKey(merge(4, 8, byPartitions(List.of(4, 8)), this::partition)))
                .isEqualTo(byKey(sent));
    }

    @Test
    void anOrderByPartitionsNeedsEveryNumberOfThemFromTheOperator() {
        sendEveryKey(2, _ -> 1);
        sendEveryKey(6, _ -> 2);

        for (List<Integer> counts : List.of(List.<Integer>of(), List.of(3, 6), List.of(2, 4), List.of(2, 5, 3, 6))) {
            assertThatThrownBy(() -> merge(2, 6, byPartitions(counts), this::partition))
                    .hasMessageContainingAll("--partition-counts", "2,6 if it has grown once");
        }
    }

    @Test
    void equalTimestampsOrderNothingUnlessTheGrowthIsKnown() {
        List.of(2, 4, 12).forEach(count -> sendEveryKey(count, _ -> -1));

        assertThatThrownBy(() -> merge(2, 12, AGREED, this::partition)).hasMessageContaining("--partition-counts");
        assertThat(byKey(merge(2, 12, new KeyOrder(KeyOrder.By.AGREEMENT, List.of(2, 4, 12)), this::partition)))
                .isEqualTo(byKey(sent));
    }

    /** A key that is alone has no others to show how often the topic has grown. */
    @ParameterizedTest
    @ValueSource(strings = {"2 3 4 6", "4 6 8 12", "3 5 7 11"})
    void aLoneKeyWithRightTimestampsIsRefusedOrCopiedInOrder(String growth) {
        List<Integer> counts =
                Stream.of(growth.split(" ")).map(Integer::valueOf).toList();
        List<Integer> reordered = new ArrayList<>();
        for (int key = 0; key < 500; key++) {
            sent.clear();
            for (int count : counts) {
                send("k" + key, count, sent.size());
                send("k" + key, count, sent.size());
            }

            List<ConsumerRecord<byte[], byte[]>> copies;
            try {
                copies = merge(counts.getFirst(), counts.getLast(), byPartitions(counts), this::partition);
            } catch (KafkaSetupException refusal) {
                assertThat(refusal).hasMessageContaining("--key-order timestamps");
                copies = merge(counts.getFirst(), counts.getLast(), BY_TIMESTAMPS, this::partition);
            }
            if (!byKey(copies).equals(byKey(sent))) {
                reordered.add(key);
            }
        }

        assertThat(reordered).as("keys out of order").isEmpty();
    }

    @Test
    void soIsOneWhoseTimestampsGoBackwards() {
        List<Integer> reordered = new ArrayList<>();
        for (int key = 0; key < 500; key++) {
            sent.clear();
            for (int count : List.of(2, 2, 3, 3, 4, 4, 6, 6)) {
                send("k" + key, count, 100 - sent.size());
            }
            try {
                if (!byKey(merge(2, 6, byPartitions(List.of(2, 3, 4, 6)), this::partition))
                        .equals(byKey(sent))) {
                    reordered.add(key);
                }
            } catch (KafkaSetupException refusal) {
                assertThat(refusal).hasMessageContaining("--key-order timestamps");
            }
        }

        assertThat(reordered).as("keys out of order").isEmpty();
    }

    /** Each partition has its keys in an order of its own, so partitions wait for each other. */
    @Test
    void producersThatDisagreeOnThePartitionsAreOrderedByEachKeysTimestamps() {
        SplittableRandom random = new SplittableRandom(2);
        for (int round = 0; round < 50; round++) {
            for (int key = 0; key < KEYS; key++) {
                send("k" + key, random.nextInt(2, 4), round);
            }
        }
        IntFunction<List<ConsumerRecord<byte[], byte[]>>> keyAfterKey = index -> partition(index).stream()
                .sorted(Comparator.comparingInt(record -> Keys.hash(record.key()) * (2 * index + 1)))
                .toList();

        assertThat(byKey(merge(2, 3, BY_TIMESTAMPS, keyAfterKey))).isEqualTo(byKey(sent));
    }

    @Test
    void aTargetMustKeepTheCopiesAndTheirTimestamps() {
        long day = 86_400_000;
        CopyTarget usual = new CopyTarget(Map.of("retention.ms", "" + 7 * day, "retention.bytes", "-1"));
        CopyTarget odd = new CopyTarget(Map.of(
                "message.timestamp.type",
                "LogAppendTime",
                "cleanup.policy",
                "compact,delete",
                "retention.bytes",
                "99"));

        assertThat(usual.corrections(false, day, 100)).isEmpty();
        assertThat(usual.corrections(false, 8 * day, 100)).containsExactly("retention.ms=-1");
        assertThat(odd.corrections(false, day, 100))
                .containsExactly("message.timestamp.type=CreateTime", "cleanup.policy=delete", "retention.bytes=-1");
        assertThat(odd.corrections(true, day, 10)).containsExactly("message.timestamp.type=CreateTime");
    }

    private static KeyOrder byPartitions(List<Integer> counts) {
        return new KeyOrder(KeyOrder.By.PARTITIONS, counts);
    }

    private void sendEveryKey(int partitions, IntToLongFunction millis) {
        IntStream.range(0, KEYS).forEach(key -> send("k" + key, partitions, millis.applyAsLong(key)));
    }

    private void send(String name, int partitions, long millis) {
        byte[] key = name.getBytes(UTF_8);
        int partition = Keys.partition(Partitioner.MURMUR2, key, 0, key.length, partitions);
        sent.add(new ConsumerRecord<>(
                "in",
                partition,
                sent.size(),
                millis,
                TimestampType.CREATE_TIME,
                key.length,
                0,
                key,
                new byte[0],
                new RecordHeaders(),
                Optional.empty()));
    }

    private List<ConsumerRecord<byte[], byte[]>> partition(int index) {
        return sent.stream().filter(record -> record.partition() == index).toList();
    }

    private static List<ConsumerRecord<byte[], byte[]>> merge(
            int saved, int now, KeyOrder order, IntFunction<List<ConsumerRecord<byte[], byte[]>>> topic) {
        UnreadMerge merge = new UnreadMerge(
                saved, now, Partitioner.MURMUR2, index -> topic.apply(index).iterator());
        List<ConsumerRecord<byte[], byte[]>> copies = new ArrayList<>();
        merge.survey(order, _ -> {});
        merge.forEach(copies::add);
        return copies;
    }

    private static Map<String, List<Long>> byKey(List<ConsumerRecord<byte[], byte[]>> records) {
        return records.stream()
                .collect(Collectors.groupingBy(
                        record -> new String(record.key(), UTF_8),
                        Collectors.mapping(ConsumerRecord::offset, Collectors.toList())));
    }
}
