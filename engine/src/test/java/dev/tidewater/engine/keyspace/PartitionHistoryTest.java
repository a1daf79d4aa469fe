package dev.tidewater.engine.keyspace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Partitioner;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionHistoryTest {
    private record Taker(int home, Source source) {}

    @Test
    void aMultipleGivesEachNewPartitionToOneHome() {
        PartitionHistory history = historyOf("4,12");

        assertThat(history.addedSourcesOf(1)).containsExactly(new Source(1, 5), new Source(1, 9));
        assertThat(history.homesReading(9)).containsExactly(1);
    }

    @Test
    void fortyToSixtyHasTwoHomesReadEachPartition() {
        PartitionHistory history = historyOf("40,60");

        assertThat(history.addedSourcesOf(3)).containsExactly(new Source(1, 23), new Source(1, 43));
        assertThat(history.homesReading(43)).containsExactly(3, 23);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1,5", "4,6", "4,8", "6,7", "4,6,8", "4,8,12", "4,6,12,13", "3,4,5,6"})
    void everyRecordBelongsToOneSourceAndAProducerNeverGoesBackToAnEarlierOne(String counts) {
        PartitionHistory history = historyOf(counts);
        for (int number = 0; number < 300; number++) {
            byte[] key = Codecs.STRING.encode("k" + number);
            for (int partition = 0; partition < history.partitions(); partition++) {
                List<Taker> takers = takersOf(history, key, partition, 100);
                assertThat(takers).hasSize(1);
                assertThat(history.homesReading(partition))
                        .contains(takers.getFirst().home());
            }
            List<Taker> inTurn = new ArrayList<>();
            for (int generation = 0; generation <= history.growths().size(); generation++) {
                int count = generation == 0
                        ? history.homes()
                        : history.growths().get(generation - 1).partitions();
                inTurn.addAll(takersOf(history, key, partitionOf(key, count), generation));
            }
            assertThat(inTurn).extracting(Taker::home).containsOnly(partitionOf(key, history.homes()));
            assertThat(inTurn.stream().distinct().map(taker -> taker.source().generation()))
                    .isSorted()
                    .doesNotHaveDuplicates();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"4,12,6,12", "4,8,24,12,24", "4,24,6,24,12,24"})
    void aMissedNumberTakesItsRecordsToTheirHomeAndLeavesAllOthersWhereTheyWere(String counts) {
        PartitionHistory history = historyOf(counts);
        int missed = history.growths().size() - 1;
        for (int number = 0; number < 300; number++) {
            byte[] key = Codecs.STRING.encode("k" + number);
            for (int partition = 0; partition < history.partitions(); partition++) {
                List<Taker> before = takersOf(history, key, partition, missed - 1);
                assertThat(takersOf(history, key, partition, 100)).hasSize(1);
                if (partition < history.growths().get(missed - 1).partitions()
                        && !history.takesStrays(
                                before.getFirst().home(), before.getFirst().source())) {
                    assertThat(takersOf(history, key, partition, missed)).isEqualTo(before);
                }
            }
            int sentTo = partitionOf(key, history.growths().get(missed - 1).partitions());
            assertThat(takersOf(history, key, sentTo, 100))
                    .extracting(Taker::home)
                    .containsExactly(partitionOf(key, 4));
        }
    }

    private static List<Taker> takersOf(PartitionHistory history, byte[] key, int partition, long offset) {
        return IntStream.range(0, history.homes())
                .boxed()
                .flatMap(home -> Stream.concat(Stream.of(Source.atHome(home)), history.addedSourcesOf(home).stream())
                        .filter(source -> source.partition() == partition)
                        .filter(source -> new SourceFilter(history, Partitioner.MURMUR2, home, source)
                                .takes(key, 0, key.length, Keys.hash(key), offset))
                        .map(source -> new Taker(home, source)))
                .toList();
    }

    private static int partitionOf(byte[] key, int count) {
        return Keys.partition(Partitioner.MURMUR2, key, 0, key.length, count);
    }

    /** The first growth starts at offset 1 of each older partition, the second at 2, and so on. */
    private static PartitionHistory historyOf(String text) {
        int[] counts =
                Stream.of(text.split(",", -1)).mapToInt(Integer::parseInt).toArray();
        List<Growth> growths = IntStream.range(1, counts.length)
                .mapToObj(step -> Growth.proposed(counts[step], new Epoch(step))
                        .startingAt(IntStream.range(0, counts[step - 1])
                                .mapToObj(partition -> new Growth.Start(partition, 0, step))
                                .toList()))
                .toList();
        return new PartitionHistory(counts[0], growths);
    }
}
