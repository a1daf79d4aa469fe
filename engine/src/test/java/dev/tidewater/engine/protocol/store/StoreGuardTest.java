package dev.tidewater.engine.protocol.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.StoreMarker;
import dev.tidewater.engine.worker.migration.ManualLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The look for the marker never ends, as when it waits behind downloads or is several slow requests. */
class StoreGuardTest implements Tasks {
    private final ManualLoop loop = new ManualLoop();
    private final StoreGuard guard = StoreGuard.start(
            new Ports(loop, null, null, this, new MemoryDisk(), new MemoryStore(), new Random(1)),
            Settings.DEFAULTS,
            () -> {});

    @BeforeEach
    void lookForTheMarker() {
        guard.expect(new StoreMarker("job.marker.site.", 1, 1));
    }

    @Test
    void aStoreThatAnswersNothingIsSaidNotToAnswer() {
        loop.runFor(Duration.ofSeconds(10).toNanos());

        assertThat(guard.check().problem().orElseThrow()).contains("does not answer");
        assertThat(guard.isUnreachable()).isTrue();
    }

    @Test
    void oneThatAnswersOtherRequestsIsOnlySlow() throws IOException {
        for (int request = 0; request < 5; request++) {
            var _ = guard.ports().store().size("any");
            loop.runFor(Duration.ofSeconds(2).toNanos());
        }

        assertThat(guard.check().problem().orElseThrow()).contains("is slow").doesNotContain("does not answer");
        assertThat(guard.isUnreachable()).isFalse();
    }

    @Override
    public <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then) {}
}
