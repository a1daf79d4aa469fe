package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Verdict;
import dev.tidewater.verify.sim.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Orders come while the moves of earlier ones are held up. */
class OvertakingOrdersTest extends StagedFleet {
    OvertakingOrdersTest() {
        super(4, Sizes.transferring(50, 50, Sizes.settings(Settings.DEFAULTS.commitBytes(), 6_000, 4_000)));
    }

    @Test
    void aRescaleTakesASpareAndNotTheWorkerThatIsBeingDrainedEvenUnderANewLeader() {
        startUnderLoad(1, 2);
        // The copy is slow, and compactions wait for it.
        roundNanos = 5 * SECONDS;
        Machine drained = ownerOf(HOT_KEY);
        assertThat(verdictOn(new Command.Drain(drained.workerId()))).isInstanceOf(Verdict.Planned.class);
        Machine leader = leader();
        leader.kill();
        cluster.boot(leader);
        pass(4);
        assertThat(drained.alive()).isTrue();

        assertThat(verdictOn(new Command.Rescale(2))).isInstanceOf(Verdict.Planned.class);
        pass(15);

        assertThat(activeWorkers()).hasSize(2).doesNotContain(drained);
        assertEveryEventIsAnswered();
    }

    @Test
    void movesDoNotQueueWithoutEndBehindAWorkerThatCannotHandOver() {
        startUnderLoad(1, 1);
        Runnable resume = ownerOf(HOT_KEY).loop().pause();
        List<Result<Verdict>> verdicts = flap();
        resume.run();
        pass(20);

        assertThat(verdicts.toString()).contains("earlier moves of the same keys are waiting");
        assertThat(verdictOn(new Command.Rescale(1))).isInstanceOf(Verdict.Planned.class);
        assertEveryEventIsAnswered();
    }

    @Test
    void aWorkerCanBeDrainedAlthoughRescalesAreRefusedForTheirQueue() {
        startUnderLoad(1, 2);
        Machine slow = ownerOf(HOT_KEY);
        Runnable resume = slow.loop().pause();
        assertThat(flap().toString()).contains("earlier moves of the same keys are waiting");

        assertThat(verdictOn(new Command.Drain(slow.workerId()))).isInstanceOf(Verdict.Planned.class);
        resume.run();
        pass(20);

        assertThat(activeWorkers()).doesNotContain(slow);
        assertEveryEventIsAnswered();
    }

    private List<Result<Verdict>> flap() {
        List<Result<Verdict>> verdicts = new ArrayList<>();
        for (int turn = 0; turn < 100; turn++) {
            operator.client().command(new Command.Rescale(2 - turn % 2), verdicts::add);
            world.timeline().runFor(3 * MILLIS);
        }
        return verdicts;
    }

    private Verdict verdictOn(Command command) {
        List<Result<Verdict>> verdicts = new ArrayList<>();
        operator.client().command(command, verdicts::add);
        world.timeline().runUntil(() -> !verdicts.isEmpty(), 30 * SECONDS);
        return ((Result.Ok<Verdict>) verdicts.getFirst()).value();
    }
}
