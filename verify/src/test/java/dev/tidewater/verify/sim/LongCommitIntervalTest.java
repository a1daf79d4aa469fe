package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LongCommitIntervalTest extends StagedJob {
    private static final int READS = 30;

    LongCommitIntervalTest() {
        super(Scenario.ofFleet(2, Sizes.timed(Duration.ofSeconds(10), Settings.DEFAULTS.failureTimeout())));
    }

    @Test
    void everyReadOfAHealthyJobIsAnswered() {
        startAndServeEveryKey();
        List<Result<ReadAnswer>> answers = new ArrayList<>();
        for (int i = 0; i < READS; i++) {
            senders.touchEveryKey();
            operator.client().read(Codecs.STRING.encode("k1"), false, answers::add);
            world.timeline().runFor(Timeline.SECONDS);
        }
        await("the answers", () -> answers.size() == READS);
        // Events wait for longer than latency-objective, which status must say. None may wait for two intervals.
        assertThat(operator.status().orElseThrow().problems())
                .allMatch(problem ->
                        problem.text().matches("w\\d+ is behind: events of \\S+ have waited for over (5|10) s, .*"));
        assertThat(answers).anyMatch(Result.Ok.class::isInstance);

        assertThat(answers).filteredOn(Result.Failed.class::isInstance).isEmpty();
    }
}
