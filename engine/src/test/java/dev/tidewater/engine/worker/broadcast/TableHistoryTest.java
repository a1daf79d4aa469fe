package dev.tidewater.engine.worker.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codecs;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The table changes once a millisecond. An empty value stands for a tombstone. */
class TableHistoryTest {
    private static final BroadcastTable<String, String> TABLE =
            new BroadcastTable<>("table", Codecs.STRING, Codecs.STRING);

    private final RowIndex<String, String> index = new RowIndex<>(2, 64 << 20);
    private final TableHistory<String, String> history = new TableHistory<>(index);
    private final DecodedRows<String, String> decoded = new DecodedRows<>(TABLE, history, Assertions::fail);
    private final BroadcastPast.Table recorded = history.recordAt("table", TopicId.UNKNOWN, 0, true);
    private long nowMillis;

    @BeforeEach
    void start() {
        history.growTo(2);
    }

    @Test
    void aReplacedRowKeepsItsDecodedValueOnlyWhileCallsAskForIt() {
        write(0, "key", "first");
        String present = valueAt(1);
        IntStream.range(0, 20).forEach(_ -> write(0, "key", "x".repeat(200_000)));

        String replaced = valueAt(1);
        assertThat(replaced).isEqualTo("first").isNotSameAs(present).isSameAs(valueAt(1));
        IntStream.range(2, 20).forEach(millis -> assertThat(valueAt(millis)).hasSize(200_000));

        assertThat(valueAt(1)).isEqualTo("first").isNotSameAs(replaced);
    }

    @Test
    void versionsThatAreListedInAnyOrderHaveTheRowsOfTheirTime() {
        Random random = new Random(1);
        List<List<Map.Entry<String, String>>> versions = new ArrayList<>();
        for (int step = 0; step < 3_000; step++) {
            write(random.nextInt(2), "k" + random.nextInt(30), random.nextInt(4) == 0 ? "" : step + "x".repeat(20_000));
            versions.addFirst(decoded.latest(_ -> {}).entries());
            versions.subList(Math.min(200, versions.size()), versions.size()).clear();
            int age = random.nextInt(versions.size());

            assertThat(asOf(nowMillis - age).entries()).isEqualTo(versions.get(age));
        }
    }

    @Test
    void twoRangesInABacklogDoNotLookUpEveryKeyForEachVersion() {
        int rows = 5_000;
        IntStream.range(0, 2 * rows).forEach(step -> write(0, "k" + step % rows, "v" + step));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();

        for (int step = 0; step < 100; step++) {
            assertThat(asOf(rows + step).entries()).hasSize(rows);
            assertThat(asOf(rows + step + 4_000).entries()).hasSize(rows);
        }

        long bytesPerListedRow = (threads.getCurrentThreadAllocatedBytes() - before) / 200 / rows;
        assertThat(bytesPerListedRow).isLessThan(100);
    }

    private String valueAt(long millis) {
        return asOf(millis).get("key").orElseThrow();
    }

    private BroadcastTable.Rows<String, String> asOf(long millis) {
        return decoded.asOf(
                new LookupTime(LookupTime.Kind.BEHIND, millis, millis),
                recorded,
                new VersionChoice.Asker("table", "stage", false, _ -> {}));
    }

    private void write(int partition, String key, String value) {
        long[] now = {++nowMillis};
        int[] keyLength = {key.length()};
        int[] valueLength = {value.isEmpty() ? -1 : value.length()};
        Records one = new Records(
                1,
                Codecs.STRING.encode(key + value),
                now,
                now,
                new int[1],
                keyLength,
                keyLength,
                valueLength,
                nowMillis + 1,
                nowMillis + 1);
        Row<String, String> row = new Row<>(TABLE, partition, one, 0);
        history.add(row, nowMillis);
        assertThat(index.apply(row, false)).isEqualTo(RowIndex.Intake.TAKEN);
    }
}
