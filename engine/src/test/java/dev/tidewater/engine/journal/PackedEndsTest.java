package dev.tidewater.engine.journal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.journal.JournalRecord.OutputEnds;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.TopicId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PackedEndsTest {
    private static final int PARTITIONS = 1_600;
    private static final TopicId TOPIC = new TopicId(-7, Long.MAX_VALUE);

    @Test
    void theyReadAsTheListsDo() {
        Random random = new Random(1);
        long[] sequences = random.longs(PARTITIONS, -(1L << 40), 1L << 40)
                .map(it -> Math.max(0, it))
                .toArray();
        List<Position> floors = Stream.generate(() -> random.nextInt(5) == 0
                        ? Position.BEGINNING
                        : new Position(TOPIC, random.nextLong(1L << 50), random.nextInt(-1, 3)))
                .limit(PARTITIONS)
                .toList();
        OutputEnds packed = OutputEnds.packed("out", PARTITIONS, index -> sequences[index], floors::get);
        OutputEnds listed = OutputEnds.listed("out", PARTITIONS, index -> sequences[index], floors::get);

        assertThat(packed.partitions()).isEqualTo(PARTITIONS);
        assertThat(read(packed, _ -> true)).hasSize(PARTITIONS).isEqualTo(read(listed, _ -> true));
        assertThat(read(packed, index -> index % 700 == 1))
                .hasSize(3)
                .isEqualTo(read(listed, index -> index % 700 == 1));
    }

    @Test
    void aPartitionThatTheTermHasNotWrittenTakesOnlyItsOffset() {
        OutputEnds ends = OutputEnds.packed("out", PARTITIONS, _ -> 0, _ -> new Position(TOPIC, 4_000_000_000L, 3));

        assertThat(ends.packed().orElseThrow()).hasSizeLessThan(5 * PARTITIONS + 32);
    }

    private static List<String> read(OutputEnds ends, IntPredicate isWanted) {
        List<String> found = new ArrayList<>();
        ends.visit(isWanted, (partition, sequence, floor) -> found.add(partition + " " + sequence + " " + floor));
        return found;
    }
}
