package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.autoscale.Scaling;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.jobs.LedgerResult;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What an operator is told about an input that is no longer the log which the job has read. */
class ReplacedInputTest extends StagedJob {
    @BeforeEach
    void catchUp() {
        Trace.silence();
        cluster.kafka()
                .observe((partition, _, entry) ->
                        LedgerResult.decode(partition, entry).ifPresent(exactlyOnce::check));
        cluster.operate(Scaling.MANUAL.followingGrowth(false), Duration.ZERO);
        cluster.start();
        operator.watch();
        await(
                "the workers",
                () -> operator.status()
                        .filter(job -> job.workers().size() == cluster.workers().size())
                        .isPresent());
        operator.client().command(new Command.Rescale(scenario.workers()), _ -> {});
        senders.touchEveryKey();
        progress.await("every result", exactlyOnce::missing);
    }

    @Test
    void theLagOfAnInputThatWasCreatedAgainIsUnknown() {
        cluster.kafka().recreate(Ledger.INPUT, scenario.partitions());
        world.timeline().runFor(10 * Timeline.SECONDS);

        assertThat(ranges()).isNotEmpty().extracting(RangeStatus::lag).containsOnly(RangeStatus.UNKNOWN);
    }

    @Test
    void theLagOfAPartitionThatHasLostItsTailIsUnknown() {
        cluster.kafka().partitions(Ledger.INPUT).stream()
                .filter(partition -> partition.extent().end() > 0)
                .forEach(partition -> partition.truncate(0));
        world.timeline().runFor(10 * Timeline.SECONDS);

        assertThat(ranges())
                .filteredOn(range -> range.offset() > 0)
                .isNotEmpty()
                .extracting(RangeStatus::lag)
                .containsOnly(RangeStatus.UNKNOWN);
    }

    @Test
    void anInputThatHadGrownAndIsCreatedAgainIsNoLongerSaidToHaveGrown() {
        cluster.kafka().grow(Ledger.INPUT, 2 * scenario.partitions());
        world.timeline().runFor(10 * Timeline.SECONDS);
        assertThat(ranges())
                .allMatch(range -> range.problem().orElseThrow().text().contains("partitions but had"));

        cluster.kafka().recreate(Ledger.INPUT, scenario.partitions());
        world.timeline().runFor(10 * Timeline.SECONDS);

        assertThat(ranges())
                .allMatch(range -> range.problem().orElseThrow().text().contains("reset-input"));
        assertThat(ranges()).isNotEmpty().extracting(RangeStatus::lag).containsOnly(RangeStatus.UNKNOWN);
    }

    private List<RangeStatus> ranges() {
        return operator.status().orElseThrow().workers().stream()
                .flatMap(worker -> worker.ranges().stream())
                .toList();
    }
}
