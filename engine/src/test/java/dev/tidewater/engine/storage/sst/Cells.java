package dev.tidewater.engine.storage.sst;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.wire.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;

/** Cells as sorted maps, in which a null value is a deletion. */
final class Cells {
    private static final HexFormat HEX = HexFormat.of();

    private Cells() {}

    static NavigableMap<byte[], byte[]> none() {
        return new TreeMap<>(CellNames::compare);
    }

    static byte[] name(String state, int subKey) {
        byte[] start = CellNames.startOf(state);
        return ByteBuffer.allocate(start.length + 4).put(start).putInt(subKey).array();
    }

    /** One state's cells from one sub-key up to another, all with the same value. */
    static NavigableMap<byte[], byte[]> filled(String state, int from, int until, byte[] value) {
        NavigableMap<byte[], byte[]> cells = none();
        for (int subKey = from; subKey < until; subKey++) {
            cells.put(name(state, subKey), value);
        }
        return cells;
    }

    /** One state's cells at even distances, with values of one length that differ in some places. Now and then one is not like the others. */
    static NavigableMap<byte[], byte[]> table(String state, int firstSubKey, int rows, Random random) {
        int step = random.nextInt(3) == 0 ? 1 + random.nextInt(3_000) : 1;
        long changing = random.nextInt(5) == 0 ? -1 : random.nextLong() & (random.nextLong() >> random.nextInt(64));
        boolean deletes = random.nextInt(10) == 0;
        byte[] model = new byte[random.nextInt(random.nextBoolean() ? 20 : 70)];
        random.nextBytes(model);
        NavigableMap<byte[], byte[]> cells = none();
        for (int row = 0; row < rows; row++) {
            byte[] value = Arrays.copyOf(model, random.nextInt(100) == 0 ? random.nextInt(200) : model.length);
            for (int i = 0; i < value.length; i++) {
                value[i] ^= (byte) ((changing >>> i & 1) * random.nextInt());
            }
            cells.put(name(state, firstSubKey + row * step), deletes != (random.nextInt(200) == 0) ? null : value);
        }
        return cells;
    }

    static int hash(String key) {
        return Keys.hash(key.getBytes(UTF_8));
    }

    static byte[] group(String key, NavigableMap<byte[], byte[]> cells) {
        CellWriter writer = new CellWriter();
        cells.forEach((name, value) -> writer.add(
                name, name.length, value == null ? new byte[0] : value, 0, value == null ? -1 : value.length));
        ByteWriter out = new ByteWriter(64);
        Groups.write(out, hash(key), key.getBytes(UTF_8), writer);
        return out.toArray();
    }

    static PageQuery point(String key, byte[] name) {
        return new PageQuery(key.getBytes(UTF_8), name, CellNames.after(name), 128);
    }

    static PageQuery restOfState(String key, byte[] from, int wantedBytes) {
        return new PageQuery(key.getBytes(UTF_8), from, CellNames.endOfState(from), wantedBytes);
    }

    static List<String> describe(Page page) {
        List<String> lines = new ArrayList<>();
        for (CellReader cell = new CellReader().reset(page.cells()); cell.next(); ) {
            String value = HEX.formatHex(cell.array(), cell.valueStart(), cell.valueStart() + cell.valueLength());
            lines.add(HEX.formatHex(cell.copyName()) + "=" + value);
        }
        return lines;
    }

    static List<String> describe(Map<byte[], byte[]> cells) {
        return cells.entrySet().stream()
                .filter(cell -> cell.getValue() != null)
                .map(cell -> HEX.formatHex(cell.getKey()) + "=" + HEX.formatHex(cell.getValue()))
                .toList();
    }
}
