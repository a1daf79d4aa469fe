package dev.tidewater.node.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import dev.tidewater.node.http.Request;
import dev.tidewater.node.http.Response;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class MonitorTest {
    private final List<Runnable> loop = new ArrayList<>();
    private Duration time = Duration.ZERO;
    private final Monitor monitor = new Monitor(loop::add, () -> time.toNanos());

    @Test
    void aNodeIsUnhealthyOnlyWhileItsLoopHasBeenStuckForLong() {
        assertThat(get("/v1/health").code()).isEqualTo(200);
        time = Duration.ofSeconds(20);
        assertThat(get("/v1/health").code()).isEqualTo(200);
        time = Duration.ofSeconds(40);
        assertThat(get("/v1/health").code()).isEqualTo(503);

        loop.removeFirst().run();
        assertThat(get("/v1/health").code()).isEqualTo(200);
    }

    @Test
    void aStuckNodeCanStillBeScrapedAndSaysThatItIsStuck() {
        monitor.watchWorker(List.of(), Optional::empty);
        monitor.joinedWhen(() -> true);
        assertThat(monitor.hasJoined()).isTrue();
        get("/v1/health");
        time = Duration.ofSeconds(45);

        assertThat(new String(get("/metrics").body(), UTF_8))
                .contains("tidewater_engine_stalled_seconds 45.0", "jvm_memory_used_bytes");
        assertThat(monitor.hasJoined()).isFalse();
        assertThat(loop).as("questions waiting for the loop").hasSize(1);
    }

    private Response get(String path) {
        return monitor.routes().stream()
                .filter(route -> route.path().equals(path))
                .findFirst()
                .orElseThrow()
                .handler()
                .apply(new Request("GET", URI.create(path), new Headers(), new byte[0]));
    }
}
