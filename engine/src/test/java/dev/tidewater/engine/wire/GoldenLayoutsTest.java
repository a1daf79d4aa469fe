package dev.tidewater.engine.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Header;
import dev.tidewater.api.Timer;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.keyspace.KeyGroups;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstFiles;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.time.RangeWatermark;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The layouts that are written by hand, against bytes that release 0.1.0 wrote. Runs, cells, timers' names and the hash of
 * a key are in savepoints, so every build must go on reading them.
 */
class GoldenLayoutsTest {
    private static final byte[] ANN = bytes("ann");
    private static final long NEW_YEAR = 1_798_761_600_000L;

    @Test
    void aKeyKeepsItsHashAndItsTimersTheirPlace() {
        assertThat(Keys.hash(ANN)).isEqualTo(302_719_570);
        assertThat(KeyGroups.of(Keys.hash(ANN))).isEqualTo(18);
        assertThat(KeyGroups.keyOf(5)).isEqualTo(hex("ff001e"));
    }

    @Test
    void aTimerKeepsItsName() {
        requireName(Timer.inEventTime(9120).tagged("due"), "016500 80000000000023a0 03616e6e 647565");
        requireName(Timer.inProcessingTime(-1), "017000 7fffffffffffffff 03616e6e");
    }

    @Test
    void envelopesKeepTheirLayout() {
        assertThat(Envelope.ofEvent(NEW_YEAR, bytes("hi"))).isEqualTo(hex("01 000001a2ce8bd400 6869"));
        assertThat(Envelope.ofMarks(List.of(new RangeWatermark(new Range(3, new Slice(16, 4096)), NEW_YEAR))))
                .isEqualTo(hex("02 00000003 00000010 00001000 000001a2ce8bd400"));
    }

    @Test
    void aJournalSectionKeepsItsLayout() {
        byte[] golden = hex("120b2252 03616e6e 17 000b6974656d73006170706c65 0237 08057269636f74 00");
        CellWriter cells = new CellWriter();
        cells.add(bytes("items\0apple"), 11, bytes("7"), 0, 1);
        cells.add(bytes("items\0apricot"), 13, new byte[0], 0, -1);
        ByteWriter written = new ByteWriter(0);
        Groups.write(written, Keys.hash(ANN), ANN, cells);
        Groups group = new Groups().reset(golden, 0, golden.length);

        assertThat(written.toArray()).isEqualTo(golden);
        assertThat(group.next()).isTrue();
        assertThat(cellsOf(new CellReader().reset(group))).containsExactly("items\0apple=7", "items\0apricot deleted");
    }

    @Test
    void anOutputRecordKeepsItsLayout() {
        byte[] golden = hex("0f 06616e6e 01 02 06776879 086c617465");
        OutputRecords.Entry entry = new OutputRecords.Entry(ANN, null, List.of(new Header("why", "late")));
        ByteWriter written = new ByteWriter(0);
        OutputRecords.write(written, entry);

        assertThat(written.toArray()).isEqualTo(golden);
        assertThat(OutputRecords.read(new ByteReader(golden)))
                .usingRecursiveComparison()
                .isEqualTo(entry);
    }

    /** It has many segments, compressed blocks, keys that span blocks, and a deletion as each key's entry 13. */
    @Test
    void anOldRunCanBeScannedAndSearched() throws IOException {
        SstFile run = new SstFile("golden.run", 19_333, 264, Slice.ALL, ColumnFamily.ENTRIES);
        SstView layer = new SstView(run, Slice.ALL);
        SstFiles files = new SstFiles(new MemoryDisk(), storeWith(run), 4096, 1 << 20);
        List<String> scanned = new ArrayList<>();
        List<String> found = new ArrayList<>();

        files.scan(layer, group -> scanned.addAll(cellsOf(new CellReader().reset(group))));
        for (int key = 0; key < 20; key++) {
            byte[] name = bytes("items\0e27");
            PageQuery query = new PageQuery(bytes("k" + key), name, CellNames.after(name), 1);
            found.addAll(cellsOf(
                    new CellReader().reset(files.read(List.of(layer), query).cells())));
        }

        assertThat(scanned)
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 20 * 40)
                        .mapToObj(n -> entry(n / 40, n % 40))
                        .toList());
        assertThat(found)
                .containsAll(
                        IntStream.range(0, 20).mapToObj(key -> entry(key, 27)).toList());
    }

    @Test
    void aJournalRecordOfTheFirstReleaseIsRefusedAndNotTakenForAStrangers() {
        byte[] fence = hex("03040a001103f5c7d385");

        assertThatThrownBy(() -> JournalRecord.FORMAT.decodeIfOurs(fence, 0, fence.length))
                .isInstanceOf(UnsupportedFormatException.class)
                .hasMessageContaining("take a savepoint with the earlier one");
    }

    @Test
    void aMessageOfF82a90beIsRefusedWithTheAdviceToRunOneBuild() {
        byte[] message = WireFormat.sent(Message.class, 8).encode(new Message.Unfit(1, "why"));

        assertThatThrownBy(() -> Message.FORMAT.decode(message))
                .hasMessageContainingAll("has format 8, but this build reads format 9", "start them on one build");
    }

    private static void requireName(Timer timer, String golden) {
        assertThat(new KeyedTimer(ANN, timer).name()).isEqualTo(hex(golden));
        assertThat(KeyedTimer.named(hex(golden)).key()).isEqualTo(ANN);
        assertThat(KeyedTimer.named(hex(golden)).timer()).isEqualTo(timer);
    }

    private static MemoryStore storeWith(SstFile run) throws IOException {
        MemoryDisk disk = new MemoryDisk();
        try (InputStream in = GoldenLayoutsTest.class.getResourceAsStream("/formats/" + run.name())) {
            disk.write(run.name(), 0, in.readAllBytes(), (int) run.size());
        }
        MemoryStore store = new MemoryStore();
        store.upload(run.name(), disk, run.size());
        return store;
    }

    private static String entry(int key, int entry) {
        return "items\0e%02d".formatted(entry)
                + (entry == 13 ? " deleted" : "=key " + key + " entry " + entry + ".".repeat(30));
    }

    private static List<String> cellsOf(CellReader cell) {
        List<String> cells = new ArrayList<>();
        while (cell.next()) {
            String value = cell.isDeletion()
                    ? " deleted"
                    : "=" + new String(cell.array(), cell.valueStart(), cell.valueLength(), UTF_8);
            cells.add(new String(cell.copyName(), UTF_8) + value);
        }
        return cells;
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }

    private static byte[] hex(String spaced) {
        return HexFormat.of().parseHex(spaced.replace(" ", ""));
    }
}
