package dev.tidewater.adapters.snapshots;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tidewater.engine.port.memory.MemoryDisk;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DownloadTest {
    private final byte[] bytes = new byte[300_000];
    private final MemoryDisk disk = new MemoryDisk();
    private final Download download = new Download("run", 7, bytes.length, disk);

    DownloadTest() {
        new Random(1).nextBytes(bytes);
    }

    @Test
    void aSecondAnswerCompletesOneThatWasCutShort() throws IOException {
        assertThatIOException().isThrownBy(() -> download.takeFrom(new ByteArrayInputStream(bytes, 0, 200_000)));

        download.takeFrom(new ByteArrayInputStream(bytes));

        assertThat(disk.read("run", 7, bytes.length)).isEqualTo(bytes);
    }

    @Test
    void aLateAnswerDoesNotBringBackADeletedFile() throws IOException {
        download.takeFrom(new ByteArrayInputStream(bytes));
        disk.delete("run");

        download.takeFrom(new ByteArrayInputStream(bytes));

        assertThat(disk.list()).isEmpty();
    }
}
