package dev.tidewater.adapters.snapshots;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpreadStoreTest {
    @Test
    void messagesNameOnlyTheFirstOfManyServers(@TempDir Path directory) throws IOException {
        List<OpenStore> shares = new ArrayList<>();
        for (int share = 0; share < 10; share++) {
            shares.add(new DirectoryStore(directory.resolve("share" + share)));
        }
        try (SpreadStore store = new SpreadStore(shares)) {
            assertThat(store.location())
                    .contains("share2")
                    .doesNotContain("share3")
                    .endsWith(" and 7 more");
        }
    }
}
