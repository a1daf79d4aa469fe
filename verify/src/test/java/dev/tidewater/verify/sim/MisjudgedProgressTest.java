package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.jobs.LedgerOracle;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two right runs to which the simulator's check of progress objects. Workers copy 1,000 bytes a second. */
class MisjudgedProgressTest extends StagedJob {
    MisjudgedProgressTest() {
        super(Scenario.ofFleet(2, Sizes.transferring(1_000, 1_024, Settings.DEFAULTS)));
    }

    /** The move takes about 45 s, and the status shows nothing of what it copies. */
    @Test
    void aSlowCopyOfSpansIsNoStall() {
        startAndServeEveryKey(1);
        senders.sendMany(4_000);
        serveEveryKey();
        long plan = operator.status().orElseThrow().plan().number();
        operator.client().command(new Command.Rescale(2), _ -> {});
        await("the plan", () -> operator.status().orElseThrow().plan().number() > plan);

        Throwable objection = catchThrowable(() -> progress.awaitWithoutStalls("the move", progress::unrest));

        progress.await("the move", progress::unrest);
        serveEveryKey();
        KnownBug.expectFailure(
                "BX3", "nothing moves", () -> assertThat(objection).isNull());
    }

    @Test
    void aJobThatRightlyReportsMisplacedInputIsAtRest() {
        startAndServeEveryKey(1);
        int wrong = 1 - scenario.partitionOf("stray");
        Entry stray = new Entry(Codecs.STRING.encode("stray"), new byte[1], List.of());
        for (int i = 0; i < scenario.keys() + 20; i++) {
            long offset = cluster.kafka()
                    .partitions(Ledger.INPUT)
                    .get(wrong)
                    .produce(List.of(stray), world.timeline().wallMillis(), 0);
            oracle.reject(new LedgerOracle.Place(wrong, offset), stray);
        }
        serveEveryKey();
        await("the report", () -> operator.status().orElseThrow().has(InputProblem.INPUT_MISPLACED));
        world.timeline().runFor(5 * Timeline.SECONDS);

        assertThat(operator.status().orElseThrow().problems()).hasSize(1);
        KnownBug.expectFailure(
                "BX3", "reports a problem", () -> assertThat(progress.unrest()).isEmpty());
    }
}
