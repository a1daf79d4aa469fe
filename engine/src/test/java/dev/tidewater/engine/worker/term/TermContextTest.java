package dev.tidewater.engine.worker.term;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.worker.migration.ManualLoop;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class TermContextTest implements Tasks {
    private static final byte PLAIN = 1;
    private static final byte DENSE = 3;

    private final MemoryDisk disk = new MemoryDisk();

    @Test
    void aTermWritesNoDenseBlockUntilItHearsOfLevel4() throws IOException {
        TermContext term = openAt(3);
        assertThat(kindOfFirstBlock(term, "at-first")).isEqualTo(PLAIN);

        term.raiseLevelTo(3);
        assertThat(kindOfFirstBlock(term, "still")).isEqualTo(PLAIN);

        term.raiseLevelTo(4);
        assertThat(kindOfFirstBlock(term, "raised")).isEqualTo(DENSE);
    }

    @Test
    void oneThatBeginsAtLevel4WritesThemAtOnce() throws IOException {
        assertThat(kindOfFirstBlock(openAt(4), "run")).isEqualTo(DENSE);
    }

    private TermContext openAt(int level) {
        return TermContext.open(
                new Ports(new ManualLoop(), null, null, this, disk, new MemoryStore(), new Random(1)),
                Settings.DEFAULTS,
                new JobTopology("job", List.of(), List.of(), 0, level, 0),
                new Admission(new Term(1), 0, null, 0, 0, 0, TopicId.UNKNOWN),
                null);
    }

    private byte kindOfFirstBlock(TermContext term, String name) throws IOException {
        Random random = new Random(1);
        CellWriter cells = new CellWriter();
        for (int entry = 0; entry < 255; entry++) {
            byte[] value = new byte[7];
            random.nextBytes(value);
            cells.add(new byte[] {'m', 0, (byte) entry}, 3, value, 0, value.length);
        }
        ByteWriter section = new ByteWriter(0);
        byte[] key = {1};
        Groups.write(section, Keys.hash(key), key, cells);
        term.localFiles().files().fold(name, ColumnFamily.ENTRIES, Slice.ALL, List.of(section.toArray()));
        return disk.bytesOf(name)[0];
    }

    @Override
    public <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then) {}
}
