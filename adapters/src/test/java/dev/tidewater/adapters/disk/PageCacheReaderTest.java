package dev.tidewater.adapters.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class PageCacheReaderTest {
    private static final byte[] BYTES = {1, 2, 3, 4, 5};

    private LocalDisk disk;

    @BeforeEach
    void writeAFile(@TempDir Path directory) throws IOException {
        assumeThat(Files.getFileStore(directory).type())
                .as("a file system with RWF_NOWAIT")
                .isIn("ext4", "xfs", "btrfs");
        disk = new LocalDisk(directory);
        disk.write("run", 0, BYTES, BYTES.length);
    }

    @AfterEach
    void close() {
        if (disk != null) {
            disk.close();
        }
    }

    @Test
    void itReadsOnlyAFileThatAnOrdinaryReadHasOpened() throws IOException {
        assertThat(disk.readIfCached("run", 1, 3)).isNull();

        disk.read("run", 0, 1);

        assertThat(disk.readIfCached("run", 1, 3)).containsExactly(2, 3, 4);
    }

    @Test
    void itRefusesWhatLiesOutsideTheFile() throws IOException {
        disk.read("run", 0, 1);

        assertThat(disk.readIfCached("run", 3, 3)).isNull();
        assertThat(disk.readIfCached("run", -1, 1)).isNull();
        assertThat(disk.readIfCached("run", 0, Integer.MAX_VALUE)).isNull();
    }

    @Test
    void itNeverReadsADeletedFileInPlaceOfANewOne() throws IOException {
        disk.read("run", 0, 1);

        disk.delete("run");
        disk.write("run", 0, new byte[] {9}, 1);

        assertThat(disk.readIfCached("run", 0, 1)).isNull();
        disk.read("run", 0, 1);
        assertThat(disk.readIfCached("run", 0, 1)).containsExactly(9);
    }
}
