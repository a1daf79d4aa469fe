package dev.tidewater.node.drill;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class HistoryDrillTest {
    @Test
    void everyRoundReadsTheWholeMap() throws IOException {
        assertThat(HistoryDrill.run(() -> true) / 1_500 / 2_000).isEqualTo(27);
    }
}
