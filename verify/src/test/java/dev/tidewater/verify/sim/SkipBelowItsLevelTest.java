package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.verify.sim.world.Timeline;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The skip of an operator's timer has to wait for its feature level. */
class SkipBelowItsLevelTest {
    private final StagedChange job = new StagedChange(failingUntilMended(), failingUntilMended());
    private boolean isMended;
    private int standingOrders;

    @Test
    void mendedCodeGoesOnAndSpendsTheOrder() {
        job.cluster.pinFeatureLevel(Feature.EXACT_SKIPS.level() - 1);
        job.cluster.overhearControllers((_, message) -> {
            if (message instanceof Message.Assignment assignment) {
                standingOrders = assignment.remedies().size();
            }
        });
        job.start(1);
        job.send("uses", "ann", "45");
        job.send("uses", "ann", "1000");
        job.await("the failure", () -> blockedSite().isPresent());
        job.operator.client().remedy(new Remedy.SkipRecord(blockedSite().orElseThrow(), false, false), true, _ -> {});
        job.world.timeline().runFor(10 * Timeline.SECONDS);
        assertThat(job.operator.status().orElseThrow().problems())
                .anyMatch(problem -> problem.text().contains("raise-feature-level"));
        assertThat(standingOrders).isOne();

        isMended = true;

        job.await("the order to be spent", () -> standingOrders == 0 && !job.bills.isEmpty());
        assertThat(job.bills).containsExactly("45");
    }

    private Optional<CallSite> blockedSite() {
        return job.operator.status().stream()
                .flatMap(status -> status.ranges().stream())
                .flatMap(range -> range.blockedOn().stream())
                .findFirst();
    }

    private Job failingUntilMended() {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading("uses", Codecs.STRING, Codecs.STRING)
                        .eventTime(EventTime.<String>of(Long::parseLong, Duration.ZERO)
                                .lateTo("late")))
                .byKey()
                .inTimeOrder()
                .reduce("last", (_, use) -> use)
                .map(use -> {
                    if (!isMended) {
                        throw new IllegalStateException("not yet");
                    }
                    return use;
                })
                .to(StagedChange.BILLS);
        return pipeline.job();
    }
}
