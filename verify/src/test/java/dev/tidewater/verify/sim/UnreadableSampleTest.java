package dev.tidewater.verify.sim;

import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.world.Timeline;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

class UnreadableSampleTest extends StagedTallies {
    @Test
    void aWorkerThatCannotReadTheSamplesForItsTrialIsNamedAndJoinsOnceItCan() {
        await(() -> !cluster.store().runs().isEmpty());
        world.timeline().runFor(5 * Timeline.SECONDS);
        AtomicBoolean damaged = new AtomicBoolean(true);
        cluster.deploy(
                () -> new Cluster.Build(cluster.job(), "newer", Assertions::fail), (_, why) -> Assertions.fail(why));
        cluster.tap((_, ports) -> ports.withStore(failingToRead(ports.store(), damaged)));
        var _ = cluster.addWorker("newer");

        await(() -> operator.status().orElseThrow().problems().stream()
                .map(Problem::text)
                .anyMatch(problem -> problem.startsWith("worker newer cannot join") && problem.contains("is damaged")));

        damaged.set(false);
        await(() -> operator.status()
                .filter(job -> job.workers().size() == cluster.workers().size()
                        && job.problems().isEmpty())
                .isPresent());
    }

    private static ObjectStore failingToRead(ObjectStore real, AtomicBoolean fails) {
        return (ObjectStore) Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (fails.get() && method.getName().equals("read")) {
                        throw new IOException(arguments[0] + " is damaged");
                    }
                    try {
                        return method.invoke(real, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }
}
