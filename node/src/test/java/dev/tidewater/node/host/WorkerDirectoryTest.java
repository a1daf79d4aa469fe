package dev.tidewater.node.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidewater.engine.protocol.LastCall;
import dev.tidewater.engine.worker.call.CallTrace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerDirectoryTest {
    private static final byte[] BYTES = {1, 2, 3};

    @TempDir
    Path parent;

    @Test
    void aWriteMakesADeletedDirectoryAgainAndLocksIt() throws IOException {
        Path directory = parent.resolve("w1");
        try (WorkerDirectory disk = WorkerDirectory.take(directory, Long.MAX_VALUE)) {
            deleteUnused(directory);

            disk.write("a", 0, BYTES, 3);

            assertThat(directory.resolve("runs/a")).hasBinaryContent(BYTES);
            // Within one process, this is how a lock that is held shows.
            assertThatThrownBy(() -> WorkerDirectory.take(directory, Long.MAX_VALUE))
                    .isInstanceOf(OverlappingFileLockException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theNextProcessKnowsWhetherTheLastRanOutOfMemory(boolean ranOut) throws IOException {
        try (WorkerDirectory disk = WorkerDirectory.take(parent, Long.MAX_VALUE)) {
            ByteBuffer memory = disk.mapLastCall();
            new CallTrace(memory).beginTerm("instance", "build", 1);
            // As it does when it enters a call for a record.
            memory.putInt(0, 1);
            if (ranOut) {
                // As the launcher's hook does.
                Files.createFile(parent.resolve("out-of-memory"));
            }
        }

        try (WorkerDirectory disk = WorkerDirectory.take(parent, Long.MAX_VALUE)) {
            assertThat(new CallTrace(disk.mapLastCall()).lastCall("build"))
                    .map(LastCall::exhausted)
                    .contains(ranOut);
            assertThat(parent.resolve("out-of-memory")).doesNotExist();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"runs", "warm-up"})
    void aDirectoryInWhichSomebodyElseKeepsFilesIsRefused(String part) throws IOException {
        Files.write(Files.createDirectory(parent.resolve(part)).resolve("notes.txt"), BYTES);

        assertThatThrownBy(() -> WorkerDirectory.take(parent, Long.MAX_VALUE)).hasMessageContaining("another --dir");
        assertThat(parent.resolve("lock")).doesNotExist();
    }

    @Test
    void aWorkersOwnFilesAreTakenOverUnlessAStoreHasBeenPutAmongThem() throws IOException {
        try (WorkerDirectory disk = WorkerDirectory.take(parent, Long.MAX_VALUE)) {
            disk.write("savepoint.a.t1.r1.run", 0, BYTES, 3);
        }
        WorkerDirectory.take(parent, Long.MAX_VALUE).close();
        Files.write(parent.resolve("runs/savepoint.a.manifest"), BYTES);

        assertThatThrownBy(() -> WorkerDirectory.take(parent, Long.MAX_VALUE)).hasMessageContaining("another --dir");
    }

    @Test
    void aStoreMayNotLieWhereTheWorkerDeletesFiles() throws IOException {
        Path directory = Files.createDirectory(parent.resolve("data"));
        Path link = Files.createSymbolicLink(parent.resolve("link"), directory);

        WorkerDirectory.requireApart(directory, link.resolve("store").toString());
        assertThatThrownBy(() -> WorkerDirectory.requireApart(
                        directory, link.resolve("runs").toString()))
                .hasMessageContaining("another --dir");
    }

    /** A worker lists its files before each term, and would otherwise never join again. */
    @Test
    void aDeletedDirectoryIsListedAsEmpty() throws IOException {
        try (WorkerDirectory disk = WorkerDirectory.take(parent, Long.MAX_VALUE)) {
            Files.delete(parent.resolve("runs"));

            assertThat(disk.list()).isEmpty();
        }
    }

    @Test
    void nothingIsWrittenUnderAMountThatHasVanished() throws IOException {
        Path memory = Path.of("/dev/shm");
        assumeTrue(Files.isWritable(memory) && !Files.getFileStore(memory).equals(Files.getFileStore(parent)));
        Path volume = Files.createTempDirectory(memory, "tidewater-");
        Path mountPoint = Files.createSymbolicLink(parent.resolve("mount"), volume);
        try (WorkerDirectory disk = WorkerDirectory.take(mountPoint, Long.MAX_VALUE)) {
            Files.delete(mountPoint);
            Files.createDirectory(mountPoint);

            assertThatThrownBy(() -> disk.write("a", 0, BYTES, 3))
                    .hasMessageContaining("mount that again or restart this worker");
            assertThat(mountPoint).isEmptyDirectory();
        } finally {
            deleteUnused(volume);
        }
    }

    private static void deleteUnused(Path directory) throws IOException {
        Files.delete(directory.resolve("runs"));
        Files.delete(directory.resolve("lock"));
        Files.delete(directory);
    }
}
