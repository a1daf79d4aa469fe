package dev.tidewater.adapters.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class PageCacheEvictorTest {
    private static final int HALF = 4 << 20;

    private final byte[] content = new byte[2 * HALF];
    private final Path file;

    PageCacheEvictorTest(@TempDir Path directory) throws IOException {
        new Random(1).nextBytes(content);
        file = Files.write(directory.resolve("run"), content, StandardOpenOption.CREATE, StandardOpenOption.SYNC);
    }

    @Test
    void whenMemoryIsShortItDropsWhatTheCopyHasPassedAndNothingElse() throws IOException {
        assumeFalse(Files.getFileStore(file).type().equals("tmpfs"), "such files are only in memory");

        new PageCacheEvictor(() -> true).evictUpTo(file, HALF);

        assertThat(isCached(0)).isFalse();
        assertThat(isCached(HALF)).isTrue();
        assertThat(file).hasBinaryContent(content);
    }

    @Test
    void whileMemoryIsFreeItDropsNothing() throws IOException {
        new PageCacheEvictor(() -> false).evictUpTo(file, HALF);

        assertThat(isCached(0)).isTrue();
    }

    @Test
    void aFileThatHasBeenDeletedStaysSo() throws IOException {
        Files.delete(file);

        new PageCacheEvictor(() -> true).evictUpTo(file, HALF);

        assertThat(file).doesNotExist();
    }

    private boolean isCached(long position) throws IOException {
        try (FileChannel channel = FileChannel.open(file);
                Arena arena = Arena.ofConfined()) {
            return channel.map(FileChannel.MapMode.READ_ONLY, position, HALF, arena)
                    .isLoaded();
        }
    }
}
