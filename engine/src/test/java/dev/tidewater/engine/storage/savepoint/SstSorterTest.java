package dev.tidewater.engine.storage.savepoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstView;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SstSorterTest {
    private final MemoryStore store = new MemoryStore();
    private final MemoryDisk disk = new MemoryDisk();
    private final List<String> requests = new ArrayList<>();
    private boolean flipsABit;

    @Test
    void itReadsNothingBackFromTheStore() throws IOException {
        assertThat(sort()).hasSize(1);
        assertThat(requests).containsExactly("upload");
    }

    @Test
    void aFileThatTheDiskHasChangedIsNotUploaded() throws IOException {
        flipsABit = true;

        assertThatThrownBy(this::sort).hasMessageContaining("check the disk");
        assertThat(store.list("")).isEmpty();
    }

    private List<SstView> sort() throws IOException {
        CellWriter cell = new CellWriter();
        cell.add(CellNames.startOf("a"), 2, new byte[1], 0, 1);
        try (SstSorter sorter = new SstSorter(disk, watchedStore(), 4096, 1 << 20, () -> "run")) {
            sorter.add(0, ColumnFamily.VALUES, new byte[] {1}, cell.array(), 0, cell.size());
            return sorter.upload(0);
        }
    }

    private ObjectStore watchedStore() {
        return (ObjectStore) Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    requests.add(method.getName());
                    if (flipsABit) {
                        disk.write("run", 3, new byte[] {(byte) (disk.read("run", 3, 1)[0] ^ 1)}, 1);
                    }
                    try {
                        return method.invoke(store, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }
}
