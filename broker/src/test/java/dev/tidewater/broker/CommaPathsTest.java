package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommaPathsTest {
    @TempDir
    Path root;

    @Test
    void aNewDirectoryWithACommaIsRefusedUnlessItsLogsAreElsewhere() {
        assertThatThrownBy(() -> check(Optional.empty())).hasMessageContainingAll("comma", "Give a --dir without one");
        assertThatCode(() -> check(Optional.of(root + "/elsewhere"))).doesNotThrowAnyException();
    }

    @Test
    void aBrokerWithScatteredDataStartsOnlyWithAllOfIt() throws IOException {
        for (String piece : List.of("kafka", "first/one/log")) {
            Files.createFile(Files.createDirectories(root.resolve(piece)).resolve("meta.properties"));
        }
        String advised = root + "/kafka,START/one/log";

        assertThatThrownBy(() -> check(Optional.empty())).hasMessageContaining("'log.dirs=" + advised + "'");
        for (String wrong : List.of(root + "/kafka", advised.replace("START", root + "/second"))) {
            assertThatThrownBy(() -> check(Optional.of(wrong))).hasMessageContaining("delete none");
        }
        assertThatCode(() -> check(Optional.of(advised.replace("START", root + "/first"))))
                .doesNotThrowAnyException();
    }

    private void check(Optional<String> given) {
        CommaPaths.check(root.resolve("kafka,one/log"), given);
    }
}
