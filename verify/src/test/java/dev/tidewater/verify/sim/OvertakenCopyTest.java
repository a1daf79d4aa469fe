package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.cluster.Scenario;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A shrink to one worker is taken back while that worker's requests for state still wait for their turns. */
class OvertakenCopyTest extends StagedJob {
    private final List<String> askers = new ArrayList<>();

    OvertakenCopyTest() {
        super(Scenario.ofFleet(8, Sizes.transferring(200, 256, Settings.DEFAULTS)));
    }

    @Test
    void aRangeThatHasMovedOnAsksForNoMoreSpansOrWorkingSets() {
        cluster.tap((machine, ports) -> NetworkTap.around(ports, message -> {
            if (message instanceof Message.Call call
                    && (call.request() instanceof Request.ReadSpan
                            || call.request() instanceof Request.ReadWorkingSet)) {
                askers.add(machine.workerId());
            }
            return true;
        }));
        startAndServeEveryKey();
        serveEveryKey();
        askers.clear();
        rescale(1);
        String survivor = askers.getFirst();
        rescale(scenario.workers());
        askers.clear();

        world.timeline().runFor(2_000 * MILLIS);
        progress.await("the move to end", progress::unrest);

        assertThat(askers).doesNotContain(survivor);
        serveEveryKey();
    }

    private void rescale(int workers) {
        operator.client().command(new Command.Rescale(workers), _ -> {});
        world.timeline().runFor(300 * MILLIS);
    }
}
