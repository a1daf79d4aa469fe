package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Verdict;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.world.Weather;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader wakes from a pause with operators' requests waiting for it. */
class DeposedLeaderTest extends StagedFleet {
    DeposedLeaderTest() {
        super(4, Settings.DEFAULTS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingIsAnsweredFromBeforeItsSuccessorsPlan(boolean suspended) {
        startUnderLoad(1, 1);
        Machine worker = activeWorkers().getFirst();
        Client client = cluster.connect(new SimLoop(world, "asker"));
        client.status(_ -> {});
        pass(1);
        Machine deposed = leader();
        Runnable wake = suspended ? deposed.loop().suspend() : deposed.loop().pause();
        pass(5);
        var _ = growByOne();
        long plan = status().plan().number();
        assertThat(activeWorkers()).hasSize(2);

        List<Result<Long>> plans = new ArrayList<>();
        List<Result<Boolean>> refusals = new ArrayList<>();
        Command drain = new Command.Drain(worker.workerId());
        client.status(answer -> plans.add(answer.map(it -> it.plan().number())));
        client.observe(
                0, answer -> plans.add(answer.map(it -> it.status().plan().number())));
        client.preview(drain, answer -> refusals.add(answer.map(it -> it instanceof Verdict.Refused)));
        client.command(drain, answer -> refusals.add(answer.map(it -> it instanceof Verdict.Refused)));
        // Its connections to Kafka take a while to come back.
        world.timeline().after(2_000 * MILLIS, world.weather().cut(Set.of(deposed.host()), Set.of(Weather.KAFKA)));
        world.timeline().runFor(100 * MILLIS);
        wake.run();
        pass(5);

        assertThat(plans).hasSize(2).allMatch(shown -> shown instanceof Result.Ok<Long>(Long number) && number >= plan);
        assertThat(refusals).hasSize(2).containsOnly(new Result.Ok<>(false));
    }

    @Test
    void theStatusIsStillGivenWhileKafkaIsSlow() {
        startUnderLoad(1, 0);
        Machine leader = leader();
        var _ = world.weather().slowness().delayFollowers(2_000 * MILLIS);
        pass(30);
        Runnable wake = leader.loop().pause();
        pass(1);
        wake.run();
        pass(8);

        List<Result<JobStatus>> answers = new ArrayList<>();
        operator.client().status(answers::add);
        pass(5);

        assertThat(answers).singleElement().isInstanceOf(Result.Ok.class);
    }
}
