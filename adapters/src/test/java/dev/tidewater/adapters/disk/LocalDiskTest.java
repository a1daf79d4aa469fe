package dev.tidewater.adapters.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalDiskTest {
    private static final byte[] BYTES = {1, 2, 3};

    @AutoClose
    private final LocalDisk disk;

    LocalDiskTest(@TempDir Path directory) throws IOException {
        disk = new LocalDisk(directory.resolve("disk"));
    }

    @Test
    void readsWhatWasWrittenAndHolesAsZeros() throws IOException {
        byte[] large = new byte[300_000];
        new Random(1).nextBytes(large);
        disk.write("a", 10, large, large.length);
        disk.write("a", 1, BYTES, 2);
        assertThat(disk.read("a", 0, 5)).containsExactly(0, 1, 2, 0, 0);
        assertThat(disk.read("a", 10, large.length)).isEqualTo(large);
        assertThatThrownBy(() -> disk.read("a", 11, large.length)).isInstanceOf(EOFException.class);
    }

    @Test
    void aDeletedFileIsGoneAndReadingDoesNotBringItBack() throws IOException {
        disk.write("a", 0, BYTES, 3);
        disk.write("b", 0, BYTES, 3);
        disk.delete("a");
        disk.delete("a");
        assertThatThrownBy(() -> disk.read("a", 0, 1)).isInstanceOf(NoSuchFileException.class);
        assertThat(disk.list()).containsExactly("b");
    }

    @Test
    void refusesNamesThatLeaveItsDirectory() {
        assertThatThrownBy(() -> disk.write("../a", 0, BYTES, 3)).hasMessageContaining("does not name a file");
    }

    @Test
    void interruptingOneReaderFailsNoOther() throws Exception {
        disk.write("a", 0, BYTES, 3);
        FutureTask<Void> interrupted = inBackground(() -> {
            Thread.currentThread().interrupt();
            assertThatThrownBy(() -> disk.read("a", 0, 3)).isInstanceOf(ClosedByInterruptException.class);
            Thread.interrupted();
        });
        do {
            assertThat(disk.read("a", 0, 3)).isEqualTo(BYTES);
        } while (!interrupted.isDone());
        interrupted.get();
    }

    @Test
    void readsThatRaceWithADeleteNeverKeepTheFileAlive() throws Exception {
        FutureTask<Void> deleter = inBackground(() -> {
            disk.write("a", 0, BYTES, 3);
            disk.delete("a");
            assertThatThrownBy(() -> disk.read("a", 0, 3)).isInstanceOf(NoSuchFileException.class);
        });
        while (!deleter.isDone()) {
            try {
                assertThat(disk.read("a", 0, 3)).isEqualTo(BYTES);
            } catch (NoSuchFileException | EOFException _) {
                // Deleted, or not yet written.
            }
        }
        deleter.get();
    }

    private interface Step {
        void run() throws IOException;
    }

    private static FutureTask<Void> inBackground(Step step) {
        FutureTask<Void> task = new FutureTask<>(() -> {
            for (int i = 0; i < 2000; i++) {
                step.run();
            }
            return null;
        });
        Thread.ofPlatform().start(task);
        return task;
    }

    @Test
    void aBudgetCountsEarlierFilesAndWhatIsWrittenButNoHoles(@TempDir Path directory) throws IOException {
        Files.write(directory.resolve("earlier"), new byte[100]);
        try (LocalDisk limited = new LocalDisk(directory, 1000)) {
            limited.write("sparse", 1 << 20, new byte[30], 30);
            assertThat(limited.usage().orElseThrow().freeBytes()).isEqualTo(870);

            limited.delete("earlier");
            assertThat(limited.usage().orElseThrow().freeBytes()).isEqualTo(970);
        }
    }
}
