package dev.tidewater.engine.worker.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NumberedEntriesTest {
    private static final byte[] START = CellNames.startOf("map");

    private final List<Map.Entry<Long, String>> expected = new ArrayList<>();
    private final ArrayList<Map.Entry<Long, String>> entries = new ArrayList<>();

    @BeforeEach
    void readAPage() {
        LongStream.concat(LongStream.of(Long.MIN_VALUE, 70_000, Long.MAX_VALUE), LongStream.range(-600, 1800))
                .sorted()
                .forEach(number -> expected.add(Map.entry(number, "x".repeat(lengthOf(number)))));
        CellWriter page = new CellWriter();
        for (Map.Entry<Long, String> entry : expected) {
            byte[] name = ByteBuffer.allocate(START.length + Long.BYTES)
                    .put(START)
                    .put(Codecs.LONG.encode(entry.getKey()))
                    .array();
            byte[] value = Codecs.STRING.encode(entry.getValue());
            page.add(name, name.length, value, 0, value.length);
        }
        CellReader reader = new CellReader().reset(page.toArray());
        reader.next();
        entries.add(expected.getFirst());
        new NumberedEntries<>(Codecs.STRING, START.length, entries).addFollowing(reader);
    }

    /** Some lengths change with every entry, and others stay the same for a while. */
    private static int lengthOf(long number) {
        return Math.floorMod(number < 600 || number >= 1800 ? number : number / 50 * 25, 200);
    }

    @Test
    void theyEqualAListOfOrdinaryEntries() {
        assertThat(entries).isEqualTo(expected).hasSameHashCodeAs(expected).hasToString(expected.toString());
        assertThat(expected).isEqualTo(entries);
    }

    @Test
    void aJobMayChangeItsCopy() {
        for (List<Map.Entry<Long, String>> list : List.of(entries, expected)) {
            list.removeIf(entry -> entry.getKey() % 3 == 0);
            list.sort(Map.Entry.comparingByValue());
            list.add(5, Map.entry(1L, "new"));
        }

        assertThat(entries).isEqualTo(expected);
    }
}
