package dev.tidewater.adapters.snapshots;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tidewater.adapters.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What every store must do. */
abstract class StoreContract {
    @TempDir
    Path directory;

    @AutoClose
    LocalDisk disk;

    @AutoClose
    OpenStore store;

    /** Where this test's store is: empty at first, and the same on each call. */
    abstract String location();

    @BeforeEach
    void open() throws IOException {
        disk = new LocalDisk(directory.resolve("disk"));
        store = Stores.open(location());
    }

    @Test
    void anotherNodeReadsAnyPartOfAnUpload() throws IOException {
        byte[] bytes = upload("run-1.a", 300_000);
        try (OpenStore other = Stores.open(location())) {
            assertThat(other.read("run-1.a", 0, bytes.length)).isEqualTo(bytes);
            assertThat(other.read("run-1.a", 1000, 7)).isEqualTo(Arrays.copyOfRange(bytes, 1000, 1007));
            assertThat(other.read("run-1.a", 299_999, 1)).containsExactly(bytes[299_999]);
            assertThat(other.read("run-1.a", 5, 0)).isEmpty();
        }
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

    byte[] upload(String name, int size) throws IOException {
        byte[] bytes = new byte[size];
        new Random(size).nextBytes(bytes);
        disk.write(name, 0, bytes, size);
        store.upload(name, disk, size);
        return bytes;
    }
}
