package dev.tidewater.engine.worker.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.MapSpec;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.worker.cache.CachedKey;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Of a key's events in one commit, the journal needs only the last of those in a row that write the same cells. */
class SupersededWritesTest {
    private final MapSpec<String, String> map = new MapSpec<>("m", Codecs.STRING, Codecs.STRING);
    private final OneCommit commit = new OneCommit();
    private final CachedKey key = commit.newKey("k");

    @Test
    void theSameCellsAreOverwritten() {
        write("a=1", "b=22");
        write("a=33", "b=4");

        assertThat(journaled()).containsExactly("a=33", "b=4");
    }

    @Test
    void otherCellsOfTheSameSizeAreNot() {
        write("a=1", "b=1");
        write("a=2", "c=2");
        write("a=3", "b=3");

        assertThat(journaled()).containsExactly("a=1", "b=1", "a=2", "c=2", "a=3", "b=3");
    }

    @Test
    void aGroupOfTheSameSizeIsOverwrittenOnlyIfNoneOfItsCellsIsLost() {
        write("a=1", "b=1");
        write("a=222222");
        write("a=3", "b=3");

        assertThat(journaled()).containsExactly("a=1", "b=1", "a=3", "b=3");
    }

    private void write(String... entries) {
        commit.accept(key, context -> {
            for (String entry : entries) {
                context.state(map).put(entry.substring(0, 1), entry.substring(2));
            }
        });
    }

    private List<String> journaled() {
        byte[] bytes = commit.changes.drain();
        List<String> entries = new ArrayList<>();
        for (Groups group = new Groups().reset(bytes, 0, bytes.length); group.next(); ) {
            for (CellReader cell = new CellReader().reset(group); cell.next(); ) {
                entries.add((char) cell.name()[cell.nameLength() - 1] + "="
                        + new String(cell.array(), cell.valueStart(), cell.valueLength(), StandardCharsets.UTF_8));
            }
        }
        return entries;
    }
}
