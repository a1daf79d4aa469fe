package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Verdict;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** While the control log is slow, a status may be a few writes old, but never older than an order that has been answered. */
class LateStatusTest extends StagedCounts {
    private final List<Long> answered = new ArrayList<>();
    private final List<Long> shown = new ArrayList<>();

    @Test
    void aStatusThatFollowsAnAnswerShowsItsPlan() {
        startAndCountTwo();
        var _ = world.weather()
                .slowness()
                .delayFollowers(scenario.settings().failureTimeout().toNanos() + Timeline.SECONDS);
        pass(30);

        orderAndAsk();
        pass(300);

        assertThat(shown).hasSizeGreaterThan(5).isEqualTo(answered);
    }

    private void orderAndAsk() {
        operator.client()
                .command(
                        new Command.Rescale(1),
                        verdict -> operator.client().status(status -> {
                            if (verdict instanceof Result.Ok<Verdict>(Verdict.Planned(long plan, var _, var _, var _))
                                    && status instanceof Result.Ok<JobStatus>(JobStatus job)) {
                                answered.add(plan);
                                shown.add(job.plan().number());
                            }
                            orderAndAsk();
                        }));
    }
}
