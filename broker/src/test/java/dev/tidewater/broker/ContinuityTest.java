package dev.tidewater.broker;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ContinuityTest {
    private static final Voter NODE = new Voter(1, "127.0.0.1", 9093);

    @TempDir
    Path directory;

    @TempDir
    Path memory;

    private Disk disk;
    private Continuity continuity;
    private Path ticks;

    @BeforeEach
    void formatTheDisk() throws IOException {
        disk = formatted(directory);
        continuity = new Continuity(NODE, disk, memory);
        ticks = disk.logs().resolve("tidewater.ticks");
    }

    @Test
    void aDiskThatWasLeftAloneIsProvenUntilItIsForgotten() throws IOException {
        assertThat(continuity.isProven()).isFalse();
        run();
        assertThat(continuity.isProven()).isTrue();
        continuity.forget();
        assertThat(continuity.isProven()).isFalse();
    }

    @Test
    void nothingIsProvenAfterAReboot(@TempDir Path freshMemory) throws IOException {
        run();
        assertThat(new Continuity(NODE, disk, freshMemory).isProven()).isFalse();
    }

    @Test
    void aDiskThatIsRolledBackInPlaceByOneTickIsNotProven() throws IOException {
        byte[] snapshot;
        try (Continuity.Ticker ticker = continuity.begin()) {
            snapshot = Files.readAllBytes(ticks);
            ticker.tick();
        }
        Files.write(ticks, snapshot);
        assertThat(continuity.isProven()).isFalse();
    }

    @Test
    void aDiskThatIsRolledBackToAnEarlierAndLongerRunIsNotProven() throws IOException {
        run();
        byte[] snapshot = Files.readAllBytes(ticks);
        continuity.begin().close();
        Files.write(ticks, snapshot);
        assertThat(continuity.isProven()).isFalse();
    }

    /** Its ticks may have been copied last, long after its logs. */
    @Test
    void aCopyOfTheFilesIsNotProven() throws IOException {
        run();
        Path original = Files.move(disk.label(), directory.resolve("original"));
        Files.copy(original, disk.label(), COPY_ATTRIBUTES);
        assertThat(continuity.isProven()).isFalse();
    }

    @Test
    void aDiskThatLacksALogIsNotProven() throws IOException {
        Files.writeString(disk.logs().resolve("replication-offset-checkpoint"), "0\n1\nevents 0 10\n");
        Path events = addLog(disk, "events-0");
        run();
        assertThat(continuity.isProven()).isTrue();
        Utils.delete(events.toFile());
        assertThat(continuity.isProven()).isFalse();
    }

    @Test
    void aDiskThatLacksTheQuorumsLogIsNotProven() throws IOException {
        run();
        Utils.delete(disk.logs().resolve(LogId.QUORUM.name()).toFile());
        assertThat(continuity.isProven()).isFalse();
    }

    @Test
    void aDiskThatWasChangedLongAfterTheLastTickIsNotProven() throws IOException {
        run();
        Files.setLastModifiedTime(ticks, FileTime.from(Instant.now().minusSeconds(60)));
        addLog(disk, "events-0");
        assertThat(continuity.isProven()).isFalse();
    }

    @Test
    void aRunOnAnotherDiskEndsTheProofButAnotherNodeDoesNot(@TempDir Path elsewhere) throws IOException {
        run();
        Disk other = formatted(elsewhere);
        new Continuity(new Voter(2, "127.0.0.1", 9094), other, memory).begin().close();
        assertThat(continuity.isProven()).isTrue();
        new Continuity(NODE, other, memory).begin().close();
        assertThat(continuity.isProven()).isFalse();
    }

    @Test
    void theProofOfADeletedDiskIsRemovedAtAnyNodesStart(@TempDir Path elsewhere) throws IOException {
        Disk deleted = formatted(elsewhere);
        new Continuity(new Voter(2, "127.0.0.1", 9094), deleted, memory).begin().close();
        Utils.delete(deleted.logs().toFile());
        run();
        assertThat(memory.toFile().list()).hasSize(1);
    }

    @Test
    void withoutSharedMemoryANodeRunsUnproven() {
        Continuity without = new Continuity(NODE, disk, memory.resolve("absent"));
        without.forget();
        without.keepProving();
        assertThat(without.isProven()).isFalse();
    }

    private static Disk formatted(Path directory) throws IOException {
        Disk disk = new Disk(directory);
        Files.createDirectories(disk.logs());
        Files.writeString(disk.label(), "node.id=1");
        addLog(disk, LogId.QUORUM.name());
        return disk;
    }

    private static Path addLog(Disk disk, String name) throws IOException {
        Path log = Files.createDirectories(disk.logs().resolve(name));
        Files.createFile(log.resolve("00000000000000000000.log"));
        return log;
    }

    private void run() throws IOException {
        try (Continuity.Ticker ticker = continuity.begin()) {
            ticker.tick();
        }
    }
}
