package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.engine.port.OutputRecords.Entry;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A walk over a map must cost in proportion to its entries. The bytes that it allocates stand for its time. */
class WalkAfterPutsTest extends StagedResults {
    private static final MapSpec<Long, Long> READINGS = new MapSpec<>("readings", Codecs.LONG, Codecs.LONG);
    private static final int STORED = 1_000;
    private static final int ADDED = 2_000;
    private static final long MAX_BYTES_PER_ENTRY = 10_000;

    WalkAfterPutsTest() {
        super(Job.reading(INPUT, TEXT, TEXT).keeping(READINGS).writing(RESULTS).process(WalkAfterPutsTest::apply));
    }

    @Test
    void itIsCheapIfTheLookupsWereAnsweredFirst() {
        assertThat(bytesPerEntry(true, "walk")).isLessThan(MAX_BYTES_PER_ENTRY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"walk", "walk-back"})
    void alsoIfLookupsPutsAndTheWalkComeInOneBacklog(String walk) {
        assertThat(bytesPerEntry(false, walk)).isLessThan(MAX_BYTES_PER_ENTRY);
    }

    private long bytesPerEntry(boolean areLookupsAnsweredFirst, String walk) {
        startOneWorker();
        write(INPUT, "key", "put 0");
        write(INPUT, "key", "put 500");
        pass(scenario.settings().snapshotAge().toSeconds() + 30);
        whileTheWorkersAreAway(() -> {});

        List<String> lookups = IntStream.rangeClosed(1, 4)
                .mapToObj(lookup -> "get " + (250 * lookup + 1))
                .toList();
        List<String> backlog = new ArrayList<>();
        if (areLookupsAnsweredFirst) {
            writeAtOnce(lookups);
            pass(2);
        } else {
            backlog.addAll(lookups);
        }
        for (int first = STORED; first < STORED + ADDED; first += 500) {
            backlog.add("put " + first);
        }
        backlog.add(walk);
        writeAtOnce(backlog);
        long before = allocatedBytes();
        pass(1);
        long bytes = allocatedBytes() - before;

        assertThat(healthyResults(1)).containsExactly("" + (STORED + ADDED));
        return bytes / (STORED + ADDED);
    }

    private void writeAtOnce(List<String> events) {
        only(INPUT)
                .produce(
                        events.stream()
                                .map(event -> new Entry(TEXT.encode("key"), TEXT.encode(event), List.of()))
                                .toList(),
                        nowMillis(),
                        0);
    }

    private static long allocatedBytes() {
        return ((com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
    }

    /** Entries have even numbers, so there is a gap after each. */
    private static void apply(String key, String event, Context context) {
        MapState<Long, Long> readings = context.state(READINGS);
        switch (word(event, 0)) {
            case "put" -> LongStream.range(0, 500).forEach(index -> readings.put(2 * (number(event, 1) + index), 1L));
            case "get" -> assertThat(readings.get(number(event, 1))).isNull();
            default -> {
                long sum = 0;
                for (Map.Entry<Long, Long> reading :
                        event.equals("walk") ? readings.scan() : readings.scan().descending()) {
                    sum += reading.getValue();
                }
                context.emit(RESULTS, key, "" + sum);
            }
        }
    }
}
