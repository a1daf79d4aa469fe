package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.verify.sim.cluster.Cluster;
import java.lang.reflect.Proxy;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What waits in the leader's memory for the control log is sent when that is back, and so can be counted. */
class WaitingAssignmentsTest extends StagedJob {
    private int assignments;

    @Test
    void assignmentsDoNotPileUpWhileTheControlLogTakesNoWrites() {
        cluster.tap((_, ports) -> counting(ports));
        startAndServeEveryKey();

        Runnable mend = cluster.kafka().takeOffline(Cluster.TOPICS.control());
        operator.client().command(new Command.Split(Optional.empty()), _ -> {});
        world.timeline().runFor(10 * 60 * SECONDS);
        assignments = 0;
        mend.run();
        world.timeline().runFor(30 * SECONDS);

        assertThat(assignments).isBetween(1, 50);
        serveEveryKey();
    }

    private Ports counting(Ports ports) {
        Network network = (Network) Proxy.newProxyInstance(
                Network.class.getClassLoader(), new Class<?>[] {Network.class}, (_, method, arguments) -> {
                    if (method.getName().equals("send")
                            && Message.FORMAT.decode((byte[]) arguments[2]) instanceof Message.Assignment) {
                        assignments++;
                    }
                    return method.invoke(ports.network(), arguments);
                });
        return new Ports(
                ports.loop(),
                ports.log(),
                network,
                ports.tasks(),
                ports.disk(),
                ports.store(),
                ports.random(),
                ports.witness());
    }
}
