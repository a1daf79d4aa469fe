package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.worker.GracefulShutdown.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A worker gets SIGTERM with a minute to drain, and its files would take longer than that. */
class DrainUnderMissesTest extends StagedMaps {
    private static final int KEYS = 60;
    private static final int ENTRIES = 3_000;

    private final List<Outcome> exits = new ArrayList<>();
    private int sent;

    DrainUnderMissesTest() {
        super(Sizes.transferring(10_000, 4_096, Settings.DEFAULTS));
    }

    @BeforeEach
    void terminateTheOwner() {
        startWithColdMaps(KEYS, ENTRIES);
        owner().terminate(Duration.ofMinutes(1), exits::add);
    }

    @Test
    void itStaysForAsLongAsEventsFetchFromIt() {
        missTwiceASecondFor(25);
        assertThat(exits).isEmpty();

        runMillis(4_000);

        assertThat(exits).containsExactly(Outcome.DRAINED);
        assertThat(hasLanded()).isFalse();
    }

    @Test
    void itStillLeavesInGoodOrderBeforeItsTimeIsUp() {
        missTwiceASecondFor(40);
        assertThat(exits).isEmpty();

        missTwiceASecondFor(10);

        assertThat(exits).containsExactly(Outcome.DRAINED);
        millisUntilAnswered();
    }

    private void missTwiceASecondFor(int seconds) {
        for (int half = 0; half < 2 * seconds; half++) {
            for (int event = 0; event < 4; event++, sent++) {
                send(sent % KEYS, 400L * (sent / KEYS), 1);
            }
            runMillis(500);
        }
    }
}
