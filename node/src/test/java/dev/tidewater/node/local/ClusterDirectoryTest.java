package dev.tidewater.node.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.tidewater.adapters.snapshots.Stores;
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

        assertThatThrownBy(() -> directory.locked(() -> true))
                .isInstanceOf(ProblemException.class)
                .hasMessageContaining("every user may write to " + root + ",");

        withMode(root, "rwxr-xr-x");
        assertThat(directory.locked(() -> true)).isTrue();
    }

    @Test
    void soIsOneThatIsFurtherDownOrReachedThroughALink() throws IOException {
        Path open = withMode(Files.createDirectory(root.resolve("open")), "rwxrwxrwx");
        Path link = Files.createSymbolicLink(root.resolve("link"), Files.createDirectory(open.resolve("mine")));

        for (Path place : List.of(open.resolve("a/b/cluster"), link.resolve("cluster"))) {
            assertThatThrownBy(() -> new ClusterDirectory(place).locked(() -> true))
                    .hasMessageContaining("open, and so could");
        }
    }

    @Test
    void soIsOneWhoseLinkLeadsThroughALinkThatAnybodyCanReplace() throws IOException {
        Path open = withMode(Files.createDirectory(root.resolve("open")), "rwxrwxrwx");
        Files.createSymbolicLink(open.resolve("hop"), Files.createDirectory(root.resolve("mine")));
        Path link = Files.createSymbolicLink(root.resolve("link"), Path.of("open/hop"));

        for (Path place : List.of(link, link.resolve("cluster"))) {
            assertThatThrownBy(() -> new ClusterDirectory(place).locked(() -> true))
                    .hasMessageContaining("open, and so could");
        }

        withMode(open, "rwxr-xr-x");
        assertThat(new ClusterDirectory(link.resolve("cluster")).locked(() -> true))
                .isTrue();
    }

    @Test
    void aStickyDirectoryAboveWillDo() throws IOException {
        ClusterDirectory directory = new ClusterDirectory(root.resolve("open/cluster"));
        Files.setAttribute(Files.createDirectory(root.resolve("open")), "unix:mode", Integer.parseInt("1777", 8));

        assertThat(directory.locked(() -> true)).isTrue();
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
                Optional.empty(),
                LocalSecurity.NONE);
        directory.locked(() -> {
            directory.write(new ClusterRecord(ClusterRecord.FORMAT, blueprint, "lib", "", List.of(), List.of()));
            return true;
        });
        String mode = modeOf(root.resolve("cluster.json"));

        assertThat(mode).endsWith("---");
    }

    private static Path withMode(Path path, String mode) throws IOException {
        return Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(mode));
    }

    private static String modeOf(Path path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }
}
