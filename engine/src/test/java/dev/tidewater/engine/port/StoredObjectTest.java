package dev.tidewater.engine.port;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.memory.MemoryStore;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StoredObjectTest {
    private static final int PART_BYTES = 4 << 20;
    private static final int STEP_BYTES = 256 << 10;

    private long fetchedBytes;

    @Test
    void partsThatAreUploadedSideBySideFetchEachByteOnce() throws IOException {
        byte[] content = new byte[4 * PART_BYTES];
        new Random(1).nextBytes(content);
        MemoryStore store = new MemoryStore() {
            @Override
            public byte[] readInBulk(String name, long position, int length) {
                fetchedBytes += length;
                return Arrays.copyOfRange(content, (int) position, (int) position + length);
            }
        };
        StoredObject object = new StoredObject(store, "object", content.length);

        for (int offset = 0; offset < PART_BYTES; offset += STEP_BYTES) {
            for (int position = offset; position < content.length; position += PART_BYTES) {
                assertThat(object.read("copy", position, STEP_BYTES))
                        .isEqualTo(Arrays.copyOfRange(content, position, position + STEP_BYTES));
            }
        }
        assertThat(fetchedBytes).isEqualTo(content.length);
    }
}
