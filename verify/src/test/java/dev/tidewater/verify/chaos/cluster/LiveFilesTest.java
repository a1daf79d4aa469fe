package dev.tidewater.verify.chaos.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LiveFilesTest {
    private static final byte[] GOOD = new byte[4_096];

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyFileIsGoodOnceTheFaultHasEnded(boolean isUploadedAgain, @TempDir Path directory) throws IOException {
        List<Path> files = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            files.add(Files.write(directory.resolve("run" + i), GOOD));
        }

        Repair repair = LiveFiles.flipBits(directory, new SplittableRandom(1));
        int damaged = 0;
        for (Path file : files) {
            damaged += Arrays.equals(Files.readAllBytes(file), GOOD) ? 0 : 1;
            if (isUploadedAgain) {
                Files.write(file, GOOD);
            }
        }
        repair.run();

        assertThat(damaged).isPositive();
        assertThat(files).allSatisfy(file -> assertThat(file).hasBinaryContent(GOOD));
    }
}
