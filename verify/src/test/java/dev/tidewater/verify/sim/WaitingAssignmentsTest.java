package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.verify.sim.cluster.Cluster;
import java.lang.reflect.Proxy;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What waits in the leader's memory for the control log is sent when that is back, and so can be counted. */
class WaitingAssignmentsTest extends StagedJob {
    private int assignments;
    private int answersAboutSavepoints;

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

    @Test
    void noMoreThanTenThousandAnswersWaitForTheControlLog() {
        cluster.tap((_, ports) -> counting(ports));
        startAndServeEveryKey();

        Runnable mend = cluster.kafka().takeOffline(Cluster.TOPICS.control());
        for (int request = 0; request < 12_000; request++) {
            operator.client().saves(new Request.DescribeSaves(), _ -> {});
            world.timeline().runFor(SECONDS / 1000);
        }
        world.timeline().runFor(60 * SECONDS);
        mend.run();
        world.timeline().runFor(30 * SECONDS);

        assertThat(answersAboutSavepoints).isBetween(9_000, 10_000);
        cluster.addWorker("late");
        await(
                "a worker to join",
                () -> operator.status()
                        .filter(job -> job.workers().size() == cluster.workers().size())
                        .isPresent());
        serveEveryKey();
    }

    private void count(Message message) {
        assignments += message instanceof Message.Assignment ? 1 : 0;
        answersAboutSavepoints += message instanceof Message.Reply(long _, Response.Saves _) ? 1 : 0;
    }

    private Ports counting(Ports ports) {
        Network network = (Network) Proxy.newProxyInstance(
                Network.class.getClassLoader(), new Class<?>[] {Network.class}, (_, method, arguments) -> {
                    if (method.getName().equals("send")) {
                        count(Message.FORMAT.decode((byte[]) arguments[2]));
                    }
                    return method.invoke(ports.network(), arguments);
                });
        return ports.withNetwork(network);
    }
}
