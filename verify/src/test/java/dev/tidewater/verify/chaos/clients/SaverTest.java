package dev.tidewater.verify.chaos.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.verify.chaos.record.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SaverTest {
    @Test
    void thereIsNothingToChooseIfNoSavepointWasCompleted(@TempDir Path directory) throws IOException {
        try (Recorder recorder = new Recorder(directory);
                JobApi api = new JobApi(List.of("http://127.0.0.1:1"), Optional.empty(), recorder)) {
            Saver saver = new Saver(api, new SplittableRandom(1), recorder);

            assertThat(saver.exportAll()).isEmpty();
            assertThat(saver.chooseOne()).isEmpty();
        }
    }
}
