package dev.tidewater.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.CallSite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WatchdogTest {
    private final List<Optional<CallSite>> reports = new ArrayList<>();
    private Duration stall = Duration.ofMinutes(5);
    private long offset;
    private final Watchdog watchdog = new Watchdog(
            Thread.currentThread(), () -> stall, () -> Optional.of(site()), (site, _) -> reports.add(site));

    @Test
    void aCallThatDoesNotReturnIsNamedAfterTwoSeconds() {
        IntStream.range(0, 8).forEach(_ -> watchdog.look());

        assertThat(reports).containsExactly(Optional.of(site()));
    }

    @Test
    void noneOfManySlowCallsIsNamed() {
        for (; offset < 8; offset++) {
            watchdog.look();
        }

        assertThat(reports).containsExactly(Optional.empty());
    }

    @Test
    void aPauseOfTheWholeProcessIsNotReported() {
        watchdog.look();
        stall = Duration.ZERO;
        IntStream.range(0, 8).forEach(_ -> watchdog.look());

        assertThat(reports).isEmpty();
    }

    private CallSite site() {
        return CallSite.ofRecord("stage", new Partition("topic", 0), offset);
    }
}
