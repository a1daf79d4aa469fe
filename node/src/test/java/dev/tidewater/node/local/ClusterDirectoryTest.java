package dev.tidewater.node.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.adapters.snapshots.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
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

    private static Path withMode(Path path, String mode) throws IOException {
        return Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(mode));
    }

    private static String modeOf(Path path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }
}
