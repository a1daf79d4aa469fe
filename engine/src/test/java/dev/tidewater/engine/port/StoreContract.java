package dev.tidewater.engine.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tidewater.engine.port.memory.MemoryDisk;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What every store must do: the real ones, the one in memory, and the simulator's. */
public abstract class StoreContract {
    protected final Disk disk = new MemoryDisk();
    protected ObjectStore store;

    /** One more node's view of this test's store, which is empty at first. */
    protected abstract ObjectStore connect() throws IOException;

    @BeforeEach
    void open() throws IOException {
        store = connect();
    }

    @Test
    void anotherNodeReadsAnyPartOfAnUpload() throws IOException {
        byte[] bytes = upload("run-1.a", 300_000);
        ObjectStore other = connect();
        assertThat(other.read("run-1.a", 0, bytes.length)).isEqualTo(bytes);
        assertThat(other.read("run-1.a", 1000, 7)).isEqualTo(Arrays.copyOfRange(bytes, 1000, 1007));
        assertThat(other.read("run-1.a", 299_999, 1)).containsExactly(bytes[299_999]);
        assertThat(other.read("run-1.a", 5, 0)).isEmpty();
    }

    @Test
    void aDownloadPutsAStretchAtItsPlaceInTheLocalFile() throws IOException {
        byte[] bytes = upload("run", 400_000);
        Disk other = new MemoryDisk();

        store.download("run", 1000, 300_000, other);

        assertThat(other.read("run", 0, 1000)).containsOnly(0);
        assertThat(other.read("run", 1000, 300_000)).isEqualTo(Arrays.copyOfRange(bytes, 1000, 301_000));
        assertThatIOException().isThrownBy(() -> other.read("run", 301_000, 1));
        assertThatIOException().isThrownBy(() -> store.download("run", 399_999, 2, other));
        assertThatIOException().isThrownBy(() -> store.download("missing", 0, 1, other));
    }

    @Test
    void aLargeObjectArrivesIntact() throws IOException {
        byte[] bytes = upload("large", (40 << 20) + 17);
        assertThat(Arrays.equals(store.read("large", 0, bytes.length), bytes)).isTrue();
    }

    @Test
    void anObjectIsACopyOfOnlyTheFirstBytes() throws IOException {
        disk.write("a", 0, new byte[] {1, 2, 3}, 3);
        store.upload("a", disk, 2);
        disk.write("a", 0, new byte[] {9}, 1);
        assertThat(store.read("a", 0, 2)).containsExactly(1, 2);
        assertThatIOException().isThrownBy(() -> store.read("a", 0, 3));
        assertThatIOException().isThrownBy(() -> store.read("a", 2, 1));
    }

    @Test
    void anUploadMayBeEmptyOrRepeated() throws IOException {
        upload("empty", 0);
        upload("twice", 10);
        byte[] bytes = upload("twice", 10);
        assertThat(store.list("")).containsExactly("empty", "twice");
        assertThat(store.read("twice", 0, 10)).isEqualTo(bytes);
    }

    @Test
    void aFailedUploadLeavesNoObject() throws IOException {
        disk.write("short", 0, new byte[200_000], 200_000);
        assertThatIOException().isThrownBy(() -> store.upload("short", disk, 300_000));
        assertThatIOException().isThrownBy(() -> store.upload("short", disk, 40 << 20));
        assertThat(store.list("")).isEmpty();
    }

    @Test
    void aCopyOutlivesItsOriginal() throws IOException {
        byte[] bytes = upload("original", (9 << 20) + 5);
        List<String> copies = List.of("copy-1", "copy-2", "copy-3");
        store.copy("original", "copy-1", bytes.length);
        store.copy("original", "copy-2", bytes.length);
        store.copyFrom(connect(), "original", "copy-3", bytes.length);
        store.delete("original");

        assertThat(store.list("")).isEqualTo(copies);
        for (String copy : copies) {
            assertThat(Arrays.equals(store.read(copy, 0, bytes.length), bytes)).isTrue();
        }
    }

    @Test
    void anObjectThatIsMissingOrOfAnotherLengthIsNotCopied() throws IOException {
        upload("short", 10);

        assertThatIOException()
                .isThrownBy(() -> store.copy("absent", "copy", 10))
                .withMessageContaining("absent");
        assertThatIOException()
                .isThrownBy(() -> store.copy("short", "copy", 11))
                .withMessageContaining("has 10 bytes, not 11");
        assertThat(store.list("")).containsExactly("short");
    }

    @Test
    void listsByPrefixAndDeletes() throws IOException {
        for (String name : List.of("a-1", "a-2", "a-3", "b-1")) {
            upload(name, 10);
        }
        store.read("a-2", 0, 1);
        store.delete("a-2");
        store.delete("a-2");
        assertThat(store.list("a-")).containsExactly("a-1", "a-3");
        assertThatIOException().isThrownBy(() -> store.read("a-2", 0, 1)).withMessageContaining("a-2");
    }

    @Test
    void deletesManyAtOnceThoughSomeAreMissing() throws IOException {
        for (String name : List.of("a-1", "a-2", "a-3")) {
            upload(name, 10);
        }
        store.deleteAll(List.of());
        store.deleteAll(List.of("a-1", "absent", "a-3"));
        assertThat(store.list("")).containsExactly("a-2");
    }

    @Test
    void knowsEachObjectsLengthAndWhatIsAbsent() throws IOException {
        upload("a.1", 10);
        upload("a.10", 0);
        upload("b", 3);
        assertThat(store.sizes("a.")).containsExactly(Map.entry("a.1", 10L), Map.entry("a.10", 0L));
        assertThat(store.size("a.1")).hasValue(10);
        assertThat(store.size("a.10")).hasValue(0);
        assertThat(store.size("a")).isEmpty();
        assertThat(store.location()).isNotBlank();
    }

    /** Markers rest on this. */
    @Test
    void lengthsAndListingsShowAtOnceWhatAnotherNodeHasDone() throws IOException {
        ObjectStore other = connect();
        assertThat(other.size("a")).isEmpty();
        upload("a", 10);
        assertThat(other.size("a")).hasValue(10);
        other.read("a", 0, 1);
        store.delete("a");
        assertThat(other.size("a")).isEmpty();
        assertThat(other.list("")).isEmpty();
    }

    /** This is how a run that was cut short is mended. */
    @Test
    void anUploadReplacesAnObjectOfAnotherLength() throws IOException {
        upload("a", 20);
        upload("a", 5);
        assertThat(store.size("a")).hasValue(5);
        byte[] bytes = upload("a", 10);
        assertThat(store.read("a", 0, 10)).isEqualTo(bytes);
    }

    protected byte[] upload(String name, int size) throws IOException {
        byte[] bytes = new byte[size];
        new Random(size).nextBytes(bytes);
        disk.write(name, 0, bytes, size);
        store.upload(name, disk, size);
        return bytes;
    }
}
