package dev.tidewater.adapters.snapshots;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class DirectoryStoreTest extends OpenStoreContract {
    @Override
    String location() {
        return directory.resolve("store").toString();
    }

    @Test
    void aDirectoryThatHasVanishedIsAnEmptyStore() throws IOException {
        upload("a", 10);
        Files.move(Path.of(location()), directory.resolve("elsewhere"));
        assertThat(store.size("a")).isEmpty();
        assertThat(store.list("")).isEmpty();
        upload("b", 10);
        assertThat(store.list("")).containsExactly("b");
    }

    @Test
    void aCopyThatTakesTheDirectorysNameIsAnotherPlace() throws IOException {
        Path original = Path.of(location());
        String place = store.place();
        upload("a", 10);
        assertThat(store.place()).isEqualTo(place);

        Path aside = Files.move(original, directory.resolve("aside"));
        Files.copy(aside, original, StandardCopyOption.COPY_ATTRIBUTES);
        assertThat(store.place()).isNotEqualTo(place);

        Files.delete(original);
        Files.move(aside, original);
        assertThat(store.place()).isEqualTo(place);
    }

    @Test
    void sweepsAbandonedUploadsButNotLiveOnes() throws IOException {
        Path uploads = Path.of(location(), "_uploads");
        Path live = Files.createFile(uploads.resolve("live"));
        Files.setLastModifiedTime(Files.createFile(uploads.resolve("dead")), FileTime.fromMillis(0));
        assertThatIOException().isThrownBy(() -> store.upload("missing", disk, 1));
        store.list("");
        assertThat(uploads.toFile().listFiles()).containsExactly(live.toFile());
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void letsGoOfAFileThatAnotherNodeDeleted() throws IOException {
        upload("a", 10);
        store.read("a", 0, 1);
        assertThat(holdsAnyObject()).isTrue();
        Files.delete(Path.of(location(), "a"));
        await().atMost(Duration.ofSeconds(30)).ignoreExceptions().until(() -> !holdsAnyObject());
    }

    private boolean holdsAnyObject() throws IOException {
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
            for (Path descriptor : descriptors.toList()) {
                if (Files.isSymbolicLink(descriptor)
                        && Files.readSymbolicLink(descriptor).startsWith(location())) {
                    return true;
                }
            }
            return false;
        }
    }
}
