package dev.tidewater.bench.load;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.apache.kafka.clients.admin.LogDirDescription;
import org.junit.jupiter.api.Test;

class BrokersTest {
    @Test
    void onlyANearlyFullDiskEndsTheRun() {
        assertThatCode(withFree(5_000_000_000L)::requireRoom).doesNotThrowAnyException();
        assertThatThrownBy(withFree(900_000_000)::requireRoom)
                .hasMessageContaining("broker 7 has only 900 MB free in /data");
    }

    private static Brokers.Disks withFree(long bytes) {
        return new Brokers.Disks(Map.of(7, Map.of("/data", new LogDirDescription(null, Map.of(), 32L << 30, bytes))));
    }
}
