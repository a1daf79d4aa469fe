package dev.tidewater.adapters.snapshots;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tidewater.engine.port.memory.MemoryDisk;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MirroredStoreTest {
    /** One is read from each server first. */
    private static final List<String> NAMES = List.of("a", "b");

    private static final byte[] CONTENT = {1, 2, 3};

    private OpenStore sound;
    private OpenStore frail;
    private MirroredStore mirror;
    private boolean isDown;
    private int refusals;
    private long nanos;

    @BeforeEach
    void open(@TempDir Path directory) throws IOException {
        sound = new DirectoryStore(directory.resolve("sound"));
        frail = new DirectoryStore(directory.resolve("frail"));
        mirror = new MirroredStore(sound, refusingWhileDown(frail), () -> nanos);
    }

    @Test
    void bothServersGetEveryObjectAndEveryDeletion() throws IOException {
        uploadAll();
        mirror.delete("a");

        assertThat(sound.list("")).containsExactly("b");
        assertThat(frail.list("")).containsExactly("b");
    }

    @Test
    void everythingWorksWhileAServerIsDownWhichIsAskedOnlyOnce() throws IOException {
        isDown = true;
        uploadAll();

        assertHasAll();
        assertThat(refusals).isOne();
    }

    @Test
    void aServerThatComesBackEmptyHidesNothingAndGetsNewObjects() throws IOException {
        isDown = true;
        uploadAll();
        isDown = false;
        nanos += MirroredStore.REST.toNanos();

        upload("c");
        assertThat(frail.list("")).containsExactly("c");
        assertHasAll();
    }

    @Test
    void aRequestThatNeitherServerTakesFails() {
        isDown = true;

        assertThatIOException().isThrownBy(() -> mirror.read("missing", 0, 1));
    }

    @Test
    void anOddNumberOfServersCannotBeMirrored() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> S3Location.parse("s3://state?mirrored&endpoint=http://a,http://b,http://c"))
                .withMessageContaining("an even number of endpoints");
    }

    private void assertHasAll() throws IOException {
        assertThat(mirror.list("")).containsAll(NAMES);
        for (String name : NAMES) {
            assertThat(mirror.size(name)).hasValue(CONTENT.length);
            assertThat(mirror.read(name, 0, CONTENT.length)).isEqualTo(CONTENT);
        }
    }

    private void uploadAll() throws IOException {
        for (String name : NAMES) {
            upload(name);
        }
    }

    private void upload(String name) throws IOException {
        MemoryDisk disk = new MemoryDisk();
        disk.write(name, 0, CONTENT, CONTENT.length);
        mirror.upload(name, disk, CONTENT.length);
    }

    private OpenStore refusingWhileDown(OpenStore store) {
        return (OpenStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {OpenStore.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("equals")) {
                        return System.identityHashCode(proxy) == System.identityHashCode(arguments[0]);
                    }
                    if (isDown) {
                        refusals++;
                        throw new IOException("down");
                    }
                    try {
                        return method.invoke(store, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }
}
