package dev.tidewater.engine.storage.sst;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.wire.MalformedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class DenseBlockTest {
    private final Random random = new Random(1);

    @Test
    void anyGroupsComeBackAsTheyWereWhateverTheArrayHeldBefore() {
        int denseBlocks = 0;
        for (int block = 0; block < 3_000; block++) {
            byte[] groups = randomGroups();
            byte[] dense = denseOf(groups);
            if (dense.length > 0) {
                denseBlocks++;
                byte[] expected = new byte[groups.length + 10];
                random.nextBytes(expected);
                byte[] content = expected.clone();
                System.arraycopy(groups, 0, expected, 0, groups.length);

                DenseBlock.read(new ByteReader(dense), content, groups.length);

                assertThat(content).isEqualTo(expected);
            }
        }
        assertThat(denseBlocks).isBetween(1_500, 2_999);
    }

    @Test
    void damagedBytesAreRefusedOrStayWithinTheBlock() {
        int refusals = 0;
        for (int block = 0; block < 10_000; block++) {
            byte[] groups = randomGroups();
            byte[] dense = denseOf(groups);
            for (int i = random.nextInt(3); i > 0 && dense.length > 0; i--) {
                dense[random.nextInt(Math.min(dense.length, 120))] = (byte) random.nextInt();
            }
            int length = random.nextInt(4) == 0 ? random.nextInt(dense.length + 1) : dense.length;
            try {
                DenseBlock.read(new ByteReader(Arrays.copyOf(dense, length)), new byte[groups.length], groups.length);
            } catch (MalformedException e) {
                refusals++;
            }
        }
        assertThat(refusals).isBetween(2_000, 9_000);
    }

    @Test
    void theFormatStaysAsItIs() {
        NavigableMap<byte[], byte[]> cells = Cells.none();
        for (int i = 0; i < 10; i++) {
            cells.put(Cells.name("m", i), new byte[] {7, (byte) i, (byte) -i, (byte) (2 * i), 9});
        }
        byte[] groups = Cells.group("k", cells);
        byte[] stored = HexFormat.of()
                .parseHex("1e2a4878dc016b5f00066d0000000000060700000009050101060701ff0209" + "0908e401"
                        + "0203040506070809" + "02fe03fd04fc05fb06fa07f908f809f7" + "0406080a0c0e1012" + "00");

        byte[] content = new byte[groups.length];
        DenseBlock.read(new ByteReader(stored), content, content.length);

        assertThat(content).isEqualTo(groups);
        assertThat(HexFormat.of().formatHex(denseOf(groups)))
                .isEqualTo("1e2a4878dc016b5f00066d0000000000060700000009050101060701ff0209" + "8908e401"
                        + "02fe03fd04fc05fb06fa07f908f809f7" + "0406080a0c0e1012" + "00");
    }

    @Test
    void aHistoryOfNumbersTakesLittleMoreThanItsChangingBytesButOnlyIfThatIsAllowed() throws IOException {
        IntFunction<byte[]> values = _ -> ByteBuffer.allocate(16)
                .putLong(random.nextInt(100, 500))
                .putLong(random.nextLong())
                .array();

        assertThat(bytesPerCell(values, false)).isBetween(20.0, 21.0);
        assertThat(bytesPerCell(values, true)).isBetween(10.0, 11.0);
    }

    @Test
    void valuesThatSuitLz4FarBetterAreNoLargerForIt() throws IOException {
        byte[][] few = new byte[2][40];
        Arrays.stream(few).forEach(random::nextBytes);
        Arrays.stream(few).forEach(value -> Arrays.fill(value, 0, 16, (byte) 0));

        assertThat(bytesPerCell(i -> few[i % 2], true)).isEqualTo(bytesPerCell(i -> few[i % 2], false));
    }

    private static double bytesPerCell(IntFunction<byte[]> values, boolean mayBeDense) throws IOException {
        NavigableMap<byte[], byte[]> cells = Cells.none();
        for (int i = 0; i < 20_000; i++) {
            cells.put(Cells.name("slots", i), values.apply(i));
        }
        SstFiles files = new SstFiles(new MemoryDisk(), new MemoryStore(), 4096, 0);
        if (mayBeDense) {
            files.allowDenseBlocks();
        }
        SstFile run = files.fold("run", ColumnFamily.ENTRIES, Slice.ALL, List.of(Cells.group("key", cells)))
                .orElseThrow();
        assertThat(Cells.describe(
                        files.read(List.of(SstView.of(run)), Cells.restOfState("key", cells.firstKey(), 1 << 20))))
                .isEqualTo(Cells.describe(cells));
        return (double) run.size() / cells.size();
    }

    private static byte[] denseOf(byte[] groups) {
        ByteWriter out = new ByteWriter(0);
        assertThat(DenseBlock.write(new ByteWriter(0).write(groups), out)).isEqualTo(out.size() > 0);
        return out.toArray();
    }

    private byte[] randomGroups() {
        ByteWriter groups = new ByteWriter(0);
        for (int key = random.nextInt(1, 4); key > 0; key--) {
            NavigableMap<byte[], byte[]> cells = Cells.none();
            for (int state = random.nextInt(3); state > 0; state--) {
                cells.putAll(Cells.table("s" + state, random.nextInt(600), random.nextInt(40), random));
            }
            groups.write(Cells.group("key-" + key, cells));
        }
        return groups.toArray();
    }
}
