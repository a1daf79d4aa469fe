package dev.tidewater.engine.storage.sst;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tidewater.engine.port.memory.MemoryDisk;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DraftDiskTest {
    private final MemoryDisk memory = new MemoryDisk();
    private final DraftDisk disk = new DraftDisk(memory, bytes -> {});
    private final DraftDisk.Checked file = disk.track("run");
    private final byte[] content = new byte[3000];

    DraftDiskTest() throws IOException {
        new Random(1).nextBytes(content);
        for (int position = 0; position < content.length; position += 1000) {
            disk.write("run", position, Arrays.copyOfRange(content, position, position + 1000), 1000);
        }
    }

    @Test
    void anUploadInSmallStepsReadsEachWrittenPieceOnce() throws IOException {
        for (int position = 0; position < content.length; position += 30) {
            assertThat(file.read("run", position, 30)).isEqualTo(Arrays.copyOfRange(content, position, position + 30));
        }
        assertThat(memory.reads()).isEqualTo(3);
    }

    @Test
    void aBitThatFlippedAfterTheWriteIsNeverUploaded() throws IOException {
        memory.write("run", 2500, new byte[] {(byte) (content[2500] ^ 1)}, 1);

        assertThatIOException().isThrownBy(() -> file.read("run", 0, content.length));
        assertThat(file.isDamaged()).isTrue();
    }
}
