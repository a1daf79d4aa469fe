package dev.tidewater.adapters.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StealMeterTest {
    @Test
    void stolenTimeIsAShareOfWhatTheMachineWantedAndNotOfItsIdleCores(@TempDir Path directory) throws IOException {
        Path stat = Files.writeString(directory.resolve("stat"), "cpu  100 0 100 9000 5 0 0 0 0 0\ncpu0 1 2 3\n");
        StealMeter meter = new StealMeter(stat, 0);
        assertThat(meter.takeNanos(1_000)).isZero();

        Files.writeString(stat, "cpu  150 0 105 9900 5 0 0 45 0 0\n");
        assertThat(meter.takeNanos(2_000)).isEqualTo(450);

        Files.delete(stat);
        assertThat(meter.takeNanos(3_000)).isZero();
    }
}
