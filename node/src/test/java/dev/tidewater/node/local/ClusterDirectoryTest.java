package dev.tidewater.node.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.tidewater.adapters.snapshots.Stores;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.setup.JobChoice;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterDirectoryTest {
    @TempDir
    Path root;

    @Test
    void inADirectoryThatOthersMayEnterThePartsAreClosed() throws IOException {
        ClusterDirectory directory = new ClusterDirectory(withMode(root, "rwxr-xr-x"));
        withMode(Files.createDirectory(directory.store()), "rwxr-xr-x");

        directory.locked(() -> true);

        assertThat(modeOf(root)).isEqualTo("rwxr-xr-x");
        assertThat(modeOf(directory.store())).isEqualTo("rwx------");
        assertThat(modeOf(directory.kafka())).isEqualTo("rwx------");
    }

    @Test
    void aDirectoryThatAnybodyMayWriteToIsRefused() throws IOException {
        ClusterDirectory directory = new ClusterDirectory(withMode(root, "rwxrwxrwx"));

        assertThatThrownBy(() -> directory.locked(() -> true)).hasMessageContaining("chmod o-w");
    }

    @Test
    void aNewStoreElsewhereIsClosedToo() throws IOException {
        Stores.open(root.resolve("elsewhere").toString()).close();

        assertThat(modeOf(root.resolve("elsewhere"))).isEqualTo("rwx------");
    }

    @Test
    void aDirectoryThatAnybodyCanSwapForAnotherIsRefused() throws IOException {
        ClusterDirectory directory =
                new ClusterDirectory(withMode(root, "rwxrwxrwx").resolve("cluster"));

        KnownBug.expectFailure(
                "E10",
                "Expecting code to raise a throwable",
                () -> assertThatThrownBy(() -> directory.locked(() -> true)).isInstanceOf(ProblemException.class));
    }

    @Test
    void inADirectoryThatOthersMayEnterTheyCannotReadTheRecord() throws IOException {
        ClusterDirectory directory = new ClusterDirectory(withMode(root, "rwxr-xr-x"));
        assumeThat(modeOf(Files.createFile(root.resolve("plain"))))
                .as("what the umask allows")
                .endsWith("r--");

        Blueprint blueprint = new Blueprint(
                JobChoice.NONE,
                1,
                0,
                1,
                1,
                Optional.empty(),
                false,
                Optional.empty(),
                List.of(),
                Optional.empty(),
                List.of(),
                List.of(),
                LocalSecurity.NONE);
        directory.locked(() -> {
            directory.write(new ClusterRecord(ClusterRecord.FORMAT, blueprint, "lib", "", List.of(), List.of()));
            return true;
        });
        String mode = modeOf(root.resolve("cluster.json"));

        KnownBug.expectFailure("E11", "r--", () -> assertThat(mode).endsWith("---"));
    }

    private static Path withMode(Path path, String mode) throws IOException {
        return Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(mode));
    }

    private static String modeOf(Path path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }
}
