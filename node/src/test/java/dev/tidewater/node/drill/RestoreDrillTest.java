package dev.tidewater.node.drill;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreDrillTest {
    @Test
    void everyKeyOfEveryRoundIsRestored(@TempDir Path directory) throws IOException {
        assertThat(RestoreDrill.run(directory, () -> true)).isEqualTo(60_000);
    }
}
