package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.engine.port.OutputRecords.Entry;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A range comes to read records that lay outside the ends which it had confirmed. */
class BroadcastNewSourcesTest extends StagedPrices {
    BroadcastNewSourcesTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .readingBroadcast(PRICES)
                .writing(COUNTS)
                .process((key, _, context) ->
                        context.emit(COUNTS, key, priceOf(context.rows(PRICES).get("key")))));
    }

    @Test
    void anEventThatReachedANewPartitionBeforeTheJobKnewOfItSeesTheRowOfItsTime() {
        List<Long> rows = LongStream.range(0, 8)
                .mapToObj(step -> new BroadcastNewSourcesTest().useAndChangeInAGrowthAt(125 * step))
                .toList();

        assertThat(rows).containsOnly(1L);
    }

    @Test
    void aSlowSenderThatBeginsInTheNewPartitionMissesNoChange() {
        pass(30);
        price("key", "2");
        growAndUse(2_000);
        pass(30);

        assertHealthyWith(2L);
    }

    private long useAndChangeInAGrowthAt(long phaseMillis) {
        start();
        pass(30);
        world.timeline().runFor(phaseMillis * MILLIS);
        growAndUse(0);
        world.timeline().runFor(450 * MILLIS);
        price("key", "2");
        pass(30);
        assertThat(problems()).isEmpty();
        assertThat(laterResults()).hasSize(1);
        return laterResults().getFirst();
    }

    private void growAndUse(long ageMillis) {
        cluster.kafka().grow(INPUT, 2);
        String moved = IntStream.range(0, 99)
                .mapToObj(i -> "k" + i)
                .filter(key -> scenario.partitionOf(key, 2) == 1)
                .findFirst()
                .orElseThrow();
        Entry event = new Entry(Codecs.STRING.encode(moved), Codecs.STRING.encode("0"), List.of());
        cluster.kafka()
                .partitions(INPUT)
                .get(1)
                .produce(List.of(event), world.timeline().wallMillis() - ageMillis, 0);
    }
}
